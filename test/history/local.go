package history

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const maxPortsPerProcess = 3

// localCluster is a cluster whose processes, disks and network the check controls.
type localCluster struct {
	*localcluster.Cluster
	runner *runner
	links  []*link

	mutex sync.Mutex
	// isBusy has the processes that a fault is using.
	isBusy map[*localcluster.Process]bool
	// damagedNodes has, for each shard, the only node whose disk may be damaged until the next recovery.
	damagedNodes map[int]*localcluster.Node
	// hasFlippedJournal has the nodes whose journal can hold a flipped bit that they have not read yet.
	hasFlippedJournal map[*localcluster.Process]bool
	snapshotPaths     []string
	// These change only while no fault is active.
	dataLossFaultCount uint64
	scenarios          []scenario // They occur in turn.
	sparesDisks        bool
	replacedNodes      []*localcluster.Node // Those whose disks the running disaster can replace.
}

// RunLocal starts a cluster and checks it under every kind of fault. It keeps the cluster's directory.
func RunLocal(ctx context.Context, clusterOptions localcluster.Options, options Options) (*Report, error) {
	local := &localCluster{runner: newRunner(options), isBusy: map[*localcluster.Process]bool{},
		damagedNodes: map[int]*localcluster.Node{}, hasFlippedJournal: map[*localcluster.Process]bool{}}
	local.scenarios = slices.DeleteFunc(listScenarios(), func(s scenario) bool { return !strings.Contains(s.name, options.DisasterFilter) })
	if len(local.scenarios) == 0 {
		return nil, fmt.Errorf("no disaster has %q in its name", options.DisasterFilter)
	}
	if options.PreviousBinary != "" {
		local.runner.upgrade = &upgrade{localCluster: local, previousBinary: options.PreviousBinary, currentBinary: clusterOptions.Binary}
		clusterOptions.Binary = options.PreviousBinary
	}
	clusterOptions.OnExit = local.recordExit
	backupDirectory, err := filepath.Abs(filepath.Join(clusterOptions.Directory, backupDestination))
	if err = errors.Join(err, os.MkdirAll(backupDirectory, 0o750)); err != nil {
		return nil, err
	}
	clusterOptions.Configure = func(cluster *config.Config) {
		if cluster.Limits.MemoryMiB = 512; !options.IsFromVersion3 { // That release stops at the key.
			cluster.BackupDestinations = []config.BackupDestination{{Name: backupDestination, Directory: backupDirectory}}
		}
	}
	shardCount := clusterOptions.Shards
	grows := shardCount > 1 && clusterOptions.Restore != config.RestoreManual && options.PreviousBinary == ""
	if grows {
		clusterOptions.Shards = 1
	}
	if local.Cluster, err = localcluster.Start(ctx, clusterOptions); err != nil {
		return nil, err
	}
	defer func() {
		local.Abort()
		for _, link := range local.links {
			_ = link.listener.Close() // Closing a listener loses nothing.
		}
	}()
	if grows {
		if err := local.growCluster(ctx, shardCount); err != nil {
			return nil, err
		}
	}
	if err := local.routeThroughLinks(ctx, clusterOptions.BasePort); err != nil {
		return nil, err
	}
	local.runner.faultKinds = slices.Concat(local.runner.listRegistryFaults(), local.listFaults())
	local.runner.local = local
	return local.runner.runCheck(ctx, local.Config, local.Nodes[0].ClientOptions)
}

