package httpapi

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/google/uuid"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// After a connection reset, clickhouse-connect repeats a request once, with the same query_id, on a new connection. It does not
// rewind a streamed body, so the repeat has only the unread remainder, and nothing in it says so. The first attempt can have
// gone to another node, or to none.

// maxUnfinishedUploadCount bounds uploadList. A repeat follows its first attempt at once, so only the newest entries matter.
const maxUnfinishedUploadCount = 1024

// uploadList holds the query IDs of the streamed uploads of clickhouse-connect that are running or were cut, oldest first.
// It recognizes a repeat that a proxy sends on a connection that it has used before.
type uploadList struct {
	mutex    sync.Mutex
	queryIDs []string
}

func (l *uploadList) add(queryID string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.queryIDs) == maxUnfinishedUploadCount {
		l.queryIDs = slices.Delete(l.queryIDs, 0, 1)
	}
	l.queryIDs = append(l.queryIDs, strings.Clone(queryID))
}

func (l *uploadList) remove(queryID string) (wasListed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(l.queryIDs, queryID)
	if index >= 0 {
		l.queryIDs = slices.Delete(l.queryIDs, index, index+1)
	}
	return index >= 0
}

func (x *statement) isStreamOfClickHouseConnect() bool {
	return x.request.ContentLength < 0 && isClickHouseConnect(x.request)
}

func isClickHouseConnect(request *http.Request) bool {
	return strings.Contains(request.UserAgent(), "clickhouse-connect/")
}

// runStreamedUpload is runStatement for a streamed body of clickhouse-connect.
func (x *statement) runStreamedUpload() error {
	x.mayBeRemainder = x.uploads.remove(x.session.QueryID) || getConnectionState(x.request.Context()).requestCount == 1
	if !x.mayBeRemainder {
		x.uploads.add(x.session.QueryID)
		err := x.runStatement()
		if x.body.err == io.EOF { //nolint:errorlint // io.EOF is never wrapped.
			x.uploads.remove(x.session.QueryID)
		}
		return err
	}
	err := x.runStatement()
	if !errcode.Is(err, errcode.SyntaxError) && !errcode.Is(err, errcode.IncorrectData) && !errcode.Is(err, errcode.NoDataToInsert) {
		return err
	}
	// The connection must stay open, however long the body is: the retry on it is known to be complete.
	_, _ = io.Copy(io.Discard, &x.body)
	return errcode.New(errcode.NetworkError, "the outcome of the insert is unknown, so repeat the insert from the start of its data, with the "+
		"same insert_deduplication_token: this request can be the automatic repeat of clickhouse-connect after a connection reset, "+
		"which omits that start, and the first attempt can have saved all rows: %s", err.Error())
}

// checkDataStart refuses a possible remainder, unless its decoder would detect that the start of the data is missing.
func (x *statement) checkDataStart(formatName, dataPrefix string) error {
	if !x.mayBeRemainder || x.parameters.query == "" || x.request.Header.Get("Content-Encoding") != "" {
		return nil
	}
	if name := strings.ToLower(formatName); dataPrefix == "" && (name == "parquet" || strings.Contains(name, "withnames")) {
		x.needsStrictHeader = name != "parquet"
		return nil
	}
	return errcode.New(errcode.IncorrectData, "%.64s has no header, so a stream of it cannot be the first request of a connection; "+
		"bytes, compressed data and Parquet always can", formatName)
}

// checkRepeatedInsert precedes the commit of an insert that no token or value identifies. It refuses the repeat of a whole
// request by clickhouse-connect, which generates a UUID for each call, if this node can have saved the first attempt.
func (x *statement) checkRepeatedInsert() error {
	if !isClickHouseConnect(x.request) || x.isStreamOfClickHouseConnect() || uuid.Validate(x.parameters.queryID) != nil {
		return nil
	}
	if x.unidentifiedInserts.remove(x.session.QueryID) && getConnectionState(x.request.Context()).requestCount == 1 {
		return errcode.New(errcode.UnknownStatusOfInsert, "an earlier attempt with query_id %s can have saved the rows, so the automatic repeat "+
			"of clickhouse-connect after a connection reset is refused; an insert_deduplication_token makes repeats safe", x.session.QueryID)
	}
	x.unidentifiedInserts.add(x.session.QueryID)
	return nil
}
