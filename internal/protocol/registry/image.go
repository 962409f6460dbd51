package registry

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Batch locates one log key.
type Batch struct {
	First, Last uint64
	SizeBytes   int
}

// Layout lists the keys that a head refers to.
type Layout struct {
	Head            Head
	CheckpointKeys  []string
	CheckpointBytes int
	Batches         []Batch
}

// Image is the decoded content of a group's registry at one instant.
type Image struct {
	Guard  Guard
	Values map[string][]byte
	// HighestEpoch is the greater of the claimed epoch and the head's epoch, as far as they are readable.
	HighestEpoch manifest.Epoch
	Records      map[string]ReplicaRecord // By node name.
	headStamp    Stamp

	// Problem says why the registry is not complete. The fields below are valid only if it is nil.
	Problem error
	Layout
	Chunks  [][]byte          // The checkpoint.
	Base    manifest.Head     // The position of the checkpoint.
	Entries []*manifest.Entry // The entries after Base.
	Disks   manifest.Disks    // At the head.
	// IsUntouched says that the head is the last that a leader wrote: etcd was not restored from a snapshot since,
	// and the key was not copied back. Only such a registry is certain to have every committed entry.
	IsUntouched bool
	// MayBeRolledBack says that etcd has had an election since about that write, as it has after a rollback of its data directories.
	MayBeRolledBack bool
	MayBeReverted   bool // See StampedValue.
}

var (
	// ErrMissing is the Problem of a registry that no leader has published.
	ErrMissing = errors.New("the registry is missing")
	// ErrRestored describes a complete registry without IsUntouched.
	ErrRestored = errors.New("the registry can be old, because it was restored from a snapshot, copied back or written in format version 1")
	// ErrPartial describes a registry with Head.IsPartial.
	ErrPartial = errors.New("a restore has not finished writing the registry's checkpoint")
)

// ReadImage decodes and verifies the result of a transaction with ReadAll.
func ReadImage(result Result) *Image {
	keys := result.Keys
	image := &Image{headStamp: result.HeadStamp, Values: make(map[string][]byte, len(keys)), Records: map[string]ReplicaRecord{}}
	for _, stored := range keys {
		image.Values[stored.Key] = stored.Value
		if stored.Value == nil {
			image.Values[stored.Key] = []byte{} // In a Guard, nil means that the key is absent.
		}
	}
	image.Guard = Guard{Claim: image.Values[ClaimKey], Head: image.Values[HeadKey]}
	err := image.verify()
	switch formatError := image.checkFormats(keys, err == nil); {
	case formatError != nil || errors.Is(err, manifest.ErrUnknownVersion):
		image.Problem = fmt.Errorf("a later release has written the registry: %w", cmp.Or(formatError, err))
	case len(keys) == 0 || errors.Is(err, ErrMissing):
		image.Problem = ErrMissing
	case err != nil:
		image.Problem = fmt.Errorf("the registry is damaged: %w", err)
	default:
		image.Disks = image.Disks.Advance(image.Entries)
		image.IsUntouched = image.Head.Stamp.Matches(image.headStamp) && image.headStamp.Lineage != 0
		image.MayBeRolledBack = image.Head.Stamp.RaftTerm != image.headStamp.RaftTerm
		image.MayBeReverted = result.MayBeReverted
	}
	return image
}

// DecodeStampedHead decodes stored, the value of HeadKey. It fails unless that is the last that a leader wrote.
func DecodeStampedHead(stored StampedValue) (head Head, err error) {
	if stored.Stamp.CreateRevision == 0 {
		return Head{}, ErrMissing
	}
	if err := manifest.DecodeValue(stored.Value, &head); err != nil {
		return Head{}, fmt.Errorf("the registry's head is unreadable: %w", err)
	}
	if !head.Stamp.Matches(stored.Stamp) {
		return Head{}, ErrRestored
	}
	return head, nil
}

// ConfirmsPosition reports whether the registry contains position, and no other epoch has claimed it since.
func (g Guard) ConfirmsPosition(position manifest.Position) bool {
	var claimed manifest.Epoch
	var head Head
	return manifest.DecodeValue(g.Claim, &claimed) == nil && manifest.DecodeValue(g.Head, &head) == nil &&
		claimed == position.Epoch && head.Last.Position.Epoch == position.Epoch && head.Last.Position.Index >= position.Index
}

// checkFormats returns an error if any key has an unknown format, even one that damage hides from verify. It also
// decodes the replica records. isComplete says that verify has succeeded, so that the log is not decoded twice.
func (i *Image) checkFormats(keys []KeyValue, isComplete bool) error {
	for _, stored := range keys {
		err := manifest.CheckValue(stored.Value)
		switch name, isRecord := strings.CutPrefix(stored.Key, replicaPrefix); {
		case err != nil || stored.Key == HeadKey:
		case stored.Key == ClaimKey:
			err = manifest.DecodeValue(stored.Value, new(manifest.Epoch))
		case isRecord:
			var record ReplicaRecord
			err = manifest.DecodeValue(stored.Value, &record)
			if err == nil {
				i.Records[name] = record
			}
		case strings.HasPrefix(stored.Key, logPrefix):
			if !isComplete {
				_, err = decodeBatch(stored.Value)
			}
		case strings.HasPrefix(stored.Key, checkpointPrefix):
			if isRoot := manifest.DecodeValue(stored.Value, new([]manifest.Hash)) == nil; !isRoot {
				err = manifest.CheckChunk(stored.Value)
			}
		default:
			err = fmt.Errorf("%w: an intact value under an unknown kind of key", manifest.ErrUnknownVersion)
		}
		if errors.Is(err, manifest.ErrUnknownVersion) {
			return fmt.Errorf("key %s: %w", stored.Key, err)
		}
	}
	return nil
}

