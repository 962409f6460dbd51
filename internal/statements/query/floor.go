package query

import (
	"fmt"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// floorCheck keeps two snapshots that can have the same insert out of one result. See manifest.Floor.
type floorCheck struct {
	mutex    sync.Mutex
	opened   manifest.Floor // Of every snapshot that an attempt has opened.
	accepted []manifest.ReadState
	floor    manifest.Floor // Of accepted.
}

// addOpened returns the state of a snapshot, given its part.Snapshot.ReadState.
func (c *floorCheck) addOpened(encoded string) (*manifest.ReadState, error) {
	state := &manifest.ReadState{}
	if err := manifest.DecodeValue([]byte(encoded), state); err != nil {
		return nil, fmt.Errorf("decode the state of a snapshot: %w", err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.opened = c.opened.Join(state.Floor)
	return state, nil
}

// accept adds a snapshot to the result, after every shard has opened one. Another replica may pass where it fails.
func (c *floorCheck) accept(state *manifest.ReadState) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state.IsBelow(c.opened) {
		return errcode.New(errcode.AllReplicasAreStale, "the replica has not applied a drop or restore after which other shards have stored rows")
	}
	isBelow := func(other manifest.ReadState) bool { return other.IsBelow(state.Floor) }
	if !state.Floor.Subtract(c.floor).IsZero() && slices.ContainsFunc(c.accepted, isBelow) {
		return errcode.New(errcode.AllReplicasAreStale, "a drop or restore has changed the table since other shards were read; retry the query")
	}
	c.accepted, c.floor = append(c.accepted, *state), c.floor.Join(state.Floor)
	return nil
}
