package etcdstore

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// writePause is how long a watch leaves out writes after it has seen one. Otherwise etcd would return every
// append to its writer.
const writePause = 4 * time.Second

// Watch calls notify at once after keys of group have been deleted, and within writePause after keys have been
// written, until ctx ends. An idle group causes no requests, and the watches of a node share one stream. A
// watch can miss events, so it only makes a check come sooner.
func (s *Store) Watch(ctx context.Context, group manifest.GroupID, notify func()) {
	prefix := GetGroupPrefix(s.cluster, group)
	for ctx.Err() == nil {
		s.waitForChange(ctx, prefix, notify)
		pause, cancel := context.WithTimeout(ctx, writePause)
		for range s.client.Watch(pause, prefix, clientv3.WithPrefix(), clientv3.WithFilterPut()) {
			notify()
		}
		<-pause.Done()
		cancel()
	}
}

// waitForChange returns at the first event, or when etcd ends the watch, as it does if the client reconnects
// after a compaction. It calls notify for a deletion, and once the watch exists, for the changes before that.
func (s *Store) waitForChange(ctx context.Context, prefix string, notify func()) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for response := range s.client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCreatedNotify()) {
		if response.Created || slices.ContainsFunc(response.Events, func(event *clientv3.Event) bool { return event.Type == mvccpb.DELETE }) {
			notify()
		}
		if len(response.Events) > 0 {
			return
		}
	}
}
