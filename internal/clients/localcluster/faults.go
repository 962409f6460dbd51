package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/config/coordinator"
)

// KillAll kills every process and keeps the ports reserved, so that StartAll can follow.
func (c *Cluster) KillAll() {
	killProcesses(append(c.listNodeProcesses(), c.listCoordinatorProcesses()...))
}

// KillAllAndEraseCoordinators kills every process, and deletes the coordinators' directories.
func (c *Cluster) KillAllAndEraseCoordinators() error {
	c.KillAll()
	for _, member := range c.Coordinators {
		if err := member.Erase(); err != nil {
			return err
		}
	}
	return nil
}

// LaunchAll starts every process that is not running. Unlike StartAll, it waits for none to be ready.
func (c *Cluster) LaunchAll(ctx context.Context) error {
	for _, process := range append(c.listCoordinatorProcesses(), c.listNodeProcesses()...) {
		if err := cmp.Or(ctx.Err(), process.Launch()); err != nil {
			return err
		}
	}
	return nil
}

// ListZoneProcesses returns the coordinators and the nodes of zone.
func (c *Cluster) ListZoneProcesses(zone string) []*Process {
	return slices.DeleteFunc(append(c.listCoordinatorProcesses(), c.listNodeProcesses()...), func(process *Process) bool { return process.Zone != zone })
}

// KillCoordinators kills every coordinator.
func (c *Cluster) KillCoordinators() { killProcesses(c.listCoordinatorProcesses()) }

func killProcesses(processes []*Process) {
	stopProcesses(processes, func(process *Process) error {
		process.Kill()
		return nil
	})
}

// StartCoordinators starts the coordinators that are not running, and waits until all serve reads.
func (c *Cluster) StartCoordinators(ctx context.Context) error {
	return startProcesses(ctx, c.listCoordinatorProcesses())
}

// WipeRegistry deletes the etcd keys under prefix, and returns their number. An empty prefix selects
// every key.
func (c *Cluster) WipeRegistry(ctx context.Context, prefix string) (int64, error) {
	registry, err := c.ConnectRegistry()
	if err != nil {
		return 0, err
	}
	defer registry.Close()
	response, err := registry.Delete(ctx, prefix, clientv3.WithPrefix())
	if err != nil {
		return 0, fmt.Errorf("delete the etcd prefix %q: %w", prefix, err)
	}
	return response.Deleted, nil
}

// SaveSnapshot writes an etcd snapshot to path.
func (c *Cluster) SaveSnapshot(ctx context.Context, path string) error {
	return coordinator.SaveSnapshot(ctx, c.Config, path)
}

// RestoreSnapshot kills the coordinators, rebuilds their directories from the snapshot at path, and
// starts them again.
func (c *Cluster) RestoreSnapshot(ctx context.Context, path string) error {
	return c.rebuildCoordinators(ctx, func(member *Coordinator) error {
		return coordinator.RestoreSnapshot(c.Config, member.Name, path, member.DataDirectory, 0) // Revisions move backwards.
	})
}

// EraseCoordinators kills the coordinators, deletes their directories, and starts an empty ensemble.
func (c *Cluster) EraseCoordinators(ctx context.Context) error {
	return c.rebuildCoordinators(ctx, func(*Coordinator) error { return nil })
}

func (c *Cluster) rebuildCoordinators(ctx context.Context, createDirectory func(*Coordinator) error) error {
	c.KillCoordinators()
	for _, member := range c.Coordinators {
		if err := member.Erase(); err != nil {
			return err
		}
		if err := createDirectory(member); err != nil {
			return err
		}
	}
	return c.StartCoordinators(ctx)
}
