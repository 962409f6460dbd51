package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

type processChooser func(*rand.Rand) []*localcluster.Process

func (c *localCluster) listFaults() []faultKind {
	killProcess := func(process *localcluster.Process) error {
		process.Kill()
		return nil
	}
	pause, resume := (*localcluster.Process).Pause, (*localcluster.Process).Resume
	launch, wrapRegistryFault := (*localcluster.Process).Launch, c.runner.wrapRegistryFault
	chooseAll := func(*rand.Rand) []*localcluster.Process { return c.listAllProcesses() }
	pauseNodes := func(ctx context.Context, fault *activeFault) error {
		defer c.runner.beginRegistryOutage()() // A paused node's request to etcd times out.
		return c.interruptProcesses(c.chooseNodes, pause, resume)(ctx, fault)
	}
	return []faultKind{
		{"kill nodes", 4, c.interruptProcesses(c.chooseNodes, killProcess, launch)},
		{"terminate nodes", 1, c.interruptProcesses(c.chooseNodes, (*localcluster.Process).Terminate, launch)},
		{"pause nodes", 3, pauseNodes},
		{"kill coordinators", 1, wrapRegistryFault(c.interruptProcesses(c.chooseCoordinators, killProcess, launch))},
		{"kill all processes", 1, wrapRegistryFault(c.interruptProcesses(chooseAll, killProcess, launch))},
		{"pause coordinators", 1, wrapRegistryFault(c.interruptProcesses(c.chooseCoordinators, pause, resume))},
		{"partition", 6, c.partitionNetwork},
		{"restore snapshot", 1, wrapRegistryFault(c.restoreSnapshot)},
		{"erase ensemble", 1, wrapRegistryFault(c.eraseEnsemble)},
		{"erase disk", 1, c.eraseDisk},
		{"restore old disk", 1, c.restoreOldDisk},
		{"flip part bits", 2, c.flipPartBits},
		{"delete parts", 1, c.deleteParts},
		{"flip journal bit", 1, c.flipJournalBit},
	}
}

// chooseSubset returns one of processes most often, and sometimes two or three.
func chooseSubset(random *rand.Rand, processes []*localcluster.Process) []*localcluster.Process {
	random.Shuffle(len(processes), func(i, j int) { processes[i], processes[j] = processes[j], processes[i] })
	return processes[:min(len(processes), chooseItem(random, []int{1, 1, 1, 1, 1, 1, 2, 3}))]
}

func (c *localCluster) chooseNodes(random *rand.Rand) []*localcluster.Process {
	return chooseSubset(random, listProcesses(c.GetReplicas(chooseItem(random, c.Nodes).Shard)))
}

func (c *localCluster) chooseCoordinators(random *rand.Rand) []*localcluster.Process {
	return chooseSubset(random, c.listCoordinators())
}

// interruptProcesses does not wait for a restarted process, so the next fault can hit it during its start.
func (c *localCluster) interruptProcesses(choose processChooser, interrupt, undo func(*localcluster.Process) error) faultInjector {
	return func(ctx context.Context, fault *activeFault) error {
		processes := choose(fault.random)
		return c.useProcesses(ctx, fault, processes, func() error {
			for _, process := range processes {
				fault.logError(interrupt(process))
			}
			fault.waitForEnd(ctx)
			for _, process := range processes {
				fault.logError(undo(process))
			}
			return nil
		})
	}
}

