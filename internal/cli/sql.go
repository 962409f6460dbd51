package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/shell"
)

type sqlFlags struct {
	connectionFlags
	query, database, format, table string
	settings, parameters           []string
	retryTimeout                   time.Duration
}

func newSQLCommand() *cobra.Command {
	var f sqlFlags
	command := &cobra.Command{
		Use:   "sql [--table TABLE FILE...]",
		Short: "Run SQL at a prompt or from a script, or load files",
		Example: `  lodestone sql
  lodestone sql -q 'SELECT count() FROM ads.events WHERE country = {c:String}' --param c=DE
  lodestone sql < schema.sql
  lodestone sql --table ads.events monday.csv tuesday.jsonl.gz
  export-events | lodestone sql -q 'INSERT INTO ads.events FORMAT JSONEachRow'`,
		RunE: func(command *cobra.Command, paths []string) error { return f.runSQL(command, paths) },
	}
	f.registerFlags(command)
	flags := command.Flags()
	flags.StringVarP(&f.query, "query", "q", "", "statements to run, separated by semicolons")
	flags.StringVarP(&f.database, "database", "d", "", "database of unqualified table names")
	flags.StringVarP(&f.format, "format", "f", "",
		"output format, default PrettyCompact on a terminal and otherwise TabSeparated; with --table the input format, default by extension")
	flags.StringVarP(&f.table, "table", "t", "", "table into which each FILE is loaded as one atomic insert")
	flags.StringArrayVar(&f.settings, "set", nil, "setting, as name=value; can be repeated")
	flags.StringArrayVar(&f.parameters, "param", nil, "value of {name:Type}, as name=value; can be repeated")
	flags.DurationVar(&f.retryTimeout, "retry-timeout", 10*time.Minute, "time for which the load of a file is retried; 0 means no limit")
	command.MarkFlagsMutuallyExclusive("query", "table")
	return command
}

func (f *sqlFlags) runSQL(command *cobra.Command, paths []string) error {
	if (f.table == "") != (len(paths) == 0) {
		return errors.New("--table and FILE go together; pass statements with -q or on standard input")
	}
	options, err := f.makeShellOptions(command)
	if err != nil {
		return err
	}
	ctx, input := command.Context(), command.InOrStdin()
	clientOptions, err := f.selectNode(ctx)
	if err != nil {
		return err
	}
	options.Client = client.New(clientOptions)
	defer options.Client.Close()
	switch {
	case f.table != "":
		for _, path := range paths {
			if err := shell.New(options).LoadFile(ctx, f.table, path, f.format); err != nil {
				return err
			}
		}
		return nil
	case command.Flags().Changed("query"):
		if !isTerminalStream(input) {
			options.Input = input
		}
		return shell.New(options).RunScript(ctx, f.query)
	case isTerminalStream(input):
		signal.Reset(os.Interrupt, syscall.SIGTERM) // At the prompt, Ctrl-C ends a statement and not the command.
		var historyPath string
		if homeDirectory, err := os.UserHomeDir(); err == nil {
			historyPath = filepath.Join(homeDirectory, ".lodestone_history")
		}
		return shell.New(options).RunPrompt(context.WithoutCancel(ctx), historyPath)
	}
	script, err := io.ReadAll(input)
	if err != nil {
		return fmt.Errorf("read standard input: %w", err)
	}
	return shell.New(options).RunScript(ctx, string(script))
}

func (f *sqlFlags) makeShellOptions(command *cobra.Command) (options shell.Options, err error) {
	options = shell.Options{
		Format: f.format, RetryTimeout: f.retryTimeout, Output: command.OutOrStdout(), Messages: command.ErrOrStderr(),
		ShowProgress: isTerminalStream(command.ErrOrStderr()),
	}
	if isTerminalStream(options.Output) {
		options.Format = cmp.Or(f.format, "PrettyCompact")
	}
	if options.Settings, err = parseAssignments("--set", f.settings); err != nil {
		return options, err
	}
	if f.database != "" {
		options.Settings["database"] = f.database
	}
	options.Parameters, err = parseAssignments("--param", f.parameters)
	return options, err
}

func parseAssignments(flagName string, assignments []string) (map[string]string, error) {
	values := map[string]string{}
	for _, assignment := range assignments {
		name, value, ok := strings.Cut(assignment, "=")
		if !ok {
			return nil, fmt.Errorf("%s %q: expected name=value", flagName, assignment)
		}
		values[name] = value
	}
	return values, nil
}
