package kafka

import (
	"context"
	"maps"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// positionStore keeps the ddl.KafkaPositions of one consumer in the catalog. An element takes effect when it is added, and
// is committed in the background, so that many partitions share an entry and no reader waits for the catalog. It is safe for concurrent use.
type positionStore struct {
	consumer *consumer
	wakeup   chan struct{}

	mutex   sync.Mutex
	pending map[string]ddl.KafkaPositions // By topic name. The values are immutable.
}

func newPositionStore(c *consumer) *positionStore {
	return &positionStore{consumer: c, wakeup: make(chan struct{}, 1), pending: map[string]ddl.KafkaPositions{}}
}

func (s *positionStore) canStore() bool {
	return s.consumer.service.config.FormatVersion.Get() >= clusterformat.Version5
}

func (s *positionStore) makeKey(topicName string) string {
	return ddl.MakeKafkaTopicKey(s.consumer.settings.GroupName, topicName)
}

// get reads the present catalog, because a change of the positions restarts no consumer.
func (s *positionStore) get(topicName string) (positions ddl.KafkaPositions) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if target := s.consumer.input.Catalog.GetState().FindTableByUUID(s.consumer.target.Definition.UUID); target != nil {
		positions = target.KafkaTopics[s.makeKey(topicName)].KafkaPositions
	}
	if pending, hasPending := s.pending[topicName]; hasPending {
		return positions.Merge(pending)
	}
	return positions
}

func (s *positionStore) add(topicName string, positions ddl.KafkaPositions) {
	if !s.canStore() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending[topicName] = s.pending[topicName].Merge(positions)
	wait.Wake(s.wakeup)
}

// run commits the pending elements until ctx ends.
func (s *positionStore) run(ctx context.Context) {
	for wait.Sleep(ctx, minimumRefreshInterval) {
		select {
		case <-s.wakeup:
		case <-ctx.Done():
			return
		}
		s.mutex.Lock()
		pending := maps.Clone(s.pending)
		s.mutex.Unlock()
		for topicName, positions := range pending {
			if err := s.commitPositions(ctx, topicName, positions); err != nil { // The status already reports a catalog that is unavailable.
				wait.Sleep(ctx, refreshInterval)
				wait.Wake(s.wakeup)
			}
		}
	}
}

func (s *positionStore) commitPositions(ctx context.Context, topicName string, positions ddl.KafkaPositions) error {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	if err := s.consumer.input.Catalog.RecordKafkaPositions(ctx, s.consumer.target, s.makeKey(topicName), positions); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending[topicName] = s.pending[topicName].Subtract(positions); s.pending[topicName].IsEmpty() {
		delete(s.pending, topicName)
	}
	return nil
}
