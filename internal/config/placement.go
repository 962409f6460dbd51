package config

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// Machine is a host that a new cluster can use, and its zone.
type Machine struct{ Host, Zone string }

// ParseMachines reads values of the form HOST or HOST@ZONE.
func ParseMachines(values []string) (machines []Machine) {
	for _, value := range values {
		host, zone, _ := strings.Cut(value, "@")
		machines = append(machines, Machine{Host: strings.TrimSpace(host), Zone: strings.TrimSpace(zone)})
	}
	return machines
}

// groupByZone keeps the order of machines within a zone, and orders the zones by their first machine.
func groupByZone(machines []Machine) (zones [][]Machine) {
	for _, machine := range machines {
		index := slices.IndexFunc(zones, func(zone []Machine) bool { return zone[0].Zone == machine.Zone })
		if index < 0 {
			index, zones = len(zones), append(zones, nil)
		}
		zones[index] = append(zones[index], machine)
	}
	return zones
}

// SpreadReplicas orders machines so that each three, which form a shard, are in three zones. With three zones, a replica
// index is one zone, so the preferred leaders are spread as evenly as over the indexes. Machines without zones keep their order.
func SpreadReplicas(machines []Machine) (ordered []Machine, err error) {
	if slices.ContainsFunc(machines, func(machine Machine) bool { return machine.Zone == "" }) {
		return machines, nil // Validate reports a mixture.
	}
	zones, shardCount := groupByZone(machines), len(machines)/topology.ReplicaCount
	indexes := make([]int, len(zones))
	for index, zone := range zones {
		if indexes[index] = index; len(zone) > shardCount {
			return nil, fmt.Errorf("zone %s has %d of %d nodes, expected at most %d, one for each shard", zone[0].Zone, len(zone), len(machines), shardCount)
		}
	}
	for range shardCount {
		// The largest zones go first, so that none is left with more machines than there are shards.
		slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(len(zones[b]), len(zones[a])) })
		for _, index := range slices.Sorted(slices.Values(indexes[:topology.ReplicaCount])) {
			ordered, zones[index] = append(ordered, zones[index][0]), zones[index][1:]
		}
	}
	return ordered, nil
}

// SpreadCoordinators returns count of machines, from each zone in turn.
func SpreadCoordinators(machines []Machine, count int) (selected []Machine) {
	zones := groupByZone(machines)
	for index := range machines {
		for _, zone := range zones {
			if index < len(zone) && len(selected) < count {
				selected = append(selected, zone[index])
			}
		}
	}
	return selected
}

// DescribeZoneRisks returns a sentence for each quorum of a validated configuration that the loss of one zone would end.
func (c *Config) DescribeZoneRisks() []string {
	var coordinators []topology.ZoneMember
	for _, member := range c.Coordinators {
		coordinators = append(coordinators, topology.ZoneMember{Name: member.Name, Zone: member.Zone})
	}
	return c.BuildTopology().DescribeZoneRisks(coordinators)
}
