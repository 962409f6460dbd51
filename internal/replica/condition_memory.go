package replica

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// This file bounds the memory of the compiled conditions of a node, however many deletes are unfinished. Those that fit the budget stay
// compiled. Any other is borrowed: compiled for one file, applied to all its rows, and discarded. That is slow, so a node refuses a DELETE
// whose condition is unlikely to fit.

const (
	defaultConditionMemoryBytes = 256 << 20
	// conditionSlotCount bounds the concurrent compilations, and separately the borrowed conditions.
	conditionSlotCount = 2
	// conditionExpansionFactor is the size of a compiled set of 64-bit numbers, divided by that of its file.
	conditionExpansionFactor = 4
	// A condition of up to smallConditionBytes is never refused, so that large ones do not block the erasure of one person.
	smallConditionBytes = 16 << 10
	// conditionAdmissionTimeout is how long a DELETE waits for earlier ones to finish.
	conditionAdmissionTimeout = 10 * time.Second
	conditionAdmissionDelay   = 200 * time.Millisecond
)

// conditionMemory is the budget of a node.
type conditionMemory struct {
	limitBytes                int64
	usedBytes                 atomic.Int64
	compileSlots, borrowSlots *semaphore.Weighted
}

func newConditionMemory(limitBytes int64) *conditionMemory {
	return &conditionMemory{
		limitBytes:   cmp.Or(limitBytes, defaultConditionMemoryBytes),
		compileSlots: semaphore.NewWeighted(conditionSlotCount), borrowSlots: semaphore.NewWeighted(conditionSlotCount),
	}
}

// residentCondition counts against the budget until it is garbage, because a running scan keeps it after the cache has dropped it.
type residentCondition struct{ part.RowCondition }

func (m *conditionMemory) hasRoom(sizeBytes int64) bool {
	return m.usedBytes.Load()+sizeBytes <= m.limitBytes
}

// reserve returns a condition that may be kept, or nil if there is no room.
func (m *conditionMemory) reserve(condition part.RowCondition, sizeBytes int64) part.RowCondition {
	if m.usedBytes.Add(sizeBytes) > m.limitBytes {
		m.usedBytes.Add(-sizeBytes)
		return nil
	}
	resident := &residentCondition{condition}
	runtime.AddCleanup(resident, func(sizeBytes int64) { m.usedBytes.Add(-sizeBytes) }, sizeBytes)
	return resident
}

func runInSlot(ctx context.Context, slots *semaphore.Weighted, run func() error) error {
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	return run()
}

// createBorrow returns part.Delete.Borrow for the files of table.
func (h *Host) createBorrow(table *schema.Table, compile func(context.Context) (part.RowCondition, error)) func(context.Context, func(part.RowCondition, *part.Reader) error) error {
	return func(ctx context.Context, use func(part.RowCondition, *part.Reader) error) error {
		return runInSlot(ctx, h.conditionMemory.borrowSlots, func() error {
			condition, err := compile(ctx)
			if err != nil {
				return err
			}
			layout, err := h.config.CompileTable(table)
			if err != nil {
				return err
			}
			return use(condition, part.NewReader(table, layout))
		})
	}
}

// CreateRestoredDelete returns a delete that has followed a backup, for all inserts of the files that a RESTORE imports into table.
// compile returns its condition and the memory of that, which counts against the budget as that of any other delete.
func (h *Host) CreateRestoredDelete(ctx context.Context, table *schema.Table, compile func(context.Context) (part.RowCondition, int64, error)) (part.Delete, error) {
	condition, sizeBytes, err := compile(ctx)
	if err != nil {
		return part.Delete{}, err
	}
	return part.Delete{
		EndVersion: math.MaxUint64, Condition: h.conditionMemory.reserve(condition, sizeBytes),
		Borrow: h.createBorrow(table, func(ctx context.Context) (part.RowCondition, error) {
			condition, _, err := compile(ctx)
			return condition, err
		}),
		ReportFailedRow: func(row part.FailedRow) {
			if g, err := h.getGroup(table.UUID); err == nil { // The table can have been dropped.
				g.reportFailedRow(restoredConditionID, row)
			}
		},
	}, nil
}

// waitForConditionMemory returns once a condition whose file has sizeBytes fits beside those of the node's unfinished deletes.
func (h *Host) waitForConditionMemory(ctx context.Context, sizeBytes int64) error {
	ctx, cancel := context.WithTimeout(ctx, conditionAdmissionTimeout)
	defer cancel()
	limitBytes := h.conditionMemory.limitBytes / conditionExpansionFactor
	for {
		pendingBytes := h.measurePendingConditions()
		if pendingBytes == 0 || pendingBytes+sizeBytes <= limitBytes || sizeBytes <= smallConditionBytes {
			return nil
		}
		if !wait.Sleep(ctx, conditionAdmissionDelay) {
			return errcode.New(errcode.TooManyParts, "the conditions of the unfinished deletes on node %s have %d bytes, this one has %d, and limits.memory_mib allows %d; "+
				"system.mutations says what they wait for", h.node.Name, pendingBytes, sizeBytes, limitBytes)
		}
	}
}

func (h *Host) measurePendingConditions() (sizeBytes int64) {
	for _, g := range *h.groups.Load() {
		if table, _ := g.getTable(); table != nil {
			for _, d := range table.Deletes.Pending {
				if d.Expiry == nil {
					sizeBytes += g.conditions.files.MeasureFile(d.ConditionID)
				}
			}
		}
	}
	return sizeBytes
}
