package engine

import (
	"context"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// writtenRequest holds the arguments of replica.Host.SelectWrittenPartitions.
type writtenRequest struct {
	TableUUID    string
	TableVersion uint64
	PartitionIDs []string
}

var selectWrittenMethod = peer.NewMethod[writtenRequest, []string]("engine.selectWrittenPartitions")

func (e *Engine) handleSelectWritten(ctx context.Context, request *writtenRequest) (*[]string, error) {
	ids, err := e.config.Host.SelectWrittenPartitions(ctx, request.TableUUID, request.TableVersion, request.PartitionIDs)
	return &ids, err
}

// writtenPartitions tells the nodes of one ATTACH BACKUP which shards have rows of clients in a partition. It asks the
// shards once for each partition.
type writtenPartitions struct {
	engine *Engine
	table  *schema.Table

	mutex  sync.Mutex
	shards map[string][]int // By partition ID.
}

// selectOutsideShard returns those of partitionIDs that are written in a shard other than shard.
func (w *writtenPartitions) selectOutsideShard(ctx context.Context, shard int, partitionIDs []string) ([]string, error) {
	if len(partitionIDs) == 0 || w.table.ShardCount == 1 {
		return nil, nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	unknownIDs := slices.DeleteFunc(slices.Clone(partitionIDs), func(id string) bool { return w.shards[id] != nil })
	if len(unknownIDs) > 0 {
		idsByShard := make([][]string, w.table.ShardCount+1)
		if err := runForEach(listGroups(w.table), tableShard.String, func(group tableShard) (err error) {
			idsByShard[group.shard], err = w.selectInShard(ctx, group.shard, unknownIDs)
			return err
		}); err != nil {
			return nil, err
		}
		for _, id := range unknownIDs {
			w.shards[id] = []int{}
		}
		for writtenShard, ids := range idsByShard {
			for _, id := range ids {
				w.shards[id] = append(w.shards[id], writtenShard)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(partitionIDs), func(id string) bool {
		return !slices.ContainsFunc(w.shards[id], func(writtenShard int) bool { return writtenShard != shard })
	}), nil
}

// selectInShard returns the first answer of a replica of shard.
func (w *writtenPartitions) selectInShard(ctx context.Context, shard int, partitionIDs []string) ([]string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replicas := w.engine.config.Topology.GetReplicas(shard)
	answers := make([]*[]string, len(replicas))
	errs := wait.RunAll(len(replicas), len(replicas), func(index int) (err error) {
		request := writtenRequest{TableUUID: w.table.UUID, TableVersion: w.table.Version, PartitionIDs: partitionIDs}
		if answers[index], err = selectWrittenMethod.Call(ctx, w.engine.config.PeerClient, replicas[index].Name, &request); err == nil {
			cancel()
		}
		return err
	})
	if index := slices.Index(errs, nil); index >= 0 {
		return *answers[index], nil
	}
	return nil, errs[0]
}
