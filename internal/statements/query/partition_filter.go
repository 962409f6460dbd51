package query

import (
	"lodestone.example/lodestone.git/internal/statements/query/scan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// addPartitionFilter returns options with the leading filter of the fragment as SelectPartitions. A snapshot that later fragments
// share, or whose state is compared with another, needs all partitions.
func (r *fragmentRun) addPartitionFilter(options part.ReadOptions) part.ReadOptions {
	if f := r.fragment; f.LeaseID == "" && f.ExpectedState == nil && len(f.Steps) > 0 && f.Steps[0].Filter != nil {
		options.SelectPartitions = func(keys *part.Snapshot) ([]int, error) {
			r.counters.ComputingCount.Add(1)
			defer r.counters.ComputingCount.Add(-1)
			return scan.SelectPartitions(r.environment, scan.Request{Snapshot: keys, Columns: f.Source.Columns, Filter: f.Steps[0].Filter.Expression})
		}
	}
	return options
}
