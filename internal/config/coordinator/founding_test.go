package coordinator

import (
	"testing"

	"lodestone.example/lodestone.git/internal/config"
)

func TestEmptyMemberCompletesOnlyFoundingOfMajority(t *testing.T) {
	cluster := &config.Config{Coordinators: make([]config.Coordinator, 5)}
	unstarted, started := []memberRecord{{ID: 2, Name: "c2"}}, []memberRecord{{ID: 2, Name: "c2", ClientURLs: []string{"url"}}}
	old := &peerState{clusterID: "old", token: "old", revision: 100, members: started}
	founder := &peerState{clusterID: "new", token: "new", revision: initialRevision, members: unstarted}
	for name, c := range map[string]struct {
		peers         []*peerState
		expectedToken string
	}{
		"two founders":              {[]*peerState{old, old, founder, founder}, "new"},
		"a founder and an empty":    {[]*peerState{old, {}, old, founder}, "new"},
		"one founder":               {[]*peerState{old, old, old, founder}, ""},
		"no founder":                {[]*peerState{old, old, {}, {}}, ""},
		"two foundings":             {[]*peerState{old, old, founder, {token: "other"}}, ""},
		"a founder has keys":        {[]*peerState{old, founder, founder, {clusterID: "new", revision: 2, members: unstarted}}, ""},
		"a founder has seen it run": {[]*peerState{old, founder, founder, {clusterID: "new", revision: initialRevision, members: started}}, ""},
	} {
		if token := findBegunFounding(cluster, "c2", c.peers); token != c.expectedToken {
			t.Errorf("%s: token %q, expected %q", name, token, c.expectedToken)
		}
	}
}
