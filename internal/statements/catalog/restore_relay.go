package catalog

import (
	"context"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

// maxRestoreRelays bounds the delay of a restore that fails, because each relay waits reportTimeout for a silent voter.
const maxRestoreRelays = 2

// restoreRelayMethod runs Restore without force flags at the receiver, if that reaches one of AbsentVoters.
var restoreRelayMethod = peer.NewMethod[restoreRelayRequest, shard.RestoreResponse]("catalog.relay_restore")

type restoreRelayRequest struct {
	AbsentVoters  []string
	DryRun        bool
	NotifiedShard int
}

// RestoreWithRelay is Restore. If that waits for a voter that another node reaches, that node repeats it.
// A restore that can give up DDL runs only on this node.
func (c *Catalog) RestoreWithRelay(ctx context.Context, options shard.RestoreOptions) (*shard.RestoreReport, error) {
	report, err := c.Restore(ctx, options)
	if err == nil || options.AbandonDDL || options.AdoptRegistry || len(options.AssumeLost) > 0 {
		return report, err
	}
	request := &restoreRelayRequest{AbsentVoters: report.WaitingFor, DryRun: options.DryRun, NotifiedShard: options.NotifiedShard}
	for _, relay := range c.listRestoreRelays(request.AbsentVoters) {
		switch response, relayError := c.environment.relayRestore(ctx, relay.Name, request); {
		case relayError != nil:
		case response.Code == 0:
			return response.Report, nil
		case len(response.Report.WaitingFor) < len(report.WaitingFor):
			report, err = response.Report, errcode.New(response.Code, "%s", response.Message)
		}
	}
	return report, err
}

// listRestoreRelays returns other nodes that have answered, from the shards of absentVoters.
func (c *Catalog) listRestoreRelays(absentVoters []string) []topology.Node {
	isAbsent := func(node topology.Node) bool { return slices.Contains(absentVoters, node.Name) }
	relays := slices.DeleteFunc(c.listCandidates(), func(node topology.Node) bool {
		replicas := c.config.Topology.GetReplicas(node.Shard)
		return node.Name == c.node.Name || isAbsent(node) || !slices.ContainsFunc(replicas[:], isAbsent)
	})
	return relays[:min(len(relays), maxRestoreRelays)]
}

func (c *Catalog) handleRestoreRelay(ctx context.Context, request *restoreRelayRequest) (*shard.RestoreResponse, error) {
	reports, _ := c.gatherReports(ctx, len(request.AbsentVoters), reportTimeout, func(ctx context.Context, index int) (*consensus.Report, error) {
		return c.requestReport(ctx, request.AbsentVoters[index])
	}, func([]consensus.Report) bool { return true })
	if len(reports) == 0 {
		return nil, fmt.Errorf("the relay reaches none of the voters %q", request.AbsentVoters)
	}
	return newRestoreResponse(c.Restore(ctx, shard.RestoreOptions{DryRun: request.DryRun, NotifiedShard: request.NotifiedShard})), nil
}

func newRestoreResponse(report *shard.RestoreReport, err error) *shard.RestoreResponse {
	response := &shard.RestoreResponse{Report: report}
	if err != nil {
		response.Code, response.Message = errcode.Get(err), err.Error()
	}
	return response
}
