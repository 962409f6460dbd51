package consensus

import (
	"cmp"
	"errors"
	"fmt"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// maximumWitnessEntryBytes keeps the witness within one request to etcd. Only a migrated catalog can exceed it.
const maximumWitnessEntryBytes = 1 << 20

// witnessValue is the stored form of the witness.
type witnessValue struct {
	Ballot Ballot `cbor:"1,keyasint"`           // Of the round that wrote it. It is first, so that a prefix identifies the value.
	Vote   *Vote  `cbor:"2,keyasint,omitempty"` // Nil in a placeholder.
	// Stamp is that of the key after the write, or zero if the round did not know that Vote is the newest.
	Stamp registry.Stamp `cbor:"3,keyasint"`
}

// Witness is the result of reading the catalog's key in etcd. The zero value is a witness that was not read.
type Witness struct {
	Stored registry.StampedValue
	value  witnessValue
	isRead bool
	// Err says why the key could not be read, or that another release wrote it. Such a key is never replaced.
	Err       error
	isCorrupt bool
}

// DecodeWitness interprets the result of a read.
func DecodeWitness(stored registry.StampedValue, readError error) Witness {
	w := Witness{Stored: stored, isRead: true, Err: readError}
	if readError != nil || w.IsAbsent() {
		return w
	}
	var value witnessValue
	switch err := manifest.DecodeValue(stored.Value, &value); {
	case err == nil:
		w.value = value
	case errors.Is(err, manifest.ErrUnknownVersion):
		w.Err = fmt.Errorf("decode the catalog's key in the registry: %w", err)
	default:
		w.isCorrupt = true
	}
	return w
}

// IsAbsent reports whether the key does not exist. A round then creates a placeholder before it asks for promises:
// a condition on the absence of the key would hold again after the next wipe.
func (w Witness) IsAbsent() bool { return w.Stored.Stamp.CreateRevision == 0 }

// EncodePlaceholder returns a unique value that states nothing.
func EncodePlaceholder(nonce uint64) []byte {
	return manifest.EncodeValue(witnessValue{Ballot: Ballot{Nonce: nonce}})
}

// GetBase returns the committed head that the witness names.
func (w Witness) GetBase() Head {
	if w.value.Vote == nil {
		return Head{}
	}
	return w.value.Vote.Base
}

func (w Witness) encodeSuccessor(ballot Ballot, vote Vote, isNewest bool) []byte {
	value := witnessValue{Ballot: ballot, Vote: &vote}
	if len(vote.Entry) > maximumWitnessEntryBytes {
		vote.Entry = nil
	} else if isNewest {
		value.Stamp = w.Stored.Stamp
		value.Stamp.Version++
	}
	return manifest.EncodeValue(value)
}

// mayBeRolledBack reports whether etcd has had an election since the write, as it has after a rollback of its data directories.
func (w Witness) mayBeRolledBack() bool { return w.value.Stamp.RaftTerm != w.Stored.Stamp.RaftTerm }

// mayRecordTables reports whether the key can stem from a catalog that was not empty.
func (w Witness) mayRecordTables() bool {
	if w.value.Vote == nil {
		return w.isCorrupt
	}
	entry, err := DecodeEntry(w.value.Vote.Entry)
	return err != nil || entry.Parent.Index > 0 || entry.LegacyVersion > 0
}

// WitnessState relates the witness to a history.
type WitnessState uint8

// The states of the witness.
const (
	// WitnessUnavailable was not read, or is of another release.
	WitnessUnavailable WitnessState = iota
	// WitnessCurrent is untouched since a round wrote it, and names the head. No entry but its own can follow that.
	WitnessCurrent
	// WitnessDamaged is absent, corrupt, rolled back or copied back.
	WitnessDamaged
	// WitnessAhead proves that an entry is committed which the history lacks.
	WitnessAhead
	// WitnessDiverged is untouched, and belongs to another history.
	WitnessDiverged
)

func (w Witness) getState(history History) WitnessState {
	if !w.isRead || w.Err != nil {
		return WitnessUnavailable
	}
	if w.value.Vote == nil {
		return WitnessDamaged
	}
	head, base := history.GetHead(), w.GetBase()
	isUntouched := w.value.Stamp.Matches(w.Stored.Stamp)
	isLater := cmp.Or(cmp.Compare(base.Generation, head.Generation), cmp.Compare(base.Index, head.Index)) > 0
	switch {
	case isLater && (head.Index == 0 || base.Origin == head.Origin):
		return WitnessAhead
	case isUntouched && !history.Contains(base):
		return WitnessDiverged
	case isUntouched && (base == head || manifest.HashBytes(w.value.Vote.Entry) == head.Hash):
		return WitnessCurrent
	}
	return WitnessDamaged
}

// NamesEntryAfter reports whether the witness names an entry that history lacks, committed or not.
func (w Witness) NamesEntryAfter(history History) bool {
	state := w.getState(history)
	return state == WitnessAhead || state == WitnessDiverged ||
		state == WitnessCurrent && w.GetBase() == history.GetHead() && len(w.value.Vote.Entry) > 0
}

// DescribeDamage says what is wrong with a witness that is not current.
func (w Witness) DescribeDamage() string {
	switch {
	case w.isCorrupt:
		return "the registry is damaged: the catalog's key fails its checksum"
	case w.value.Vote == nil:
		return "the registry is missing"
	}
	return "the registry is stale: the catalog's key was rolled back or replaced"
}
