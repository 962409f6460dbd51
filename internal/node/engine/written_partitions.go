package engine

import (
	"context"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/recovery"
)

// writtenRequest holds the arguments of replica.Host.SelectWrittenPartitions.
type writtenRequest struct {
	TableUUID    string
	TableVersion uint64
	PartitionIDs []string
}

var selectWrittenMethod = peer.NewMethod[writtenRequest, []recovery.PartitionWrite]("engine.selectWrittenPartitions")

func (e *Engine) handleSelectWritten(ctx context.Context, request *writtenRequest) (*[]recovery.PartitionWrite, error) {
	writes, err := e.config.Host.SelectWrittenPartitions(ctx, request.TableUUID, request.TableVersion, request.PartitionIDs)
	return &writes, err
}

// writtenPartitions tells the nodes of one ATTACH BACKUP which rows the shards have in a partition. It asks the
// shards once for each partition.
type writtenPartitions struct {
	engine *Engine
	table  *schema.Table

	mutex  sync.Mutex
	shards map[string][]shardWrite // By partition ID.
}

type shardWrite struct {
	recovery.PartitionWrite
	shard int
}

// selectOutsideShard describes the rows of partitionIDs in the shards other than shard.
func (w *writtenPartitions) selectOutsideShard(ctx context.Context, shard int, partitionIDs []string) ([]recovery.PartitionWrite, error) {
	if len(partitionIDs) == 0 || w.table.ShardCount == 1 {
		return nil, nil
	}
	if err := w.engine.checkShardCount(w.table); err != nil {
		return nil, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	unknownIDs := slices.DeleteFunc(slices.Clone(partitionIDs), func(id string) bool { return w.shards[id] != nil })
	if len(unknownIDs) > 0 {
		writesByShard := make([][]recovery.PartitionWrite, w.table.ShardCount+1)
		if err := runForEach(listGroups(w.table), tableShard.String, func(group tableShard) (err error) {
			writesByShard[group.shard], err = w.selectInShard(ctx, group.shard, unknownIDs)
			return err
		}); err != nil {
			return nil, err
		}
		for _, id := range unknownIDs {
			w.shards[id] = []shardWrite{}
		}
		for writtenShard, writes := range writesByShard {
			for _, write := range writes {
				w.shards[write.PartitionID] = append(w.shards[write.PartitionID], shardWrite{write, writtenShard})
			}
		}
	}
	var writes []recovery.PartitionWrite
	for _, id := range partitionIDs {
		for _, write := range w.shards[id] {
			if write.shard != shard {
				writes = append(writes, write.PartitionWrite)
			}
		}
	}
	return writes, nil
}

// selectInShard returns the first answer of a replica of shard.
func (w *writtenPartitions) selectInShard(ctx context.Context, shard int, partitionIDs []string) ([]recovery.PartitionWrite, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replicas := w.engine.config.Topology.GetReplicas(shard)
	answers := make([]*[]recovery.PartitionWrite, len(replicas))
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
