// Package registry defines what a group stores in the coordination service, and the guarded
// transactions that change it. It performs no I/O: package etcdstore executes the transactions.
//
// Keys are relative to the group's prefix. Every value is self-checking, and the head names everything
// else by hash, so any damage to the keys in use is detected by ReadImage.
package registry

import (
	"bytes"
	"fmt"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// The keys and key prefixes of a group.
const (
	ClaimKey         = "claim"
	HeadKey          = "head"
	logPrefix        = "log/"
	logEnd           = "log0" // The first key after those with logPrefix.
	checkpointPrefix = "checkpoint/"
	replicaPrefix    = "replicas/"
)

// Head is the value of HeadKey.
type Head struct {
	Last       manifest.Head `cbor:"1,keyasint"`
	Checkpoint manifest.Hash `cbor:"2,keyasint"` // Of the value that lists the checkpoint's chunks.
	LogStart   uint64        `cbor:"3,keyasint"` // Index in the key of the first batch.
	// Sequence counts the writes of an epoch. No write can therefore be applied twice.
	Sequence uint64 `cbor:"4,keyasint"`
	Stamp    Stamp  `cbor:"5,keyasint,omitzero"` // Of HeadKey, once it has this value.
	// IsPartial says that the checkpoint has only its first chunk, which holds the position and no part. The log
	// then continues the journals, and cannot replace them. It needs clusterformat.Version4.
	IsPartial bool `cbor:"6,keyasint,omitempty"`
}

// Stamp is what the coordination service itself knows of a key. A value that names the stamp under which it was
// written no longer matches it after a snapshot restore, or when it is copied back.
type Stamp struct {
	// Lineage is a random, nonzero number that changes when the service is restored from a snapshot.
	Lineage        uint64 `cbor:"1,keyasint"`
	CreateRevision int64  `cbor:"2,keyasint"` // 0 if the key is absent.
	Version        int64  `cbor:"3,keyasint"` // The number of writes since CreateRevision.
	// RaftTerm is the service's term at the read, or, in a stored value, one from before its write. A rollback of the data
	// directories needs a restart, which raises the term. Equal stamps therefore exclude that too.
	RaftTerm uint64 `cbor:"4,keyasint,omitempty"`
}

// Matches reports whether s, which a value names, is the actual stamp of its key but for later elections of the service.
func (s Stamp) Matches(actual Stamp) bool {
	s.RaftTerm = max(s.RaftTerm, actual.RaftTerm)
	return s == actual
}

// StampedValue is a stored value with the stamp of its key. It is zero for an absent key.
type StampedValue struct {
	Value []byte
	Stamp Stamp
	// MayBeReverted says that the service's clock does not exclude a revert to an old image of its memory, which keeps Stamp.
	MayBeReverted bool
}

// ReplicaRecord states what one replica holds, as a difference from the manifest.
type ReplicaRecord struct {
	DiskID  uint64            `cbor:"1,keyasint"`
	Applied manifest.Position `cbor:"2,keyasint"`
	Gaps    []manifest.Range  `cbor:"3,keyasint,omitempty"`
}

// KeyValue is one stored key.
type KeyValue struct {
	Key   string
	Value []byte
}

// KeyRange is the keys in [Start, End), or Start alone if End is empty.
type KeyRange struct {
	Start, End string
}

// Contains reports whether key is in the range.
func (r KeyRange) Contains(key string) bool { return key == r.Start || key > r.Start && key < r.End }

// Guard holds the values of ClaimKey and HeadKey. A nil value stands for an absent key.
type Guard struct {
	Claim, Head []byte
}

// Equal reports whether both guards hold the same values.
func (g Guard) Equal(other Guard) bool {
	return bytes.Equal(g.Claim, other.Claim) && bytes.Equal(g.Head, other.Head)
}

// Purpose classifies a transaction for pacing and metrics.
type Purpose string

// The purposes.
const (
	PurposeRead        Purpose = "read"        // Writes nothing.
	PurposeAppend      Purpose = "append"      // A leader's write of log entries.
	PurposeMaintenance Purpose = "maintenance" // A leader's write without log entries.
	PurposeRestore     Purpose = "restore"     // A write of an epoch change.
	PurposeCatalog     Purpose = "catalog"     // A write of the catalog's key.
)

// Transaction is one atomic request. If ReadAll is set it returns every key of the group, without a
// guard. Otherwise it applies Puts and Deletes, which do not overlap, provided that Guard holds.
type Transaction struct {
	Purpose   Purpose
	ReadAll   bool
	Guard     Guard
	Puts      []KeyValue
	Deletes   []KeyRange
	CountKeys bool // Return the number of the group's keys after the writes, and ModRevisions.
	// CheckedRevision leaves the revisions up to it out of ModRevisions.
	CheckedRevision int64
	// RevokedLineage, for ReadAll, is replaced if it is still the lineage of etcd.
	RevokedLineage uint64
}

// SizeBytes returns the size of the keys and values written.
func (t *Transaction) SizeBytes() int { return CountBytes(t.Puts) }

// CountBytes returns the size of the keys and values of puts.
func CountBytes(puts []KeyValue) (sizeBytes int) {
	for _, put := range puts {
		sizeBytes += len(put.Key) + len(put.Value)
	}
	return sizeBytes
}

// GetResultingGuard returns the guard that holds after the transaction has been applied.
func (t *Transaction) GetResultingGuard() Guard {
	guard := t.Guard
	for _, put := range t.Puts {
		switch put.Key {
		case ClaimKey:
			guard.Claim = put.Value
		case HeadKey:
			guard.Head = put.Value
		}
	}
	return guard
}

// Result is the answer to a Transaction.
type Result struct {
	Succeeded bool
	Actual    Guard      // What the registry held, if the guard failed.
	KeyCount  int        // For CountKeys.
	Keys      []KeyValue // For ReadAll.
	HeadStamp Stamp      // For ReadAll: that of HeadKey.
	RaftTerm  uint64     // Of etcd, unless the transaction is a ReadAll.
	// MayBeReverted is, for ReadAll, that of StampedValue.
	MayBeReverted bool

	// Revision is etcd's revision after the transaction, or, if the guard failed, that of the last write
	// of Actual. A rollback rewinds revisions, so they only make a read of all keys come sooner.
	Revision int64
	// ModRevisions holds, for CountKeys, the revision of each key that was written after CheckedRevision.
	ModRevisions []int64
}

// PutClaim returns the write that claims epoch.
func PutClaim(epoch manifest.Epoch) KeyValue { return KeyValue{ClaimKey, manifest.EncodeValue(epoch)} }

// PutHead returns the write of head.
func PutHead(head Head) KeyValue { return KeyValue{HeadKey, manifest.EncodeValue(head)} }

// PutBatch returns the write of consecutive entries.
func PutBatch(entries []*manifest.Entry) KeyValue {
	return KeyValue{getLogKey(entries[0].Position.Index), manifest.EncodeValue(manifest.EncodeEntries(entries))}
}

// PutReplicaRecord returns the write of the record of the replica with the given node name.
func PutReplicaRecord(name string, record ReplicaRecord) KeyValue {
	return KeyValue{replicaPrefix + name, manifest.EncodeValue(record)}
}

// PutCheckpoint returns the content-addressed writes of a checkpoint, and the hash for Head.Checkpoint.
func PutCheckpoint(chunks [][]byte) ([]KeyValue, manifest.Hash) {
	puts := make([]KeyValue, 0, len(chunks)+1)
	hashes := make([]manifest.Hash, len(chunks))
	for index, chunk := range chunks {
		hashes[index] = manifest.HashBytes(chunk)
		puts = append(puts, KeyValue{getChunkKey(hashes[index]), chunk})
	}
	root := manifest.EncodeValue(hashes)
	rootHash := manifest.HashBytes(root)
	return append(puts, KeyValue{getChunkKey(rootHash), root}), rootHash
}

// GetLogBefore returns the keys of the batches that start before index.
func GetLogBefore(index uint64) KeyRange { return KeyRange{logPrefix, getLogKey(index)} }

// GetLogAfter returns the keys of the batches that start after index.
func GetLogAfter(index uint64) KeyRange { return KeyRange{getLogKey(index + 1), logEnd} }

func getLogKey(index uint64) string { return fmt.Sprintf("%s%020d", logPrefix, index) }

func getChunkKey(hash manifest.Hash) string { return checkpointPrefix + hash.String() }

// PlanClaim returns the writes that claim epoch over image. They create the head if it is absent, so that the first
// real head can name its stamp.
func PlanClaim(image *Image, epoch manifest.Epoch) []KeyValue {
	if image.Guard.Head == nil {
		return []KeyValue{PutClaim(epoch), PutHead(Head{})}
	}
	return []KeyValue{PutClaim(epoch)}
}

// GetFirstStamp returns the stamp of the first head after the writes of PlanClaim, which had claimRevision.
func GetFirstStamp(image *Image, claimRevision int64) Stamp {
	stamp := image.headStamp
	if image.Guard.Head == nil {
		stamp.CreateRevision, stamp.Version = claimRevision, 1
	}
	stamp.Version++
	return stamp
}