// partitionNetwork separates one node from a set of other processes, in one direction or both.
func (c *localCluster) partitionNetwork(ctx context.Context, fault *activeFault) error {
	random := fault.random
	node := chooseItem(random, c.Nodes)
	nodes, coordinators := listProcesses(c.Nodes), c.listCoordinators()
	var others []string
	for _, process := range chooseItem(random, [][]*localcluster.Process{
		nodes, coordinators, slices.Concat(nodes, coordinators), {c.GetReplicas(node.Shard)[random.IntN(3)].Process, chooseItem(random, coordinators)},
	}) {
		if !slices.Contains(coordinators, process) || c.runner.reserveRegistry() {
			others = append(others, process.Name)
		}
	}
	// Each mode lists the blocked directions of the links that the node opens, and of those that it accepts.
	both := []int{requestDirection, replyDirection}
	mode := chooseItem(random, []struct {
		name             string
		opened, accepted []int
	}{
		{"is cut off from", both, both},
		{"cannot send to", []int{requestDirection}, []int{replyDirection}},
		{"cannot receive from", []int{replyDirection}, []int{requestDirection}},
		{"cannot connect to", both, nil},
		{"accepts no connection from", nil, both},
	})
	isReset := random.IntN(2) == 0
	fault.recordStart(fmt.Sprintf("%s %s %v, reset=%t", node.Name, mode.name, others, isReset))
	for _, link := range c.links {
		var directions []int
		if link.source == node.Name && slices.Contains(others, link.target) {
			directions = mode.opened
		} else if link.target == node.Name && slices.Contains(others, link.source) {
			directions = mode.accepted
		}
		for _, direction := range directions {
			link.addBlockCount(direction, 1)
			defer link.addBlockCount(direction, -1)
		}
		if isReset && len(directions) > 0 {
			defer link.resetConnections()
		}
	}
	fault.waitForEnd(ctx)
	return nil
}

// restoreSnapshot saves a snapshot, and then rolls etcd back to it or to any earlier one.
func (c *localCluster) restoreSnapshot(ctx context.Context, fault *activeFault) error {
	return c.useProcesses(ctx, fault, c.listCoordinators(), func() error {
		path := filepath.Join(c.Directory, fmt.Sprintf("snapshot-%d.db", len(c.snapshotPaths)%8))
		if err := c.runner.waitUntil(ctx, func() error { return c.SaveSnapshot(ctx, path) }); err != nil {
			return err
		}
		c.snapshotPaths = append(c.snapshotPaths, path)
		fault.waitForEnd(ctx)
		path = chooseItem(fault.random, []string{path, chooseItem(fault.random, c.snapshotPaths)})
		c.runner.logEvent("restore snapshot: load %s", filepath.Base(path))
		return c.RestoreSnapshot(ctx, path)
	})
}

func (c *localCluster) eraseEnsemble(ctx context.Context, fault *activeFault) error {
	return c.useProcesses(ctx, fault, c.listCoordinators(), func() error { return c.EraseCoordinators(ctx) })
}

// damageDisk calls damage for a node of a random shard. Saved rows can be on only two disks, so it is the
// same node until the shard has recovered.
func (c *localCluster) damageDisk(ctx context.Context, fault *activeFault, damage func(*localcluster.Node) error) error {
	if c.sparesDisks {
		return nil
	}
	node := chooseItem(fault.random, c.Nodes)
	c.mutex.Lock()
	if damaged := c.damagedNodes[node.Shard]; damaged != nil {
		node = damaged
	}
	c.damagedNodes[node.Shard] = node
	c.mutex.Unlock()
	fault.record.DamagesDisk = true
	return c.useProcesses(ctx, fault, []*localcluster.Process{node.Process}, func() error { return damage(node) })
}

func (c *localCluster) setFlippedJournal(node *localcluster.Node, isFlipped bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasFlippedJournal[node.Process] = isFlipped
}

func (c *localCluster) eraseDisk(ctx context.Context, fault *activeFault) error {
	return c.damageDisk(ctx, fault, func(node *localcluster.Node) error {
		err := node.Erase()
		c.setFlippedJournal(node, false)
		fault.waitForEnd(ctx)
		return errors.Join(err, node.Launch())
	})
}

// eraseMajorities erases the registry and two disks of every shard, and restores as the runbook says. Every replica
// must be in sync, and no client may be writing.
func (c *localCluster) eraseMajorities(ctx context.Context) error {
	c.runner.logEvent("erase the ensemble and two disks of every shard")
	var errs []error
	var flags []string
	for replicas := range slices.Chunk(c.Nodes, 3) {
		survivor := c.runner.faultRandom.IntN(3)
		if replicas[survivor] == c.damagedNodes[replicas[0].Shard] { // Its journal can have a flipped bit.
			survivor = (survivor + 1) % 3
		}
		errs = append(errs, replicas[(survivor+1)%3].Erase(), replicas[(survivor+2)%3].Erase())
		flags = append(flags, assumeLostFlag, replicas[(survivor+1)%3].Name)
	}
	if err := errors.Join(errors.Join(errs...), c.EraseCoordinators(ctx), startNodes(ctx, c.Nodes)); err != nil {
		return err
	}
	_, _, err := operator{c, c.runner.faultRandom, c.Nodes}.repeatRestore(ctx, append(flags, abandonDDLFlag)...)
	return err
}

