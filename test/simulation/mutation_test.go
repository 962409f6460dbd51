package simulation

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

var runsMutations = flag.Bool("mutations", false, "check that the schedules detect the removal of each protocol rule")

var violationPattern = regexp.MustCompile(`violation with -first-seed (\d+) .*`)

// edit replaces the only occurrence of oldText in a file whose path is relative to internal/.
type edit struct {
	path, oldText, newText string
}

// abandonBatch makes a leader forget an append that timed out, so that it reuses the positions.
const abandonBatch = `if l := g.leadership; err != nil && l != nil && operation.request.Attempt == 0 &&
	operation.request.Transaction.Purpose == registry.PurposeAppend &&
	len(operation.request.Transaction.Puts) == 2 && len(operation.request.Transaction.Deletes) == 0 {
	p, layout, lastIndex := &l.proposals, &l.writer.layout, g.log.getLastIndex()
	g.failWaiters("timeout", true, func(w waiter) bool { return w.index > lastIndex })
	g.discardQueued()
	clear(p.blocks)
	p.tip, p.version, p.abandonedBelow, p.expiredBelow = g.log.getLast(), 0, p.lastTicket+1, 0
	for _, entry := range g.log.getAfter(g.manifest.Index()) {
		for _, write := range entry.GetBlockWrites() {
			p.blocks[write.ID] = append(p.blocks[write.ID], write)
		}
		if entry.Change != nil {
			p.version = entry.Change.Version
		}
	}
	layout.Batches, layout.Head.Last = layout.Batches[:len(layout.Batches)-1], p.tip
	l.merges.lastIndex, g.operation = min(l.merges.lastIndex, lastIndex), nil
	return
}
`

// mutations lists, for each rule, the edits that remove it.
var mutations = []struct {
	rule  string
	edits []edit
}{
	{"seal", []edit{{"replication/election.go", "\tg.promise(epoch)\n", ""}}},
	{"claim", []edit{ // The claim is written with the epoch_start instead of before the seal.
		{"replication/election.go", "Puts: []registry.KeyValue{registry.PutClaim(c.epoch)}", ""},
		{"replication/publish.go", "registry.PutHead(adopted.layout.Head))", "registry.PutClaim(c.epoch), registry.PutHead(adopted.layout.Head))"},
	}},
	{"verified", []edit{{"replication/decide.go", "counts.verified.Len() >= 2", "counts.voters.Len() >= 2"}}},
	{"recovering", []edit{{"replication/group.go", "g.state.Recovering = !g.isVerified", "g.state.Recovering = false"}}},
	{"same-two", []edit{{"replication/proposals.go", "l.holds(replica, w.index, w.rows)", "l.holds(replica, w.index, nil)"}}},
	{"epoch-start", []edit{{"replication/leader.go", " || report.Match < l.start.Position.Index", ""}}},
	{"refusal", []edit{{"replication/proposals.go", "if w.index > p.sentIndex {", "if true {"}}},
	{"deduplication", []edit{{"manifest/blocks.go", "case len(existing) == 0:", "case true:"}}},
	{"same-batch", []edit{{"replication/operation.go", "if err != nil {", abandonBatch + "if err != nil {"}}},
	{"process-id", []edit{{"replication/election.go", "seal.Processes[g.config.Replica] == g.config.Process", "true"}}},
	{"confirmed-leader", []edit{{"replication/follower.go", "isConfirmed := push.Confirmed == g.config.Process", "isConfirmed := true"}}},
	{"clock-epoch", []edit{{"manifest/position.go", "wallClock.UnixMilli()", "0"}}},
	{"staged-until-expired", []edit{{"inventory/reconcile.go", "!r.state.IsExpired(staged.Ticket) || ", ""}}},
	{"staged-while-missing", []edit{{"inventory/reconcile.go", "if len(r.local.missing) > 0 {", "if false {"}}},
	{"remove-after-sync", []edit{{
		"replication/journal.go",
		"g.runAfterSync(func() { g.actions.Files.Remove = append(g.actions.Files.Remove, removals...) })",
		"g.actions.Files.Remove = append(g.actions.Files.Remove, removals...)",
	}}},
	{"sources-until-covered", []edit{{ // The sources are removed when the merge entry is applied.
		"inventory/reconcile.go", "\tr.local.served = append(",
		"if len(sources) > 1 {\nfor _, source := range sources {\nr.remove(source)\n}\nreturn false\n}\nr.local.served = append(",
	}}},
	{"tombstone-reconciliation", []edit{{"inventory/reconcile.go", "\tswitch {\n\tcase isDropped &&", "isDropped = false\nswitch {\ncase isDropped &&"}}},
	{"tombstone-deduplication", []edit{{"manifest/blocks.go", " || m.isDropped(partition, index);", ";"}}},
	{"trim-checkpointed", []edit{{"replication/writer.go", "return batch.Last <= upload.index", "return batch.Last < w.layout.Head.Last.Position.Index"}}},
	{"salvage-cut-entries", []edit{{"replication/log.go", "g.inventory.SalvageInsert(entry, forkIndex)", ""}}},
}

