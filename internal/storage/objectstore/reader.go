package objectstore

import (
	"context"
	"errors"
	"io"

	"gocloud.dev/blob"

	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// objectReader reads one object. Consecutive reads share a request.
type objectReader struct {
	ctx    context.Context
	bucket *blob.Bucket
	key    string
	body   *blob.Reader // Nil, or at offset.
	offset int64
}

func (r *objectReader) closeBody() {
	if r.body != nil {
		_ = r.body.Close() // It has written nothing.
		r.body = nil
	}
}

// Read continues with a new request if the response breaks.
func (r *objectReader) Read(buffer []byte) (count int, err error) {
	for attempt := 1; ; attempt++ {
		if r.body == nil {
			if r.body, err = r.bucket.NewRangeReader(r.ctx, r.key, r.offset, -1, nil); err != nil {
				return 0, err
			}
		}
		count, err = r.body.Read(buffer)
		if r.offset += int64(count); err == nil || errors.Is(err, io.EOF) {
			return count, err
		}
		if r.closeBody(); count > 0 {
			return count, nil
		}
		if attempt == maximumObjectAttempts || !wait.Sleep(r.ctx, computeRetryDelay(attempt)) {
			return 0, err
		}
	}
}

func (r *objectReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset != r.offset {
		r.closeBody()
		r.offset = offset
	}
	return io.ReadFull(r, buffer)
}

func (s *Store) useReader(ctx context.Context, key string, use func(*objectReader) error) error {
	return s.useBucket(ctx, key, func(ctx context.Context, bucket *blob.Bucket) error {
		reader := &objectReader{ctx: ctx, bucket: bucket, key: key}
		defer reader.closeBody()
		return use(reader)
	})
}

// Read copies an object to output.
func (s *Store) Read(ctx context.Context, key string, output io.Writer) error {
	return s.useReader(ctx, key, func(reader *objectReader) error {
		_, err := io.Copy(output, reader)
		return err
	})
}

// Inspect calls inspect with an object. Its reads must not be concurrent, and each that does not continue the previous one costs a request.
func (s *Store) Inspect(ctx context.Context, key string, inspect func(io.ReaderAt) error) error {
	return s.useReader(ctx, key, func(reader *objectReader) error { return inspect(reader) })
}
