// Package kafka runs the materialized views of Kafka tables.
//
// Each partition of a topic is a stream of the view's target, so its offsets commit in the entry that has its rows. That alone makes
// the result exact: this package keeps no durable state, joins no consumer group, and can stop or run twice at any moment.
//
//	service.go    runs a consumer for each view whose target this node leads
//	consumer.go   finds the partitions that have unconsumed offsets in this shard
//	partition.go  reads one of them into inserts, until its first error
//	batch.go      turns messages into the rows of an insert
//	fetch.go      reads a range of offsets
//	records.go    finds its committed messages
//	brokers.go    the connections, and the other requests
//	progress.go   what an operator sees
//
// A pause is not stored. It is an error that every new attempt meets again, until its cause is gone or an operator skips the offsets.
package kafka

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/view"
)

// reconcileInterval is how often the service looks at the catalog and at the leaders.
const reconcileInterval = 100 * time.Millisecond

// Config holds the dependencies of a Service.
type Config struct {
	view.Services
	Node topology.Node
	// IsLeader reports whether this node leads its shard's group of a table.
	IsLeader func(tableUUID string) bool
	Logger   *slog.Logger
}

// Service runs the consumers of one node. It is safe for concurrent use.
type Service struct {
	config Config
	mutex  sync.Mutex
	// progresses has an element for each view that this node consumes, by UUID. It outlives a restart of the consumer.
	progresses map[string]*viewProgress
}

// New returns a service. It starts no goroutine.
func New(config Config) *Service {
	return &Service{config: config, progresses: map[string]*viewProgress{}}
}

// runningConsumer is a consumer and the means to stop it.
type runningConsumer struct {
	*consumer
	cancel context.CancelFunc
	done   chan struct{}
}

func (r runningConsumer) stop() {
	r.cancel()
	<-r.done
}

// Run consumes until ctx ends.
func (s *Service) Run(ctx context.Context) {
	running := map[string]runningConsumer{}
	var state *ddl.State
	var views []*schema.Table
	for wait.Sleep(ctx, reconcileInterval) {
		if current := s.config.Catalog.GetState(); current != state {
			state, views = current, listKafkaViews(current)
			for uuid, consumer := range running {
				if !consumer.isCurrent(state) {
					consumer.stop()
					delete(running, uuid)
				}
			}
		}
		led := map[string]*schema.Table{}
		for _, definition := range views {
			if s.config.IsLeader(definition.View.TargetUUID) {
				led[definition.UUID] = definition
			}
		}
		s.reconcileConsumers(ctx, state, running, led)
	}
	s.reconcileConsumers(ctx, state, running, nil)
}

func listKafkaViews(state *ddl.State) (views []*schema.Table) {
	for _, table := range state.ListTables() {
		if table.Definition.Engine == schema.KafkaEngine {
			views = append(views, state.ListViewsFrom(table.Definition.UUID)...)
		}
	}
	return views
}

// reconcileConsumers leaves running with one consumer for each of views.
func (s *Service) reconcileConsumers(ctx context.Context, state *ddl.State, running map[string]runningConsumer, views map[string]*schema.Table) {
	for uuid, consumer := range running {
		if views[uuid] == nil {
			consumer.stop()
			delete(running, uuid)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.progresses, func(uuid string, _ *viewProgress) bool { return views[uuid] == nil })
	for uuid, definition := range views {
		if _, isRunning := running[uuid]; isRunning {
			continue
		}
		input := s.config.NewInput(state, definition.View.SourceUUID)
		if s.progresses[uuid] == nil {
			s.progresses[uuid] = newViewProgress(input.Table.Definition, definition, s.config.Logger)
		}
		consumerContext, cancel := context.WithCancel(ctx)
		started := runningConsumer{cancel: cancel, done: make(chan struct{}), consumer: &consumer{
			node: s.config.Node, input: input, view: definition, target: state.FindTableByUUID(definition.View.TargetUUID), progress: s.progresses[uuid],
		}}
		running[uuid] = started
		go func() {
			defer close(started.done)
			started.run(consumerContext)
		}()
	}
}

// ListStatuses returns the partitions that this node consumes, in order.
func (s *Service) ListStatuses() (statuses []Status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, progress := range s.progresses {
		statuses = append(statuses, progress.listStatuses()...)
	}
	slices.SortFunc(statuses, func(a, b Status) int {
		return cmp.Or(cmp.Compare(a.View, b.View), cmp.Compare(a.Topic, b.Topic), cmp.Compare(a.Partition, b.Partition))
	})
	return statuses
}