// TestMutations builds the simulator once for each removed rule, and expects a violation within -schedules
// schedules from -first-seed. Each mutant uses one core, so -parallel bounds the total.
func TestMutations(t *testing.T) {
	if !*runsMutations {
		t.Skip("requires -mutations")
	}
	original := buildSimulator(t, nil)
	for _, mutation := range mutations {
		t.Run(mutation.rule, func(t *testing.T) {
			t.Parallel()
			output, err := runSchedules(t, buildSimulator(t, mutation.edits), strconv.FormatUint(*firstSeed, 10), *scheduleCount)
			match := violationPattern.FindStringSubmatch(output)
			// A mutant can make a required occurrence unreachable, which is not a violation.
			if match == nil && err != nil && !strings.Contains(output, "no schedule reached") {
				t.Fatalf("the mutant failed without a violation: %v\n%s", err, output)
			}
			if match == nil {
				t.Fatalf("the mutant survived %d schedules from seed %d", *scheduleCount, *firstSeed)
			}
			if output, err := runSchedules(t, original, match[1], 1); err != nil {
				t.Fatalf("seed %s also fails without the mutation: %v\n%s", match[1], err, output)
			}
			t.Log(match[0])
		})
	}
}

// buildSimulator compiles this package with edits applied through an overlay, and returns the binary's path.
func buildSimulator(t *testing.T, edits []edit) string {
	t.Helper()
	directory, replacements := t.TempDir(), map[string]string{}
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(directory, name)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for index, e := range edits {
		path := filepath.Join("..", "..", "internal", e.path)
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if count := strings.Count(string(source), e.oldText); count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1", e.path, count, e.oldText)
		}
		if replacements[path] != "" {
			t.Fatalf("%s has two edits, expected at most 1", e.path)
		}
		replacements[path] = writeFile(strconv.Itoa(index)+".go", []byte(strings.Replace(string(source), e.oldText, e.newText, 1)))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	binary := filepath.Join(directory, "simulation.test")
	if output, err := runOnOneCore(t, "go", "test", "-c", "-vet=off", "-overlay", writeFile("overlay.json", overlay), "-o", binary, "."); err != nil {
		t.Fatalf("the build failed: %v\n%s", err, output)
	}
	return binary
}

// runSchedules runs count schedules from seed in order, so that a reported violation has the lowest seed.
func runSchedules(t *testing.T, binary, seed string, count uint64) (output string, err error) {
	return runOnOneCore(t, binary, "-test.run", "^TestSchedules$", "-max-failures", "1",
		"-first-seed", seed, "-schedules", strconv.FormatUint(count, 10))
}

func runOnOneCore(t *testing.T, program string, arguments ...string) (string, error) {
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400")
	output, err := command.CombinedOutput()
	return string(output), err
}
