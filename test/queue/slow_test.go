package queue

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ClickHouse/ch-go"
	"github.com/ClickHouse/ch-go/proto"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// slowDownHome pauses the replicas of homeShard for 240 ms of every 250, until the result is called.
func (f *fixture) slowDownHome() (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var group sync.WaitGroup
	for _, node := range f.home {
		group.Go(func() {
			for ctx.Err() == nil {
				err := node.Pause()
				time.Sleep(240 * time.Millisecond)
				if err := errors.Join(err, node.Resume()); err != nil {
					f.t.Error(err)
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	stop = func() { cancel(); group.Wait() }
	f.t.Cleanup(stop)
	return stop
}

func TestNativeLoaderPassesSlowShard(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	var connection *ch.Client
	sentCount := 0
	sendNext := func() (err error) {
		if connection == nil || connection.IsClosed() {
			connection, err = ch.Dial(t.Context(), ch.Options{Address: f.node.NativeAddress, ReadTimeout: ch.NoTimeout})
			require.NoError(t, err)
		}
		err = connection.Do(t.Context(), ch.Query{
			Body: "INSERT INTO events (id) VALUES", Input: proto.Input{{Name: "id", Data: &proto.ColUInt64{uint64(sentCount)}}},
			Settings: []ch.Setting{{Key: "insert_deduplication_token", Value: fmt.Sprint(sentCount)}},
		})
		if err == nil {
			sentCount++
		}
		return err
	}
	for sentCount < 50 {
		clustertest.WaitUntil(t, "the insert is saved", sendNext)
	}
	stop := f.slowDownHome()
	clustertest.WaitUntil(t, "inserts of the slow shard are queued", func() error {
		if err := sendNext(); err != nil {
			return err
		}
		if result, err := f.node.Execute(t, client.Request{Query: "INSERT INTO events VALUES ('probe', 0)", Token: makeToken("probe")}); err != nil || !result.Queued {
			return fmt.Errorf("the probe was not queued, error %w", err)
		}
		return nil
	})
	for lastCount := sentCount + 50; sentCount < lastCount; {
		clustertest.WaitUntil(t, "the insert is saved", sendNext)
	}
	stop()
	require.NoError(t, connection.Close())
	f.requireResult("SELECT count(), uniqExact(batch, id) FROM events", fmt.Sprintf("%d\t%[1]d", sentCount+1))
}
