// Package reference runs ClickHouse as a child process, for differential tests and benchmarks. The product does
// not use it.
//
// The engine is the shared library in the official npm package chdb 3.4.0, which is ClickHouse 26.7. A Python
// script loads it, so Go needs no cgo:
//
//	npm install --prefix DIRECTORY chdb@3.4.0
//	export LODESTONE_CHDB_DIRECTORY=DIRECTORY
package reference

import (
	"bufio"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
)

// DirectoryVariable is the environment variable that names the directory in which npm installed chdb.
const DirectoryVariable = "LODESTONE_CHDB_DIRECTORY"

// ErrNotConfigured is the error of Start without DirectoryVariable. Tests skip on it.
var ErrNotConfigured = errors.New(DirectoryVariable + " is not set to a directory with the npm package chdb")

//go:embed runner.py
var runnerSource string

// Engine is one ClickHouse session. It runs one statement at a time.
type Engine struct {
	dataDirectory string
	command       *exec.Cmd
	mutex         sync.Mutex
	requests      io.WriteCloser
	responses     *bufio.Reader
}

// Result is the outcome of a statement.
type Result struct {
	Output  []byte
	Elapsed time.Duration // Measured around the call of the library.
}

// Start starts an engine that keeps its tables in dataDirectory. The end of ctx kills it.
func Start(ctx context.Context, dataDirectory string) (*Engine, error) {
	directory := os.Getenv(DirectoryVariable)
	if directory == "" {
		return nil, ErrNotConfigured
	}
	pattern := filepath.Join(directory, "node_modules", "@chdb", "lib-*", "libchdb.so")
	libraries, err := filepath.Glob(pattern)
	if err != nil || len(libraries) == 0 {
		return nil, fmt.Errorf("start ClickHouse: no file matches %s", pattern)
	}
	if err := os.MkdirAll(dataDirectory, 0o755); err != nil {
		return nil, err
	}
	e := &Engine{dataDirectory: dataDirectory, command: exec.CommandContext(ctx, "python3", "-c", runnerSource, libraries[0], dataDirectory)}
	e.command.Stderr = os.Stderr
	if e.requests, err = e.command.StdinPipe(); err != nil {
		return nil, err
	}
	responses, err := e.command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	e.responses = bufio.NewReader(responses)
	if err := e.command.Start(); err != nil {
		return nil, fmt.Errorf("start ClickHouse: %w", err)
	}
	if _, err := e.Query("SELECT 1"); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	return e, nil
}

// ProcessID returns the ID of the process that runs the engine.
func (e *Engine) ProcessID() int { return e.command.Process.Pid }

// Execute runs a statement and returns its output in the named format. An error of ClickHouse has its errcode.
func (e *Engine) Execute(statement, format string) (Result, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var response struct {
		Error     string        `json:"error"`
		SizeBytes int           `json:"size_bytes"`
		Elapsed   time.Duration `json:"elapsed_ns"`
	}
	if _, err := fmt.Fprintf(e.requests, "{\"format\": %q, \"size_bytes\": %d}\n%s", format, len(statement), statement); err != nil {
		return Result{}, fmt.Errorf("send to ClickHouse: %w", err)
	}
	header, err := e.responses.ReadBytes('\n')
	if err == nil {
		err = json.Unmarshal(header, &response)
	}
	result := Result{make([]byte, response.SizeBytes), response.Elapsed}
	if err == nil {
		_, err = io.ReadFull(e.responses, result.Output)
	}
	if err != nil {
		return Result{}, fmt.Errorf("receive from ClickHouse: %w", err)
	}
	if response.Error != "" {
		code := errcode.StdException
		_, _ = fmt.Sscanf(response.Error, "Code: %d.", &code) // A message without a code keeps StdException.
		return result, errcode.New(code, "ClickHouse: %s", response.Error)
	}
	return result, nil
}

// Query runs a statement and returns its output as TabSeparated text, without the last newline.
func (e *Engine) Query(statement string) (string, error) {
	result, err := e.Execute(statement, "TabSeparated")
	return strings.TrimSuffix(string(result.Output), "\n"), err
}

// Insert inserts data, which is in the named format. target is SQL: a table, with optional columns. The times
// in the result exclude writing data to a temporary file.
func (e *Engine) Insert(target, format string, data []byte) (Result, error) {
	file, err := os.CreateTemp(e.dataDirectory, "insert-")
	if err != nil {
		return Result{}, err
	}
	_, err = file.Write(data)
	var result Result
	if err = errors.Join(err, file.Close()); err == nil {
		statement := fmt.Sprintf("INSERT INTO %s FROM INFILE %s FORMAT %s", target, sql.QuoteString(file.Name()), format)
		result, err = e.Execute(statement, "TabSeparated")
	}
	return result, errors.Join(err, os.Remove(file.Name()))
}

// Close stops the engine. It leaves the data directory.
func (e *Engine) Close() error { return errors.Join(e.requests.Close(), e.command.Wait()) }
