package shell

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/schollz/progressbar/v3"
	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
)

const standardInputName = "standard input"

var (
	encodingsByExtension = map[string]string{".gz": "gzip", ".zst": "zstd", ".lz4": "lz4", ".br": "br"}
	formatsByExtension   = map[string]string{
		".csv": "CSV", ".tsv": "TabSeparated", ".json": "JSONEachRow", ".jsonl": "JSONEachRow", ".ndjson": "JSONEachRow",
		".parquet": "Parquet", ".native": "Native",
	}
)

// LoadFile inserts the file at path into table, which is SQL text and can have a column list.
// The extensions of path give the compression and, if format is empty, the format.
func (s *Shell) LoadFile(ctx context.Context, table, path, format string) error {
	return describeError(s.loadFile(ctx, table, path, format))
}

func (s *Shell) loadFile(ctx context.Context, table, path, format string) error {
	name := strings.ToLower(filepath.Base(path))
	encoding := encodingsByExtension[filepath.Ext(name)]
	if encoding != "" {
		name = strings.TrimSuffix(name, filepath.Ext(name))
	}
	if format == "" {
		if format = formatsByExtension[filepath.Ext(name)]; format == "" {
			return fmt.Errorf("%s: the extension does not give the format; name it, such as CSVWithNames or JSONEachRow", path)
		}
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	request := s.newRequest("INSERT INTO " + table + "\nFORMAT " + format) // table can end with a comment.
	request.ContentEncoding = encoding
	return s.loadStream(ctx, request, path, file)
}

func (s *Shell) loadInput(ctx context.Context, statement string) error {
	input := s.options.Input
	s.options.Input = nil
	return s.loadStream(ctx, s.newRequest(statement), standardInputName, input)
}

// loadStream sends data as one atomic insert, and repeats it until it is saved.
func (s *Shell) loadStream(ctx context.Context, request client.Request, name string, data io.Reader) error {
	section, closeSection, err := openSection(data)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	defer closeSection()
	if err := setToken(&request, name, section); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	var result client.Result
	var hadUnknownOutcome bool
	var lastCode errcode.Code
	policy := client.RetryPolicy{InitialDelay: 200 * time.Millisecond, MaxDelay: 5 * time.Second, Timeout: s.options.RetryTimeout}
	policy.OnError = func(err error) {
		delete(request.Settings, "insert_is_first_attempt")
		code := errcode.Get(err)
		hadUnknownOutcome = hadUnknownOutcome || code == errcode.UnknownStatusOfInsert || code == errcode.NetworkError
		if code != lastCode {
			s.printMessage("%s: retrying after %v", name, describeError(err))
		}
		lastCode = code
	}
	start := time.Now()
	err = client.Retry(ctx, policy, func(ctx context.Context, _ int) (err error) {
		request.Stream = io.NewSectionReader(section.Outer())
		if s.options.ShowProgress {
			bar := s.newProgressBar(name, section.Size())
			defer bar.Finish() //nolint:errcheck // It only clears the line.
			request.Stream = io.TeeReader(request.Stream, bar)
		}
		result, err = s.executeAttempt(ctx, request)
		return err
	})
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", name, err)
	case result.Duplicate && !hadUnknownOutcome:
		s.printMessage("%s: these rows had been saved before, so nothing was added. insert_deduplicate=0 adds them again.", name)
	default:
		s.printMessage("%s: saved %s in %.1f s.", name, english.Plural(int(result.Summary().WrittenRows), "row", ""), time.Since(start).Seconds())
	}
	return nil
}

// setToken makes the retries of request count once in any table. The token of a file derives from its base name and content,
// so loading it again adds nothing. For standard input the table decides that, as for any insert without a token.
func setToken(request *client.Request, name string, data *io.SectionReader) error {
	effective := settings.Default()
	effective.AsyncInsertDeduplicate = true // Only an explicit 0 loads a file again.
	for setting, value := range request.Settings {
		_ = effective.Set(setting, value) // The server reports an invalid setting.
	}
	var columns []string
	statement, _ := sql.ParseWithParameters(request.Query, request.Parameters) // The server reports a syntax error.
	if insert, isInsert := statement.(*sql.Insert); isInsert {
		columns = insert.Columns
		for _, setting := range insert.GetOptions().Settings {
			_ = effective.Set(setting.Name, setting.Value)
		}
	}
	switch {
	case effective.InsertDeduplicationToken != "":
	case name == standardInputName || !effective.AllowsDeduplication(effective.AsyncInsert):
		if effective.InsertFallbackToken == "" {
			request.Settings["insert_fallback_token"] = rand.Text()
			request.Settings["insert_is_first_attempt"] = "1"
		}
		// The default of 76083bc is 1, so a retry on a node of the other release would have another identity.
		if effective.AsyncInsert && request.Settings["async_insert_deduplicate"] == "" {
			request.Settings["async_insert_deduplicate"] = "0"
		}
	default:
		delete(request.Settings, "insert_deduplication_token") // An empty one would replace request.Token.
		hasher := xxh3.New()
		if _, err := io.Copy(hasher, data); err != nil {
			return err
		}
		request.Settings["insert_is_first_attempt"] = "1" // A load into a table that has replaced another is no retry.
		request.Token = fmt.Sprintf("%s-%x-%x", filepath.Base(name), hasher.Sum128().Bytes(), xxh3.HashString(strings.Join(columns, "\x00")))
	}
	return nil
}

// openSection returns the rest of data in a form that can be read again. A pipe is copied to a temporary file.
func openSection(data io.Reader) (section *io.SectionReader, closeSection func(), err error) {
	if file, ok := data.(*os.File); ok {
		info, statErr := file.Stat()
		offset, seekErr := file.Seek(0, io.SeekCurrent)
		if statErr == nil && seekErr == nil && info.Mode().IsRegular() {
			return io.NewSectionReader(file, offset, info.Size()-offset), func() {}, nil
		}
	}
	file, err := os.CreateTemp("", "lodestone-input-")
	if err != nil {
		return nil, nil, err
	}
	removeErr := os.Remove(file.Name()) // The open file stays readable, and no crash leaves it behind.
	sizeBytes, err := io.Copy(file, data)
	if err := errors.Join(err, removeErr); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return io.NewSectionReader(file, 0, sizeBytes), func() { _ = file.Close() }, nil
}

func (s *Shell) newProgressBar(name string, sizeBytes int64) *progressbar.ProgressBar {
	return progressbar.NewOptions64(max(sizeBytes, 1),
		progressbar.OptionSetWriter(s.options.Messages),
		progressbar.OptionSetDescription(name),
		progressbar.OptionShowBytes(true),
		progressbar.OptionShowCount(),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish())
}

// describeError adds the code of an error from the server.
func describeError(err error) error {
	if coded, ok := errors.AsType[*errcode.Error](err); ok {
		return fmt.Errorf("%w (code %d, %s)", err, coded.Code, coded.Code)
	}
	return err
}
