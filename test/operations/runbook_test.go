package operations

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

const queueSection = "The insert queue grows"

// scenarios has, for each section of the runbook, the failure that it repairs. run executes the section's
// next block of commands, and requires texts in the output. Every scenario ends with verifyContent.
var scenarios = map[string]func(f *fixture, run func(expectedTexts ...string)){
	"First look": func(_ *fixture, run func(...string)) { run("HEALTHY", table, "s1r3") },
	queueSection: func(f *fixture, run func(...string)) {
		f.Nodes[0].MustExecuteWithRetries(f.t, client.Request{Query: "ALTER TABLE " + table + " MODIFY SETTING insert_queue = 1"})
		for _, node := range f.Nodes[4:] {
			node.Kill()
		}
		f.insertBatches(8)
		f.waitForStatus("the insert queue has rows", func(status admin.ClusterStatus) bool {
			return slices.ContainsFunc(status.Problems, func(p admin.Problem) bool { return strings.Contains(p.Action, queueSection) })
		})
		run("acknowledged rows wait for it in other shards")
		for _, node := range f.Nodes[4:] {
			require.NoError(f.t, node.Start(f.t.Context()))
		}
	},
	"Registry wiped": func(f *fixture, run func(...string)) {
		f.wipeRegistry()
		f.waitForHealth(admin.Critical)
		run("read-only", "Run `lodestone restore`", "Dry run", "Kept 400 rows", "no logged part is missing")
	},
	"Registry rolled back": func(f *fixture, run func(...string)) {
		path := filepath.Join(f.t.TempDir(), "snapshot.db")
		requireExit(f.t, clustertest.RunCommand(f.t, "coordinator", "save-snapshot", path, "--config", f.ConfigPath), 0)
		f.insertBatches(2)
		member := f.Coordinators[0]
		require.NoError(f.t, member.Erase())
		requireExit(f.t, clustertest.RunCommand(f.t, "coordinator", "restore-snapshot", path, "--config", f.ConfigPath, "--name", member.Name, "--data-dir", member.DataDirectory), 0)
		require.NoError(f.t, member.Start(f.t.Context()))
		run("Kept 600 rows", "events\t1\t")
	},
	"Ensemble lost": func(f *fixture, run func(...string)) {
		require.NoError(f.t, f.Coordinators[0].Erase())
		require.NoError(f.t, f.Coordinators[1].Erase())
		f.waitForHealth(admin.Critical)
		run("no quorum", "Kept 400 rows")
	},
	"One coordinator lost": func(f *fixture, run func(...string)) {
		run("c2 up")
		f.Coordinators[0].Kill() // Writes now need the vote of the new member.
	},
	"Disk lost": func(f *fixture, run func(...string)) {
		require.NoError(f.t, f.Nodes[2].Erase())
		f.insertBatches(2)
		f.waitForHealth(admin.Degraded)
		run("s1r3: unreachable", "HEALTHY")
	},
	"Move a node or clone a cluster": func(f *fixture, run func(...string)) {
		moved, entry := f.Nodes[2], &f.Config.Nodes[2]
		moved.Kill()
		require.NoError(f.t, f.ReservePorts(&entry.PeerPort))
		_, err := f.Config.Save()
		require.NoError(f.t, err)
		requireExit(f.t, clustertest.RunCommand(f.t, "server", "--config", f.ConfigPath, "--name", moved.Name, "--data-dir", moved.DataDirectory), 1, "lodestone relocate --move")
		for _, node := range f.Nodes[:2] {
			require.NoError(f.t, syscall.Kill(node.GetPID(), syscall.SIGHUP))
		}
		run("now belongs to s1r3", "HEALTHY")

		f.Config.CloneID = "staging"
		_, err = f.Config.Save()
		require.NoError(f.t, err)
		for _, node := range f.Nodes {
			node.Kill()
		}
		for _, node := range f.Nodes[:2] {
			requireExit(f.t, clustertest.RunCommand(f.t, "relocate", "--clone", "--config", f.ConfigPath, "--name", node.Name, "--data-dir", node.DataDirectory), 0)
			require.NoError(f.t, node.Start(f.t.Context()))
		}
		run("cluster main@staging")
		require.NoError(f.t, moved.Start(f.t.Context()))
		requireExit(f.t, f.runCommand("restore"), 0, "Kept 400 rows")
	},
	"Disk full": func(f *fixture, run func(...string)) {
		if err := f.moveToSmallDisks(); err != nil {
			f.t.Logf("the disks are not filled, because this user cannot mount a tmpfs: %v", err)
		} else {
			f.fillDisks()
		}
		f.Nodes[0].Query(f.t, "ALTER TABLE "+table+" ON CLUSTER main FREEZE WITH NAME 'nightly'")
		run(evenPartition, oddPartition)
		run("HEALTHY")
		f.isLost = func(batch int) bool { return batch%2 == 0 }
	},
	"A shard waits for a replica": func(f *fixture, run func(...string)) {
		for _, node := range f.Nodes {
			node.Kill()
		}
		f.wipeRegistry()
		for _, node := range f.Nodes[:2] {
			require.NoError(f.t, node.Start(f.t.Context()))
		}
		f.waitForStatus("the table waits for s1r3", func(status admin.ClusterStatus) bool {
			return slices.ContainsFunc(status.Problems, func(p admin.Problem) bool { return p.Table == table && slices.Contains(p.WaitingFor, "s1r3") })
		})
		run("Waits for: s1r3", "INCOMPLETE", "Kept 400 rows")
		f.verifyContent()
		require.NoError(f.t, f.Nodes[2].Start(f.t.Context()))
	},
	"Catalog": func(f *fixture, run func(...string)) {
		lagging, erased, holder := f.Nodes[0], f.Nodes[1], f.Nodes[2]
		lagging.Query(f.t, "SYSTEM SYNC REPLICA "+table)
		lagging.Kill()
		holder.MustExecuteWithRetries(f.t, client.Request{Query: "CREATE DATABASE abandoned"})
		holder.Kill()
		require.NoError(f.t, erased.Erase())
		f.wipeRegistry()
		require.NoError(f.t, errors.Join(lagging.Start(f.t.Context()), erased.Start(f.t.Context())))
		run("(catalog): unavailable", "Would give up DDL: any statement that only s1r3", "TTL is suspended")
		run()
		require.NoError(f.t, holder.Start(f.t.Context()))
		run("another history is on s1r3", "CREATE DATABASE abandoned", "HEALTHY")
	},
	"A merge keeps failing": func(f *fixture, run func(...string)) {
		f.Nodes[0].Query(f.t, "SYSTEM STOP MERGES "+table)
		f.insertBatches(2)
		f.Nodes[0].Query(f.t, "SYSTEM SYNC REPLICA ON CLUSTER '{cluster}' "+table)
		paths, err := filepath.Glob(filepath.Join(f.Directory, "s1r?", "tables", "*", "parts", evenPartition+"_*.part"))
		require.NoError(f.t, err)
		for index, path := range paths { // A read of a directory fails, and proves no damage.
			require.NoError(f.t, errors.Join(os.Rename(path, filepath.Join(f.Directory, fmt.Sprint("moved-", index))), os.Mkdir(path, 0o700)))
		}
		f.Nodes[0].Query(f.t, "SYSTEM START MERGES "+table)
		_, err = f.Nodes[0].Execute(f.t, client.Request{Query: "OPTIMIZE TABLE " + table + " PARTITION " + evenPartition + " FINAL"})
		require.Contains(f.t, fmt.Sprint(err), "a merge of shard 1 of table "+table)
		f.Nodes[0].MustExecute(f.t, client.Request{Query: "OPTIMIZE TABLE " + table + " PARTITION " + oddPartition + " FINAL"})
		run("a merge keeps failing: partition ID " + evenPartition)
		for index, path := range paths {
			require.NoError(f.t, errors.Join(os.Remove(path), os.Rename(filepath.Join(f.Directory, fmt.Sprint("moved-", index)), path)))
		}
		run("HEALTHY")
	},
	"A delete or an expiry cannot advance": func(f *fixture, run func(...string)) {
		f.Nodes[0].Query(f.t, "SYSTEM STOP MERGES "+table)
		f.Nodes[0].Query(f.t, fmt.Sprintf("DELETE FROM %s WHERE id < %d", table, batchRowCount))
		f.isLost = func(batch int) bool { return batch == 0 }
		f.waitForProblem(admin.Degraded, "cannot advance")
		run("its merges are stopped", "DELETE WHERE")
		run("HEALTHY")
	},
	"An expression fails for a row": func(f *fixture, run func(...string)) {
		f.Nodes[0].Query(f.t, "CREATE TABLE ads.texts (text String) ENGINE = MergeTree ORDER BY text TTL parseDateTimeBestEffort(text) + INTERVAL 1 DAY")
		f.Nodes[0].Query(f.t, "INSERT INTO ads.texts VALUES ('n/a')")
		f.waitForProblem(admin.Degraded, "the TTL fails")
		run("the rows for which the TTL fails do not expire")
		f.Nodes[0].Query(f.t, "DROP TABLE ads.texts")
	},
	"A Kafka consumer is paused": func(f *fixture, run func(...string)) {
		f.startKafkaView()
		run("the message at offset 0 is bad", "SKIP STREAM", "ads.messages\tmessages\t1\tpaused\t1")
		f.Nodes[0].Query(f.t, "DROP VIEW ads.messages")
	},
	"A corrupt part": func(f *fixture, run func(...string)) {
		flipBit(f.t, f.mergePartitions(f.Nodes[2]), 100)
		run("corrupt")
	},
	"No replica has a part": func(f *fixture, run func(...string)) {
		var paths []string
		for _, node := range f.Nodes {
			paths = append(paths, f.mergePartitions(node))
		}
		f.KillAll()
		for _, path := range paths {
			require.NoError(f.t, os.Remove(path))
		}
		require.NoError(f.t, f.StartAll(f.t.Context()))
		run("INCOMPLETE", "given up are lost")
		f.isLost = func(batch int) bool { return batch%2 == 0 }
	},
	"All journals lost": func(f *fixture, run func(...string)) {
		f.restartWithoutJournals()
		run("Warning:", "Kept 400 rows")
	},
	"Unproven rows": func(f *fixture, run func(...string)) {
		f.Nodes[0].Query(f.t, "ALTER TABLE "+table+" MODIFY TTL day + INTERVAL 70 YEAR")
		f.Nodes[0].Query(f.t, "ALTER TABLE "+table+" REMOVE TTL")
		f.restartWithoutJournals()
		requireExit(f.t, f.runCommand("restore", "--from-parts"), 3)
		run("`lodestone restore --table "+table+" --keep-unproven`", "Unproven (undecided), because rows of partition "+oddPartition, "Held: 2 inserts", "HEALTHY")
		f.isLost = func(batch int) bool { return batch%2 == 0 }
	},
	"Rolling restart": func(_ *fixture, run func(...string)) { run() },
	"Backup and load": func(f *fixture, run func(...string)) {
		run()
		f.insertBatches(2)
		f.repeatBlock()
		f.Nodes[0].Query(f.t, "ALTER TABLE "+table+" DROP PARTITION ID '"+evenPartition+"'")
		run()
		f.repeatBlock()
		f.Nodes[0].MustExecuteWithRetries(f.t, client.Request{Query: "ALTER TABLE " + table + " MODIFY TTL day + INTERVAL 70 YEAR"})
		run("saved 600 rows")
		// The TTL would delete the rows that are exempt from it in the source table.
		f.Nodes[0].WaitForResult(f.t, "SELECT name, create_table_query LIKE '%TTL%' FROM system.tables WHERE database = 'ads' ORDER BY name", "events\t1\nevents_copy\t0")
	},
}

