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

// maxReportedMismatches limits the violations that one replica adds to a report.
const maxReportedMismatches = 10

// Verify compares every replica of the selected shards with records, which together must hold all inserts
// into those shards. A difference is a violation in the report; an error means that the check did not run.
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
	err := runForEach(ctx, target.selectShards(options), func(ctx context.Context, shard *Shard) error {
		return verifyShard(ctx, shard, &combined, reporter)
	})
	if err != nil {
		return nil, err
	}
	report := reporter.finish()
	reporter.addEvent(EventStep, "compared %d rows on %d replicas by content; %d violations",
		report.Verified.RowCount, report.Verified.ReplicaCount, len(report.Violations))
	return reporter.finish(), nil
}

func verifyShard(ctx context.Context, shard *Shard, record *Record, reporter *reporter) error {
	batches := slices.DeleteFunc(slices.Clone(record.Batches), func(b RecordedBatch) bool { return b.Shard != shard.Number })
	expected := computeChecksums(record.Seed, batches)
	timeout := reporter.options.Timeout
	actual := make([]map[uint64]workload.Checksum, len(shard.Nodes))
	err := runForEach(ctx, shard.Nodes, func(ctx context.Context, node *Node) error {
		if _, err := node.query(ctx, timeout, "SYSTEM SYNC REPLICA "+record.Table); err != nil {
			return err
		}
		checksums, err := readChecksums(ctx, node, record, timeout)
		if err != nil {
			return err
		}
		actual[slices.Index(shard.Nodes, node)] = checksums
		mismatches := compareChecksums(batches, expected, checksums)
		for _, mismatch := range mismatches[:min(len(mismatches), maxReportedMismatches)] {
			reporter.addViolation("replica %s: %s", node.Name, mismatch)
		}
		if omittedCount := len(mismatches) - maxReportedMismatches; omittedCount > 0 {
			reporter.addViolation("replica %s: %d more batches differ", node.Name, omittedCount)
		}
		reporter.update(func(report *Report) {
			report.Verified.ReplicaCount++
			for _, checksum := range checksums {
				report.Verified.BatchCount++
				report.Verified.RowCount += checksum.RowCount
			}
		})
		return verifyColumns(ctx, node, record, reporter)
	})
	if err != nil {
		return err
	}
	for _, batch := range batches {
		if batch.Outcome == Unknown && (actual[0][batch.Number] != actual[1][batch.Number] ||
			actual[0][batch.Number] != actual[2][batch.Number]) {
			reporter.addViolation("shard %d: the replicas disagree on batch %#x", shard.Number, batch.Number)
		}
	}
	return verifyDigests(ctx, shard, reporter)
}

// computeChecksums generates the batches that can be present again, and returns their checksums by index.
func computeChecksums(seed uint64, batches []RecordedBatch) []workload.Checksum {
	checksums := make([]workload.Checksum, len(batches))
	workerCount := runtime.GOMAXPROCS(0)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			generator := workload.NewGenerator(seed)
			for index := worker; index < len(batches); index += workerCount {
				if batch := batches[index]; batch.Outcome == Saved || batch.Outcome == Unknown {
					checksums[index] = workload.ComputeChecksum(generator.Generate(batch.Batch))
				}
			}
		})
	}
	workers.Wait()
	return checksums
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
func compareChecksums(batches []RecordedBatch, expected []workload.Checksum, actual map[uint64]workload.Checksum) []string {
	var mismatches []string
	unexplained := maps.Clone(actual)
	for index, batch := range batches {
		found, isPresent := actual[batch.Number]
		delete(unexplained, batch.Number)
		var problem string
		switch {
		case found == expected[index] || !isPresent && batch.Outcome == Unknown:
			continue
		case batch.Outcome == Refused || batch.Outcome == Dropped:
			problem = "is present"
		case found.RowCount < expected[index].RowCount:
			problem = "is lost"
		case found.RowCount > expected[index].RowCount:
			problem = "is doubled"
		default:
			problem = "is altered"
		}
		mismatches = append(mismatches, fmt.Sprintf("%s batch %#x %s: %d rows with hash %#x, expected %d with %#x",
			batch.Outcome, batch.Number, problem, found.RowCount, found.Hash, expected[index].RowCount, expected[index].Hash))
	}
	for _, number := range slices.Sorted(maps.Keys(unexplained)) {
		mismatches = append(mismatches, fmt.Sprintf("batch %#x was never sent: %d rows", number, actual[number].RowCount))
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
