package scheduler

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// RegisterMetrics exports the load of each class, and the state of the queue of queries.
func (s *Scheduler) RegisterMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	for class := range classCount {
		labels := prometheus.Labels{"class": class.String()}
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "lodestone_scheduler_slot_seconds_total", Help: "Time for which a class of work has held CPU slots.", ConstLabels: labels,
		}, func() float64 { return s.GetLoad(class).UsedTime.Seconds() })
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "lodestone_scheduler_waiters", Help: "Goroutines of a class of work that wait for a CPU slot.", ConstLabels: labels,
		}, func() float64 { return float64(s.GetLoad(class).WaitingCount) })
	}
	readLocked := func(read func() float64) func() float64 {
		return func() float64 {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.budget.refill(time.Now())
			return read()
		}
	}
	addCounter := func(name, help string, read func() float64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "lodestone_scheduler_" + name, Help: help}, readLocked(read))
	}
	addGauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "lodestone_scheduler_" + name, Help: help}, readLocked(read))
	}
	addCounter("started_queries_total", "Queries and fragments that have started on this node.", func() float64 { return float64(s.queries.startedCount) })
	addCounter("query_overhead_seconds_total", "Estimated CPU time of queries outside the slots.", func() float64 { return s.budget.overheadTime.Seconds() })
	addGauge("queued_queries", "Queries and fragments that wait for their start.", func() float64 { return float64(len(s.queries.waiting)) })
	addGauge("query_share", "Share of the cores at which the budget of queries refills.", func() float64 { return s.budget.share })
	addGauge("query_cost_seconds", "Moving average of the charge of one query or fragment to that budget.", func() float64 { return s.budget.meanCost.Seconds() })
	addGauge("wakeup_delay_seconds", "Moving average of the lateness of a timer while queries run.", func() float64 { return s.budget.wakeupDelay.Seconds() })
	addGauge("query_threshold", "Least priority of a query that this node's own queue admits.", func() float64 { return s.overload.threshold })
}
