package clients_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// programLoader runs a script of testdata. Each takes URL execute SQL, URL load TABLE BATCH or URL report SQL,
// and prints "retry CODE" before each retry.
type programLoader struct {
	command     []string
	environment []string
}

func newCurlLoader(t *testing.T, node *clustertest.Node) loader {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	return &programLoader{command: []string{"sh", "testdata/loader.sh", "http://" + node.HTTPAddress}}
}

func newJavaScriptLoader(t *testing.T, node *clustertest.Node) loader {
	directory := os.Getenv("LODESTONE_TEST_NODE_DIRECTORY")
	if directory == "" {
		t.Skip("LODESTONE_TEST_NODE_DIRECTORY does not name a directory in which `npm install @clickhouse/client` has run")
	}
	return &programLoader{
		command:     []string{"node", "testdata/loader.js", "http://" + node.HTTPAddress},
		environment: []string{"NODE_PATH=" + filepath.Join(directory, "node_modules")},
	}
}

func newPythonLoader(t *testing.T, node *clustertest.Node) loader {
	python := os.Getenv("LODESTONE_TEST_PYTHON")
	if python == "" {
		t.Skip("LODESTONE_TEST_PYTHON does not name a Python interpreter that has clickhouse-connect")
	}
	return &programLoader{command: []string{python, "testdata/loader.py", "http://" + node.HTTPAddress}}
}

func (l *programLoader) run(ctx context.Context, onLine func(string), arguments ...string) error {
	command := exec.CommandContext(ctx, l.command[0], append(l.command[1:len(l.command):len(l.command)], arguments...)...)
	var stderr bytes.Buffer
	command.Stderr, command.Env = &stderr, append(append(os.Environ(), "no_proxy=127.0.0.1"), l.environment...)
	stdout, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		onLine(lines.Text())
	}
	if err := command.Wait(); err != nil {
		return fmt.Errorf("%v: %w: %s", command.Args, err, stderr.Bytes())
	}
	return nil
}

func (l *programLoader) execute(ctx context.Context, statement string) error {
	return l.run(ctx, func(string) {}, "execute", statement)
}

func (l *programLoader) loadBatch(ctx context.Context, table string, batch int, onRetry func(errcode.Code)) error {
	return l.run(ctx, func(line string) {
		if code, err := strconv.ParseInt(strings.TrimPrefix(line, "retry "), 10, 32); err == nil {
			onRetry(errcode.Code(code))
		}
	}, "load", table, strconv.Itoa(batch))
}

func (l *programLoader) report(ctx context.Context, statement string) (output string, err error) {
	err = l.run(ctx, func(line string) { output += line + "\n" }, "report", statement)
	return output, err
}
