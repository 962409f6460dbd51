package ingest_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func openPseudoterminal(t *testing.T) (controller, terminal *os.File) {
	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	descriptor := int(controller.Fd())
	require.NoError(t, unix.IoctlSetPointerInt(descriptor, unix.TIOCSPTLCK, 0))
	require.NoError(t, unix.IoctlSetWinsize(descriptor, unix.TIOCSWINSZ, &unix.Winsize{Row: 50, Col: 200}))
	number, err := unix.IoctlGetUint32(descriptor, unix.TIOCGPTN)
	require.NoError(t, err)
	terminal, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = terminal.Close(), controller.Close() })
	return controller, terminal
}

func TestPromptKeepsPastedTabs(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	node.Query(t, "CREATE TABLE t (name String) ENGINE = ReplicatedMergeTree ORDER BY name")
	node.Insert(t, "t", "CSV", "first", []byte("a\n")) // The prompt does not retry, so the table must be writable.
	controller, terminal := openPseudoterminal(t)
	command := exec.CommandContext(t.Context(), clustertest.GetBinary(t), "sql", "--address", node.HTTPAddress)
	command.Stdin, command.Stdout, command.Stderr, command.Env = terminal, terminal, terminal, []string{"HOME=" + t.TempDir(), "TERM=xterm"}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	go func() { _, _ = io.Copy(io.Discard, controller) }()
	_, err := controller.WriteString("INSERT INTO t VALUES ('é\t\tb');\r")
	require.NoError(t, err)
	node.WaitForResult(t, "SELECT count() FROM t", "2")
	if actual := node.Query(t, "SELECT max(name) FROM t"); actual != `é\t\tb` {
		t.Errorf("value %q, expected one with two tabs", actual)
	}
}
