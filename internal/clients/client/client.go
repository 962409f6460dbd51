// Package client is the HTTP client that Lodestone's own commands and tests use.
//
// An error from the server carries its code, which errcode.Get returns. A request that failed in the
// network has code NetworkError; its outcome is unknown, unless errors.Is(err, ErrNotSent).
// Only Retry and ExecuteWithRetries repeat a request.
package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/httpwire"
)

const (
	dialTimeout = 5 * time.Second
	// idleTimeout is below the server's, so that the client rarely reuses a connection as it closes.
	idleTimeout        = 20 * time.Second
	maxIdleConnections = 1024
	writeBufferBytes   = 64 << 10
	maxErrorBodyBytes  = 64 << 10
)

// ErrNotSent is wrapped by the error of a request for which no connection could be opened.
var ErrNotSent = errors.New("request not sent")

// ErrUnknownPath is wrapped by the error of a request for a path that the server lacks.
var ErrUnknownPath = errors.New("unknown path")

// Options configures a Client.
type Options struct {
	Address  string // host:port, or a URL with the scheme http or https.
	User     string // Empty sends no credentials.
	Password string
	TLS      *tls.Config // Not nil selects https for an Address without a scheme.
}

// Client sends requests to one node. It is safe for concurrent use.
type Client struct {
	options Options
	baseURL string
	http    *http.Client
}

// New returns a client. It opens no connection.
func New(options Options) *Client {
	baseURL := strings.TrimSuffix(options.Address, "/")
	switch {
	case strings.Contains(baseURL, "://"):
	case options.TLS != nil:
		baseURL = "https://" + baseURL
	default:
		baseURL = "http://" + baseURL
	}
	return &Client{options: options, baseURL: baseURL, http: &http.Client{Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSClientConfig:     options.TLS,
		MaxIdleConnsPerHost: maxIdleConnections,
		IdleConnTimeout:     idleTimeout,
		WriteBufferSize:     writeBufferBytes,
		DisableCompression:  true,
	}}}
}

// Address returns Options.Address.
func (c *Client) Address() string { return c.options.Address }

// Close closes the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Request is one statement.
type Request struct {
	Query string
	// Format is the output format of a statement without a FORMAT clause. The default is TabSeparated.
	Format string
	// Settings are sent as URL parameters, such as read_scope, insert_shard_id or decompress.
	Settings   map[string]string
	Parameters map[string]string // Values for {name:Type}.
	// Token is the insert_deduplication_token.
	Token string
	// Data holds the rows of an INSERT. Stream replaces it for data that is not in memory.
	Data   []byte
	Stream io.Reader
	// ContentEncoding names the compression that the caller applied to the data: gzip, zstd or lz4.
	ContentEncoding string
}

// Result is a successful response.
type Result struct {
	Body      []byte // Nil from Copy.
	Stale     bool   // The answer can lack acknowledged inserts.
	Queued    bool   // The insert waits in another shard than its home.
	Duplicate bool   // The insert had been saved before.
	Header    http.Header
}

// Text returns the body without its last newline.
func (r Result) Text() string { return strings.TrimSuffix(string(r.Body), "\n") }

// Summary returns the statistics of the statement, or zeros if the server sent none.
func (r Result) Summary() (summary httpwire.Summary) {
	_ = json.Unmarshal([]byte(r.Header.Get(httpwire.HeaderSummary)), &summary)
	return summary
}

// Query runs a statement and returns its output as TabSeparated text, without the last newline.
func (c *Client) Query(ctx context.Context, query string) (string, error) {
	result, err := c.Execute(ctx, Request{Query: query})
	return result.Text(), err
}

// Execute runs request and returns the whole response.
func (c *Client) Execute(ctx context.Context, request Request) (Result, error) {
	var body bytes.Buffer
	result, err := c.Copy(ctx, request, &body)
	result.Body = body.Bytes()
	return result, err
}

// Copy runs request and streams its output to w. After an error, w can hold a prefix of the output.
func (c *Client) Copy(ctx context.Context, request Request, w io.Writer) (Result, error) {
	values, body := encodeRequest(request)
	header := http.Header{}
	if request.ContentEncoding != "" {
		header.Set("Content-Encoding", request.ContentEncoding)
	}
	response, err := c.Send(ctx, http.MethodPost, "/?"+values.Encode(), header, body)
	if err != nil {
		return Result{}, err
	}
	defer response.Body.Close()
	return Result{
		Stale:     response.Header.Get(httpwire.HeaderStale) == "1",
		Queued:    response.Header.Get(httpwire.HeaderQueued) == "1",
		Duplicate: response.Header.Get(httpwire.HeaderDuplicate) == "1",
		Header:    response.Header,
	}, c.copyOutput(ctx, w, response)
}

