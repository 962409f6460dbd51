package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// upgradeLoadDuration is the time for which the clients run in each state of an upgrade, besides its faults.
const upgradeLoadDuration = 2 * time.Second

// upgrade takes a local cluster from the previous release to this one, back, and forward again.
type upgrade struct {
	*localCluster
	previousBinary, currentBinary string
}

// runUpgrade replaces the rounds of faults. Random faults occur for Options.Duration while the builds are mixed.
func (u *upgrade) runUpgrade(ctx context.Context) error {
	loaderCtx, stopLoader := context.WithCancel(ctx)
	var loader sync.WaitGroup
	loader.Go(func() { u.runner.loadWithRetries(loaderCtx) })
	defer loader.Wait()
	defer stopLoader()

	// The first shard gets a majority of this build, and the others keep one of the previous release.
	var mixed []*localcluster.Process
	for _, node := range u.Nodes {
		if replicas := u.GetReplicas(node.Shard); node == replicas[0] || node == replicas[1] && node.Shard == 1 {
			mixed = append(mixed, node.Process)
		}
	}
	all := slices.Concat(u.listCoordinators(), listProcesses(u.Nodes))
	for _, step := range []func(context.Context) error{
		u.installBinary(u.currentBinary, slices.Concat(u.listCoordinators(), mixed)),
		u.requireOutput("runs the earlier release", "upgrade", "finalize"),
		u.checkQueueOfLastShard,
		u.wipeAndRecover,
		u.injectRandomFaults,
		u.installBinary(u.currentBinary, all),
		u.requireOutput("The upgrade is not finalized", "status"),
		u.wipeAndRecover, // Every key of the registry is now from this build.
		u.installBinary(u.previousBinary, all),
		u.installBinary(u.currentBinary, all),
		u.requireOutput("The upgrade is finalized", "upgrade", "finalize"),
		u.requireOutput(`"is_finalized": true`, "status", "--json"),
		u.requireRefusedRollback,
		u.wipeAndRecover,
	} {
		wait.Sleep(ctx, upgradeLoadDuration/2)
		if err := step(ctx); err != nil {
			return err
		}
	}
	wait.Sleep(ctx, upgradeLoadDuration)
	return nil
}

// installBinary returns the step that restarts those of processes that run another executable, one at a time.
func (u *upgrade) installBinary(binary string, processes []*localcluster.Process) func(context.Context) error {
	return func(ctx context.Context) error {
		for _, process := range processes {
			if process.Command[0] == binary {
				continue
			}
			isCoordinator := slices.Contains(u.listCoordinators(), process)
			if isCoordinator {
				u.runner.beginRegistryOutage()
			}
			fault := u.runner.createFault(map[bool]string{true: "upgrade", false: "roll back"}[binary == u.currentBinary])
			fault.recordStart(process.Name)
			process.Command[0] = binary
			err := process.Restart(ctx)
			fault.recordEnd()
			if err == nil {
				err = u.finishRound(ctx)
			}
			if err != nil {
				return fmt.Errorf("restart %s with %s: %w", process.Name, binary, err)
			}
		}
		return nil
	}
}

// requireOutput returns the step that runs a command of this build, whose output must contain expected.
func (u *upgrade) requireOutput(expected string, arguments ...string) func(context.Context) error {
	return func(ctx context.Context) error {
		output, err := exec.CommandContext(ctx, u.currentBinary, append(arguments, "--config", u.ConfigPath)...).CombinedOutput()
		if !strings.Contains(string(output), expected) {
			return errors.Join(err, fmt.Errorf("the output of %q lacks %q:\n%s", arguments, expected, output))
		}
		u.runner.logEvent("%s: %s", strings.Join(arguments, " "), expected)
		return nil
	}
}

func (u *upgrade) wipeAndRecover(ctx context.Context) error {
	u.runner.beginRegistryOutage()
	fault := u.runner.createFault("wipe registry")
	fault.recordStart("all keys")
	err := u.runner.deleteKeys(ctx, u.runner.getRegistryPrefix())
	fault.recordEnd()
	if err != nil {
		return err
	}
	return u.finishRound(ctx)
}

func (u *upgrade) injectRandomFaults(ctx context.Context) error {
	u.runner.injectFaults(ctx, u.runner.options.Duration)
	return u.finishRound(ctx)
}

// requireRefusedRollback starts the previous release on a data directory of the finalized cluster.
func (u *upgrade) requireRefusedRollback(ctx context.Context) error {
	const expected = "has format version 6"
	node := u.Nodes[len(u.Nodes)-1]
	fault := u.runner.createFault("refused rollback")
	fault.recordStart(node.Name)
	defer fault.recordEnd()
	if err := node.Terminate(); err != nil {
		return err
	}
	startCtx, cancel := context.WithTimeout(ctx, u.runner.options.RecoveryTimeout)
	defer cancel()
	if output, err := exec.CommandContext(startCtx, u.previousBinary, node.Command[1:]...).CombinedOutput(); !strings.Contains(string(output), expected) {
		return errors.Join(err, fmt.Errorf("the output of the previous release on %s lacks %q:\n%s", node.Name, expected, output))
	}
	if err := node.Start(ctx); err != nil {
		return err
	}
	return u.finishRound(ctx)
}

// loadWithRetries is the loader of docs/clients.md: it repeats each insert after a retryable error, and must meet no other.
func (r *runner) loadWithRetries(ctx context.Context) {
	w := &writer{runner: r, random: rand.New(rand.NewPCG(r.options.Seed, ^uint64(0)))}
	for wait.Sleep(ctx, 20*time.Millisecond) {
		batch := r.addBatch(Batch{Table: chooseItem(w.random, r.tables).name, Token: createToken(w.random)}, []uint32{0, 1}, 1+w.random.IntN(100))
		var operation Operation
		_ = r.waitUntil(ctx, func() error { // operation has its error.
			if operation = w.sendOnce(ctx, batch); operation.Code.IsRetryable() {
				return operation.getError()
			}
			return nil
		})
		if operation.Outcome != Succeeded && ctx.Err() == nil {
			r.addFailure(ClusterRecovers, "batch %d has failed for a client that retries: %s", batch.ID, operation)
		}
	}
}
