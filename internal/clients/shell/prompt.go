package shell

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"time"

	"github.com/peterh/liner"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/sql"
)

var exitCommands = []string{"exit", "quit", `\q`}

// RunPrompt reads statements from the terminal until exit or end of input. A statement ends at a semicolon.
// Ctrl-C cancels the running statement or the current line. historyPath can be empty.
func (s *Shell) RunPrompt(ctx context.Context, historyPath string) error {
	version, err := s.options.Client.Query(ctx, "SELECT version()")
	if err != nil {
		return describeError(err)
	}
	s.printMessage("Connected to %s (ClickHouse protocol %s). End a statement with a semicolon; exit or Ctrl-D quits.",
		s.options.Client.Address(), version)
	editor := liner.NewLiner()
	defer editor.Close()
	editor.SetCtrlCAborts(true)
	editor.SetMultiLineMode(true)
	editor.SetWordCompleter(insertTab)
	if file, err := os.Open(historyPath); err == nil {
		_, _ = editor.ReadHistory(file) // A damaged history is replaced by the next statement.
		_ = file.Close()
	}
	var pendingText string
	for {
		prompt := s.getDatabase() + "> "
		if pendingText != "" {
			prompt = strings.Repeat(" ", len(prompt)-3) + "-> "
		}
		line, err := editor.Prompt(prompt)
		switch {
		case errors.Is(err, liner.ErrPromptAborted):
			pendingText = ""
			continue
		case errors.Is(err, io.EOF):
			s.printMessage("")
			return nil
		case err != nil:
			return err
		case pendingText == "" && slices.Contains(exitCommands, strings.ToLower(strings.Trim(line, " \t;"))):
			return nil
		}
		var statements []string
		statements, pendingText = sql.SplitStatements(pendingText + line + "\n")
		for _, text := range statements {
			editor.AppendHistory(strings.ReplaceAll(strings.TrimSpace(sql.HideSecrets(text)), "\n", " ") + ";")
			if err := saveHistory(editor, historyPath); err != nil {
				s.printMessage("History is not saved: %v", err)
				historyPath = ""
			}
			s.runAndReport(ctx, text)
		}
	}
}

// insertTab is the completion of any line, because the editor would otherwise discard a tab in pasted text.
func insertTab(line string, runeIndex int) (head string, completions []string, tail string) {
	runes := []rune(line)
	return string(runes[:runeIndex]), []string{"\t"}, string(runes[runeIndex:])
}

func (s *Shell) runAndReport(ctx context.Context, text string) {
	ctx, stopSignals := signal.NotifyContext(ctx, os.Interrupt)
	defer stopSignals()
	start := time.Now()
	var result client.Result
	err := sql.CheckScriptData(text, s.options.Parameters)
	if err == nil {
		result, err = s.runStatement(ctx, text)
	}
	seconds, summary := time.Since(start).Seconds(), result.Summary()
	switch {
	case err != nil && ctx.Err() != nil:
		s.printMessage("Cancelled.\n")
	case err != nil:
		s.printMessage("Error: %v\n", describeError(err))
	case summary.ReadRows > 0:
		s.printMessage("Ok. Rows returned: %d. Rows read: %d. Elapsed: %.3f s.\n", summary.ResultRows, summary.ReadRows, seconds)
	default:
		s.printMessage("Ok. Elapsed: %.3f s.\n", seconds)
	}
}

func saveHistory(editor *liner.State, path string) error {
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = editor.WriteHistory(file)
	return errors.Join(err, file.Close())
}
