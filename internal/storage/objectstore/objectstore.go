// Package objectstore reads and writes the objects of one backup destination: a directory, or a prefix of an S3 bucket.
//
// An object appears whole or not at all, and is durable when its write returns. The S3 client takes its endpoint, region and
// credentials only from Config, never from the environment, a file or a metadata service. It follows no proxy or redirect.
package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/cockroachdb/pebble/v2/vfs"
	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"
	"gocloud.dev/blob/s3blob"
	"gocloud.dev/gcerrors"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const (
	// uploadPartBytes lets the largest part file stay within the 10,000 pieces of an S3 upload.
	uploadPartBytes   = 8 << 20
	uploadConcurrency = 2
	syncBytes         = 16 << 20
	responseTimeout   = time.Minute
	directoryMode     = 0o750
	// abortTimeout bounds the removal of the pieces of an upload that has failed or was cancelled.
	abortTimeout = 10 * time.Second
)

// ErrNotFound and ErrExists are wrapped by the errors of a Store.
var (
	ErrNotFound = errors.New("does not exist")
	ErrExists   = errors.New("already exists")
)

// Config describes a destination. It has either a Directory, or the other fields.
type Config struct {
	Name       string
	IsReadOnly bool
	Directory  string // An absolute path.
	// URL is the endpoint, the bucket and an optional prefix: https://HOST/BUCKET/PREFIX.
	URL                                  string
	Region, AccessKeyID, SecretAccessKey string
}

// Store is one destination. It is safe for concurrent use.
type Store struct {
	Name       string
	IsReadOnly bool
	Directory  string
	URL        string // Without a slash at its end.

	client     *s3.Client
	bucketName string
	prefix     string
}