// Ping returns nil if the node answers /ping.
func (c *Client) Ping(ctx context.Context) error {
	response, err := c.Send(ctx, http.MethodGet, "/ping", nil, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return c.copyOutput(ctx, io.Discard, response)
}

// Send makes a request with the client's credentials. path includes the URL parameters. A status other
// than 200 becomes an error. Otherwise the caller closes the body of the response.
func (c *Client) Send(ctx context.Context, method, path string, header http.Header, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, body)
	if err != nil {
		return nil, fmt.Errorf("address %q: %w", c.options.Address, err)
	}
	if header != nil {
		request.Header = header
	}
	if c.options.User != "" {
		request.SetBasicAuth(c.options.User, c.options.Password)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, c.wrapNetworkError(ctx, err)
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return nil, c.readError(ctx, response)
	}
	return response, nil
}

func encodeRequest(request Request) (url.Values, io.Reader) {
	values := url.Values{}
	for name, value := range map[string]string{
		"default_format": request.Format, "insert_deduplication_token": request.Token,
	} {
		if value != "" {
			values.Set(name, value)
		}
	}
	for name, value := range request.Settings {
		values.Set(name, value)
	}
	for name, value := range request.Parameters {
		values.Set("param_"+name, value)
	}
	if request.Data == nil && request.Stream == nil {
		return values, strings.NewReader(request.Query)
	}
	values.Set("query", request.Query)
	if request.Stream != nil {
		return values, request.Stream
	}
	return values, bytes.NewReader(request.Data)
}

// copyOutput copies the body to w. It delays the last MaxTrailerBytes, which can be an exception trailer.
func (c *Client) copyOutput(ctx context.Context, w io.Writer, response *http.Response) error {
	if response.ContentLength == 0 {
		return nil
	}
	buffer := make([]byte, 0, 4*httpwire.MaxTrailerBytes)
	for {
		count, readErr := response.Body.Read(buffer[len(buffer):cap(buffer)])
		buffer = buffer[:len(buffer)+count]
		if readErr != nil {
			output, err := httpwire.CutTrailer(buffer, response.Header.Get(httpwire.HeaderExceptionTag))
			if err == nil && !errors.Is(readErr, io.EOF) {
				err = c.wrapNetworkError(ctx, readErr)
			}
			if _, writeErr := w.Write(output); err == nil {
				err = writeErr
			}
			return err
		}
		if len(buffer) == cap(buffer) {
			end := len(buffer) - httpwire.MaxTrailerBytes
			if _, err := w.Write(buffer[:end]); err != nil {
				return err
			}
			buffer = buffer[:copy(buffer, buffer[end:])]
		}
	}
}

func (c *Client) readError(ctx context.Context, response *http.Response) error {
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	if err != nil {
		return c.wrapNetworkError(ctx, err)
	}
	isPermanent := response.StatusCode == http.StatusBadRequest || response.StatusCode == http.StatusConflict
	if err := httpwire.ParseError(body); err != nil && isPermanent {
		return errcode.NewPermanent(errcode.Get(err), "%w", err)
	} else if err != nil {
		return err
	}
	// A proxy, or an endpoint other than the SQL one, answers without a code.
	code := errcode.StdException
	if response.StatusCode == http.StatusNotFound {
		return errcode.New(code, "%s answered %s: %w", c.options.Address, response.Status, ErrUnknownPath)
	}
	if response.StatusCode >= http.StatusBadGateway && response.StatusCode <= http.StatusGatewayTimeout {
		code = errcode.NetworkError
	}
	return errcode.New(code, "%s answered %s: %s", c.options.Address, response.Status, bytes.TrimSpace(body))
}

func (c *Client) wrapNetworkError(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return fmt.Errorf("request to %s: %w", c.options.Address, ctx.Err())
	}
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		err = urlError.Err // The URL repeats the whole statement.
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return fmt.Errorf("%w to %s: %w", ErrNotSent, c.options.Address, err)
	}
	if operationError, ok := errors.AsType[*net.OpError](err); ok && operationError.Op == "dial" {
		return errcode.New(errcode.NetworkError, "%w to %s: %w", ErrNotSent, c.options.Address, err)
	}
	return errcode.New(errcode.NetworkError, "request to %s: %w", c.options.Address, err)
}
