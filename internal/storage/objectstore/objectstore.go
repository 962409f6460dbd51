// Package objectstore reads and writes the objects of one backup destination: a directory, or a prefix of an S3 bucket.
//
// An object appears whole or not at all, and is durable when its write returns. The S3 client takes its endpoint, region and
// credentials only from Config, never from the environment, a file or a metadata service. It follows no proxy or redirect.
package objectstore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/cockroachdb/pebble/v2/vfs"
	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"
	"gocloud.dev/blob/s3blob"
	"gocloud.dev/gcerrors"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

const (
	// uploadPartBytes lets the largest part file stay within the 10,000 pieces of an S3 upload.
	uploadPartBytes   = 8 << 20
	uploadConcurrency = 2
	syncBytes         = 16 << 20
	responseTimeout   = time.Minute
	directoryMode     = 0o750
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
		BaseEndpoint: aws.String(address.Scheme + "://" + address.Host), UsePathStyle: true, Region: config.Region,
		Credentials: credentials.NewStaticCredentialsProvider(config.AccessKeyID, config.SecretAccessKey, ""),
		HTTPClient:  &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
		// Other servers than Amazon's lack those checksums, and every object has its own.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	})
	return s, nil
}

// useBucket opens the bucket for each call, so that a directory which is not mounted is an error, and is never created.
func (s *Store) useBucket(ctx context.Context, key string, use func(*blob.Bucket) error) (err error) {
	var bucket *blob.Bucket
	if s.Directory != "" {
		bucket, err = fileblob.OpenBucket(s.Directory, &fileblob.Options{NoTempDir: true, Metadata: fileblob.MetadataDontWrite, DirFileMode: directoryMode})
	} else if bucket, err = s3blob.OpenBucket(ctx, s.client, s.bucketName, &s3blob.Options{RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired}); err == nil {
		bucket = blob.PrefixedBucket(bucket, s.prefix)
	}
	if err != nil {
		return errcode.New(errcode.BadArguments, "backup destination %s cannot be opened: %w", s.Name, err)
	}
	return s.describeError(ctx, key, errors.Join(use(bucket), bucket.Close()))
}

func (s *Store) describeError(ctx context.Context, key string, err error) error {
	_, hasCode := errors.AsType[*errcode.Error](err)
	var code errcode.Code
	var response interface{ HTTPStatusCode() int }
	status := 0
	if errors.As(err, &response) {
		status = response.HTTPStatusCode()
	}
	switch {
	case err == nil || hasCode:
		return err
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case gcerrors.Code(err) == gcerrors.NotFound && !strings.Contains(err.Error(), "NoSuchBucket") && status != http.StatusMovedPermanently:
		return errcode.New(errcode.BackupEntryNotFound, "object %s of backup destination %s %w", key, s.Name, ErrNotFound)
	case gcerrors.Code(err) == gcerrors.FailedPrecondition:
		return errcode.New(errcode.BackupAlreadyExists, "object %s of backup destination %s %w", key, s.Name, ErrExists)
	case errors.Is(err, fs.ErrPermission) || status == http.StatusForbidden:
		code = errcode.AccessDenied
	case s.Directory != "":
		code = errcode.CannotOpenFile
	case status >= 300 && status < 500 && status != http.StatusRequestTimeout && status != http.StatusTooManyRequests:
		code = errcode.S3Error
	}
	return errcode.New(cmp.Or(code, errcode.NetworkError), "object %s of backup destination %s: %w", key, s.Name, err)
}

// Write stores the output of write under key. With isExclusive it fails with ErrExists instead of replacing an object.
func (s *Store) Write(ctx context.Context, key string, isExclusive bool, write func(io.Writer) error) error {
	if s.IsReadOnly {
		return errcode.New(errcode.Readonly, "backup destination %s has read_only = true", s.Name)
	}
	return s.useBucket(ctx, key, func(bucket *blob.Bucket) error {
		ctx, abort := context.WithCancel(ctx)
		defer abort()
		var file *os.File // Of a directory. The library syncs nothing.
		writer, err := bucket.NewWriter(ctx, key, &blob.WriterOptions{
			ContentType: "application/octet-stream", IfNotExist: isExclusive, BufferSize: uploadPartBytes, MaxConcurrency: uploadConcurrency,
			BeforeWrite: func(as func(any) bool) error { as(&file); return nil },
		})
		if err != nil {
			return err
		}
		if file == nil {
			err = write(writer)
		} else if err = write(&syncingWriter{output: writer, file: file}); err == nil {
			err = file.Sync()
		}
		if err != nil {
			abort()
		}
		if err = cmp.Or(err, writer.Close()); file == nil {
			return err
		}
		for directory := key; err == nil && directory != "."; {
			directory = filepath.Dir(directory)
			err = durable.SyncDirectory(vfs.Default, filepath.Join(s.Directory, directory))
		}
		return err
	})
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

// Read copies an object to output.
func (s *Store) Read(ctx context.Context, key string, output io.Writer) error {
	return s.useBucket(ctx, key, func(bucket *blob.Bucket) error { return bucket.Download(ctx, key, output, nil) })
}

// GetSize returns the bytes of an object.
func (s *Store) GetSize(ctx context.Context, key string) (sizeBytes uint64, err error) {
	err = s.useBucket(ctx, key, func(bucket *blob.Bucket) error {
		attributes, err := bucket.Attributes(ctx, key)
		if err == nil {
			sizeBytes = uint64(attributes.Size)
		}
		return err
	})
	return sizeBytes, err
}

// List returns the keys that begin with prefix.
func (s *Store) List(ctx context.Context, prefix string) (keys []string, err error) {
	err = s.useBucket(ctx, prefix, func(bucket *blob.Bucket) error {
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

// Remove deletes an object.
func (s *Store) Remove(ctx context.Context, key string) error {
	return s.useBucket(ctx, key, func(bucket *blob.Bucket) error { return bucket.Delete(ctx, key) })
}
