package objectstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/smithy-go"
)

// A failure repeats the least that it can: one request, which is at most one piece of an upload. Only an upload that the server
// has forgotten begins again, and a download that breaks continues at its offset.

const (
	// maximumRequestAttempts lasts for about 4 minutes, so the cause is reported before the default receive_timeout ends a transfer.
	maximumRequestAttempts = 40
	// maximumObjectAttempts bounds the uploads of one object, and the downloads that end without a byte.
	maximumObjectAttempts = 5
	firstRetryDelay       = 100 * time.Millisecond
	maximumRetryDelay     = 10 * time.Second
)

// computeRetryDelay returns the delay after the failure of attempt, which counts from 1. It doubles, and half of it is random.
func computeRetryDelay(attempt int) time.Duration {
	delay := min(firstRetryDelay<<min(attempt-1, 10), maximumRetryDelay)
	return delay/2 + rand.N(delay/2)
}

// isTransientStatus includes 409, which S3 sends while another conditional write of the key is in progress.
func isTransientStatus(status int) bool {
	return status >= http.StatusInternalServerError && status != http.StatusNotImplemented ||
		slices.Contains([]int{http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests}, status)
}

// getHTTPStatus returns 0 if err has no response.
func getHTTPStatus(err error) int {
	var response interface{ HTTPStatusCode() int }
	if errors.As(err, &response) {
		return response.HTTPStatusCode()
	}
	return 0
}

// isUploadLost reports whether the server no longer has a multipart upload. It can have completed it, and the response was lost.
func isUploadLost(err error) bool {
	response, isResponse := errors.AsType[smithy.APIError](err)
	return isResponse && response.ErrorCode() == "NoSuchUpload"
}

// lastFailureKey is the context key of an *atomic.Pointer[error]. The SDK forgets why it was retrying when the context ends.
type lastFailureKey struct{}

type retryer struct{ *retry.Standard }

func newRetryer() aws.Retryer {
	return retryer{retry.NewStandard(func(options *retry.StandardOptions) {
		// The default quota of retries would end them during the throttling that they are for.
		options.MaxAttempts, options.RateLimiter = maximumRequestAttempts, ratelimit.None
		options.Backoff = retry.BackoffDelayerFunc(func(attempt int, _ error) (time.Duration, error) { return computeRetryDelay(max(attempt, 1)), nil })
		options.Retryables = append(options.Retryables, retry.IsErrorRetryableFunc(func(err error) aws.Ternary {
			return aws.BoolTernary(isTransientStatus(getHTTPStatus(err)))
		}))
	})}
}

func (r retryer) GetRetryToken(ctx context.Context, failure error) (func(error) error, error) {
	if last, isSet := ctx.Value(lastFailureKey{}).(*atomic.Pointer[error]); isSet {
		last.Store(&failure)
	}
	return r.Standard.GetRetryToken(ctx, failure)
}