// routeThroughLinks restarts each node with a cluster file of its own, in which the port of every other
// process is that of a proxy. Unless basePort is 0, the proxies' ports follow those of the cluster.
func (c *localCluster) routeThroughLinks(ctx context.Context, basePort int) error {
	for _, source := range c.Nodes {
		directory := filepath.Join(c.Directory, "configurations", source.Name)
		data, readError := os.ReadFile(c.ConfigPath)
		view, err := config.Parse(data, directory)
		if err := errors.Join(readError, err, os.MkdirAll(directory, 0o755)); err != nil {
			return err
		}
		ports := map[string]*int{}
		for index, target := range view.Nodes {
			ports[target.Name] = &view.Nodes[index].PeerPort
		}
		for index, target := range view.Coordinators {
			ports[target.Name] = &view.Coordinators[index].ClientPort
		}
		delete(ports, source.Name)
		for target, port := range ports {
			listenPort := 0
			if basePort != 0 {
				listenPort = basePort + maxPortsPerProcess*len(c.listAllProcesses()) + len(c.links)
			}
			link, err := openLink(source.Name, target, config.JoinAddress(config.LoopbackHost, *port), listenPort)
			if err != nil {
				return err
			}
			c.links, *port = append(c.links, link), link.getPort()
		}
		if source.Command[slices.Index(source.Command, c.ConfigPath)], err = view.Save(); err != nil {
			return err
		}
		source.Kill()
	}
	slices.SortFunc(c.links, func(a, b *link) int { return strings.Compare(a.source+a.target, b.source+b.target) })
	return c.StartAll(ctx)
}

// recordExit accepts one exit: a node stops when it reads a corrupt journal, and recovers at its next start.
func (c *localCluster) recordExit(process *localcluster.Process, err error) {
	logTail := process.ReadLogTail(5)
	c.mutex.Lock()
	isExpected := c.hasFlippedJournal[process] && strings.Contains(logTail, "the journal is corrupt")
	c.mutex.Unlock()
	if isExpected {
		c.runner.logEvent("%s has stopped because of its corrupt journal", process.Name)
	} else {
		c.runner.addFailure(ProcessesSurvive, "%s exited: %v; the end of %s:\n%s", process.Name, err, process.LogPath, logTail)
	}
}

// startSupervisor restarts the processes that exit, as a service manager does, and calls acceptReplacedDisks,
// until stop is called.
func (c *localCluster) startSupervisor(ctx context.Context) (stop func()) {
	supervisorCtx, stopSupervisor := context.WithCancel(ctx)
	var supervisor sync.WaitGroup
	supervisor.Go(func() {
		for wait.Sleep(supervisorCtx, time.Second) {
			for _, process := range c.listAllProcesses() {
				if err := process.Launch(); err != nil {
					c.runner.addFailure(ClusterRecovers, "%v", err)
				}
			}
		}
	})
	supervisor.Go(func() {
		for wait.Sleep(supervisorCtx, time.Second) {
			c.acceptReplacedDisks(supervisorCtx)
		}
	})
	return func() {
		stopSupervisor()
		supervisor.Wait()
	}
}

// finishRound requires a full recovery.
func (c *localCluster) finishRound(ctx context.Context) error {
	defer c.startSupervisor(ctx)()
	start := time.Now()
	if err := c.runner.waitForRecovery(ctx); err != nil {
		return err
	}
	c.runner.endRegistryOutages()
	c.runner.logEvent("recovered in %.1f s", time.Since(start).Seconds())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for shard, node := range c.damagedNodes {
		if !c.hasFlippedJournal[node.Process] {
			delete(c.damagedNodes, shard)
		}
	}
	return nil
}

func listProcesses(nodes []*localcluster.Node) (processes []*localcluster.Process) {
	for _, node := range nodes {
		processes = append(processes, node.Process)
	}
	return processes
}

func (c *localCluster) listCoordinators() (processes []*localcluster.Process) {
	for _, member := range c.Coordinators {
		processes = append(processes, member.Process)
	}
	return processes
}

func (c *localCluster) listAllProcesses() []*localcluster.Process {
	return append(listProcesses(c.Nodes), c.listCoordinators()...)
}

// useProcesses waits until no other fault uses any of processes, and then calls inject.
func (c *localCluster) useProcesses(ctx context.Context, fault *activeFault, processes []*localcluster.Process, inject func() error) error {
	setBusy := func(isBusy bool) bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if isBusy && slices.ContainsFunc(processes, func(process *localcluster.Process) bool { return c.isBusy[process] }) {
			return false
		}
		for _, process := range processes {
			c.isBusy[process] = isBusy
		}
		return true
	}
	for !setBusy(true) {
		if !wait.Sleep(ctx, 50*time.Millisecond) {
			return nil
		}
	}
	defer setBusy(false)
	var names []string
	for _, process := range processes {
		names = append(names, process.Name)
	}
	fault.recordStart(strings.Join(names, " "))
	return inject()
}