func (i *Image) verify() error {
	claimError, headError := i.decode(ClaimKey, &i.HighestEpoch), i.decode(HeadKey, &i.Head)
	claimed := i.HighestEpoch
	i.HighestEpoch = max(claimed, i.Head.Last.Position.Epoch)
	switch {
	case headError != nil:
		return headError
	case i.Head == Head{}:
		return ErrMissing
	case claimError != nil:
		return claimError
	case claimed < i.HighestEpoch:
		return fmt.Errorf("key %s holds epoch %s, older than the head's epoch %s", ClaimKey, claimed, i.HighestEpoch)
	}
	if err := i.readCheckpoint(); err != nil {
		return err
	}
	return i.readLog()
}

func (i *Image) decode(key string, value any) error {
	data, found := i.Values[key]
	if !found {
		return fmt.Errorf("key %s is missing", key)
	}
	if err := manifest.DecodeValue(data, value); err != nil {
		return fmt.Errorf("key %s: %w", key, err)
	}
	return nil
}

func (i *Image) readChunk(hash manifest.Hash) ([]byte, error) {
	key := getChunkKey(hash)
	data := i.Values[key]
	if manifest.HashBytes(data) != hash {
		return nil, fmt.Errorf("key %s is missing or does not match its hash", key)
	}
	i.CheckpointKeys = append(i.CheckpointKeys, key)
	i.CheckpointBytes += len(data)
	return data, nil
}

func (i *Image) readCheckpoint() error {
	if _, err := i.readChunk(i.Head.Checkpoint); err != nil {
		return err
	}
	var hashes []manifest.Hash
	if err := i.decode(getChunkKey(i.Head.Checkpoint), &hashes); err != nil {
		return err
	}
	for _, hash := range hashes {
		data, err := i.readChunk(hash)
		if err != nil {
			return err
		}
		i.Chunks = append(i.Chunks, data)
	}
	// The first chunk holds the position. The others are verified by their hashes only.
	summary, err := manifest.Decode(i.Chunks[:min(1, len(i.Chunks))])
	if err == nil {
		i.Base, i.Disks = summary.Head, summary.Disks
	}
	return err
}

func decodeBatch(data []byte) ([]*manifest.Entry, error) {
	var values [][]byte
	if err := manifest.DecodeValue(data, &values); err != nil {
		return nil, err
	}
	return manifest.DecodeEntries(values)
}

func (i *Image) readLog() error {
	last := i.Base
	for first := i.Head.LogStart; first <= i.Head.Last.Position.Index; {
		key := getLogKey(first)
		if i.Values[key] == nil {
			return fmt.Errorf("key %s is missing", key)
		}
		entries, err := decodeBatch(i.Values[key])
		if err != nil {
			return fmt.Errorf("key %s: %w", key, err)
		}
		if len(entries) == 0 || entries[0].Position.Index != first {
			return fmt.Errorf("key %s does not start with entry %d", key, first)
		}
		for _, entry := range entries {
			if entry.Position.Index <= i.Base.Position.Index {
				continue
			}
			if !entry.Follows(last) {
				return fmt.Errorf("key %s: entry %s does not follow entry %s", key, entry.Position, last.Position)
			}
			i.Entries, last = append(i.Entries, entry), entry.Head()
		}
		i.Batches = append(i.Batches, Batch{First: first, Last: first + uint64(len(entries)) - 1, SizeBytes: len(i.Values[key])})
		first += uint64(len(entries))
	}
	if last != i.Head.Last {
		return fmt.Errorf("the log ends at %s, but the head is at %s", last.Position, i.Head.Last.Position)
	}
	return nil
}

// GetManifest returns the manifest at the head of a complete image.
func (i *Image) GetManifest() (*manifest.Manifest, error) {
	if i.Problem != nil {
		return nil, i.Problem
	} else if i.Head.IsPartial {
		return nil, ErrPartial
	}
	state, err := manifest.Decode(i.Chunks)
	if err != nil {
		return nil, err
	}
	for _, entry := range i.Entries {
		state.Apply(entry)
	}
	return state, nil
}

// HasPosition reports whether position is that of the checkpoint, or of a later entry.
func (i *Image) HasPosition(position manifest.Position) bool {
	return position == i.Base.Position || slices.ContainsFunc(i.Entries, func(entry *manifest.Entry) bool { return entry.Position == position })
}

// ListGarbage returns the keys of the image that neither layout nor a replica with one of the given names uses.
func (i *Image) ListGarbage(layout *Layout, replicaNames []string) []string {
	used := map[string]bool{ClaimKey: true, HeadKey: true}
	for _, key := range layout.CheckpointKeys {
		used[key] = true
	}
	for _, batch := range layout.Batches {
		used[getLogKey(batch.First)] = true
	}
	for _, name := range replicaNames {
		used[replicaPrefix+name] = true
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(i.Values)), func(key string) bool { return used[key] })
}

// SelectRecords returns a copy of the records of the replicas with the given names.
func (i *Image) SelectRecords(replicaNames []string) map[string]ReplicaRecord {
	records := maps.Clone(i.Records)
	maps.DeleteFunc(records, func(name string, _ ReplicaRecord) bool { return !slices.Contains(replicaNames, name) })
	return records
}
