package admin

import (
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/topology"
)

const zoneOutageAction = "Restore its power or network, and stop no process in another zone until then. Its processes catch up by themselves."

// evaluateZones follows the evaluation of the nodes.
func (e *evaluator) evaluateZones() {
	zones := map[string]ZoneStatus{}
	for _, shardStatus := range e.status.Shards {
		for _, node := range shardStatus.Nodes {
			zone := zones[node.Zone]
			zone.NodeCount++
			if node.State != StateUnreachable {
				zone.ReachableNodeCount++
			}
			zone.LeaderCount += node.LeaderCount
			zones[node.Zone] = zone
		}
	}
	var coordinators []topology.ZoneMember
	for _, member := range e.coordinators {
		zone := zones[member.Zone]
		zone.CoordinatorCount++
		if member.HasQuorum {
			zone.WorkingCoordinatorCount++
		}
		zones[member.Zone] = zone
		coordinators = append(coordinators, topology.ZoneMember{Name: member.Name, Zone: member.Zone})
	}
	delete(zones, "")
	for _, name := range slices.Sorted(maps.Keys(zones)) {
		zone := zones[name]
		zone.Name = name
		e.status.Zones = append(e.status.Zones, zone)
		if zone.NodeCount > 0 && zone.NodeCount+zone.CoordinatorCount > 1 && zone.ReachableNodeCount+zone.WorkingCoordinatorCount == 0 {
			e.addProblem(Problem{Health: Degraded, Description: "no process of zone " + name + " answers", Action: zoneOutageAction})
		}
	}
	for _, risk := range e.topology.DescribeZoneRisks(coordinators) {
		e.status.Notices = append(e.status.Notices, Notice{Description: risk, Action: `Move a process to another zone: see "Zones" in docs/configuration.md.`})
	}
}
