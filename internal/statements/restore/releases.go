package restore

import (
	"context"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// checkReleases refuses a forced restore while a replica of a forced shard runs v0.3. That replica could lead it, and would keep
// unproven rows without a decision of the operator.
func (c Cluster) checkReleases(ctx context.Context, request Request) error {
	if c.Catalog.GetState().FormatVersion >= clusterformat.Version4 {
		return nil
	}
	options := request.Options
	var nodeNames []string
	for shardNumber := 1; shardNumber <= c.Topology.GetShardCount(); shardNumber++ {
		isForced := options.FromParts || c.hasAssumedLoss(options, shardNumber)
		for _, replica := range c.Topology.GetReplicas(shardNumber) {
			if isForced && (request.Shard == 0 || request.Shard == shardNumber) {
				nodeNames = append(nodeNames, replica.Name)
			}
		}
	}
	wait.RunAll(groupConcurrency, len(nodeNames), func(index int) error {
		if !c.Shards.RunsVersion3(ctx, nodeNames[index]) {
			nodeNames[index] = ""
		}
		return nil
	})
	if nodeNames = slices.DeleteFunc(nodeNames, func(name string) bool { return name == "" }); len(nodeNames) > 0 {
		return errcode.New(errcode.BadArguments, "a forced restore is refused while a replica of its shard runs v0.3, which would keep unproven rows without asking; "+
			"restart %s with this release, and repeat the command", strings.Join(nodeNames, ", "))
	}
	return nil
}
