package engine

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// expiryCheckInterval is how often a leader looks for expired rows once their removal is due. A slow search is repeated less often.
const (
	expiryCheckInterval = 5 * time.Second
	expiryPauseFactor   = 100
	// A search is repeated within maximumExpiryPause, and within maximumExpiryRetryDelay after a failure.
	maximumExpiryPause      = time.Hour
	maximumExpiryRetryDelay = 30 * time.Second
)

var expiryWork = replica.Work{Effect: "an expiry cannot start", Action: replica.DeleteAction}

// findExpiryMethod answers with the result of replica.Host.FindExpiry.
var findExpiryMethod = peer.NewMethod[maintenanceRequest, int64]("engine.findExpiry")

func (e *Engine) handleFindExpiry(ctx context.Context, request *maintenanceRequest) (*int64, error) {
	nowSeconds, err := e.config.Host.FindExpiry(ctx, request.TableUUID, request.TableVersion, request.PartitionID)
	return &nowSeconds, err
}

// expireRows hides the rows of a partition, or of all if partitionID is empty, that have expired. The clocks of the shards decide,
// because that of one node can be wrong.
func (x *execution) expireRows(ctx context.Context, table *schema.Table, partitionID string) error {
	request := maintenanceRequest{Action: string(sql.MaterializeTTL), TableUUID: table.UUID, TableVersion: table.Version, PartitionID: partitionID}
	times := make([]int64, table.ShardCount)
	if err := runForEach(listGroups(table), tableShard.String, func(group tableShard) error {
		nowSeconds, err := callAnyReplica(ctx, x.Engine, group.shard, findExpiryMethod, request)
		if err == nil {
			times[group.shard-1] = *nowSeconds
		}
		return err
	}); err != nil {
		return err
	}
	if times = slices.DeleteFunc(times, func(nowSeconds int64) bool { return nowSeconds == 0 }); len(times) == 0 {
		return nil
	}
	return x.changeCatalog(ctx, &ddl.ExpireRows{TableUUID: table.UUID, PartitionID: partitionID, UnixTime: slices.Min(times)})
}

// materializeTTL runs MATERIALIZE TTL, and applies mutations_sync to MODIFY TTL. Without that setting, the leaders begin soon.
func (x *execution) materializeTTL(ctx context.Context, name sql.TableName, command sql.AlterCommand) error {
	ctx, cancel := x.limitWait(ctx)
	defer cancel()
	if _, err := x.resolveCurrentTable(ctx, name); err != nil {
		return err
	}
	table, err := x.config.Catalog.GetState().ResolveDeleteTarget(string(sql.MaterializeTTL), x.qualify(name))
	switch {
	case err != nil:
		return err
	case command.Kind == sql.ModifyTTL && !table.ExpiresRows:
		return nil
	case table.TTL == "":
		return errcode.New(errcode.BadArguments, "table %s has no TTL", ddl.GetName(table))
	case !table.ExpiresRows && !ddl.DropsOnlyWholeParts(table):
		return errcode.New(errcode.NotImplemented, "the TTL of %s is from before `lodestone upgrade finalize`, and drops only whole parts; "+
			"after that command, MODIFY TTL makes it remove single rows", ddl.GetName(table))
	}
	request := maintenanceRequest{Action: expirePartsAction, TableUUID: table.UUID, TableVersion: table.Version}
	if request.PartitionID, err = ddl.GetPartitionID(table, command.Partition); err == nil {
		err = x.prepareExpiry(ctx, table)
	}
	switch {
	case err != nil:
		return err
	case !table.ExpiresRows:
		return runForEach(listGroups(table), tableShard.String, func(group tableShard) error {
			_, err := callAnyReplica(ctx, x.Engine, group.shard, maintainMethod, request)
			return err
		})
	}
	if err := x.expireRows(ctx, table, request.PartitionID); err != nil {
		return err
	}
	return x.waitForDeletes(ctx, table.UUID, x.settings.MutationsSync)
}

// RunExpiries begins the removal of the expired rows of the tables whose shard this node leads, until ctx ends.
func (e *Engine) RunExpiries(ctx context.Context) {
	nextChecks := map[string]time.Time{}
	// The random part keeps the leaders of many shards from proposing the same entry at once.
	for wait.Sleep(ctx, expiryCheckInterval/2+rand.N(expiryCheckInterval/2+time.Duration(e.config.Topology.GetShardCount())*time.Second)) {
		state := e.config.Catalog.GetState()
		maps.DeleteFunc(nextChecks, func(_ string, next time.Time) bool { return time.Now().After(next) })
		for _, table := range state.ListTables() {
			uuid := table.Definition.UUID
			if !table.IsExpiryDue(time.Now().Unix()) || !e.config.Host.IsLeader(uuid) {
				e.config.Host.ReportWork(uuid, expiryWork, nil)
				continue
			}
			if _, isPaused := nextChecks[uuid]; isPaused {
				continue
			}
			start := time.Now()
			nowSeconds, err := e.config.Host.FindExpiry(ctx, uuid, table.Definition.Version, "")
			pause := min(expiryPauseFactor*time.Since(start), maximumExpiryPause)
			if err == nil && nowSeconds != 0 {
				err = e.beginExpiry(ctx, table.Definition, nowSeconds)
			}
			if err != nil {
				pause = min(pause, maximumExpiryRetryDelay)
			}
			nextChecks[uuid] = time.Now().Add(pause)
			e.config.Host.ReportWork(uuid, expiryWork, err)
			if err != nil && ctx.Err() == nil && !errcode.IsRetryable(err) && !errcode.Is(err, errcode.Unfinished) {
				e.config.Logger.Warn("the TTL cannot remove expired rows", "table", ddl.GetName(table.Definition).String(), "error", err)
			}
		}
	}
}

func (e *Engine) beginExpiry(ctx context.Context, table *schema.Table, nowSeconds int64) error {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	archiveError := e.archiveRollups(ctx, table) // Without it, only the inserts since the last archive keep their rows.
	ctx, cancel = context.WithTimeout(ctx, deleteAttemptTimeout)
	defer cancel()
	return cmp.Or(e.config.Catalog.Execute(ctx, &ddl.ExpireRows{TableUUID: table.UUID, UnixTime: nowSeconds, IsPeriodic: true, ExaminedVersion: table.Version}, ""), archiveError)
}
