package catalog

import (
	"errors"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// install makes state this node's copy, unless the copy is at least as new. isConfirmed says that the leader of
// the catalog group confirmed state.
func (c *Catalog) install(state *ddl.State, isConfirmed bool) {
	if state.Version <= c.GetState().Version && (!isConfirmed || c.isConfirmed.Load()) {
		return
	}
	c.installMutex.Lock()
	defer c.installMutex.Unlock()
	previous := c.current.Load()
	if state.Version > previous.state.Version {
		c.applyEffects(state, previous.state)
		c.current.Store(previous.advance(state))
		close(previous.replaced)
	}
	if isConfirmed && !c.isConfirmed.Swap(true) {
		c.applyEffects(c.GetState(), c.GetState())
	}
}

// repeatInstallation applies the effects of the current copy again if they failed, and returns their error.
func (c *Catalog) repeatInstallation() error {
	c.installMutex.Lock()
	defer c.installMutex.Unlock()
	if c.installError != nil {
		c.applyEffects(c.GetState(), c.GetState())
	}
	return c.installError
}

// applyEffects persists state, and starts and removes groups to match it. A failure does not hold back the copy in
// memory: on a full disk, DROP TABLE must still free space. driveLocalGroups repeats what failed.
func (c *Catalog) applyEffects(state, previous *ddl.State) {
	persistError := c.persist(state)
	var errs []error
	for _, uuid := range c.config.Host.ListGroups() {
		if state.IsDropped(uuid) {
			errs = append(errs, c.config.Host.RemoveGroup(uuid))
			delete(c.groupOptions, uuid)
		}
	}
	if persistError != nil {
		errs = append(errs, c.persist(state))
	}
	for _, table := range state.ListTables() {
		if table.HasGroup(c.node.Shard) {
			errs = append(errs, c.startGroup(table, previous))
		}
	}
	err := errors.Join(errs...)
	if err != nil && c.installError == nil {
		c.config.Logger.Error("cannot apply the catalog to this node", "version", state.Version, "error", err)
	}
	c.installError = err
}

func (c *Catalog) persist(state *ddl.State) error {
	if state.Version <= c.persistedVersion {
		return nil
	}
	if err := writeFile(c.config.FS, c.config.Directory, state.Records); err != nil {
		return fmt.Errorf("persist the catalog in %s: %w", c.config.Directory, err)
	}
	c.persistedVersion = state.Version
	return nil
}

// startGroup starts or updates the group of table. A copy that is not confirmed can come from an old disk, so it
// proves neither that the table is new nor that the group has never started.
func (c *Catalog) startGroup(table *ddl.Table, previous *ddl.State) error {
	uuid, isConfirmed := table.Definition.UUID, c.isConfirmed.Load()
	started := c.groupOptions[uuid]
	options := replica.StartOptions{
		IsNew: started.IsNew || isConfirmed && (previous.FindTableByUUID(uuid) == nil || slices.Contains(table.UnstartedShards, c.node.Shard)),
		Table: table.GetGroupTable(c.node.Shard),
	}
	if err := c.config.Host.StartGroup(uuid, options); err != nil {
		return fmt.Errorf("start the group of table %s: %w", ddl.GetName(table.Definition), err)
	}
	c.groupOptions[uuid] = options
	return nil
}

func (c *Catalog) installRecords(records ddl.Records) error {
	state, err := ddl.Decode(records, c.GetState())
	if err == nil {
		c.install(state, false)
	}
	return err
}
