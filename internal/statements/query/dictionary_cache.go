package query

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// This file keeps dictionaries between statements. A key has the state of each shard of the source, which every statement reads first, so
// an entry is never outdated. A fragment names a cached dictionary, and a replica that lacks it fetches it from the coordinator.

const (
	// The dictionaries of a node take at most one in dictionaryShare bytes of its memory for queries.
	dictionaryShare = 4
	// dictionaryIdleTimeout is how long an unused dictionary stays.
	dictionaryIdleTimeout = 15 * time.Minute
)

// dictionaryMethod returns the blocks of a cached dictionary, each after its blockHeader.
var dictionaryMethod = peer.NewStreamMethod[plan.DictionaryKey]("query.dictionary").WithClass(peer.QueryClass)

// dictionaryCache is safe for concurrent use.
type dictionaryCache struct {
	memory  *operator.Memory
	mutex   sync.Mutex // Guards loads, and entries with their fields.
	entries map[plan.DictionaryKey]*cachedDictionary
	loads   map[plan.DictionaryKey]*dictionaryLoad
}

// dictionaryLoad is a statement or a fragment that reads a dictionary, which others then take from the cache.
type dictionaryLoad struct {
	session *session
	holder  string // The node from which it fetches, or empty if it reads the source.
	ended   chan struct{}
}

// isAwaitedBy reports whether waiter may wait for the load. A statement that was restarted for memory waits for older ones,
// which must not wait for it in turn. A write does not wait behind queries. Nothing waits for a holder that it does not need: that can be frozen.
func (l *dictionaryLoad) isAwaitedBy(waiter *session, holder string) bool {
	return (l.holder == "" || l.holder == holder) && (l.session.MemoryRestartCount == 0 || l.session.Now.Before(waiter.Now)) && (l.session.IsForWrite || !waiter.IsForWrite)
}

func newDictionaryCache(nodeMemory *operator.Memory) *dictionaryCache {
	c := &dictionaryCache{entries: map[plan.DictionaryKey]*cachedDictionary{}, loads: map[plan.DictionaryKey]*dictionaryLoad{}}
	c.memory = nodeMemory.NewCache("the dictionaries", nodeMemory.GetLimitBytes()/dictionaryShare, func(sizeBytes int64) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.shrinkTo(c.memory.GetUsedBytes() - sizeBytes)
	})
	return c
}

type cachedDictionary struct {
	data        plan.Data
	reservation *operator.Reservation
	userCount   int
	lastUseTime time.Time
	idleTimer   *time.Timer
}

// acquireOrLoad returns the entry of key, which stays until ctx ends. If there is none, it waits for a concurrent load, through
// runWait, or calls load and stores the result, provided that it fits. holder is that of dictionaryLoad.
func (c *dictionaryCache) acquireOrLoad(ctx context.Context, key plan.DictionaryKey, s *session, holder string, runWait func(wait func() error) error,
	load func() (plan.Data, error),
) (data plan.Data, isCached bool, err error) {
	own := &dictionaryLoad{session: s, holder: holder, ended: make(chan struct{})}
	for {
		data, isCached, running := c.acquireOrBeginLoad(ctx, key, own)
		if isCached {
			return data, true, nil
		}
		if running == own {
			defer c.endLoad(key, own)
			break
		}
		if !running.isAwaitedBy(s, holder) {
			break
		}
		err := runWait(func() error {
			select {
			case <-running.ended:
			case <-ctx.Done():
			}
			return ctx.Err()
		})
		if err != nil {
			return plan.Data{}, false, err
		}
	}
	if data, err = load(); err != nil {
		return plan.Data{}, false, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[key]
	if entry == nil {
		entry = c.addEntry(key, data)
	}
	if entry == nil {
		return data, false, nil
	}
	return c.acquireEntry(ctx, entry), true, nil
}

// acquireOrBeginLoad returns the entry of key, or else its running load. If there is none, that is own, which can be nil.
func (c *dictionaryCache) acquireOrBeginLoad(ctx context.Context, key plan.DictionaryKey, own *dictionaryLoad) (data plan.Data, isCached bool, running *dictionaryLoad) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[key]; entry != nil {
		return c.acquireEntry(ctx, entry), true, nil
	}
	if c.loads[key] == nil && own != nil {
		c.loads[key] = own
	}
	return plan.Data{}, false, c.loads[key]
}

func (c *dictionaryCache) endLoad(key plan.DictionaryKey, load *dictionaryLoad) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.loads, key)
	close(load.ended)
}

// acquireEntry keeps entry until ctx ends. The caller holds c.mutex.
func (c *dictionaryCache) acquireEntry(ctx context.Context, entry *cachedDictionary) plan.Data {
	entry.userCount++
	context.AfterFunc(ctx, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		entry.userCount, entry.lastUseTime = entry.userCount-1, time.Now()
		entry.idleTimer.Reset(dictionaryIdleTimeout)
	})
	return entry.data
}

// addEntry removes the other states of the dictionary, and then the least recently used entries until data fits. It returns nil otherwise.
func (c *dictionaryCache) addEntry(key plan.DictionaryKey, data plan.Data) *cachedDictionary {
	sizeBytes := column.MeasureCapacity(&column.Tuple{Fields: data.Block.Vectors}) + data.Dictionary.SizeBytes
	for other := range c.entries {
		if other.UUID == key.UUID {
			c.removeUnused(other)
		}
	}
	if remainingBytes := c.memory.GetLimitBytes() - int64(sizeBytes); remainingBytes >= 0 {
		c.shrinkTo(remainingBytes)
	}
	entry := &cachedDictionary{data: data, reservation: c.memory.NewReservation()}
	if entry.reservation.Reserve(sizeBytes) != nil {
		return nil
	}
	entry.idleTimer = time.AfterFunc(dictionaryIdleTimeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.removeUnused(key)
	})
	c.entries[key] = entry
	return entry
}

