package catalog

import (
	"bytes"
	"maps"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// localCopy is this node's catalog with the history that it needs to compute deltas. It is immutable.
type localCopy struct {
	state  *ddl.State
	digest uint64
	// changeVersions holds, for each key that was set or deleted after firstVersion, the version at which this
	// process saw its last change.
	changeVersions map[string]uint64
	firstVersion   uint64
	replaced       chan struct{} // Closed when a newer copy is installed.
}

// delta brings a copy to Version.
type delta struct {
	Version      uint64
	AttemptIDSum uint64      // Of all records at Version.
	Records      ddl.Records // An update, or all records if IsFull is set.
	IsFull       bool
}

// computeDigest is independent of the order of the records.
func computeDigest(records ddl.Records) (digest uint64) {
	for key, value := range records {
		digest += xxh3.HashSeed(value, xxh3.HashString(key))
	}
	return digest
}

func newLocalCopy(state *ddl.State) *localCopy {
	return &localCopy{
		state: state, digest: computeDigest(state.Records), changeVersions: map[string]uint64{}, firstVersion: state.Version,
		replaced: make(chan struct{}),
	}
}

// advance returns the successor of c that holds state.
func (c *localCopy) advance(state *ddl.State) *localCopy {
	// Deleted keys accumulate in the history. Forgetting it costs a lagging node one full transfer.
	const maximumDeletedKeys = 4096
	next := newLocalCopy(state)
	next.firstVersion = c.state.Version
	if len(c.changeVersions) < len(state.Records)+maximumDeletedKeys {
		next.firstVersion, next.changeVersions = c.firstVersion, maps.Clone(c.changeVersions)
	}
	for _, records := range []ddl.Records{c.state.Records, state.Records} {
		for key := range records {
			if !bytes.Equal(c.state.Records[key], state.Records[key]) {
				next.changeVersions[key] = state.Version
			}
		}
	}
	return next
}

// makeDelta returns what a node at version lacks.
func (c *localCopy) makeDelta(version uint64) delta {
	result := delta{Version: c.state.Version, AttemptIDSum: c.digest, Records: ddl.Records{}}
	if version < c.firstVersion || version == 0 {
		result.Records, result.IsFull = c.state.Records, true
		return result
	}
	for key, changeVersion := range c.changeVersions {
		if changeVersion > version {
			result.Records[key] = c.state.Records[key]
		}
	}
	return result
}

// apply returns the records at d.Version. It returns false if base needs a full transfer: a source that skipped
// the version of base does not know of a key that was added before that version and deleted after it.
func (d *delta) apply(base ddl.Records) (ddl.Records, bool) {
	if d.IsFull {
		base = nil
	}
	records := ddl.ApplyUpdate(base, d.Records)
	return records, computeDigest(records) == d.AttemptIDSum
}