// New returns the store of config. It performs no I/O.
func New(config Config) (*Store, error) {
	s := &Store{Name: config.Name, IsReadOnly: config.IsReadOnly, Directory: config.Directory, URL: strings.TrimRight(config.URL, "/")}
	if s.Directory != "" {
		return s, nil
	}
	address, err := url.Parse(s.URL)
	if err != nil {
		return nil, err
	}
	s.bucketName, s.prefix, _ = strings.Cut(strings.TrimPrefix(address.Path+"/", "/"), "/")
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.Proxy, transport.ResponseHeaderTimeout, transport.MaxIdleConnsPerHost = nil, responseTimeout, 16
	s.client = s3.New(s3.Options{
		BaseEndpoint: aws.String(address.Scheme + "://" + address.Host), UsePathStyle: true, Region: config.Region, Retryer: newRetryer(),
		Credentials: credentials.NewStaticCredentialsProvider(config.AccessKeyID, config.SecretAccessKey, ""),
		HTTPClient:  &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
		// Other servers than Amazon's lack those checksums, and every object has its own.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	})
	return s, nil
}

// useBucket opens the bucket for each call, so that a directory which is absent is an error, and is never created. An empty mount
// point is not absent, so callers prove the identity of a destination before they write.
func (s *Store) useBucket(ctx context.Context, key string, use func(context.Context, *blob.Bucket) error) (err error) {
	var bucket *blob.Bucket
	if s.Directory != "" {
		bucket, err = fileblob.OpenBucket(s.Directory, &fileblob.Options{NoTempDir: true, Metadata: fileblob.MetadataDontWrite, DirFileMode: directoryMode})
	} else if bucket, err = s3blob.OpenBucket(ctx, s.client, s.bucketName, &s3blob.Options{RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired}); err == nil {
		bucket = blob.PrefixedBucket(bucket, s.prefix)
	}
	if err != nil {
		return errcode.New(errcode.BadArguments, "backup destination %s cannot be opened: %w", s.Name, err)
	}
	var lastFailure atomic.Pointer[error]
	err = errors.Join(use(context.WithValue(ctx, lastFailureKey{}, &lastFailure), bucket), bucket.Close())
	if failure := lastFailure.Load(); err != nil && ctx.Err() != nil && failure != nil {
		return fmt.Errorf("%w; the last failure of object %s: %s", context.Cause(ctx), key, (*failure).Error())
	}
	return s.describeError(ctx, key, err)
}

func (s *Store) describeError(ctx context.Context, key string, err error) error {
	_, hasCode := errors.AsType[*errcode.Error](err)
	var code errcode.Code
	status := getHTTPStatus(err)
	switch {
	case err == nil || hasCode:
		return err
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case isTransientStatus(status) || isUploadLost(err): // The library takes 409 for a failed precondition, although nothing is stored.
	case gcerrors.Code(err) == gcerrors.NotFound && !strings.Contains(err.Error(), "NoSuchBucket") && status != http.StatusMovedPermanently:
		return errcode.New(errcode.BackupEntryNotFound, "object %s of backup destination %s %w", key, s.Name, ErrNotFound)
	case gcerrors.Code(err) == gcerrors.FailedPrecondition || errors.Is(err, fs.ErrExist):
		return errcode.New(errcode.BackupAlreadyExists, "object %s of backup destination %s %w", key, s.Name, ErrExists)
	case errors.Is(err, fs.ErrPermission) || status == http.StatusForbidden:
		code = errcode.AccessDenied
	case s.Directory != "":
		code = errcode.CannotOpenFile
	case status >= 300 && status < 500:
		code = errcode.S3Error
	}
	return errcode.New(cmp.Or(code, errcode.NetworkError), "object %s of backup destination %s: %w", key, s.Name, err)
}

// Write stores the output of write under key, and can call it again. With isExclusive it fails with ErrExists instead of replacing an
// object. That can be its own, if a response was lost.
func (s *Store) Write(ctx context.Context, key string, isExclusive bool, write func(io.Writer) error) error {
	if err := s.CheckWritable(); err != nil {
		return err
	}
	return s.useBucket(ctx, key, func(ctx context.Context, bucket *blob.Bucket) error {
		for attempt := 1; ; attempt++ {
			err := s.writeOnce(ctx, bucket, key, isExclusive, write)
			if !isUploadLost(err) || attempt == maximumObjectAttempts || !wait.Sleep(ctx, computeRetryDelay(attempt)) {
				return err
			}
		}
	})
}

// CheckWritable fails if the store is read-only.
func (s *Store) CheckWritable() error {
	if s.IsReadOnly {
		return errcode.New(errcode.Readonly, "backup destination %s has read_only = true", s.Name)
	}
	return nil
}

func (s *Store) writeOnce(ctx context.Context, bucket *blob.Bucket, key string, isExclusive bool, write func(io.Writer) error) error {
	ctx, abort := context.WithCancel(ctx)
	defer abort()
	var file *os.File // Of a directory. The library syncs nothing.
	writer, err := bucket.NewWriter(ctx, key, &blob.WriterOptions{ContentType: "application/octet-stream", IfNotExist: isExclusive, BeforeWrite: func(as func(any) bool) error {
		var uploader *transfermanager.Client
		if as(&file); as(&uploader) { // The library has no option for FailTimeout, without which a cancelled upload is not aborted.
			*uploader = *transfermanager.New(s.client, func(options *transfermanager.Options) {
				options.PartSizeBytes, options.Concurrency, options.FailTimeout = uploadPartBytes, uploadConcurrency, abortTimeout
				options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
			})
		}
		return nil
	}})
	if err != nil {
		return err
	}
	if file == nil {
		err = write(writer)
	} else if err = write(&syncingWriter{output: writer, file: file}); err == nil {
		err = file.Sync()
	}
	isLinked := false
	if err == nil && file != nil && isExclusive { // The library checks for the key before its rename, which is not atomic.
		err = os.Link(file.Name(), filepath.Join(s.Directory, key))
		isLinked = err == nil
	}
	if err != nil || isLinked {
		abort() // This removes the temporary file.
	}
	closeError := writer.Close()
	if isLinked {
		closeError = nil
	}
	if getHTTPStatus(closeError) != 0 { // write has only seen the end of its pipe.
		return closeError
	}
	if err = cmp.Or(err, closeError); file == nil {
		return err
	}
	for directory := key; err == nil && directory != "."; {
		directory = filepath.Dir(directory)
		err = durable.SyncDirectory(vfs.Default, filepath.Join(s.Directory, directory))
	}
	return err
}

// syncingWriter syncs file, to which output writes, after each syncBytes, so that no sync stalls the inserts on the same disk.
type syncingWriter struct {
	output        io.Writer
	file          *os.File
	unsyncedBytes int
}

func (w *syncingWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data)
	if w.unsyncedBytes += count; err == nil && w.unsyncedBytes >= syncBytes {
		w.unsyncedBytes, err = 0, w.file.Sync()
	}
	return count, err
}

// GetSize returns the bytes of an object.
func (s *Store) GetSize(ctx context.Context, key string) (sizeBytes uint64, err error) {
	err = s.useBucket(ctx, key, func(ctx context.Context, bucket *blob.Bucket) error {
		attributes, err := bucket.Attributes(ctx, key)
		if err == nil {
			sizeBytes = uint64(attributes.Size)
		}
		return err
	})
	return sizeBytes, err
}

// List returns the keys that begin with prefix, which ends with a slash. It fails rather than omit one.
func (s *Store) List(ctx context.Context, prefix string) (keys []string, err error) {
	err = s.useBucket(ctx, prefix, func(ctx context.Context, bucket *blob.Bucket) error {
		if s.Directory != "" {
			keys, err = s.listDirectory(prefix)
			return err
		}
		for objects := bucket.List(&blob.ListOptions{Prefix: prefix}); ; {
			object, err := objects.Next(ctx)
			if errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			keys = append(keys, object.Key)
		}
	})
	return keys, err
}

// listDirectory replaces the listing of the library, which skips the directories that it cannot read.
func (s *Store) listDirectory(prefix string) (keys []string, _ error) {
	root := strings.TrimSuffix(prefix, "/")
	err := fs.WalkDir(os.DirFS(s.Directory), root, func(key string, entry fs.DirEntry, err error) error {
		if key == root && errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err == nil && !entry.IsDir() {
			keys = append(keys, key)
		}
		return err
	})
	return keys, err
}

// Remove deletes an object.
func (s *Store) Remove(ctx context.Context, key string) error {
	return s.useBucket(ctx, key, func(ctx context.Context, bucket *blob.Bucket) error { return bucket.Delete(ctx, key) })
}
