// Package history checks Lodestone's promises from the outside. Concurrent clients record every request
// and reply while faults are injected, and Check compares the record with the promises. The package
// uses only public interfaces: SQL over HTTP and the native protocol, etcd's API, signals and files.
//
// Every row names the batch that it belongs to. A read returns the row count and checksum of each
// fragment, which is the share of one batch in one partition. So a read shows exactly which inserts it
// includes, and whether each is whole and present once. The Promise constants list what is checked.
//
// The checker relies on the order of events on one monotonic clock, never on their duration. A request
// with an unknown outcome can take effect at any later time.
package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// Outcome is what a reply says about the effect of its request.
type Outcome string

// The outcomes. A request is unknown until its reply arrives.
const (
	Succeeded Outcome = "succeeded"
	Refused   Outcome = "refused"
	Unknown   Outcome = "unknown"
)

const endOfTime = time.Duration(math.MaxInt64)

// Operation is one request and its reply. Times count from History.StartTime.
type Operation struct {
	Node       string
	IsNative   bool `json:",omitempty"`
	Start, End time.Duration
	// ClockStep is how far the wall clock has moved against the monotonic one by End, as when the machine is suspended.
	ClockStep time.Duration `json:",omitempty"`
	Outcome   Outcome
	Code      errcode.Code `json:",omitempty"` // NetworkError if there was no reply.
	Message   string       `json:",omitempty"`
	// HasRetryableStatus says that the server has replied with an error that clients retry.
	HasRetryableStatus bool `json:",omitempty"`
	IsQueued           bool `json:",omitempty"` // For an insert. Only HTTP says so.
}

// getLatestEffect returns the last time at which the operation can have taken effect.
func (o Operation) getLatestEffect() time.Duration {
	if o.Outcome == Unknown {
		return endOfTime
	}
	return o.End
}

// getError returns nil if the operation has succeeded.
func (o Operation) getError() error {
	if o.Outcome == Succeeded {
		return nil
	}
	return errors.New(o.String())
}

func (o Operation) String() string {
	return fmt.Sprintf("%s native=%t [%.3f, %.3f] %s %s", o.Node, o.IsNative, o.Start.Seconds(), o.End.Seconds(), o.Outcome, o.Message)
}

// Fragment describes the rows of one batch in one partition.
type Fragment struct {
	Batch, Partition, RowCount uint32
	// WrongRowCount counts the rows whose payload is not their value, or whose Read.Column is not its default.
	WrongRowCount uint32 `json:",omitempty"`
	Checksum      uint64
}

// Defect is the reason why a batch must be rejected.
type Defect string

// The defects.
const (
	TokenConflict Defect = "token conflict" // The token belongs to a saved batch.
	MalformedRow  Defect = "malformed row"  // The last row does not parse.
	AbortedBody   Defect = "aborted body"   // The client sends every row, and disconnects instead of ending the data.
)

// Batch is the content of an insert. All its attempts send the same rows and token.
type Batch struct {
	ID     uint32 // The index in History.Batches.
	Table  string
	Token  string // Empty for deduplication by content.
	Shard  int    // 0 lets the server choose.
	Defect Defect `json:",omitempty"`
	// SkipsDeduplication sets insert_deduplicate=0. Such a batch has no token and only one attempt.
	SkipsDeduplication bool `json:",omitempty"`
	// RequestsQueue says that Table has insert_queue = 1.
	RequestsQueue bool `json:",omitempty"`
	// Column, if not empty, is an added column for which every row supplies a value other than the default.
	Column string `json:",omitempty"`
	// Query, if not empty, is the SELECT that supplies the rows.
	Query     string `json:",omitempty"`
	Fragments []Fragment
}

// isPermanent reports whether no drop removes rows of the batch.
func (b Batch) isPermanent() bool {
	return b.Fragments[len(b.Fragments)-1].Partition < permanentPartitionCount
}

