package shard

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	handedOffInserts = promauto.NewCounter(prometheus.CounterOpts{
		Name: "lodestone_handed_off_inserts_total", Help: "Inserts saved as pending, because their home or owner was unavailable.",
	})
	redirectedInserts = promauto.NewCounter(prometheus.CounterOpts{
		Name: "lodestone_redirected_inserts_total", Help: "Inserts sent to the shard that already owns their block ID.",
	})
	reroutedInserts = promauto.NewCounter(prometheus.CounterOpts{
		Name: "lodestone_rerouted_inserts_total", Help: "Inserts tried in another shard after one had failed.",
	})
)

func countHandoffs(outcomes []Outcome) {
	for _, outcome := range outcomes {
		if outcome.Pending {
			handedOffInserts.Inc()
		}
	}
}
