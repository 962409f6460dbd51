// Package shell runs SQL for `lodestone sql`: scripts, an interactive prompt and file loading.
//
// The shell keeps the effects of SET and USE itself and sends them with every request, so they survive
// an idle hour or a restart of the node.
package shell

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"regexp"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/sql"
)

// Options configures a Shell.
type Options struct {
	Client     *client.Client
	Format     string            // The output format of a statement without a FORMAT clause.
	Settings   map[string]string // Can include database.
	Parameters map[string]string
	// RetryTimeout bounds the time for which the load of a file is retried.
	RetryTimeout time.Duration
	ShowProgress bool
	// Input, if not nil, supplies the data of the first INSERT that has none.
	Input io.Reader
	// Output receives results, and Messages everything else.
	Output, Messages io.Writer
}

// Shell runs statements one at a time.
type Shell struct {
	options     Options
	pingTimeout time.Duration
}

// New returns a shell.
func New(options Options) *Shell {
	settings := map[string]string{}
	maps.Copy(settings, options.Settings)
	options.Settings = settings
	return &Shell{options: options, pingTimeout: defaultPingTimeout}
}

// infilePattern matches INSERT INTO table [(columns)] FROM INFILE 'path' [FORMAT name], which only a client can run.
var infilePattern = regexp.MustCompile(`(?is)^(?:\s|--[^\n]*\n)*INSERT\s+INTO\s+(?:TABLE\s+)?([^']+?)\s+FROM\s+INFILE\s+'([^']+)'(?:\s+FORMAT\s+(\w+))?\s*$`)

// RunScript runs the statements of script, which semicolons separate. It stops at the first error.
func (s *Shell) RunScript(ctx context.Context, script string) error {
	statements, rest := sql.SplitStatements(strings.TrimPrefix(script, "\ufeff"))
	if rest != "" {
		statements = append(statements, rest)
	}
	for index, text := range statements {
		if err := sql.CheckScriptData(text, s.options.Parameters); err != nil {
			return fmt.Errorf("statement %d: %w", index+1, err)
		}
	}
	if err := s.checkInputIsUsed(ctx, statements); err != nil {
		return err
	}
	for index, text := range statements {
		if _, err := s.runStatement(ctx, text); err != nil {
			if len(statements) > 1 {
				return fmt.Errorf("statement %d: %w", index+1, describeError(err))
			}
			return describeError(err)
		}
	}
	return nil
}

func (s *Shell) runStatement(ctx context.Context, text string) (client.Result, error) {
	if match := infilePattern.FindStringSubmatch(text); match != nil {
		return client.Result{}, s.loadFile(ctx, match[1], match[2], match[3])
	}
	request := s.newRequest(text)
	statement, _ := sql.ParseWithParameters(text, s.options.Parameters) // The server reports a syntax error.
	switch statement := statement.(type) {
	case *sql.Insert:
		if statement.Select == nil && strings.TrimSpace(text[statement.DataOffset:]) == "" && s.options.Input != nil {
			return client.Result{}, s.loadInput(ctx, text[:statement.DataOffset])
		}
	case *sql.Set, *sql.Use:
		// The server checks the statement in a session that ends at once.
		request.Settings["session_id"], request.Settings["session_timeout"] = rand.Text(), "0"
	}
	result, err := s.options.Client.Copy(ctx, request, s.options.Output)
	if err != nil {
		return result, err
	}
	switch statement := statement.(type) {
	case *sql.Set:
		for _, setting := range statement.Settings {
			s.options.Settings[setting.Name] = setting.Value
		}
	case *sql.Use:
		s.options.Settings["database"] = statement.Database
	}
	if result.Stale {
		s.printMessage("Warning: this result is stale; it can lack recent inserts.")
	}
	if result.Duplicate {
		s.printMessage("These rows had been saved before, so nothing was added. SET insert_deduplicate = 0 adds them again.")
	}
	return result, nil
}

func (s *Shell) newRequest(text string) client.Request {
	return client.Request{Query: text, Format: s.options.Format, Settings: maps.Clone(s.options.Settings), Parameters: s.options.Parameters}
}

func (s *Shell) getDatabase() string { return cmp.Or(s.options.Settings["database"], "default") }

func (s *Shell) printMessage(format string, arguments ...any) {
	fmt.Fprintf(s.options.Messages, format+"\n", arguments...)
}
