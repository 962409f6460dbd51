package history

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// Promise is a property that the documentation states.
type Promise string

// The promises. journal/history-check.md has the source of each.
const (
	SavedIsPresent       Promise = "an answer that is not marked stale includes every earlier acknowledged insert"
	ReadsAreMonotonic    Promise = "an answer that is not marked stale includes every insert that an earlier answer had"
	CountedOnce          Promise = "a retried insert is counted once"
	InsertIsAtomic       Promise = "every answer has whole inserts with their exact values"
	RefusedIsAbsent      Promise = "a refused attempt never appears"
	DroppedIsAbsent      Promise = "dropped rows and tables stay dropped"
	ExpiredIsAbsent      Promise = "expired rows are dropped and stay dropped"
	BadDataIsRejected    Promise = "bad data, an aborted body and a token with other rows store nothing"
	DuplicateIsTrue      Promise = "only a repeated insert is reported as a duplicate"
	SequentialIsFresh    Promise = "select_sequential_consistency=1 never gives a stale answer"
	StaleNeedsOutage     Promise = "by default, an answer is stale only while the registry is damaged or unreachable"
	UnknownIsNotRetried  Promise = "DDL with an unknown outcome never gets a retryable status"
	ReportIsTrue         Promise = "--void-missing loses exactly the rows that it reports"
	DryRunAgrees         Promise = "a dry run makes the same decision as the command"
	ShardsAreIndependent Promise = "while a shard is down, the others take inserts, and with three shards DDL"
	TableIsKnown         Promise = "an existing table is never reported as unknown"
	ErrorsAreRetryable   Promise = "a fault causes only retryable errors"
	DamageStopsInserts   Promise = "while the registry is missing or stale, inserts are refused and reads continue"
	ShardWaits           Promise = "a shard that may lack saved inserts waits for the operator"
	ReplicasConverge     Promise = "after the faults, all replicas have the same rows and registry digest"
	RestoreIsRepeatable  Promise = "a restore of an idle table gives the same registry digest and fetches nothing"
	DefinitionsApply     Promise = "a query after a successful DDL statement shows its effect"
	ClusterRecovers      Promise = "after the faults, every shard accepts inserts and every replica gets in sync"
	OffsetIsStoredOnce   Promise = "each record of a stream is stored at most once, with its values"
	ConsumedIsPresent    Promise = "an answer has every record whose offset an earlier answer declared consumed"
	MessageIsStoredOnce  Promise = "each committed message of a Kafka topic is stored once, and no other"
	ViewIsExact          Promise = "a materialized view counts each saved insert once, also after its source has lost the rows"
	ReplacementIsAtomic  Promise = "a read has all rows of the last REPLACE PARTITION, or of one that is in progress, and no others"
	ChangeKeepsValues    Promise = "each row counts once and keeps its values, before, while and after its columns get other names, types and defaults"
	TokenOutlivesGrowth  Promise = "each token counts once in every read, before, while and after its table gets more shards"
	QueueIsRequested     Promise = "only a table with insert_queue = 1 queues inserts"
	ConflictIsKept       Promise = "a queued insert whose token has other values is kept as rejected, and no other insert is"
	DeletedIsAbsent      Promise = "a delete removes the matching rows of every earlier insert, and nothing brings them back"
	DeleteSparesOthers   Promise = "a delete keeps the other rows, and those of later inserts"
	ProcessesSurvive     Promise = "no process crashes or panics"
)

// Violation is a broken promise and its evidence.
type Violation struct {
	Promise  Promise
	Evidence string
}

func (v Violation) String() string { return fmt.Sprintf("VIOLATED: %s: %s", v.Promise, v.Evidence) }

type partitionKey struct {
	table     string
	partition uint32
}

type fragmentKey struct{ batch, partition uint32 }

type reportKey struct {
	promise Promise
	batch   uint32
}

type checker struct {
	history  *History
	attempts [][]*Insert // For each batch.
	shards   []int       // For each batch: the shard that was named or observed, or 0.
	// earliestStarts has, for each batch, the start of the first attempt of it or of any later batch.
	earliestStarts []time.Duration
	// drops has the statements that can have taken effect.
	drops map[partitionKey][]*Statement
	// firstReads has the read that ended first among those that returned the fragment.
	firstReads map[fragmentKey]*Read
	// firstExpiredReads has the same among those that show that the TTL has dropped the fragment.
	firstExpiredReads map[expiryKey]*Read
	// survivorReads has the unmarked reads of a DataLossFault.Survivor's own data, from the time at which inserts were at risk.
	survivorReads map[fragmentKey][]*Read
	isReported    map[reportKey]bool
	violations    []Violation
}

