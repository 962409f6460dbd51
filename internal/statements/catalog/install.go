package catalog

import (
	"errors"
	"fmt"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// loadFiles sets the copy and the acceptor. What fails its checksum is fetched again, and the disk then counts as empty.
func (c *Catalog) loadFiles() error {
	ignoreCorruption := func(err error) error {
		if !errors.Is(err, manifest.ErrCorrupt) {
			return err
		}
		c.config.Logger.Warn("fetching the catalog again", "error", err)
		return nil
	}
	var record consensus.Record
	var confirmedHead consensus.Head
	local, err := c.files.readLog()
	err = errors.Join(ignoreCorruption(err), ignoreCorruption(c.files.readValue(voteFile, &record)), c.files.syncFiles())
	err = errors.Join(err, ignoreCorruption(c.files.readValue(confirmedFile, &confirmedHead)))
	if err != nil {
		return err
	}
	history := local.history
	if err := ignoreCorruption(c.loadLegacyCopy(local)); err != nil {
		return err
	}
	if !history.Contains(record.Vote.Base) {
		record = consensus.Record{Promised: record.Promised}
	}
	// A verified process had every entry from before its start too, unless the last one is only in its vote.
	hasCaughtUp := record.HasCaughtUp && len(history) > 0 && (len(record.Vote.Entry) == 0 || record.Vote.Base != history.GetHead())
	if hasCaughtUp || confirmedHead.Index > 0 && history.Contains(confirmedHead) {
		c.confirmedAtStart = local.state
	}
	c.current.Store(local)
	c.acceptor.Store(&consensus.Acceptor{Record: record, ProcessID: c.environment.generateID()})
	return nil
}

// install extends this node's copy by committed entries.
func (c *Catalog) install(entries ...*consensus.Entry) error {
	c.installMutex.Lock()
	defer c.installMutex.Unlock()
	next, err := c.current.Load().extend(entries)
	if err == nil && next != c.current.Load() {
		c.replaceCopy(next)
	}
	return err
}

func (c *Catalog) replaceCopy(next *localCopy) {
	c.applyEffects(next)
	next.releaseDurableEntries(c.files.entryCount)
	close(c.current.Swap(next).replaced)
}

// markConfirmed records that the current copy has every entry that was committed before this process started.
func (c *Catalog) markConfirmed() {
	if c.firstConfirmed.Load() != nil {
		return
	}
	c.installMutex.Lock()
	defer c.installMutex.Unlock()
	if c.firstConfirmed.CompareAndSwap(nil, c.GetState()) {
		c.applyEffects(c.current.Load())
		head := manifest.EncodeValue(c.current.Load().history.GetHead())
		if err := durable.WriteFile(c.files.fs, c.files.getPath(confirmedFile), head); err != nil {
			c.config.Logger.Warn("cannot record that the catalog was confirmed", "error", err)
		}
		if c.isCandidate() {
			c.requestSweep()
		}
	}
}

// persistHistory makes the current copy durable.
func (c *Catalog) persistHistory() error {
	c.installMutex.Lock()
	defer c.installMutex.Unlock()
	return c.files.extendLog(c.current.Load())
}

// repeatInstallation applies the effects of the current copy again if they failed, and returns their error.
func (c *Catalog) repeatInstallation() error {
	c.installMutex.Lock()
	defer c.installMutex.Unlock()
	if c.getInstallError() != nil {
		c.applyEffects(c.current.Load())
	}
	return c.getInstallError()
}

func (c *Catalog) getInstallError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.installError
}

// applyEffects persists local, and starts and removes groups to match it. A failure does not hold back the copy in
// memory: on a full disk, DROP TABLE must still free space. followPeers repeats what failed.
func (c *Catalog) applyEffects(local *localCopy) {
	if c.config.ApplyNodeRecords != nil {
		c.config.ApplyNodeRecords(local.state.Nodes)
	}
	errs := []error{c.config.Host.RaiseFormatVersion(local.state.FormatVersion)}
	c.startMissedGroups(local.state)
	persistError := c.files.extendLog(local)
	for _, uuid := range c.config.Host.ListGroups() {
		if local.state.IsDropped(uuid) {
			errs = append(errs, c.config.Host.RemoveGroup(uuid))
			delete(c.startedGroups, uuid)
		}
	}
	if persistError != nil {
		persistError = c.files.extendLog(local)
	}
	if persistError == nil && len(local.history) > 0 {
		errs = append(errs, c.removeLegacyCatalog())
	}
	for _, table := range local.state.ListTables() {
		if table.HasGroup(c.node.Shard) {
			errs = append(errs, c.startGroup(table))
		}
	}
	err := errors.Join(append(errs, persistError)...)
	if c.config.ReportInstallation != nil {
		c.config.ReportInstallation(err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil && c.installError == nil {
		c.config.Logger.Error("cannot apply the catalog to this node", "head", local.history.GetHead().String(), "error", err)
	}
	c.installError = err
}

// startMissedGroups starts the groups that have started elsewhere before this node heard of their tables. That precedes
// the storing of next, after which a disk without their journals would look like one that has lost them.
func (c *Catalog) startMissedGroups(next *ddl.State) {
	if c.confirmedAtStart == nil && c.firstConfirmed.Load() == nil {
		return
	}
	for _, table := range next.ListTables() {
		if table.HasGroup(c.node.Shard) && table.IsStarted(c.node.Shard) && !c.GetState().HasGroup(table.Definition.UUID, c.node.Shard) {
			_ = c.startGroup(table) // applyEffects repeats a start that has failed, and reports its error.
		}
	}
}

// startedGroup is what a group of this node was last started with.
type startedGroup struct {
	table *ddl.Table
	isNew bool
}

// startGroup starts or updates the group of table. A copy that is not confirmed can come from an old disk, so it
// does not prove that the group has taken no insert.
func (c *Catalog) startGroup(table *ddl.Table) error {
	uuid, group := table.Definition.UUID, startedGroup{table: table}
	if confirmed := c.firstConfirmed.Load(); confirmed != nil {
		group.isNew = !confirmed.HasGroup(uuid, c.node.Shard) || confirmed.FindTableByUUID(uuid).IsGroupNew(c.node.Shard)
	}
	if c.startedGroups[uuid] == group {
		return nil
	}
	options := replica.StartOptions{Table: table.BuildGroupTable(c.node.Shard), IsNew: group.isNew}
	if c.confirmedAtStart != nil {
		options.HasMissedCreation = !c.confirmedAtStart.HasGroup(uuid, c.node.Shard)
		options.HasMissedStart = !options.HasMissedCreation && c.confirmedAtStart.FindTableByUUID(uuid).IsGroupNew(c.node.Shard)
	}
	if err := c.config.Host.StartGroup(uuid, options); err != nil {
		return fmt.Errorf("start the group of table %s: %w", ddl.GetName(table.Definition), err)
	}
	c.startedGroups[uuid] = group
	return nil
}
