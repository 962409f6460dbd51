// Package consensus holds the rules by which nodes agree on the history of the catalog, as pure functions: no I/O,
// clock or randomness. docs/catalog.md states the model and the invariants.
//
// Each index of the history is one instance of Paxos, whose acceptors are the nodes of the voting shards. A disk can
// be empty or old, so a report counts only under the evidence rules of Decide. One key in etcd, the witness, receives
// every vote before any node does.
package consensus

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Head identifies an entry and, through its hash, every entry before it. The zero value is the empty history.
type Head struct {
	Origin     uint64        `cbor:"1,keyasint"` // The ID of the first entry.
	Generation uint64        `cbor:"2,keyasint"`
	Index      uint64        `cbor:"3,keyasint"` // From 1.
	Hash       manifest.Hash `cbor:"4,keyasint"`
}

func (h Head) String() string { return fmt.Sprintf("%016x/%d/%d", h.Origin, h.Generation, h.Index) }

// Entry is one step of the history. It is immutable.
type Entry struct {
	Parent Head   `cbor:"1,keyasint"`
	ID     uint64 `cbor:"2,keyasint"` // Random.
	// Generation exceeds that of Parent if an operator has forced the entry without evidence.
	Generation uint64 `cbor:"3,keyasint,omitempty"`
	Voters     Voters `cbor:"4,keyasint"`           // They decide the next entry.
	Change     []byte `cbor:"5,keyasint,omitempty"` // An encoded ddl.Change.
	// LegacyVersion is, in the first entry, the version of the catalog of format 1 that Change holds.
	LegacyVersion uint64 `cbor:"6,keyasint,omitempty"`

	Data []byte `cbor:"-"` // The stored form, which Head.Hash covers.
	Head Head   `cbor:"-"`
}

// EncodeEntry returns entry with its Data and Head.
func EncodeEntry(entry Entry) *Entry {
	entry.setData(manifest.EncodeValue(entry))
	return &entry
}

// DecodeEntry returns the entry whose stored form is data, which it retains.
func DecodeEntry(data []byte) (*Entry, error) {
	entry := &Entry{}
	if err := manifest.DecodeValue(data, entry); err != nil {
		return nil, fmt.Errorf("decode a catalog entry: %w", err)
	}
	entry.setData(data)
	return entry, nil
}

func (e *Entry) setData(data []byte) {
	e.Data = data
	e.Head = Head{Origin: e.Parent.Origin, Generation: e.Generation, Index: e.Parent.Index + 1, Hash: manifest.HashBytes(data)}
	if e.Parent.Index == 0 {
		e.Head.Origin = e.ID
	}
}

// GetHeader returns e without Change and Data.
func (e *Entry) GetHeader() *Entry {
	header := *e
	header.Change, header.Data = nil, nil
	return &header
}

// History is a chain of committed entries, from the first. The rules read only their headers.
type History []*Entry

// GetHead returns the head of the last entry.
func (h History) GetHead() Head {
	if len(h) == 0 {
		return Head{}
	}
	return h[len(h)-1].Head
}

// GetVoters returns the shards that decide the next entry. The empty history has none.
func (h History) GetVoters() Voters {
	if len(h) == 0 {
		return nil
	}
	return h[len(h)-1].Voters
}

// Contains reports whether head is the head of h or of one of its prefixes.
func (h History) Contains(head Head) bool {
	return head.Index <= uint64(len(h)) && h[:head.Index].GetHead() == head
}

// Excludes reports whether h proves that the copy at position is neither its ancestor nor its descendant.
func (h History) Excludes(position Position) bool {
	if len(h) > 0 && position.LegacyVersion > h[0].LegacyVersion {
		return true
	}
	return position.Head.Index <= uint64(len(h)) && !h.Contains(position.Head)
}

// ChangesVoters reports whether entry, which h contains or which follows h, has other voters than its parent.
func (h History) ChangesVoters(entry *Entry) bool {
	return entry.Parent.Index > 0 && !slices.Equal(entry.Voters, h[:entry.Parent.Index].GetVoters())
}

// Position identifies the copy of one node.
type Position struct {
	Head Head `cbor:"1,keyasint"`
	// LegacyVersion is the version of the node's catalog of format 1, while it has no entry.
	LegacyVersion uint64 `cbor:"2,keyasint,omitempty"`
}