// Check returns the violations in history, at most one for each promise and batch.
func Check(history *History) []Violation {
	c := &checker{
		history: history, attempts: make([][]*Insert, len(history.Batches)), shards: make([]int, len(history.Batches)),
		drops: map[partitionKey][]*Statement{}, firstReads: map[fragmentKey]*Read{}, isReported: map[reportKey]bool{},
		firstExpiredReads: map[expiryKey]*Read{}, survivorReads: map[fragmentKey][]*Read{}, violations: slices.Clone(history.Failures),
	}
	history = c.clearSalvageMarks()
	c.history = history
	c.indexWrites()
	c.indexReads()
	for index := range history.Reads {
		c.checkRead(&history.Reads[index])
	}
	c.checkExpiredStaysAbsent()
	for index := range history.Inserts {
		c.checkInsertReply(&history.Inserts[index])
	}
	for _, statement := range history.Statements {
		c.checkStatementReply(statement)
	}
	c.checkRestores()
	c.checkFinalReads()
	c.checkRejectedReads()
	return slices.Concat(c.violations, checkStreams(history), checkKafka(history), checkViews(history), checkGrowth(history), checkDeletes(history), checkColumnChanges(history), checkReplacements(history))
}

func (c *checker) indexWrites() {
	for index, batch := range c.history.Batches {
		c.shards[index] = batch.Shard
	}
	for index := range c.history.Inserts {
		insert := &c.history.Inserts[index]
		c.attempts[insert.Batch] = append(c.attempts[insert.Batch], insert)
	}
	c.earliestStarts = make([]time.Duration, len(c.attempts))
	earliest := endOfTime
	for id, attempts := range slices.Backward(c.attempts) {
		for _, attempt := range attempts {
			earliest = min(earliest, attempt.Start)
		}
		c.earliestStarts[id] = earliest
	}
	for index, statement := range c.history.Statements {
		if statement.Kind == DropPartition && statement.Outcome != Refused {
			key := partitionKey{statement.Table, statement.Partition}
			c.drops[key] = append(c.drops[key], settleDrop(statement, c.history.Statements[index+1:]))
		}
	}
}

// settleDrop returns a pending drop as one that succeeded with the table's next successful drop, because a shard
// logs DDL in order. It returns any other drop unchanged.
func settleDrop(drop Statement, laterStatements []Statement) *Statement {
	for _, later := range laterStatements {
		if !drop.isPending() {
			break
		}
		if later.Kind == DropPartition && later.Table == drop.Table && later.Outcome == Succeeded && later.Start > drop.End {
			drop.Outcome, drop.Code, drop.End = Succeeded, 0, later.End
		}
	}
	return &drop
}

func (c *checker) indexReads() {
	for index := range c.history.Reads {
		read := &c.history.Reads[index]
		isFromSurvivor := c.isFromSurvivor(read)
		for _, fragment := range read.Fragments {
			if !c.isRequested(read, fragment) {
				c.addViolation(InsertIsAtomic, "no client sent %+v; %s", fragment, describeRead(read))
				continue
			}
			key := fragmentKey{fragment.Batch, fragment.Partition}
			if first := c.firstReads[key]; first == nil || read.End < first.End {
				c.firstReads[key] = read
			}
			if isFromSurvivor {
				c.survivorReads[key] = append(c.survivorReads[key], read)
			}
			if shard := &c.shards[fragment.Batch]; *shard == 0 {
				*shard = read.Shard
			} else if read.Shard != 0 && read.Shard != *shard {
				c.reportBatch(CountedOnce, fragment.Batch, "it belongs to shard %d; %s", *shard, describeRead(read))
			}
		}
	}
}

// isRequested reports whether fragment is in a batch and partition that read can return.
func (c *checker) isRequested(read *Read, fragment Fragment) bool {
	if fragment.Batch < read.FirstBatch || fragment.Batch > read.LastBatch || int(fragment.Batch) >= len(c.history.Batches) {
		return false
	}
	batch := &c.history.Batches[fragment.Batch]
	return batch.Table == read.Table && slices.ContainsFunc(batch.Fragments, func(sent Fragment) bool { return sent.Partition == fragment.Partition })
}