// Insert is one attempt to insert a batch.
type Insert struct {
	Operation
	Batch       uint32
	IsDuplicate bool `json:",omitempty"`
}

// Read is a query for the batches of Table with IDs from FirstBatch to LastBatch.
type Read struct {
	Operation
	Table                 string
	FirstBatch, LastBatch uint32
	Shard                 int        // Not 0 for read_scope=replica.
	Column                string     `json:",omitempty"` // An added column that the query also verifies.
	IsSequential          bool       // select_sequential_consistency=1
	IsStale               bool       // Marked by the HTTP header or the native warning.
	IsFinal               bool       // It ran after the faults and the writes had stopped.
	IsRejected            bool       `json:",omitempty"` // read_rejected_inserts=1. Such a read is in History.RejectedReads.
	IsBackup              bool       `json:",omitempty"` // The operation began with a FREEZE or a BACKUP, and the fragments were loaded from its copy.
	Fragments             []Fragment // Ordered by batch and partition.
}

func (r *Read) countRows() (rowCount int) {
	for _, fragment := range r.Fragments {
		rowCount += int(fragment.RowCount)
	}
	return rowCount
}

// StatementKind tells the checker what a statement does.
type StatementKind string

// The kinds of statements.
const (
	DropPartition StatementKind = "drop partition"
	DropColumn    StatementKind = "drop column"
	DeleteUser    StatementKind = "delete"
	ScriptStep    StatementKind = "script step"
	LoadBackup    StatementKind = "load backup"
	CreateBackup  StatementKind = "create backup"
	RestoreBackup StatementKind = "restore backup"
	Restore       StatementKind = "restore"
	Definition    StatementKind = "definition"
	Maintenance   StatementKind = "maintenance"
)

// Statement is a request other than an insert or a read.
type Statement struct {
	Operation
	Kind      StatementKind
	Table     string
	Partition uint32 `json:",omitempty"`
	Column    string `json:",omitempty"`
	User      uint64 `json:",omitempty"`
	Text      string
}

// isDefinition reports whether the statement is DDL, which the catalog orders.
func (s Statement) isDefinition() bool {
	return slices.Contains([]StatementKind{DropPartition, DropColumn, DeleteUser, ScriptStep, Definition}, s.Kind) && !strings.HasPrefix(s.Text, "INSERT")
}

// isPending reports whether the reply says that the catalog has the statement, and that some shards have yet to log it.
func (s Statement) isPending() bool {
	return s.Code == errcode.Unfinished && strings.Contains(s.Message, "pending in shard")
}

// Fault is an injected failure. End is 0 while it lasts.
type Fault struct {
	Kind, Target string
	Start, End   time.Duration
	DamagesDisk  bool `json:",omitempty"` // That of the node Target.
}

// Interval is a range of time. End is endOfTime while it lasts.
type Interval struct{ Start, End time.Duration }

// ForcedRestore is a run of --assume-lost outside a disaster. It may lose no row.
type ForcedRestore struct {
	Interval
	Shard int // 0 for all shards.
}

// DataLossKind names the flag whose documented loss a disaster can cause.
type DataLossKind string

// The kinds of disasters.
const (
	NoLoss      DataLossKind = "no loss" // No flag is used, or --from-parts finds an untouched registry.
	AssumeLost  DataLossKind = "assume lost"
	VoidMissing DataLossKind = "void missing"
	FromParts   DataLossKind = "from parts"
)

// DataLossFault is a disaster: the failure of two or three replicas of one shard.
type DataLossFault struct {
	Kind  DataLossKind
	Shard int
	// HolderReturns says that a disk with all rows that the command gave up is back by End.
	HolderReturns bool
	LosesJournals bool   // At least two replicas start without their journals.
	Survivor      string // The node whose disk AssumeLost keeps.
	Partition     uint32 // The one in which VoidMissing loses parts.
	// Only the inserts between Start and DamageTime are at risk, and only from CommandTime, which follows the
	// dry run. At End, every replica is in sync.
	Start, DamageTime, CommandTime, End time.Duration
	Restores                            []TableRestore // Complete only at End.
}

