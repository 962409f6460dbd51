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
	mutex   sync.Mutex // Guards entries and their fields.
	entries map[plan.DictionaryKey]*cachedDictionary
}

type cachedDictionary struct {
	data        plan.Data
	reservation *operator.Reservation
	userCount   int
	lastUseTime time.Time
	idleTimer   *time.Timer
}

// acquire returns the entry of key, which stays until ctx ends. If there is none, it stores the optional loaded, provided that it fits.
func (c *dictionaryCache) acquire(ctx context.Context, key plan.DictionaryKey, loaded *plan.Data) (data plan.Data, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[key]
	if entry == nil && loaded != nil {
		entry = c.addEntry(key, *loaded)
	}
	if entry == nil {
		return plan.Data{}, false
	}
	entry.userCount++
	context.AfterFunc(ctx, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		entry.userCount, entry.lastUseTime = entry.userCount-1, time.Now()
		entry.idleTimer.Reset(dictionaryIdleTimeout)
	})
	return entry.data, true
}

// addEntry removes the other states of the dictionary, and then the least recently used entries until data fits. It returns nil otherwise.
func (c *dictionaryCache) addEntry(key plan.DictionaryKey, data plan.Data) *cachedDictionary {
	sizeBytes := column.MeasureCapacity(&column.Tuple{Fields: data.Block.Vectors}) + data.Dictionary.SizeBytes
	keys := slices.SortedFunc(maps.Keys(c.entries), func(a, b plan.DictionaryKey) int { return c.entries[a].lastUseTime.Compare(c.entries[b].lastUseTime) })
	for _, other := range keys {
		if other.UUID == key.UUID {
			c.removeUnused(other)
		}
	}
	for limitBytes := c.memory.GetLimitBytes(); len(keys) > 0 && int64(sizeBytes) <= limitBytes && c.memory.GetUsedBytes()+int64(sizeBytes) > limitBytes; keys = keys[1:] {
		c.removeUnused(keys[0])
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

// FindDictionary implements plan.DictionaryCache.
func (x *execution) FindDictionary(key plan.DictionaryKey) (plan.Data, bool) {
	data, isCached := x.dictionaries.acquire(x.leaseContext, key, nil)
	if !isCached {
		return plan.Data{}, false
	}
	return locateDictionary(data, key, x.node.Name), true
}

// StoreDictionary implements plan.DictionaryCache.
func (x *execution) StoreDictionary(key plan.DictionaryKey, data plan.Data) plan.Data {
	if cached, isCached := x.dictionaries.acquire(x.leaseContext, key, &data); isCached {
		return locateDictionary(cached, key, x.node.Name)
	}
	return data
}

func (e *Executor) serveDictionary(ctx context.Context, key *plan.DictionaryKey, stream *peer.Stream) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	data, isCached := e.dictionaries.acquire(ctx, *key, nil)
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
	cache := &r.executor.dictionaries
	data, isCached := cache.acquire(ctx, named.Key, nil)
	if !isCached {
		fetched, err := r.fetchDictionary(ctx, named)
		if err != nil {
			return plan.Data{}, err
		}
		if data, isCached = cache.acquire(ctx, named.Key, &fetched); !isCached {
			data = fetched
		}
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