func (c *checker) checkRead(read *Read) {
	if read.Outcome != Succeeded {
		if !c.canLackColumn(read) {
			c.checkErrorCode(read.Operation, "read of "+read.Table)
		}
		return
	}
	if read.IsStale && read.IsSequential {
		c.addViolation(SequentialIsFresh, "%s", describeRead(read))
	} else if read.IsStale && !c.canBeStale(read) {
		c.addViolation(StaleNeedsOutage, "%s", describeRead(read))
	}
	returned := make(map[fragmentKey]Fragment, len(read.Fragments))
	hasBatch := map[uint32]bool{}
	// A batch that was first sent after the read needs a check only if the read returned it.
	batchCount, _ := slices.BinarySearch(c.earliestStarts, read.End)
	for _, fragment := range read.Fragments {
		key := fragmentKey{fragment.Batch, fragment.Partition}
		if _, isRepeated := returned[key]; isRepeated {
			c.addViolation(CountedOnce, "the result has two groups for %+v; %s", key, describeRead(read))
		}
		returned[key], hasBatch[fragment.Batch] = fragment, true
		batchCount = max(batchCount, int(fragment.Batch)+1)
	}
	for id := int(read.FirstBatch); id <= int(read.LastBatch) && id < min(batchCount, len(c.history.Batches)); id++ {
		batch := &c.history.Batches[id]
		if batch.Table != read.Table {
			continue
		}
		for _, sent := range batch.Fragments {
			if actual, isPresent := returned[fragmentKey{sent.Batch, sent.Partition}]; isPresent {
				c.checkPresentFragment(read, sent, actual)
			} else if read.Shard == 0 || read.Shard == c.shards[id] {
				c.checkAbsentFragment(read, sent, hasBatch[sent.Batch])
			}
		}
	}
}

// canLackColumn reports whether read may have failed because its added column was dropped meanwhile.
func (c *checker) canLackColumn(read *Read) bool {
	if read.Code != errcode.NoSuchColumnInTable && read.Code != errcode.UnknownIdentifier {
		return false
	}
	return slices.ContainsFunc(c.history.Statements, func(drop Statement) bool {
		return drop.Kind == DropColumn && drop.Table == read.Table && drop.Column == read.Column && drop.Start < read.End
	})
}

func (c *checker) checkPresentFragment(read *Read, sent, actual Fragment) {
	if read.Column != "" && read.Column == c.history.Batches[sent.Batch].Column {
		sent.WrongRowCount = sent.RowCount
	}
	if actual != sent {
		promise := InsertIsAtomic
		if actual.RowCount > sent.RowCount {
			promise = CountedOnce
		}
		c.reportBatch(promise, sent.Batch, "returned %+v, expected %+v; %s", actual, sent, describeRead(read))
	}
	if c.history.Batches[sent.Batch].Defect != "" {
		c.reportBatch(BadDataIsRejected, sent.Batch, "it is present; %s", describeRead(read))
	}
	lastEffect := time.Duration(-1)
	for _, attempt := range c.attempts[sent.Batch] {
		if attempt.Start < read.End && c.canHaveWritten(attempt, read.End) {
			lastEffect = max(lastEffect, attempt.getLatestEffect())
		}
	}
	if lastEffect < 0 {
		c.reportBatch(RefusedIsAbsent, sent.Batch, "it is present; %s", describeRead(read))
		return
	}
	for _, drop := range c.drops[partitionKey{read.Table, sent.Partition}] {
		if !read.IsStale && lastEffect < drop.Start && drop.getLatestEffect() < read.Start {
			c.reportBatch(DroppedIsAbsent, sent.Batch, "partition %d is present after the drop %s; %s", sent.Partition, drop.Operation, describeRead(read))
		}
	}
}

func (c *checker) checkAbsentFragment(read *Read, sent Fragment, hasOtherFragment bool) {
	if c.canBeExpired(read, sent) {
		if !read.IsStale {
			c.indexExpiredFragment(read, sent)
		}
		return
	}
	// canBeDropped reports whether a drop can have taken effect between presentAt and the read.
	canBeDropped := func(presentAt time.Duration) bool {
		return slices.ContainsFunc(c.drops[partitionKey{read.Table, sent.Partition}], func(drop *Statement) bool {
			return drop.Start < read.End && drop.getLatestEffect() > presentAt
		})
	}
	firstStart := endOfTime
	for _, attempt := range c.attempts[sent.Batch] {
		if c.canHaveWritten(attempt, read.End) {
			firstStart = min(firstStart, attempt.Start)
		}
	}
	if hasOtherFragment && !canBeDropped(firstStart) && !c.canBePartial(read, sent) {
		c.reportBatch(InsertIsAtomic, sent.Batch, "only partition %d is absent; %s", sent.Partition, describeRead(read))
	}
	if read.IsStale {
		return
	}
	for _, attempt := range c.attempts[sent.Batch] {
		// The refusal of an ambiguous repeat confirms the rows like a success, but writes no dropped or voided partition again.
		isConfirmed := attempt.Outcome == Succeeded && !canBeDropped(attempt.Start) && !c.isQueuedConflict(attempt) ||
			attempt.isAmbiguousRepeat() && !canBeDropped(firstStart) && !c.canBePartial(read, sent)
		if isConfirmed && attempt.End < read.Start && !c.canLackSaved(read, attempt, sent) {
			c.reportBatch(SavedIsPresent, sent.Batch, "partition %d is absent; %s", sent.Partition, describeRead(read))
			return
		}
	}
	if first := c.firstReads[fragmentKey{sent.Batch, sent.Partition}]; first != nil && first.End < read.Start {
		presentAt := first.Start
		if first.IsStale {
			presentAt = firstStart
		}
		if !canBeDropped(presentAt) && !c.canLackReturned(read, first, sent) {
			c.reportBatch(ReadsAreMonotonic, sent.Batch, "partition %d is present in %s, and absent in %s", sent.Partition, describeRead(first), describeRead(read))
		}
	}
}

