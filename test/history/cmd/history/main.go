// Command history runs the black-box history check, on a local cluster or against a running one.
//
//	go run ./test/history/cmd/history -duration 30m -seed 7
//	go run ./test/history/cmd/history -config lodestone.toml -user admin -password-file admin.password -damage-registry
//
// The exit code is 0 if every promise held, 3 if one was broken, and 1 if the check could not run.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/test/history"
)

var (
	seed            = flag.Uint64("seed", uint64(time.Now().Unix()), "seed of the requests and faults")
	duration        = flag.Duration("duration", time.Minute, "time in which faults start")
	faultInterval   = flag.Duration("fault-interval", 0, "mean time between faults (default 1.5s, or 10s with -config)")
	roundDuration   = flag.Duration("round-duration", 30*time.Second, "time of random faults between two disasters of the local cluster")
	recoveryTimeout = flag.Duration("recovery-timeout", 2*time.Minute, "longest wait for a cluster without faults")
	writerCount     = flag.Int("writers", 24, "number of inserting clients; there is one reading client for every three")
	directory       = flag.String("dir", "", "directory for history.jsonl.gz and the local cluster (default: a new temporary one)")

	binary         = flag.String("binary", "", "lodestone executable of the local cluster (default: build it)")
	previousBinary = flag.String("upgrade-from", "", "executable of the previous release; check a rolling upgrade from it, with faults for -duration while the builds are mixed")
	isFromVersion3 = flag.Bool("from-version-3", false, "the executable of -upgrade-from is v0.3")
	shardCount     = flag.Int("shards", 2, "shards of the local cluster")
	basePort       = flag.Int("base-port", 0, "first port of the local cluster and its proxies (default: free ports)")
	disasterFilter = flag.String("disasters", "", "inject only the disasters whose name contains this text")
	restoreMode    = flag.String("restore", config.RestoreAuto, "restore mode of the local cluster: auto or manual")

	configPath      = flag.String("config", "", "cluster file of a running cluster to check instead; the caller injects its faults")
	user            = flag.String("user", "", "admin user of that cluster")
	passwordFile    = flag.String("password-file", "", "file that contains the password of -user")
	damagesRegistry = flag.Bool("damage-registry", false, "with -config, also wipe and roll back the etcd keys of ALL tables of that cluster")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	report, err := runCheck(ctx)
	stop()
	if report != nil {
		fmt.Println(report)
		err = errors.Join(err, report.History.Save(filepath.Join(*directory, "history.jsonl.gz")))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "history:", err)
		os.Exit(1)
	}
	if len(report.Violations) > 0 {
		os.Exit(3)
	}
}

func runCheck(ctx context.Context) (_ *history.Report, err error) {
	if *directory == "" {
		*directory, err = os.MkdirTemp("", "lodestone-history-")
	} else {
		err = os.MkdirAll(*directory, 0o755)
	}
	if err != nil {
		return nil, err
	}
	fmt.Printf("seed %d, directory %s\n", *seed, *directory)
	options := history.Options{Seed: *seed, Duration: *duration, FaultInterval: *faultInterval, WriterCount: *writerCount,
		RoundDuration: *roundDuration, DisasterFilter: *disasterFilter, PreviousBinary: *previousBinary, IsFromVersion3: *isFromVersion3, RecoveryTimeout: *recoveryTimeout, Log: func(line string) { fmt.Println(line) }}
	if *configPath != "" {
		return checkRemoteCluster(ctx, options)
	}
	if options.FaultInterval <= 0 {
		options.FaultInterval = 1500 * time.Millisecond
	}
	if *binary == "" {
		*binary = filepath.Join(*directory, "lodestone")
		if err := localcluster.BuildBinary(ctx, *binary); err != nil {
			return nil, err
		}
	}
	return history.RunLocal(ctx, localcluster.Options{Binary: *binary, Directory: *directory, Shards: *shardCount, Restore: *restoreMode,
		BasePort: *basePort, NodeCores: 2}, options)
}

func checkRemoteCluster(ctx context.Context, options history.Options) (*history.Report, error) {
	if options.FaultInterval <= 0 {
		options.FaultInterval = 10 * time.Second
	}
	cluster, err := config.Load(*configPath)
	if err != nil {
		return nil, err
	}
	credentials := client.Options{User: *user}
	if credentials.TLS, err = cluster.LoadClientTLS(); err != nil {
		return nil, err
	}
	if *passwordFile != "" {
		password, err := os.ReadFile(*passwordFile)
		if err != nil {
			return nil, fmt.Errorf("-password-file: %w", err)
		}
		credentials.Password = strings.TrimRight(string(password), "\r\n")
	}
	return history.RunRemote(ctx, cluster, credentials, *damagesRegistry, options)
}
