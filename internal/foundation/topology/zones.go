package topology

import (
	"fmt"
	"slices"
	"strings"
)

// ZoneMember is a process and its zone, which is empty in a cluster without zones.
type ZoneMember struct{ Name, Zone string }

// DescribeZoneRisks returns a sentence for each shard, and for the coordinators, whose quorum the loss of one zone would end.
func (t *Topology) DescribeZoneRisks(coordinators []ZoneMember) []string {
	risks := describeZoneRisks("the coordinators", coordinators)
	for index, replicas := range t.ListShards() {
		var members []ZoneMember
		for _, node := range replicas {
			members = append(members, ZoneMember{Name: node.Name, Zone: node.Zone})
		}
		risks = append(risks, describeZoneRisks(fmt.Sprint("shard ", index+1), members)...)
	}
	return risks
}

func describeZoneRisks(owner string, members []ZoneMember) (risks []string) {
	namesByZone := map[string][]string{}
	for _, member := range members {
		namesByZone[member.Zone] = append(namesByZone[member.Zone], member.Name)
	}
	for zone, names := range namesByZone {
		if zone != "" && len(members)-len(names) <= len(members)/2 {
			risks = append(risks, fmt.Sprintf("the loss of zone %s, which has %s, leaves %s without a quorum", zone, strings.Join(names, " and "), owner))
		}
	}
	slices.Sort(risks)
	return risks
}
