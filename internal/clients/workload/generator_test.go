package workload

import (
	"regexp"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

var testStartTime = time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)

func getValues[T column.Scalar](block *column.Block, index int) []T {
	return block.Vectors[index].(*column.Fixed[T]).Values
}

func TestBatchDependsOnlyOnSeedAndNumber(t *testing.T) {
	batch := Batch{Number: 5, RowCount: 1000, StartTime: testStartTime, Duration: time.Minute}
	expected := ComputeChecksum(NewGenerator(1).Generate(batch))
	generator := NewGenerator(1)
	otherBatch := batch
	otherBatch.Number++
	if ComputeChecksum(generator.Generate(otherBatch)) == expected {
		t.Error("batches 5 and 6 have the same checksum")
	}
	if ComputeChecksum(NewGenerator(2).Generate(batch)) == expected {
		t.Error("seeds 1 and 2 have the same checksum")
	}
	if actual := ComputeChecksum(generator.Generate(batch)); actual != expected {
		t.Errorf("checksum from a reused generator: %v, expected %v", actual, expected)
	}
}

// ClickHouse 26.7 returned the expected values for the query of BuildChecksumQuery over these rows.
func TestChecksumMatchesClickHouse(t *testing.T) {
	block := NewGenerator(1).Generate(Batch{Number: 5, RowCount: 100, StartTime: testStartTime, Duration: 72 * time.Hour})
	if actual, expected := ComputeChecksum(block), (Checksum{RowCount: 100, Hash: 8942763753914335406}); actual != expected {
		t.Errorf("checksum: %v, expected %v", actual, expected)
	}
}

func TestEventIDEncodesBatchAndRow(t *testing.T) {
	const seed = 3
	block := NewGenerator(seed).Generate(Batch{Number: MaxBatchNumber, RowCount: 1000, StartTime: testStartTime})
	for row, id := range getValues[uint64](block, EventID) {
		mixed := id * invertOdd(secondIDMultiplier)
		counter := (mixed^mixed>>32)*invertOdd(firstIDMultiplier) ^ deriveKey(seed)
		if expected := MaxBatchNumber<<rowIndexBits | uint64(row); counter != expected {
			t.Fatalf("row %d decodes to %#x, expected %#x", row, counter, expected)
		}
	}
}

func TestTimesFillEachDayEqually(t *testing.T) {
	const dayCount, rowsPerDay = 80, 7
	block := NewGenerator(1).Generate(Batch{RowCount: dayCount * rowsPerDay, StartTime: testStartTime,
		Duration: dayCount * 24 * time.Hour})
	for row, seconds := range getValues[uint32](block, EventTime) {
		if day := int(int64(seconds)-testStartTime.Unix()) / 86400; day != row/rowsPerDay {
			t.Fatalf("row %d is in day %d, expected %d", row, day, row/rowsPerDay)
		}
	}
}

func TestDistributionsAreSkewed(t *testing.T) {
	const rowCount = 200_000
	block := NewGenerator(1).Generate(Batch{RowCount: rowCount, StartTime: testStartTime})
	campaignRows, pageRows := map[uint32]int{}, map[string]int{}
	for row, campaign := range getValues[uint32](block, CampaignID) {
		campaignRows[campaign]++
		pageRows[string(block.Vectors[PageURL].(*column.Strings).Get(row))]++
	}
	if share := float64(campaignRows[LargestCampaign]) / rowCount; share < 0.06 || share > 0.08 {
		t.Errorf("share of LargestCampaign: %.3f, expected about 0.07", share)
	}
	if len(campaignRows) < 10_000 || len(pageRows) < 50_000 {
		t.Errorf("%d campaigns and %d pages, expected at least 10,000 and 50,000", len(campaignRows), len(pageRows))
	}
	pattern := regexp.MustCompile(`^https://www\.site\d{1,5}\.example/[a-z]+/article-[0-9a-f]{16}$`)
	for page := range pageRows {
		if !pattern.MatchString(page) {
			t.Fatalf("page_url %q does not match %s", page, pattern)
		}
	}
}

func BenchmarkGenerate(b *testing.B) {
	generator, batch := NewGenerator(1), Batch{RowCount: 10_000, StartTime: testStartTime, Duration: time.Second}
	b.ReportAllocs()
	for b.Loop() {
		batch.Number++
		generator.Generate(batch)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*batch.RowCount), "ns/row")
}
