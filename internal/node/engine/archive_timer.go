package engine

import (
	"context"
	"maps"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/takeover"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

const (
	// archiveInterval bounds the inserts from which a read derives rows. Each archive adds two small entries to the catalog.
	archiveInterval = 30 * time.Minute
	// While the TTL waits for an archive, the interval grows from 0 to maximumExpiryInterval with each one that the node starts.
	maximumExpiryInterval = 5 * time.Minute
	// abandonedArchiveAge is the time after which a pending archive or a seal is taken to have lost its statement.
	abandonedArchiveAge  = 20 * time.Second
	archiveCheckInterval = 2 * time.Second
	archiveRetryDelay    = 500 * time.Millisecond
	archiveTimeout       = time.Hour
)

var archiveWork = replica.Work{Effect: "its materialized views cannot store their rows, so drops fail and the TTL keeps newer inserts", Action: replica.RetryAction}

// archiveClock has the times at which this node saw the archives of one source advance.
type archiveClock struct {
	pendingVersion, sealVersion uint64
	pending                     takeover.Clock[[2]uint64] // By those versions.
	archiveTime                 time.Time                 // Of the last archive, or of the last check for inserts.
	expiryInterval              time.Duration
}

// RunArchives starts the archives that no statement asks for, until ctx ends. delayedExpiries delivers the UUIDs of the tables whose TTL
// waits for one. The other archives are duties of the cluster.
func (e *Engine) RunArchives(ctx context.Context, delayedExpiries <-chan string) {
	clocks := map[string]*archiveClock{}
	ticker := time.NewTicker(archiveCheckInterval)
	defer ticker.Stop()
	for {
		var delayedUUID string
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case delayedUUID = <-delayedExpiries:
		}
		state, rank := e.config.Catalog.GetState(), e.getDutyRank()
		maps.DeleteFunc(clocks, func(uuid string, _ *archiveClock) bool { return state.FindTableByUUID(uuid) == nil })
		for _, source := range state.ListStoredTables() {
			if source.GetPendingVersion() == 0 {
				e.config.Host.ReportWork(source.UUID, archiveWork, nil)
				e.recordDutyResult(longDuty{archiveDuty, source.UUID}, nil)
			}
			if !source.IsRollupSource() {
				continue
			}
			if clocks[source.UUID] == nil {
				clocks[source.UUID] = &archiveClock{archiveTime: time.Now()}
			}
			if err := e.runDueArchive(ctx, source, clocks[source.UUID], rank, source.UUID == delayedUUID); err != nil && ctx.Err() == nil {
				e.config.Logger.Warn("the materialized views cannot store their rows yet, so the TTL keeps the newer inserts",
					"table", ddl.GetName(source).String(), "error", errcode.HideValues(err))
			}
		}
	}
}

func (e *Engine) runDueArchive(ctx context.Context, source *schema.Table, clock *archiveClock, rank takeover.Rank, isExpiryDelayed bool) error {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	now, pendingVersion, sealVersion := time.Now(), source.GetPendingVersion(), uint64(0)
	if source.Seal != nil {
		sealVersion = source.Seal.Version
	}
	if pendingVersion != clock.pendingVersion || sealVersion != clock.sealVersion {
		clock.pendingVersion, clock.sealVersion, clock.archiveTime = pendingVersion, sealVersion, now
	}
	duty, stallTime := longDuty{archiveDuty, source.UUID}, clock.pending.Observe([2]uint64{pendingVersion, sealVersion}, now)
	switch {
	case pendingVersion != 0 && sealVersion == 0 && rank.IsDue(stallTime-abandonedArchiveAge, longDutyStep): // RunCleanups takes a sealed source.
		defer func() { clock.pending.Restart(time.Now()) }()
		if e.isDutyTaken(ctx, duty) {
			return nil
		}
		defer e.beginDuty(duty)()
		err := e.finishArchive(ctx, source.UUID)
		e.config.Host.ReportWork(source.UUID, archiveWork, errcode.HideValues(err))
		e.recordDutyResult(duty, err)
		return err
	case pendingVersion != 0 || sealVersion != 0:
	case isExpiryDelayed && now.Sub(clock.archiveTime) >= clock.expiryInterval:
		defer e.beginDuty(duty)()
		err := e.archiveViews(ctx, source.UUID, nil)
		if err == nil {
			clock.archiveTime, clock.expiryInterval = now, min(2*clock.expiryInterval+archiveCheckInterval, maximumExpiryInterval)
		}
		return err
	case rank.IsDue(now.Sub(clock.archiveTime)-archiveInterval, abandonedArchiveAge):
		defer e.beginDuty(duty)()
		clock.archiveTime = now
		if hasInserts, err := e.hasUnarchivedInserts(ctx, source, []string{""}); err != nil || !hasInserts {
			return err
		}
		return e.archiveViews(ctx, source.UUID, nil)
	}
	return nil
}

// hasUnarchivedInserts reports whether a view derives rows from the given partitions, once each shard has logged the version of source.
func (e *Engine) hasUnarchivedInserts(ctx context.Context, source *schema.Table, partitionIDs []string) (bool, error) {
	request := maintenanceRequest{Action: "ARCHIVE", TableUUID: source.UUID, TableVersion: source.Version, FirstVersion: source.Version, PartitionIDs: partitionIDs}
	for _, rollup := range source.Rollups {
		request.FirstVersion = min(request.FirstVersion, rollup.ArchivedVersion)
	}
	var hasInserts atomic.Bool
	err := runForEach(listGroups(source), tableShard.String, func(group tableShard) error {
		isFound, err := callAnyReplica(ctx, e, group.shard, findNewInsertsMethod, request)
		if err == nil && *isFound {
			hasInserts.Store(true)
		}
		return err
	})
	return hasInserts.Load(), err
}
