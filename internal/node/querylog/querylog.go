// Package querylog keeps a record of each finished statement of a node, for system.query_log.
//
// Add only appends to memory, so no statement waits for the disk. The records reach a file once a second, as lines of JSON, without a sync.
// A series has two files: when the current one is full, it replaces the previous one. Inserts have their own series, because a loader
// would otherwise displace all queries within minutes. The log is no part of the data: a record that cannot be written or read is skipped.
package querylog

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

const (
	// DefaultFileBytes bounds each of the four files.
	DefaultFileBytes = 16 << 20
	// maximumTextBytes bounds each text of a record.
	maximumTextBytes = 16 << 10
	// maximumPendingBytes bounds the records in memory, while the disk is stalled.
	maximumPendingBytes = 4 << 20
	// recordOverheadBytes stands for a record without its texts.
	recordOverheadBytes = 256
	flushInterval       = time.Second
	currentSuffix       = ".jsonl"
	previousSuffix      = ".previous.jsonl"
)

// Record describes a finished statement.
type Record struct {
	StartMicroseconds    int64    `json:"start"`
	DurationMicroseconds int64    `json:"duration"`
	QueryID              string   `json:"id,omitempty"`
	Kind                 string   `json:"kind,omitempty"`
	Text                 string   `json:"text,omitempty"`
	Comment              string   `json:"comment,omitempty"`
	User                 string   `json:"user,omitempty"`
	Address              string   `json:"address,omitempty"`
	Database             string   `json:"database,omitempty"`
	Tables               []string `json:"tables,omitempty"`
	ReadRows             uint64   `json:"read_rows,omitempty"`
	ReadBytes            uint64   `json:"read_bytes,omitempty"`
	WrittenRows          uint64   `json:"written_rows,omitempty"`
	WrittenBytes         uint64   `json:"written_bytes,omitempty"`
	ResultRows           uint64   `json:"result_rows,omitempty"`
	PeakMemoryBytes      int64    `json:"memory,omitempty"`
	IsStale              bool     `json:"stale,omitempty"`
	ErrorCode            int32    `json:"code,omitempty"`
	Error                string   `json:"error,omitempty"`
}

// InsertKind is the Kind of the records in the series of inserts.
const InsertKind = "Insert"

var seriesNames = [2]string{"queries", "inserts"}

// Log is safe for concurrent use.
type Log struct {
	directory     string
	fileBytes     int64
	flushRequests chan struct{}

	// fileMutex serializes the writes and renames of files. It is locked before mutex.
	fileMutex sync.Mutex

	mutex        sync.Mutex
	pending      []Record
	pendingBytes int
}

// New returns the log in directory, whose files have at most fileBytes each.
func New(directory string, fileBytes int64) *Log {
	return &Log{directory: directory, fileBytes: fileBytes, flushRequests: make(chan struct{}, 1)}
}

// Add reports whether the record was kept. It copies the texts, which can be parts of a large request.
func (l *Log) Add(record Record) bool {
	sizeBytes := recordOverheadBytes
	for _, text := range []*string{&record.QueryID, &record.Text, &record.Comment, &record.User, &record.Database, &record.Error} {
		*text = strings.Clone((*text)[:min(len(*text), maximumTextBytes)])
		sizeBytes += len(*text)
	}
	for index, name := range record.Tables {
		if sizeBytes += len(name); sizeBytes > 8*maximumTextBytes {
			record.Tables = record.Tables[:index]
			break
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pendingBytes+sizeBytes > maximumPendingBytes {
		return false
	}
	l.pending, l.pendingBytes = append(l.pending, record), l.pendingBytes+sizeBytes
	if l.pendingBytes > maximumPendingBytes/4 {
		select {
		case l.flushRequests <- struct{}{}:
		default:
		}
	}
	return true
}

// Run writes the records until ctx ends. It passes the result of each write to reportResult.
func (l *Log) Run(ctx context.Context, logger *slog.Logger, reportResult func(error)) {
	ticker := time.NewTicker(flushInterval)
	defer ticker.Stop()
	for hasFailed, isFailing := false, false; ctx.Err() == nil; {
		select {
		case <-ticker.C:
		case <-l.flushRequests:
		case <-ctx.Done():
		}
		l.fileMutex.Lock()
		err := l.flush()
		if err == nil && isFailing { // A flush without records proves nothing.
			err = l.appendLines(filepath.Join(l.directory, seriesNames[0]), nil)
		}
		l.fileMutex.Unlock()
		isFailing = err != nil
		if reportResult(err); err != nil && !hasFailed {
			hasFailed = true
			logger.Warn("system.query_log lacks records that could not be written; this is logged once", "error", err)
		}
	}
}

// flush requires fileMutex.
func (l *Log) flush() (err error) {
	l.mutex.Lock()
	records := l.pending
	l.pending, l.pendingBytes = nil, 0
	l.mutex.Unlock()
	var lines [len(seriesNames)]bytes.Buffer
	for _, record := range records {
		series := &lines[0]
		if record.Kind == InsertKind {
			series = &lines[1]
		}
		encoder := json.NewEncoder(series)
		encoder.SetEscapeHTML(false)
		err = errors.Join(err, encoder.Encode(record))
	}
	for index, name := range seriesNames {
		if lines[index].Len() > 0 {
			err = errors.Join(err, l.appendLines(filepath.Join(l.directory, name), lines[index].Bytes()))
		}
	}
	return err
}

// appendLines begins with an empty line, which ends a line that a crash or a full disk has cut.
func (l *Log) appendLines(series string, lines []byte) error {
	if err := os.Mkdir(l.directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	lines = append([]byte{'\n'}, lines[max(int64(len(lines))+1-l.fileBytes, 0):]...)
	if info, err := os.Stat(series + currentSuffix); err == nil && info.Size()+int64(len(lines)) > l.fileBytes {
		if err := os.Rename(series+currentSuffix, series+previousSuffix); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(series+currentSuffix, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	return errors.Join(err, file.Close())
}

// Visit calls visit for the records that are kept, which include those of earlier calls of Add, and returns its first error.
func (l *Log) Visit(visit func(*Record) error) error {
	files, err := l.openFiles()
	for _, file := range files {
		defer file.Close()
	}
	for index := 0; index < len(files) && err == nil; index++ {
		lines := bufio.NewScanner(files[index])
		lines.Buffer(nil, int(l.fileBytes)+1)
		for err == nil && lines.Scan() {
			if record := new(Record); json.Unmarshal(lines.Bytes(), record) == nil {
				err = visit(record)
			}
		}
		err = errors.Join(err, lines.Err())
	}
	return err
}

func (l *Log) openFiles() (files []*os.File, err error) {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	_ = l.flush() // The earlier records can be read on a full disk too.
	for _, name := range seriesNames {
		for _, suffix := range []string{previousSuffix, currentSuffix} {
			if file, err := os.Open(filepath.Join(l.directory, name+suffix)); err == nil {
				files = append(files, file)
			} else if !errors.Is(err, fs.ErrNotExist) {
				return files, err
			}
		}
	}
	return files, nil
}