func (f *fixture) restartWithoutJournals() {
	f.t.Helper()
	for _, node := range f.Nodes {
		node.Kill()
		require.NoError(f.t, os.Rename(filepath.Join(node.DataDirectory, "journal"), filepath.Join(f.t.TempDir(), "journal")))
	}
	f.wipeRegistry()
	for _, node := range f.Nodes {
		require.NoError(f.t, node.Start(f.t.Context()))
	}
}

// mergePartitions merges each partition into one part, and returns the even partition's file on node
// once its sources are gone.
func (f *fixture) mergePartitions(node *clustertest.Node) string {
	f.t.Helper()
	node.Query(f.t, "OPTIMIZE TABLE "+table+" FINAL")
	const parts = " FROM system.parts WHERE table = 'events' AND partition_id = '" + evenPartition + "'"
	node.WaitForResult(f.t, "SELECT count(), sum(rows)"+parts, "1\t200")
	path := node.Query(f.t, "SELECT path"+parts)
	clustertest.WaitUntil(f.t, "the sources of the merge are deleted", func() error {
		if paths, err := filepath.Glob(filepath.Join(filepath.Dir(path), evenPartition+"*")); err != nil || len(paths) != 1 {
			return fmt.Errorf("files %q", paths)
		}
		return nil
	})
	return path
}

