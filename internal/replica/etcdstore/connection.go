package etcdstore

import (
	"context"
	"slices"

	"google.golang.org/grpc"
)

// singleAttemptConnection sends each request at most once.
//
// The etcd client repeats any request, even a write, that ends with the status Canceled or DeadlineExceeded
// while its context is live. The guard of the repeat fails if the first request was applied, and the caller
// would conclude from that failure that nothing was written.
type singleAttemptConnection struct{ *grpc.ClientConn }

func (c singleAttemptConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cancelAfterFailure := grpc.OnFinish(func(err error) {
		if err != nil {
			cancel()
		}
	})
	return c.ClientConn.Invoke(ctx, method, request, response, append(slices.Clip(options), cancelAfterFailure)...)
}
