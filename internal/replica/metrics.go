package replica

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	fetchedBytes, stagedBytes, mergedRows, mergedBytes, corruptParts, epochChanges, restores prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		fetchedBytes: newCounter("lodestone_fetched_bytes_total", "Bytes of parts downloaded for repair and catch-up."),
		stagedBytes:  newCounter("lodestone_staged_bytes_total", "Bytes of new parts received for inserts."),
		mergedRows:   newCounter("lodestone_merged_rows_total", "Rows written by merges."),
		mergedBytes:  newCounter("lodestone_merged_bytes_total", "Bytes written by merges."),
		corruptParts: newCounter("lodestone_corrupt_parts_total", "Part files found corrupt or absent."),
		epochChanges: newCounter("lodestone_epoch_changes_total", "Epochs that this node has started as the leader."),
		restores:     newCounter("lodestone_restores_total", "Registries that this node has republished."),
	}
}
