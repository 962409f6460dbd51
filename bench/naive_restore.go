package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/config/coordinator"
)

const (
	naivePartValueBytes = 150
	probeInterval       = 10 * time.Millisecond
)

// naiveRestore is the design that Lodestone avoids: each replica registers each of its parts under its own key.
type naiveRestore struct {
	configPath                                  string
	endpoints                                   []string
	replicaCount, partCount, keysPerTransaction int
	timeLimit                                   time.Duration

	cluster                         *config.Config
	prefix                          string
	keyCount, transactionCount      atomic.Int64
	failureCount, probeFailureCount atomic.Int64
}

func newNaiveRestoreCommand() *cobra.Command {
	var benchmark naiveRestore
	command := &cobra.Command{
		Use:   "naive-restore",
		Short: "Write one etcd key for each part of each replica, as a restore with a naive registry would",
		Long: "Writes one etcd key for each part of each replica, and deletes the keys afterwards. With the default size\n" +
			"that is about 800 MB and slows every other client, so use an ensemble that serves nothing important.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return benchmark.run(command.Context()) },
	}
	flags := command.Flags()
	flags.StringVar(&benchmark.configPath, "config", "", "cluster file with the coordinators and certificates")
	flags.StringSliceVar(&benchmark.endpoints, "endpoints", nil, "etcd endpoints without TLS, instead of --config")
	flags.IntVar(&benchmark.replicaCount, "replicas", 120, "concurrent writers, each with its own connection")
	flags.IntVar(&benchmark.partCount, "parts", 30_000, "parts of each replica")
	flags.IntVar(&benchmark.keysPerTransaction, "keys-per-transaction", 128, "from 1 to etcd's limit of 128")
	flags.DurationVar(&benchmark.timeLimit, "time-limit", 2*time.Minute, "time after which the total is projected")
	command.MarkFlagsOneRequired("config", "endpoints")
	command.MarkFlagsMutuallyExclusive("config", "endpoints")
	return command
}

func (b *naiveRestore) run(ctx context.Context) (err error) {
	if min(b.replicaCount, b.partCount, b.keysPerTransaction) < 1 || b.keysPerTransaction > 128 {
		return errors.New("--replicas and --parts must be at least 1, and --keys-per-transaction from 1 to 128")
	}
	b.cluster, b.prefix = &config.Config{EtcdEndpoints: b.endpoints}, "/lodestone-naive-restore/"+rand.Text()[:8]+"/"
	if b.configPath != "" {
		if b.cluster, err = config.Load(b.configPath); err != nil {
			return err
		}
	}
	observer, err := coordinator.Connect(b.cluster)
	if err != nil {
		return err
	}
	defer observer.Close()
	before, err := readEtcdStatus(ctx, observer)
	if err != nil {
		return err
	}
	start := time.Now()
	latencies, err := b.runWriters(ctx, observer)
	elapsed := time.Since(start)
	after, statusError := readEtcdStatus(ctx, observer)
	if err = errors.Join(err, statusError); err == nil {
		totalKeyCount := b.replicaCount * b.partCount
		slices.Sort(latencies)
		table := startTable(52, "Naive restore", "     Value")
		table.printRow("Keys written, of %d|%d", totalKeyCount, b.keyCount.Load())
		table.printRow("Transactions|%d", b.transactionCount.Load())
		table.printRow("Failed transactions|%d", b.failureCount.Load())
		table.printRow("Seconds|%.1f", elapsed.Seconds())
		table.printRow("Seconds for all keys, projected|%.1f", elapsed.Seconds()*float64(totalKeyCount)/float64(b.keyCount.Load()))
		table.printRow("Database growth, MB|%.0f", float64(after.DbSizeInUse-before.DbSizeInUse)/1e6)
		table.printRow("Elections|%d", after.RaftTerm-before.RaftTerm)
		table.printRow("Another client's writes: p50, ms|%d", latencies[len(latencies)/2].Milliseconds())
		table.printRow("Another client's writes: p99, ms|%d", latencies[len(latencies)*99/100].Milliseconds())
		table.printRow("Another client's writes: failed|%d", b.probeFailureCount.Load())
	}
	return errors.Join(err, b.deleteKeys(context.WithoutCancel(ctx), observer))
}

func readEtcdStatus(ctx context.Context, etcd *clientv3.Client) (*clientv3.StatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	status, err := etcd.Status(ctx, etcd.Endpoints()[0])
	if err != nil {
		return nil, fmt.Errorf("read the status of %s: %w", etcd.Endpoints()[0], err)
	}
	return status, nil
}

// runWriters runs the writers, and returns the latencies of probeClient, which writes one small key meanwhile.
func (b *naiveRestore) runWriters(ctx context.Context, probeClient *clientv3.Client) (latencies []time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, b.timeLimit)
	defer cancel()
	var writers errgroup.Group
	for replica := range b.replicaCount {
		writers.Go(func() error { return b.registerParts(ctx, replica) })
	}
	finished := make(chan error, 1)
	go func() { finished <- writers.Wait() }()
	for {
		start := time.Now()
		if _, err := probeClient.Put(ctx, b.prefix+"probe", "1"); err != nil && ctx.Err() == nil {
			b.probeFailureCount.Add(1)
		}
		latencies = append(latencies, time.Since(start))
		select {
		case err := <-finished:
			return latencies, err
		case <-time.After(probeInterval):
		}
	}
}

func (b *naiveRestore) getReplicaPrefix(replica int) string {
	return fmt.Sprintf("%sreplica%d/", b.prefix, replica)
}

func (b *naiveRestore) registerParts(ctx context.Context, replica int) error {
	etcd, err := coordinator.Connect(b.cluster)
	if err != nil {
		return err
	}
	defer etcd.Close()
	value := string(make([]byte, naivePartValueBytes))
	for first := 0; first < b.partCount && ctx.Err() == nil; {
		puts := make([]clientv3.Op, min(b.keysPerTransaction, b.partCount-first))
		for index := range puts {
			puts[index] = clientv3.OpPut(fmt.Sprintf("%s20270301_%[2]d_%[2]d_0", b.getReplicaPrefix(replica), first+index), value)
		}
		if _, err := etcd.Txn(ctx).Then(puts...).Commit(); err == nil {
			first += len(puts)
			b.keyCount.Add(int64(len(puts)))
			b.transactionCount.Add(1)
		} else if ctx.Err() == nil {
			b.failureCount.Add(1)
			time.Sleep(100 * time.Millisecond)
		}
	}
	return nil
}

// deleteKeys deletes one replica at a time, because a delete of millions of keys blocks etcd for half a minute.
func (b *naiveRestore) deleteKeys(ctx context.Context, etcd *clientv3.Client) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	for replica := range b.replicaCount + 1 {
		prefix := b.getReplicaPrefix(replica)
		if replica == b.replicaCount {
			prefix = b.prefix
		}
		if _, err := etcd.Delete(ctx, prefix, clientv3.WithPrefix()); err != nil {
			return fmt.Errorf("delete the keys under %s: %w", prefix, err)
		}
	}
	return nil
}
