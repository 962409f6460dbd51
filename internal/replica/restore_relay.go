package replica

import (
	"context"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// decideThroughRelay returns the evidence and the decision of a replica that reaches both others and can win the election.
// Without such a replica it returns direct and blocked. It also does with AssumeLost, because a replica with
// less evidence can then win, and give up more rows.
func (r *restoreRun) decideThroughRelay(ctx context.Context, direct replication.Evidence, blocked replication.Decision) (replication.Evidence, replication.Decision, error) {
	target := slices.Index(direct.Reports[:], nil)
	if target < 0 || r.command.AssumeLost|r.command.KeptHistory != 0 {
		return direct, blocked, nil
	}
	for relay, report := range direct.Reports {
		if report == nil || relay == r.host.node.Replica {
			continue
		}
		r.evidenceRelays = map[int]int{target: relay}
		relayed, decision, err := r.waitForDecision(ctx)
		// A candidate with an older journal yields to the newest one, which lacks the link.
		if err != nil || !slices.Contains(relayed.Reports[:], nil) && relayed.Reports[relay].Last == relayed.Reports[decision.Replica].Last {
			return relayed, decision, err
		}
	}
	return direct, blocked, nil
}

func (g *group) relayEvidence(ctx context.Context, request evidenceRequest, stream *peer.Stream) error {
	if !g.host.HasLinkTo(request.RelayTarget) {
		return fmt.Errorf("the relay has no link to %s", request.RelayTarget)
	}
	target := slices.Index(g.host.names[:], request.RelayTarget)
	request.RelayTarget = ""
	var evidence replicaEvidence
	if err := g.requestEvidence(ctx, target, request, &evidence); err != nil {
		return err
	}
	return stream.Send(evidence)
}
