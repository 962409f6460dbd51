package drill

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/clients/workload"
)

// Verify compares every replica of the selected shards with records, which together must hold those shards'
// share of all inserts. A difference, or a shard that cannot be read, is a violation; an error means that the check did not run.
// Unless all shards are selected, the batches that named no shard remain in Report.Unmatched.
func Verify(ctx context.Context, target *Target, options Options, records ...*Record) (*Report, error) {
	if err := target.validate(options); err != nil {
		return nil, err
	}
	combined := Record{Table: options.getTable(), Seed: options.Seed}
	for _, record := range records {
		if record.Table != combined.Table || record.Seed != combined.Seed {
			return nil, fmt.Errorf("a record has table %s and seed %d, expected %s and %d",
				record.Table, record.Seed, combined.Table, combined.Seed)
		}
		combined.Batches = append(combined.Batches, record.Batches...)
		combined.AddedColumns = append(combined.AddedColumns, record.AddedColumns...)
	}
	reporter := newReporter(options)
	reporter.addEvent(EventStep, "verifying every replica against %d recorded inserts", len(combined.Batches))
	v := &verifier{record: &combined, reporter: reporter, isUnnamed: map[uint64]bool{}}
	shards := target.selectShards(options)
	for _, batch := range combined.Batches {
		if batch.Shard == AnyShard && !v.isOfOtherGenerator(batch.Number) {
			v.isUnnamed[batch.Number] = true
		}
	}
	getUnnamed := v.startChecksums(func(batch RecordedBatch) bool { return batch.Shard == AnyShard && v.isUnnamed[batch.Number] })
	inventory := Inventory{ClusterShardCount: len(target.Shards)}
	var mutex sync.Mutex
	err := runForEach(ctx, shards, func(ctx context.Context, shard *Shard) error {
		stored, err := v.verifyShard(ctx, shard)
		if err != nil {
			reporter.addViolation("the verification of shard %d did not finish: %v", shard.Number, err)
			return ctx.Err()
		}
		mutex.Lock()
		defer mutex.Unlock()
		inventory.add(Inventory{VerifiedShards: []int{shard.Number}, Stored: stored})
		return nil
	})
	if err != nil {
		return nil, err
	}
	inventory.Sent = getUnnamed()
	if len(shards) == len(target.Shards) {
		reporter.addViolations(inventory.listViolations())
	} else {
		reporter.update(func(report *Report) { report.Unmatched = inventory })
	}
	report := reporter.finish()
	reporter.addEvent(EventStep, "compared %d rows on %d replicas by content; %d violations",
		report.Verified.RowCount, report.Verified.ReplicaCount, len(report.Violations))
	return reporter.finish(), nil
}

// verifier is the read-only state of one Verify.
type verifier struct {
	record   *Record
	reporter *reporter
	// isUnnamed has the numbers of the batches in the selected shards' share that named no shard.
	isUnnamed map[uint64]bool
}

// needsAllShards reports whether only an Inventory of all shards can decide if a shard may store the batch.
func (v *verifier) needsAllShards(batchNumber uint64) bool {
	return v.isUnnamed[batchNumber] || v.isOfOtherGenerator(batchNumber)
}

func (v *verifier) isOfOtherGenerator(batchNumber uint64) bool {
	share := extractShare(batchNumber)
	return share > 0 && !v.reporter.options.selectsShard(share)
}

// verifyShard checks the batches that named shard, and that its replicas are equal. It returns the other batches.
func (v *verifier) verifyShard(ctx context.Context, shard *Shard) ([]StoredBatch, error) {
	getExpected := v.startChecksums(func(batch RecordedBatch) bool { return batch.Shard == shard.Number })
	replicas := make([]map[uint64]workload.Checksum, len(shard.Nodes))
	err := runForEach(ctx, shard.Nodes, func(ctx context.Context, node *Node) (err error) {
		replicas[slices.Index(shard.Nodes, node)], err = v.verifyReplica(ctx, node, getExpected)
		return err
	})
	if err != nil {
		return nil, err
	}
	v.reporter.addViolations(limitMismatches(fmt.Sprint("shard ", shard.Number), compareReplicas(replicas)))
	var stored []StoredBatch
	for _, number := range slices.Sorted(maps.Keys(replicas[0])) {
		if v.needsAllShards(number) {
			stored = append(stored, StoredBatch{Number: number, Shard: shard.Number, Checksum: replicas[0][number]})
		}
	}
	return stored, verifyDigests(ctx, shard, v.reporter)
}

// verifyReplica compares node with the result of getExpected, the batches that named its shard. It returns all of the node's checksums.
func (v *verifier) verifyReplica(ctx context.Context, node *Node, getExpected func() []SentBatch) (map[uint64]workload.Checksum, error) {
	if err := node.waitForSync(ctx, v.reporter.options); err != nil {
		return nil, err
	}
	checksums, err := readChecksums(ctx, node, v.record, v.reporter.options.Timeout)
	if err != nil {
		return nil, err
	}
	actual := maps.Clone(checksums)
	maps.DeleteFunc(actual, func(number uint64, _ workload.Checksum) bool { return v.needsAllShards(number) })
	v.reporter.addViolations(limitMismatches("replica "+node.Name, compareChecksums(getExpected(), actual)))
	v.reporter.update(func(report *Report) {
		report.Verified.ReplicaCount++
		for _, checksum := range checksums {
			report.Verified.BatchCount++
			report.Verified.RowCount += checksum.RowCount
		}
	})
	return checksums, errors.Join(verifyColumns(ctx, node, v.record, v.reporter), v.verifyRollup(ctx, node))
}

