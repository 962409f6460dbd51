package query

import (
	"context"
	"reflect"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

func TestSentFragmentArrivesAsFragment(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.network.RestartNode(t, "s1r2")
	received := make(chan *fragment, 2)
	fragmentMethod.Handle(c.network.Servers["s1r2"], func(_ context.Context, f *fragment, _ *peer.Stream) error {
		received <- f
		return nil
	})
	f := &fragment{
		Session: session{Settings: settings.Default(), QueryID: "id", CanRestart: true, Now: time.Unix(1_800_000_000, 123)}, LeaseID: "lease", Bucket: 3,
		Source: plan.Source{Virtual: &sql.TableName{Name: "t"}}, Steps: []plan.Step{{Filter: &plan.Expression{Expression: sql.NewIdentifier("x")}}},
	}
	node := c.nodes["s1r1"].executor
	a := &attempt{ctx: t.Context(), candidate: candidate{nodeName: "s1r2"}}
	a.target = &target{distribution: &distribution{execution: &execution{Executor: node}}, getSharedFields: f.encodeSharedFields}
	for _, open := range []func() (*peer.Stream, error){
		func() (*peer.Stream, error) { return a.openFragment(f) },
		func() (*peer.Stream, error) {
			return fragmentMethod.Open(t.Context(), node.config.PeerClient, "s1r2", f)
		},
	} {
		stream, err := open()
		require.NoError(t, err)
		require.NoError(t, stream.Finish())
		require.NoError(t, stream.Close())
	}
	if actual, expected := <-received, <-received; !reflect.DeepEqual(actual, expected) {
		t.Errorf("received %+v, expected %+v", actual, expected)
	}
}