func (d DataLossFault) isAtRisk(insert Operation) bool {
	return insert.Outcome != Refused && insert.Start < d.DamageTime && insert.getLatestEffect() > d.Start
}

// TableRestore is what `lodestone restore` and its dry run have reported for one table in the shard of a disaster.
type TableRestore struct {
	Table           string
	Flags           []string
	End             time.Duration
	Planned, Actual RestoreResult
}

// RestoreResult is the part of a restore's report that concurrent inserts do not change.
type RestoreResult struct {
	AdoptedPosition  string // Empty unless the registry is published again.
	VoidedRowCount   uint64
	VoidedPartitions []uint32
	KeepsUnproven    bool // The operator has accepted partial inserts.
}

// History is the record of a run.
type History struct {
	StartTime      time.Time
	Batches        []Batch
	Inserts        []Insert
	Reads          []Read
	RejectedReads  []Read
	Statements     []Statement
	StreamAnswers  []StreamAnswer
	StreamReads    []StreamRead
	KafkaBatches   []KafkaBatch
	KafkaReads     []KafkaRead
	ViewInserts    []ViewInsert
	ViewReads      []ViewRead
	GrowthInserts  []ViewInsert
	GrowthReads    []ViewRead
	Faults         []Fault
	DataLossFaults []DataLossFault
	Replacements   []Replacement
	ReplacedReads  []ReplacedRead
	// ChangingInserts and ChangingReads concern the table whose columns change.
	ChangingInserts []ViewInsert
	ChangingReads   []ViewRead
	// DeletableInserts and DeletableReads concern the table that receives deletes.
	DeletableInserts []ViewInsert
	DeletableReads   []DeletableRead
	// UnfilteredBatches has the deletable batches that salvage held for the reason "deleted", and that the operator has replayed.
	UnfilteredBatches []uint64
	// RegistryOutages covers every time at which the registry can be damaged, or unreachable for a node.
	RegistryOutages []Interval
	ForcedRestores  []ForcedRestore
	// Failures are the violations that need no analysis, such as a crash.
	Failures []Violation
}

// Save writes the history as gzipped JSON lines, each with one key that names its type.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // The level is valid.
	encoder := json.NewEncoder(compressor)
	return errors.Join(encodeLines(encoder, "start_time", []time.Time{h.StartTime}), encodeLines(encoder, "fault", h.Faults),
		encodeLines(encoder, "disaster", h.DataLossFaults), encodeLines(encoder, "failure", h.Failures), encodeLines(encoder, "statement", h.Statements),
		encodeLines(encoder, "registry_outage", h.RegistryOutages), encodeLines(encoder, "batch", h.Batches), encodeLines(encoder, "insert", h.Inserts),
		encodeLines(encoder, "read", h.Reads), encodeLines(encoder, "rejected_read", h.RejectedReads), encodeLines(encoder, "forced_restore", h.ForcedRestores),
		encodeLines(encoder, "stream_answer", h.StreamAnswers), encodeLines(encoder, "stream_read", h.StreamReads),
		encodeLines(encoder, "kafka_batch", h.KafkaBatches), encodeLines(encoder, "kafka_read", h.KafkaReads),
		encodeLines(encoder, "growth_insert", h.GrowthInserts), encodeLines(encoder, "growth_read", h.GrowthReads),
		encodeLines(encoder, "view_insert", h.ViewInserts), encodeLines(encoder, "view_read", h.ViewReads),
		encodeLines(encoder, "replacement", h.Replacements), encodeLines(encoder, "replaced_read", h.ReplacedReads),
		encodeLines(encoder, "changing_insert", h.ChangingInserts), encodeLines(encoder, "changing_read", h.ChangingReads),
		encodeLines(encoder, "deletable_insert", h.DeletableInserts), encodeLines(encoder, "deletable_read", h.DeletableReads),
		encodeLines(encoder, "unfiltered_batch", h.UnfilteredBatches), compressor.Close(), file.Close())
}