// restoreOldDisk copies the data directory, lets the node run, and then puts the copy back.
func (c *localCluster) restoreOldDisk(ctx context.Context, fault *activeFault) error {
	return c.damageDisk(ctx, fault, func(node *localcluster.Node) error {
		node.Kill()
		if err := errors.Join(copyDisk(node), node.Launch()); err != nil {
			return err
		}
		wait.Sleep(ctx, time.Second+drawDuration(fault.random, maxFaultDuration))
		return errors.Join(restoreDiskCopy(node), node.Launch())
	})
}

func getDiskCopyPath(node *localcluster.Node) string { return node.DataDirectory + ".old" }

// copyDisk copies the data directory of a stopped node.
func copyDisk(node *localcluster.Node) error {
	return errors.Join(os.MkdirAll(node.DataDirectory, 0o755), os.CopyFS(getDiskCopyPath(node), os.DirFS(node.DataDirectory)))
}

// unmountDisk leaves a stopped node with an empty disk, and keeps the original as its copy.
func unmountDisk(node *localcluster.Node) error {
	return os.Rename(node.DataDirectory, getDiskCopyPath(node))
}

// restoreDiskCopy kills node, and replaces its data directory with the copy.
func restoreDiskCopy(node *localcluster.Node) error {
	return errors.Join(node.Erase(), os.Rename(getDiskCopyPath(node), node.DataDirectory))
}

func (c *localCluster) flipPartBits(ctx context.Context, fault *activeFault) error {
	return c.damageDisk(ctx, fault, func(node *localcluster.Node) error {
		for range 5 {
			flipBit(fault, filepath.Join(node.DataDirectory, "tables"), ".part")
		}
		return nil
	})
}

func (c *localCluster) flipJournalBit(ctx context.Context, fault *activeFault) error {
	return c.damageDisk(ctx, fault, func(node *localcluster.Node) error {
		node.Kill()
		c.setFlippedJournal(node, true)
		flipBit(fault, filepath.Join(node.DataDirectory, "journal"), "")
		return node.Launch()
	})
}

// deleteParts removes a third of the part files of a stopped node.
func (c *localCluster) deleteParts(ctx context.Context, fault *activeFault) error {
	return c.damageDisk(ctx, fault, func(node *localcluster.Node) error {
		node.Kill()
		for _, path := range listFiles(filepath.Join(node.DataDirectory, "tables"), ".part") {
			if fault.random.IntN(3) == 0 {
				fault.logError(os.Remove(path))
			}
		}
		return node.Launch()
	})
}

// listFiles returns the files below directory whose name ends with suffix, except for detached ones.
func listFiles(directory, suffix string) (paths []string) {
	// A running node deletes files meanwhile, so errors are expected.
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.HasSuffix(path, suffix) && !strings.Contains(path, "/detached/") {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// flipBit inverts a random bit of a random file of listFiles.
func flipBit(fault *activeFault, directory, suffix string) {
	paths := listFiles(directory, suffix)
	for _, index := range fault.random.Perm(len(paths)) {
		if offset, err := flipFileBit(fault.random, paths[index]); err == nil {
			fault.runner.logEvent("flipped a bit at offset %d of %s", offset, paths[index])
			return
		}
	}
}

func flipFileBit(random *rand.Rand, path string) (offset int64, err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	information, err := file.Stat()
	if err != nil {
		return 0, err
	}
	offset = random.Int64N(max(1, information.Size()))
	var data [1]byte
	if _, err := file.ReadAt(data[:], offset); err != nil {
		return 0, err
	}
	data[0] ^= 1 << random.IntN(8)
	_, err = file.WriteAt(data[:], offset)
	return offset, err
}
