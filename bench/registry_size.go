package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config/coordinator"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// registrySize measures etcd's database during steady ingest into the table busy, beside the table idle.
type registrySize struct {
	shardCount, insertsPerSecond int
	duration, sampleInterval     time.Duration

	systems
	etcd        *clientv3.Client
	idlePrefix  string // The registry prefix of all shards of the table idle.
	insertCount atomic.Int64
}

func newRegistrySizeCommand(flags *commonFlags) *cobra.Command {
	var benchmark registrySize
	command := &cobra.Command{
		Use: "registry-size", Short: "Sample the size of etcd's database during steady ingest, and count the writes of idle tables",
		Args: cobra.NoArgs, RunE: flags.wrap(benchmark.run),
	}
	command.Flags().IntVar(&benchmark.shardCount, "shards", 8, "shards of the local cluster")
	command.Flags().IntVar(&benchmark.insertsPerSecond, "inserts-per-second", 400, "one-row inserts per second, over all shards")
	command.Flags().DurationVar(&benchmark.duration, "duration", time.Hour, "length of the ingest")
	command.Flags().DurationVar(&benchmark.sampleInterval, "sample-interval", time.Minute, "time between samples")
	return command
}

func (b *registrySize) run(ctx context.Context, env environment) error {
	if b.insertsPerSecond < 1 || b.sampleInterval <= 0 {
		return errors.New("--inserts-per-second and --sample-interval must be positive")
	}
	err := b.startCluster(ctx, localcluster.Options{Binary: env.binary, Directory: filepath.Join(env.directory, "registry-size"), Shards: b.shardCount})
	if err != nil {
		return err
	}
	defer b.cluster.Stop()
	if b.etcd, err = coordinator.Connect(b.cluster.Config); err != nil {
		return err
	}
	defer b.etcd.Close()
	if err := b.createTables(ctx); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return b.insertRows(groupContext) })
	// Two more samples show the cluster after the ingest.
	group.Go(func() error { return b.printSamples(groupContext, int(b.duration/b.sampleInterval)+2) })
	if err := group.Wait(); err != nil {
		return err
	}
	rowCount, err := b.queryLodestone(ctx, "SELECT count() FROM busy")
	if err == nil && rowCount != fmt.Sprint(b.insertCount.Load()) {
		err = fmt.Errorf("table busy has %s rows, expected %d", rowCount, b.insertCount.Load())
	}
	return err
}

func (b *registrySize) createTables(ctx context.Context) error {
	for _, statement := range []string{
		"CREATE TABLE busy (time DateTime, id UInt64) ENGINE = MergeTree PARTITION BY toDate(time) ORDER BY id",
		"CREATE TABLE idle (time DateTime, id UInt64) ENGINE = MergeTree PARTITION BY toDate(time) ORDER BY id",
		"INSERT INTO idle VALUES (now(), 1)",
	} {
		if _, err := b.queryLodestone(ctx, statement); err != nil {
			return err
		}
	}
	path, err := b.queryLodestone(ctx, "SELECT registry_path FROM system.replicas WHERE table = 'idle'")
	b.idlePrefix, _, _ = strings.Cut(path, "/shards/")
	return err
}

// insertRows is an open loop: a slow insert does not delay the next one.
func (b *registrySize) insertRows(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	start, interval := time.Now(), time.Second/time.Duration(b.insertsPerSecond)
	for index := 0; index < int(b.duration/interval) && ctx.Err() == nil; index++ {
		time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
		group.Go(func() error {
			_, err := b.execute(ctx, index, client.Request{
				Query: "INSERT INTO busy FORMAT CSV", Data: fmt.Appendf(nil, "%d,%d\n", time.Now().Unix(), index), Token: fmt.Sprint(index),
			})
			b.insertCount.Add(1)
			return err
		})
	}
	return group.Wait()
}

func (b *registrySize) printSamples(ctx context.Context, sampleCount int) error {
	table := startTable(8, "Time", "Inserts", "Writes to etcd", "Keys", "File, kB", "In use, kB", "Keys written for the idle table")
	status, err := b.etcd.Status(ctx, b.etcd.Endpoints()[0])
	if err != nil {
		return err
	}
	start, lastRevision, lastInsertCount := time.Now(), status.Header.Revision, int64(0)
	for index := 1; index <= sampleCount; index++ {
		elapsed := time.Duration(index) * b.sampleInterval
		if !wait.Sleep(ctx, time.Until(start.Add(elapsed))) {
			return ctx.Err()
		}
		insertCount := b.insertCount.Load()
		status, statusError := b.etcd.Status(ctx, b.etcd.Endpoints()[0])
		allKeys, countError := b.etcd.Get(ctx, "/", clientv3.WithPrefix(), clientv3.WithCountOnly())
		idleKeys, idleError := b.etcd.Get(ctx, b.idlePrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly(), clientv3.WithMinModRev(lastRevision+1))
		if err := errors.Join(statusError, countError, idleError); err != nil {
			return err
		}
		table.printRow("%s|%d|%d|%d|%d|%d|%d", elapsed, insertCount-lastInsertCount, status.Header.Revision-lastRevision,
			allKeys.Count, status.DbSize/1000, status.DbSizeInUse/1000, len(idleKeys.Kvs))
		lastRevision, lastInsertCount = status.Header.Revision, insertCount
	}
	return nil
}