func encodeLines[T any](encoder *json.Encoder, key string, values []T) error {
	for _, value := range values {
		if err := encoder.Encode(map[string]T{key: value}); err != nil {
			return err
		}
	}
	return nil
}

// recorder builds a History concurrently. A write is recorded before it is sent, so that a copy taken
// at any time can be checked.
type recorder struct {
	mutex   sync.Mutex
	history History
	// queuedBatches has the batches of which an attempt can have been queued.
	queuedBatches sync.Map
	// queueTables has the names of the permanent tables with insert_queue = 1. It does not change after the clients have started.
	queueTables []string
	// dropsAnySize lifts the guard of drops, so that a drop beside a shard that is down stays pending instead of being refused.
	dropsAnySize bool
}

func (r *recorder) getTime() time.Duration { return time.Since(r.history.StartTime) }

// markEnd ends operation now.
func (r *recorder) markEnd(operation *Operation) {
	now := time.Now()
	operation.End = now.Sub(r.history.StartTime)
	operation.ClockStep = (now.Round(0).Sub(r.history.StartTime) - operation.End).Round(time.Millisecond)
}

func (r *recorder) beginOperation(node string, isNative bool) Operation {
	return Operation{Node: node, IsNative: isNative, Start: r.getTime(), Outcome: Unknown}
}

// appendRecord adds value to a list that r.mutex guards, and returns a function that replaces it.
func appendRecord[T any](r *recorder, list *[]T, value T) (replace func(T)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := len(*list)
	*list = append(*list, value)
	return func(value T) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		(*list)[index] = value
	}
}

// beginRegistryOutage records an outage that lasts until the call of end or of endRegistryOutages.
func (r *recorder) beginRegistryOutage() (end func()) {
	start := r.getTime()
	replace := appendRecord(r, &r.history.RegistryOutages, Interval{start, endOfTime})
	return func() { replace(Interval{start, r.getTime()}) }
}

func (r *recorder) endRegistryOutages() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, outage := range r.history.RegistryOutages {
		r.history.RegistryOutages[index].End = min(outage.End, r.getTime())
	}
}

// addBatch gives batch the next ID, and divides rowCount rows among partitions.
func (r *recorder) addBatch(batch Batch, partitions []uint32, rowCount int) Batch {
	return r.completeBatch(batch, func(batch *Batch) { batch.Fragments = buildFragments(batch.ID, partitions, rowCount) })
}

// completeBatch gives batch the next ID, lets fill set the fields that depend on it, and records the result.
func (r *recorder) completeBatch(batch Batch, fill func(*Batch)) Batch {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	batch.ID, batch.RequestsQueue = uint32(len(r.history.Batches)), batch.RequestsQueue || slices.Contains(r.queueTables, batch.Table)
	fill(&batch)
	r.history.Batches = append(r.history.Batches, batch)
	return batch
}

func (r *recorder) countBatches() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.history.Batches)
}

func (r *recorder) copyHistory() *History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	history := r.history // Batches, reads and failures are only appended, so they can be shared.
	history.Inserts, history.Statements, history.Faults = slices.Clone(history.Inserts), slices.Clone(history.Statements), slices.Clone(history.Faults)
	history.DataLossFaults, history.RegistryOutages = slices.Clone(history.DataLossFaults), slices.Clone(history.RegistryOutages)
	history.KafkaBatches = slices.Clone(history.KafkaBatches)
	history.StreamAnswers, history.ViewInserts = slices.Clone(history.StreamAnswers), slices.Clone(history.ViewInserts)
	history.Replacements = slices.Clone(history.Replacements)
	history.ChangingInserts = slices.Clone(history.ChangingInserts)
	history.DeletableInserts = slices.Clone(history.DeletableInserts)
	return &history
}
