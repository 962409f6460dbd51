package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
)

// registryTimeout bounds a request to etcd, which other faults can have stopped.
const registryTimeout = 5 * time.Second

// listRegistryFaults returns the faults that need only etcd's API.
func (r *runner) listRegistryFaults() []faultKind {
	return []faultKind{
		{"wipe registry", 3, r.wrapRegistryFault(r.wipeRegistry)},
		{"wipe keys", 3, r.wrapRegistryFault(r.wipeKeys)},
		{"copy back old keys", 2, r.wrapRegistryFault(r.copyBackKeys)},
	}
}

func (r *runner) getRegistryPrefix() string { return etcdstore.GetClusterPrefix(r.cluster.ClusterName) }

func (r *runner) deleteKeys(ctx context.Context, prefix string) error {
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	_, err := r.registry.Delete(ctx, prefix, clientv3.WithPrefix())
	return err
}

func (r *runner) readKeys(ctx context.Context, prefix string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	return r.registry.Get(ctx, prefix, append(options, clientv3.WithPrefix())...)
}

// choosePrefix returns a table, a shard, a directory within a shard, or one key. It descends one level at
// a time, so that the many log keys are not likelier than the head.
func (r *runner) choosePrefix(ctx context.Context, random *rand.Rand) (string, error) {
	prefix := r.getRegistryPrefix()
	response, err := r.readKeys(ctx, prefix, clientv3.WithKeysOnly())
	if err != nil {
		return "", err
	}
	for range chooseItem(random, []int{2, 4, 5, 5, 5, 6, 6}) {
		var children []string
		for _, stored := range response.Kvs {
			if rest, isBelow := strings.CutPrefix(string(stored.Key), prefix); isBelow && rest != "" {
				if child := strings.SplitAfter(rest, "/")[0]; len(children) == 0 || child != children[len(children)-1] {
					children = append(children, child)
				}
			}
		}
		if len(children) > 0 {
			prefix += chooseItem(random, children)
		}
	}
	return prefix, nil
}

// The registry faults end without an effect if etcd is unavailable.

// checkRaftTerms returns an error until every leader has renewed its stamp after the last election of etcd.
func (r *runner) checkRaftTerms(ctx context.Context) error {
	response, err := r.readKeys(ctx, r.getRegistryPrefix()+"tables/")
	if err != nil {
		return err
	}
	for _, stored := range response.Kvs {
		var head registry.Head
		isHead := strings.HasSuffix(string(stored.Key), "/"+registry.HeadKey) && manifest.DecodeValue(stored.Value, &head) == nil
		if isHead && head.Stamp.Lineage != 0 && head.Stamp.RaftTerm != response.Header.GetRaftTerm() {
			return fmt.Errorf("key %s has Raft term %d, expected %d", stored.Key, head.Stamp.RaftTerm, response.Header.GetRaftTerm())
		}
	}
	return nil
}

func (r *runner) wipeRegistry(ctx context.Context, fault *activeFault) error {
	fault.recordStart("all keys")
	fault.logError(r.deleteKeys(ctx, r.getRegistryPrefix()))
	return nil
}

func (r *runner) wipeKeys(ctx context.Context, fault *activeFault) error {
	prefix, err := r.choosePrefix(ctx, fault.random)
	if err == nil {
		fault.recordStart(prefix)
		fault.logError(r.deleteKeys(ctx, prefix))
	}
	return nil
}

func (r *runner) copyBackKeys(ctx context.Context, fault *activeFault) error {
	prefix, err := r.choosePrefix(ctx, fault.random)
	if err != nil {
		return nil
	}
	old, err := r.readKeys(ctx, prefix)
	if err != nil {
		return nil
	}
	fault.waitForEnd(ctx)
	fault.recordStart(prefix)
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	fault.logError(r.writeKeys(ctx, fault.random, old))
	return nil
}

// writeKeys puts the keys of old back, one at a time and in random order.
func (r *runner) writeKeys(ctx context.Context, random *rand.Rand, old *clientv3.GetResponse) error {
	for _, index := range random.Perm(len(old.Kvs)) {
		if _, err := r.registry.Put(ctx, string(old.Kvs[index].Key), string(old.Kvs[index].Value)); err != nil {
			return err
		}
	}
	return nil
}
