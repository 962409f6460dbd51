package history

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const (
	backupWriterCount = 4
	maxLoadAttempts   = 20
)

// isBackupLost reports whether code says that a disk fault has deleted or corrupted a frozen copy.
func isBackupLost(code errcode.Code) bool {
	return code == errcode.NoSuchDataPart || code == errcode.CorruptedData
}

// checkBackup freezes one replica of a new table under inserts, and loads the copy both into the full table
// and after a TRUNCATE. The rows that it then finds are recorded as a read at the time of the freeze, so every
// rule for reads applies to the backup. A TRUNCATE with an unknown outcome ends the check.
func (r *runner) checkBackup(ctx context.Context, random *rand.Rand) {
	r.backupCount++
	name, target := fmt.Sprintf("%s.backup_%d", r.database, r.backupCount), chooseItem(random, r.nodes)
	execute := func(kind StatementKind, template string) error {
		_, err := r.sendStatement(ctx, target, Statement{Kind: kind, Table: name, Text: strings.Replace(template, "%s", name, 1)})
		return err
	}
	loadBackup := func() (isLoaded bool) {
		for range maxLoadAttempts {
			err := execute(LoadBackup, "ALTER TABLE %s ATTACH BACKUP 'history'")
			if err == nil || isBackupLost(errcode.Get(err)) || !wait.Sleep(ctx, 200*time.Millisecond) {
				return err == nil
			}
		}
		return false
	}
	defer r.repeatStatement(ctx, random, Statement{Kind: Definition, Text: "DROP TABLE IF EXISTS " + name})
	if execute(Definition, "CREATE TABLE %s "+tableDefinition) != nil {
		return
	}
	request := Read{Table: name, FirstBatch: uint32(r.countBatches()), LastBatch: math.MaxUint32, Shard: target.Shard, IsSequential: true}
	stopWriters := r.startBackupWriters(ctx, random, Batch{Table: name, Shard: target.Shard})
	wait.Sleep(ctx, drawDuration(random, time.Second))
	freeze := r.beginOperation(target.Name, false)
	isFrozen := execute(Maintenance, "SYSTEM SYNC REPLICA %s") == nil && execute(Maintenance, "ALTER TABLE %s FREEZE WITH NAME 'history'") == nil
	r.markEnd(&freeze)
	freeze.Outcome, freeze.Message = Succeeded, "the content of a backup"
	defer func() { _ = execute(Maintenance, "ALTER TABLE %s UNFREEZE WITH NAME 'history'") }() // Check judges the reply.
	isLoaded := isFrozen && loadBackup()
	unknownStarts := stopWriters()
	if r.sendRead(ctx, target, request); !isLoaded || execute(Definition, "TRUNCATE TABLE %s") != nil || !loadBackup() {
		return
	}
	if read := r.executeRead(ctx, target, request); read.Outcome == Succeeded {
		// An insert with an unknown outcome can have followed the TRUNCATE.
		read.Fragments = slices.DeleteFunc(read.Fragments, func(fragment Fragment) bool { return unknownStarts[fragment.Batch] > freeze.End })
		read.Operation, read.IsBackup = freeze, true
		appendRecord(&r.recorder, &r.history.Reads, read)
	}
}

// startBackupWriters sends batches like template, each once, and with a token of its own if that has one. stop returns the start of those with an unknown outcome.
func (r *runner) startBackupWriters(ctx context.Context, random *rand.Rand, template Batch) (stop func() map[uint32]time.Duration) {
	stopCtx, cancel := context.WithCancel(ctx)
	var writers sync.WaitGroup
	var mutex sync.Mutex
	unknownStarts := map[uint32]time.Duration{}
	for range backupWriterCount {
		w := &writer{runner: r, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
		writers.Go(func() {
			for wait.Sleep(stopCtx, drawDuration(w.random, 40*time.Millisecond)) {
				batch := template
				if batch.Token != "" {
					batch.Token = createToken(w.random)
				} else {
					batch.SkipsDeduplication = w.random.IntN(4) == 0
				}
				batch = w.addBatch(batch, []uint32{w.random.Uint32N(3), w.random.Uint32N(3)}, 1+w.random.IntN(300))
				if operation := w.sendOnce(ctx, batch); operation.Outcome == Unknown {
					mutex.Lock()
					unknownStarts[batch.ID] = operation.Start
					mutex.Unlock()
				}
			}
		})
	}
	return func() map[uint32]time.Duration {
		cancel()
		writers.Wait()
		return unknownStarts
	}
}
