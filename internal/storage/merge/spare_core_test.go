package merge_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// spareCore is a part.SpareCore.
type spareCore struct {
	// busyCount is how many calls of TryStart fail before each that succeeds.
	busyCount int
	// earlySteps is how many steps run within TryStart. The others run concurrently with the caller.
	earlySteps int

	callCount int
	steps     sync.WaitGroup
}

func (c *spareCore) TryStart(step func() bool) bool {
	if c.callCount++; c.callCount%(c.busyCount+1) != 0 {
		return false
	}
	for range c.earlySteps {
		if !step() {
			return true
		}
	}
	c.steps.Go(func() {
		for step() {
			runtime.Gosched()
		}
	})
	return true
}

func (c *spareCore) Wait(wait func()) { wait() }

// close waits for the steps, and reports whether any was started.
func (c *spareCore) close() (wasStarted bool) {
	c.steps.Wait()
	return c.callCount > c.busyCount
}

func TestMergeWithSpareCoreHasTheSameBytes(t *testing.T) {
	types, random := vectortest.ListTypes(t), rand.New(rand.NewPCG(1, 2))
	everyType, events := newFixture(t, parttest.NewTable(types, 4, 19)), newFixture(t, parttest.NewEventsTable())
	for _, id := range []schema.ColumnID{5, 19} {
		everyType.table.Indexes = append(everyType.table.Indexes, schema.Index{Filter: schema.FilterKey{ColumnID: id}, BitsPerValue: 8})
	}
	for number := range 4 {
		everyType.addPart(parttest.GenerateBlock(random, everyType.table, 4000), 1000, 3000)
		events.addPart(parttest.GenerateEvents(number, 10_000), 4000, 6000) // More than one tile.
	}
	for _, f := range []*fixture{everyType, events} {
		// The symbol tables of CompressionAuto can change from one merge to the next.
		expected, err := f.mergeFiles(f.files, merge.Options{Compression: part.CompressionZstd}).Summary()
		require.NoError(t, err)
		for _, core := range []*spareCore{{}, {earlySteps: 100}, {busyCount: 7, earlySteps: 2}} {
			actual, err := f.mergeFiles(f.files, merge.Options{Compression: part.CompressionZstd, SpareCore: core}).Summary()
			if !core.close() || err != nil || actual != expected {
				t.Errorf("table %s, busyCount %d, earlySteps %d: summary %+v and error %v, expected %+v from two cores",
					f.table.Name, core.busyCount, core.earlySteps, actual, err, expected)
			}
		}
	}
	core := &spareCore{earlySteps: 8}
	events.checkPart(events.mergeFiles(events.files, merge.Options{SpareCore: core}), events.rows, events.inserts)
	core.close()
}

func TestSpareCoreReportsDamagedSource(t *testing.T) {
	f := newEventsFixture(t)
	data, err := part.Build(nil, parttest.NewIdentity(f.table, 50, 10_000), parttest.GenerateEvents(9, 10_000))
	require.NoError(t, err)
	for offset := 1000; offset < len(data); offset += len(data) / 8 {
		data[offset] ^= 1
		damaged := f.store.Write(t, data, 10_000)
		data[offset] ^= 1
		core := &spareCore{earlySteps: 8}
		_, err := merge.Run(t.Context(), io.Discard, append(f.files[:3:3], damaged), merge.Options{Table: f.table, SpareCore: core})
		core.close()
		if corruption, isCorrupt := errors.AsType[*part.CorruptionError](err); !isCorrupt || corruption.Path != damaged.Path() {
			t.Errorf("offset %d: error %v, expected corruption of %s", offset, err, damaged.Path())
		}
	}
}
