package simulation

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var runsMutations = flag.Bool("mutations", false, "check that the scenarios detect the removal of each protocol rule")

// mutation removes one rule. Its scenario must then end with a violation that matches the pattern, for every seed.
type mutation struct {
	rule, scenario, pattern string
	edits                   []edit
}

// edit replaces the only occurrence of oldText in a file whose path is relative to internal/.
type edit struct {
	path, oldText, newText string
}

// TestMutationsApply keeps the mutations in step with the code, without the cost of building them.
func TestMutationsApply(t *testing.T) {
	for _, m := range slices.Concat(mutations, forcedMutations, unprovenMutations, handoverMutations, mergeMutations, queueMutations, streamMutations, growthMutations, partialBatchMutations, backupMutations, replacementMutations, earlyCommitMutations, allowanceMutations, deleteScenarioMutations, deleteMutations, catalogMutations) {
		t.Run(m.rule, func(t *testing.T) { applyEdits(t, m.edits) })
	}
}

// TestMutationsAreDetected builds the simulator once for each removed rule, and runs its scenario with -scenario-seeds
// seeds. TestScenarios shows that the scenarios pass otherwise. Each mutant uses one core, so -parallel bounds the total.
func TestMutationsAreDetected(t *testing.T) {
	if !*runsMutations {
		t.Skip("requires -mutations")
	}
	checkMutations(t, ".", slices.Concat(mutations, forcedMutations, unprovenMutations, handoverMutations, mergeMutations, queueMutations, streamMutations, growthMutations, partialBatchMutations, backupMutations, replacementMutations, earlyCommitMutations, allowanceMutations, deleteScenarioMutations))
	checkMutations(t, filepath.Join("..", "..", "internal", "statements", "catalog"), catalogMutations)
}

func checkMutations(t *testing.T, simulatorDirectory string, checked []mutation) {
	for _, m := range checked {
		t.Run(m.rule, func(t *testing.T) {
			t.Parallel()
			// The mutant's exit status is an expected failure. The output decides.
			output, _ := runOnOneCore(t, buildSimulator(t, simulatorDirectory, m.edits), "-test.run", "^TestScenarios$/^"+m.scenario+"$",
				fmt.Sprint("-first-seed=", *firstSeed), fmt.Sprint("-scenario-seeds=", *scenarioSeedCount))
			violations := regexp.MustCompile(`violation with -first-seed \d+: .*(`+m.pattern+`).*`).FindAllString(output, -1)
			if uint64(len(violations)) != *scenarioSeedCount {
				t.Fatalf("%d of %d seeds of scenario %s have a violation that matches %q:\n%s", len(violations), *scenarioSeedCount, m.scenario, m.pattern, output)
			}
			t.Log(violations[0])
		})
	}
}

// applyEdits returns the content of each edited file, by path.
func applyEdits(t *testing.T, edits []edit) map[string]string {
	t.Helper()
	contents := map[string]string{}
	for _, e := range edits {
		path := filepath.Join("..", "..", "internal", e.path)
		if contents[path] == "" {
			source, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			contents[path] = string(source)
		}
		if count := strings.Count(contents[path], e.oldText); count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1; update the mutation in rules_test.go", e.path, count, e.oldText)
		}
		contents[path] = strings.Replace(contents[path], e.oldText, e.newText, 1)
	}
	return contents
}

// buildSimulator compiles the tests in simulatorDirectory with edits applied through an overlay, and returns the binary's path.
func buildSimulator(t *testing.T, simulatorDirectory string, edits []edit) string {
	t.Helper()
	directory, replacements := t.TempDir(), map[string]string{}
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(directory, name)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for path, content := range applyEdits(t, edits) {
		replacements[path] = writeFile(strconv.Itoa(len(replacements))+".go", []byte(content))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	binary := filepath.Join(directory, "simulation.test")
	if output, err := runOnOneCore(t, "go", "test", "-c", "-vet=off", "-overlay", writeFile("overlay.json", overlay), "-o", binary, simulatorDirectory); err != nil {
		t.Fatalf("the build failed: %v\n%s", err, output)
	}
	return binary
}

func runOnOneCore(t *testing.T, program string, arguments ...string) (string, error) {
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400")
	output, err := command.CombinedOutput()
	return string(output), err
}