// startChecksums runs computeChecksums while the replicas compute theirs. The returned function waits for its result.
func (v *verifier) startChecksums(isSelected func(RecordedBatch) bool) func() []SentBatch {
	getChecksums := sync.OnceValue(func() []SentBatch { return v.computeChecksums(isSelected) })
	go getChecksums()
	return getChecksums
}

// computeChecksums returns the recorded batches for which isSelected holds. It generates those that can be present again.
func (v *verifier) computeChecksums(isSelected func(RecordedBatch) bool) []SentBatch {
	batches := slices.DeleteFunc(slices.Clone(v.record.Batches), func(batch RecordedBatch) bool { return !isSelected(batch) })
	sent := make([]SentBatch, len(batches))
	workerCount := runtime.GOMAXPROCS(0)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			generator := workload.NewGenerator(v.record.Seed)
			for index := worker; index < len(batches); index += workerCount {
				batch := batches[index]
				sent[index] = SentBatch{Number: batch.Number, Outcome: batch.Outcome}
				if batch.Outcome == Saved || batch.Outcome == Produced || batch.Outcome == Unknown {
					sent[index].Checksum = workload.ComputeChecksum(generator.Generate(batch.Batch))
				}
			}
		})
	}
	workers.Wait()
	return sent
}

// readChecksums returns the checksum of each batch in the replica's own data, by batch number.
func readChecksums(ctx context.Context, node *Node, record *Record, timeout time.Duration) (map[uint64]workload.Checksum, error) {
	text, err := node.query(ctx, timeout, workload.BuildChecksumQuery(record.Table, record.Seed)+replicaScope)
	if err != nil {
		return nil, err
	}
	checksums := map[uint64]workload.Checksum{}
	for line := range strings.Lines(text) {
		var number uint64
		var checksum workload.Checksum
		if _, err := fmt.Sscan(line, &number, &checksum.RowCount, &checksum.Hash); err != nil {
			return nil, fmt.Errorf("parse checksum row %q of %s: %w", line, node.Name, err)
		}
		checksums[number] = checksum
	}
	return checksums, nil
}

// compareChecksums describes each difference between a replica's batches and the record.
func compareChecksums(expected []SentBatch, actual map[uint64]workload.Checksum) []string {
	var mismatches []string
	unexplained := maps.Clone(actual)
	for _, batch := range expected {
		delete(unexplained, batch.Number)
		if mismatch := batch.compareChecksum(actual[batch.Number]); mismatch != "" {
			mismatches = append(mismatches, mismatch)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(unexplained)) {
		mismatches = append(mismatches, fmt.Sprintf("batch %#x was never sent: %d rows", number, actual[number].RowCount))
	}
	return mismatches
}

// compareReplicas describes each batch that differs between the replicas of a shard.
func compareReplicas(replicas []map[uint64]workload.Checksum) []string {
	union := map[uint64]workload.Checksum{}
	for _, checksums := range replicas {
		maps.Copy(union, checksums)
	}
	var mismatches []string
	for _, number := range slices.Sorted(maps.Keys(union)) {
		first, second, third := replicas[0][number], replicas[1][number], replicas[2][number]
		if first != second || first != third {
			mismatches = append(mismatches, fmt.Sprintf("the replicas disagree on batch %#x: %+v, %+v and %+v", number, first, second, third))
		}
	}
	return mismatches
}

func verifyColumns(ctx context.Context, node *Node, record *Record, reporter *reporter) error {
	description, err := node.query(ctx, reporter.options.Timeout, "DESCRIBE TABLE "+record.Table)
	for _, name := range record.AddedColumns {
		if err == nil && !strings.Contains(description, "\n"+name+"\t") {
			reporter.addViolation("replica %s: the added column %s is missing", node.Name, name)
		}
	}
	return err
}

// verifyDigests checks that the replicas see one registry. Merges still change it, so it polls.
func verifyDigests(ctx context.Context, shard *Shard, reporter *reporter) error {
	digests := make([]string, len(shard.Nodes))
	err := waitUntil(ctx, reporter.options.Timeout, func() (bool, error) {
		err := runForEach(ctx, shard.Nodes, func(ctx context.Context, node *Node) (err error) {
			digests[slices.Index(shard.Nodes, node)], err = node.readReplicaColumn(ctx, reporter.options, "registry_digest")
			return err
		})
		return digests[0] != "" && digests[0] == digests[1] && digests[0] == digests[2], err
	})
	if errors.Is(err, errConditionTimeout) {
		reporter.addViolation("shard %d: the registry digests %q do not converge", shard.Number, digests)
		return nil
	}
	return err
}
