// Package kafka runs the materialized views of Kafka tables.
//
// Each partition of a topic is a stream of the view's target, so its offsets commit in the entry that has its rows. That alone makes
// the result exact: this package keeps no durable state, joins no consumer group, and can stop or run twice at any moment.
//
//	service.go    runs a consumer for each view
//	consumer.go   on the leader of a shard, finds the partitions that have unconsumed offsets in this shard
//	partition.go  reads one of them into inserts, until its first error
//	turns.go      shares a backlog with the followers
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

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/view"
)

// reconcileInterval is how often the service looks at the catalog and at the leaders.
const reconcileInterval = 100 * time.Millisecond

// Config holds the dependencies of a Service.
type Config struct {
	view.Services
	Topology   *topology.Topology
	Node       topology.Node
	PeerClient *peer.Client
	PeerServer *peer.Server // New registers the handler of turns.
	// IsLeader reports whether this node leads its shard's group of a table.
	IsLeader      func(tableUUID string) bool
	FormatVersion clusterformat.Source
	Logger        *slog.Logger
}

// Service runs the consumers of one node. It is safe for concurrent use.
type Service struct {
	config Config
	turns  turnScheduler
	// Only Run changes the maps, under the mutex. Their key is the UUID of a view.
	mutex     sync.Mutex
	consumers map[string]*consumer
	// progresses has the views whose target this node leads. An element outlives a restart of its consumer.
	progresses map[string]*viewProgress
}

// New returns a service. It starts no goroutine.
func New(config Config) *Service {
	s := &Service{config: config, consumers: map[string]*consumer{}, progresses: map[string]*viewProgress{}}
	s.turns.replicas = []*replicaLoad{{name: config.Node.Name}}
	for _, node := range config.Topology.GetReplicas(config.Node.Shard) {
		if node.Name != config.Node.Name {
			s.turns.replicas = append(s.turns.replicas, &replicaLoad{name: node.Name})
		}
	}
	turnMethod.Handle(config.PeerServer, s.handleTurn)
	return s
}

// Run consumes until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer s.stopConsumers(func(*consumer) bool { return true })
	var state *ddl.State
	var views []*schema.Table
	for wait.Sleep(ctx, reconcileInterval) {
		if current := s.config.Catalog.GetState(); current != state {
			state, views = current, s.listKafkaViews(current)
			s.stopConsumers(func(c *consumer) bool { return !c.isCurrent(state) })
		}
		isLed := map[string]bool{}
		for _, definition := range views {
			isLed[definition.UUID] = s.config.IsLeader(definition.View.TargetUUID)
		}
		s.stopConsumers(func(c *consumer) bool { return isLed[c.view.UUID] != (c.progress != nil) })
		s.startConsumers(ctx, state, views, isLed)
	}
}

// listKafkaViews returns those whose target has this node's shard.
func (s *Service) listKafkaViews(state *ddl.State) (views []*schema.Table) {
	for _, table := range state.ListTables() {
		if table.Definition.Engine == schema.KafkaEngine {
			views = append(views, state.ListViewsFrom(table.Definition.UUID)...)
		}
	}
	return slices.DeleteFunc(views, func(view *schema.Table) bool {
		return !state.FindTableByUUID(view.View.TargetUUID).HasGroup(s.config.Node.Shard)
	})
}

func (s *Service) stopConsumers(isSelected func(*consumer) bool) {
	for uuid, c := range s.consumers {
		if isSelected(c) {
			c.cancel()
			<-c.done
			s.mutex.Lock()
			delete(s.consumers, uuid)
			s.mutex.Unlock()
		}
	}
}

// startConsumers gives each of views a consumer.
func (s *Service) startConsumers(ctx context.Context, state *ddl.State, views []*schema.Table, isLed map[string]bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.progresses, func(uuid string, _ *viewProgress) bool { return !isLed[uuid] })
	for _, definition := range views {
		uuid := definition.UUID
		if s.consumers[uuid] != nil {
			continue
		}
		input := s.config.NewInput(state, definition.View.SourceUUID)
		if isLed[uuid] && s.progresses[uuid] == nil {
			s.progresses[uuid] = newViewProgress(input.Table.Definition, definition, s.config.Logger)
		}
		consumerContext, cancel := context.WithCancel(ctx)
		s.consumers[uuid] = &consumer{
			service: s, input: input, view: definition, target: state.FindTableByUUID(definition.View.TargetUUID), progress: s.progresses[uuid],
			cancel: cancel, done: make(chan struct{}),
		}
		go s.consumers[uuid].run(consumerContext)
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