var (
	blockPattern    = regexp.MustCompile("(?s)```sh\n(.*?)```")
	exitCodePattern = regexp.MustCompile(`# exit code (\d)$`)
)

func readRepositoryFile(t *testing.T, name string) string {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(clustertest.GetModuleDirectory(t), name))
	require.NoError(t, err)
	return string(data)
}

func TestRunbook(t *testing.T) {
	sections := strings.Split(readRepositoryFile(t, "docs/runbook.md"), "\n## ")[1:]
	if len(sections) != len(scenarios) {
		t.Errorf("the runbook has %d sections, and the test has %d scenarios", len(sections), len(scenarios))
	}
	for _, section := range sections {
		title, _, _ := strings.Cut(section, "\n")
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			scenario, ok := scenarios[title]
			if !ok {
				t.Fatal("the section has no scenario")
			}
			options := localcluster.Options{Restore: config.RestoreManual, Secure: true}
			if strings.Contains(section, "lodestone-coordinator@") {
				options.Coordinators = 3
			}
			if title == queueSection {
				options.Shards = 2
			}
			f := startFixture(t, options)
			blocks, workingDirectory := blockPattern.FindAllStringSubmatch(section, -1), t.TempDir()
			scenario(f, func(expectedTexts ...string) {
				commands := blocks[0][1]
				f.repeatBlock = func() { require.Contains(t, f.runBlock(commands, workingDirectory), expectedTexts...) }
				f.repeatBlock()
				blocks = blocks[1:]
			})
			if len(blocks) > 0 {
				t.Fatalf("the scenario did not run %d blocks", len(blocks))
			}
			f.verifyContent()
		})
	}
}