// shrinkTo removes unused entries, from the least recently used, until all take at most limitBytes.
func (c *dictionaryCache) shrinkTo(limitBytes int64) {
	keys := slices.SortedFunc(maps.Keys(c.entries), func(a, b plan.DictionaryKey) int { return c.entries[a].lastUseTime.Compare(c.entries[b].lastUseTime) })
	for ; len(keys) > 0 && c.memory.GetUsedBytes() > limitBytes; keys = keys[1:] {
		c.removeUnused(keys[0])
	}
}

func (c *dictionaryCache) removeUnused(key plan.DictionaryKey) {
	if entry := c.entries[key]; entry != nil && entry.userCount == 0 {
		entry.idleTimer.Stop()
		entry.reservation.Release()
		delete(c.entries, key)
	}
}

// locateDictionary returns data with the node from which replicas can fetch it.
func locateDictionary(data plan.Data, key plan.DictionaryKey, holder string) plan.Data {
	data.Dictionary = &plan.DictionaryIndex{Table: data.Dictionary.Table, SizeBytes: data.Dictionary.SizeBytes, Key: key, Holder: holder}
	return data
}

// ReadTableState implements plan.DictionaryCache. The probe pins that state for the later reads of the statement.
func (x *execution) ReadTableState(ctx context.Context, probe *plan.Pipeline) (state string, err error) {
	if _, err := x.Collect(ctx, probe); err != nil {
		return "", err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	pins := x.readsByUUID[probe.Source.Table.UUID].pins
	for _, name := range slices.Sorted(maps.Keys(pins)) {
		pinned := pins[name].state
		if pinned == nil || len(pins) != probe.Source.Table.ShardCount {
			return "", nil
		}
		state += fmt.Sprintln(name, pinned.RowDigest, pinned.TableVersion)
	}
	return state, nil
}

// LoadDictionary implements plan.DictionaryCache.
func (x *execution) LoadDictionary(key plan.DictionaryKey, load func() (plan.Data, error)) (plan.Data, error) {
	runWait := func(wait func() error) error { return x.runWithoutSlot(x.leaseContext, wait) }
	data, isCached, err := x.dictionaries.acquireOrLoad(x.leaseContext, key, &x.session, "", runWait, load)
	if isCached {
		data = locateDictionary(data, key, x.node.Name)
	}
	return data, err
}

func (e *Executor) serveDictionary(ctx context.Context, key *plan.DictionaryKey, stream *peer.Stream) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	data, isCached, _ := e.dictionaries.acquireOrBeginLoad(ctx, *key, nil)
	if !isCached {
		return errcode.New(errcode.Aborted, "the statement that has read dictionary %s has ended", key.UUID)
	}
	stream.SetIdleTimeout(e.timing.progressTimeout)
	var encoded []byte
	return operator.VisitChunks(data.Block, maximumBlockBytes, func(chunk *column.Block, _ int) error {
		encoded = nativeblock.Append(encoded[:0], data.Fields, chunk, nativeblock.Options{})
		if err := stream.Send(blockHeader{RowCount: chunk.RowCount, SizeBytes: len(encoded)}); err != nil {
			return err
		}
		_, err := stream.Write(encoded)
		return errors.Join(err, stream.Flush())
	})
}

// openDictionary returns the cached dictionary that a fragment names. It stays in the cache of this node until ctx ends, if it fits.
func (r *fragmentRun) openDictionary(ctx context.Context, named *plan.DictionaryIndex) (plan.Data, error) {
	runWait := func(wait func() error) error { // The load has timeouts of its own.
		r.hasWaited.Store(true)
		r.counters.ComputingCount.Add(1)
		defer r.counters.ComputingCount.Add(-1)
		return wait()
	}
	data, _, err := r.executor.dictionaries.acquireOrLoad(ctx, named.Key, &r.fragment.Session, named.Holder, runWait, func() (plan.Data, error) {
		return r.fetchDictionary(ctx, named)
	})
	if err != nil {
		return plan.Data{}, err
	}
	return locateDictionary(data, named.Key, named.Holder), nil
}

func (r *fragmentRun) fetchDictionary(ctx context.Context, named *plan.DictionaryIndex) (plan.Data, error) {
	r.hasWaited.Store(true)
	stream, err := dictionaryMethod.Open(ctx, r.executor.config.PeerClient, named.Holder, &named.Key)
	if err != nil {
		return plan.Data{}, err
	}
	defer func() { _ = stream.Close() }()
	stream.SetIdleTimeout(r.executor.timing.progressTimeout)
	data := plan.Data{Kind: plan.DictionaryData, Dictionary: &plan.DictionaryIndex{Table: &expr.SetIndex{}, SizeBytes: named.SizeBytes}}
	for reservation := r.environment.Memory.NewReservation(); ; {
		var header blockHeader
		if err := stream.Receive(&header); errors.Is(err, io.EOF) && data.Block != nil {
			return data, nil
		} else if err != nil {
			return plan.Data{}, err
		}
		encoded, err := receiveBlock(stream, header, func() { r.counters.Steps.Add(1) })
		if err != nil {
			return plan.Data{}, err
		}
		fields, block, err := encoded.decode()
		if err != nil {
			return plan.Data{}, err
		}
		if data.Block == nil {
			data.Fields, data.Block = fields, column.NewBlock(fields)
		}
		data.Block.AppendRange(block, 0, block.RowCount)
		if err := reservation.Resize(named.SizeBytes + data.Block.SizeBytes()); err != nil {
			return plan.Data{}, err
		}
	}
}
