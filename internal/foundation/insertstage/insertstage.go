// Package insertstage measures where inserts spend their time. The rate of a stage's counter is the mean number of inserts in that stage.
package insertstage

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var stageSeconds = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "lodestone_insert_stage_seconds_total", Help: "Sum of the times that inserts have spent in a stage on this node.",
}, []string{"stage", "lane"})

// The stages, in their order. Relay includes the later stages on another node.
var (
	Select       = newStage("select")        // Of a replica for a relay.
	Relay        = newStage("relay")         // Until that replica answers.
	Memory       = newStage("memory")        // The wait for admission.
	Read         = newStage("read")          // The wait for input.
	DecodeSlot   = newStage("decode_slot")   // The wait for a CPU slot to decode.
	Batch        = newStage("batch")         // The wait for the start of a batch.
	Reserve      = newStage("reserve")       // The request for a ticket.
	Merges       = newStage("merges")        // The leader's delay while merges are behind.
	Build        = newStage("build")         // With the wait for a CPU slot.
	Store        = newStage("store")         // Until two replicas have the parts on disk.
	ThirdReplica = newStage("third_replica") // The wait for one that is behind.
	Commit       = newStage("commit")        // The registry and the journals.
)

// Stage is a step of an insert. It is safe for concurrent use.
type Stage struct{ live, bulk prometheus.Counter }

func newStage(name string) Stage {
	return Stage{live: stageSeconds.WithLabelValues(name, "live"), bulk: stageSeconds.WithLabelValues(name, "bulk")}
}

// Record adds the time since startTime for each of insertCount inserts.
func (s Stage) Record(startTime time.Time, insertCount int, isBulk bool) {
	counter := s.live
	if isBulk {
		counter = s.bulk
	}
	counter.Add(time.Since(startTime).Seconds() * float64(insertCount))
}
