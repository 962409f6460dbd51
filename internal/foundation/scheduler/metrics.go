package scheduler

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// RegisterMetrics exports the load of each class.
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
}
