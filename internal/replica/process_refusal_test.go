package replica

import (
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
)

func TestOnlyCompleteShardRefusesUnreachableSuccessor(t *testing.T) {
	type links = func(first, second, older, newer *processTable)
	complete := func(first, second, older, _ *processTable) { exchangeHeartbeats(first, older, second) }
	incomplete := func(first, _, older, _ *processTable) { exchangeHeartbeats(first, older) }
	connected := func(first, second, older, newer *processTable) { exchangeHeartbeats(first, older, second, newer) }
	for name, test := range map[string]struct {
		checks   []links // The links at each check after the registration.
		isOld    bool
		expected string
	}{
		"clone":                        {checks: []links{complete, complete}, expected: "refuses"},
		"first check":                  {checks: []links{complete}, expected: "waits"},
		"late heartbeat":               {checks: []links{complete, incomplete, complete}, expected: "refuses"},
		"replacement connects late":    {checks: []links{complete, connected}, expected: "exits"},
		"older process is partitioned": {checks: []links{incomplete, incomplete}, expected: "exits"},
		"successor has run for long":   {checks: []links{complete}, isOld: true, expected: "exits"},
	} {
		first, second, older, newer := createProcessTables()
		isNew := func(etcdstore.Incarnation) bool { return !test.isOld }
		registrations := [topology.ReplicaCount]etcdstore.Incarnation{first.own, second.own, older.own}
		complete(first, second, older, newer)
		older.checkRegistrations(registrations, isNew)
		newer.checkRegistrations(registrations, isNew)
		registrations[duplicatedReplica] = newer.own
		mayRegister := false
		for _, connect := range test.checks {
			connect(first, second, older, newer)
			mayRegister = older.checkRegistrations(registrations, isNew)
		}
		actual := "waits"
		if older.isSuperseded(older.own.Process) {
			actual = "exits"
		} else if mayRegister && slices.Contains(older.own.Refused, newer.own.Process) {
			actual = "refuses"
		} else if mayRegister {
			actual = "overwrites the key"
		}
		if actual != test.expected {
			t.Errorf("%s: the older process %s, expected that it %s", name, actual, test.expected)
		}
	}
}