// runBlock runs commands in bash, requires the exit code that each line states, and returns the output.
func (f *fixture) runBlock(commands, workingDirectory string) string {
	f.t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	defer listener.Close()
	go f.serveSystemctl(listener)
	script := fmt.Sprintf(`lodestone() { "$BINARY" "$@"; }
systemctl() { exec 3<>/dev/tcp/127.0.0.1/%d; echo "$*" >&3; read -r reply <&3; echo "$reply"; [ "$reply" = "<nil>" ]; }
`, listener.Addr().(*net.TCPAddr).Port)
	for index, line := range strings.Split(strings.TrimSpace(commands), "\n") {
		expectedCode := "0"
		if match := exitCodePattern.FindStringSubmatch(line); match != nil {
			expectedCode = match[1]
		}
		script += fmt.Sprintf("%s\ncode=$?; [ $code = %s ] || { echo \"line %d has exit code $code\"; exit 1; }\n", line, expectedCode, index+1)
	}
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*clustertest.Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-u", "-c", script)
	command.Dir = workingDirectory
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	credentials := f.Nodes[0].ClientOptions
	command.Env = append(os.Environ(), "BINARY="+clustertest.GetBinary(f.t), "LODESTONE_CONFIG="+f.ConfigPath, "LODESTONE_USER="+credentials.User,
		"LODESTONE_PASSWORD="+credentials.Password, "DATA="+f.Directory, "TABLE="+table, "NODE=s1r3")
	output, err := command.CombinedOutput()
	if err != nil {
		f.t.Fatalf("%v from:\n%s\n%s\n%s", err, commands, output, f.runCommand("status").Stdout)
	}
	return string(output)
}

// serveSystemctl replaces systemd: it applies start, stop and restart to the cluster's processes.
// Like systemd, it does not wait until a started process is ready.
func (f *fixture) serveSystemctl(listener net.Listener) {
	processes := map[string]*localcluster.Process{}
	for _, node := range f.Nodes {
		processes["lodestone-server@"+node.Name] = node.Process
	}
	for _, member := range f.Coordinators {
		processes["lodestone-coordinator@"+member.Name] = member.Process
	}
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		var verb, unit string
		_, err = fmt.Fscanln(bufio.NewReader(connection), &verb, &unit)
		process := processes[unit]
		if process == nil || !slices.Contains([]string{"start", "stop", "restart"}, verb) {
			err = fmt.Errorf("unknown command %s %s", verb, unit)
		}
		if err == nil && verb != "start" {
			err = process.Terminate()
		}
		if err == nil && verb != "stop" {
			err = process.Launch()
		}
		fmt.Fprintln(connection, err)
		_ = connection.Close()
	}
}