func (c *checker) checkInsertReply(insert *Insert) {
	hasDefect := c.history.Batches[insert.Batch].Defect != ""
	if hasDefect && insert.Outcome == Succeeded && !c.isQueuedConflict(insert) {
		c.reportBatch(BadDataIsRejected, insert.Batch, "it was acknowledged")
	}
	if insert.IsQueued && !c.history.Batches[insert.Batch].RequestsQueue {
		c.reportBatch(QueueIsRequested, insert.Batch, "it was queued")
	}
	isAmbiguous := insert.isAmbiguousRepeat() && c.canHaveUncertainAge(insert) && (insert.Code != errcode.BadArguments || c.canBeIncomplete(insert))
	if !isAmbiguous && (!hasDefect || insert.Code != errcode.IncorrectData) {
		c.checkErrorCode(insert.Operation, fmt.Sprintf("insert of batch %d", insert.Batch))
	}
	if (insert.IsDuplicate || isAmbiguous) && !slices.ContainsFunc(c.attempts[insert.Batch], func(other *Insert) bool {
		return other != insert && other.Start < insert.End && c.canHaveWritten(other, insert.End)
	}) {
		c.reportBatch(DuplicateIsTrue, insert.Batch, "no other attempt can have saved it")
	}
}

func (c *checker) checkStatementReply(statement Statement) {
	switch {
	case statement.isDefinition() && (statement.Code == errcode.Unfinished || strings.Contains(statement.Message, "may or may not")):
		if statement.HasRetryableStatus && !c.isIdempotentRepeat(statement) {
			c.addViolation(UnknownIsNotRetried, "%s: %s", statement.Text, statement.Operation)
		}
	case statement.Code == errcode.TimeoutExceeded: // The clients limit the wait of their statements.
	case canRefuseBackup(c.history, statement):
	case !c.canLackBackup(statement):
		c.checkErrorCode(statement.Operation, statement.Text)
	}
}

func (c *checker) checkErrorCode(operation Operation, request string) {
	switch code := operation.Code; {
	case code == errcode.UnknownTable || code == errcode.UnknownDatabase:
		c.addViolation(TableIsKnown, "%s: %s", request, operation)
	case code != 0 && !code.IsRetryable():
		c.addViolation(ErrorsAreRetryable, "%s: code %d: %s", request, code, operation)
	}
}

// checkFinalReads also covers the inserts with an unknown outcome, which no other rule requires anywhere.
func (c *checker) checkFinalReads() {
	type groupKey struct {
		table string
		shard int
	}
	references := map[groupKey]*Read{}
	for index := range c.history.Reads {
		read := &c.history.Reads[index]
		if !read.IsFinal {
			continue
		}
		key := groupKey{read.Table, read.Shard}
		if reference := references[key]; reference == nil {
			references[key] = read
		} else if !slices.Equal(read.Fragments, reference.Fragments) {
			c.addViolation(ReplicasConverge, "%s differs from %s", describeRead(read), describeRead(reference))
		}
	}
}

func (c *checker) addViolation(promise Promise, format string, arguments ...any) {
	c.violations = append(c.violations, Violation{promise, fmt.Sprintf(format, arguments...)})
}

func (c *checker) reportBatch(promise Promise, id uint32, format string, arguments ...any) {
	if c.isReported[reportKey{promise, id}] {
		return
	}
	c.isReported[reportKey{promise, id}] = true
	var attempts strings.Builder
	for _, attempt := range c.attempts[id] {
		fmt.Fprintf(&attempts, "\n    attempt: duplicate=%t %s", attempt.IsDuplicate, attempt.Operation)
	}
	c.addViolation(promise, "batch %d: %s\n    batch: %+v, in shard %d%s", id, fmt.Sprintf(format, arguments...), c.history.Batches[id], c.shards[id], &attempts)
}

func describeRead(read *Read) string {
	return fmt.Sprintf("read of %s (shard=%d stale=%t final=%t, %d fragments) %s", read.Table, read.Shard, read.IsStale, read.IsFinal, len(read.Fragments), read.Operation)
}
