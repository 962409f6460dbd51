package engine

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// maximumConcurrentCalls bounds a fan-out to all nodes or all groups.
const maximumConcurrentCalls = 1024

// runForEach calls run concurrently for all targets, also after a failure. Its error has the code and the text
// of the first failure, and names the targets that failed.
func runForEach[T any](targets []T, getName func(T) string, run func(T) error) error {
	errs := wait.RunAll(maximumConcurrentCalls, len(targets), func(index int) error { return run(targets[index]) })
	if cmp.Or(errs...) == nil {
		return nil
	}
	// A client must not retry if the error of any target forbids that.
	firstIndex := max(slices.IndexFunc(errs, errcode.IsPermanent), slices.IndexFunc(errs, func(err error) bool { return err != nil }))
	names := []string{getName(targets[firstIndex])}
	for index, err := range errs {
		if err != nil && index != firstIndex {
			names = append(names, getName(targets[index]))
		}
	}
	return summarizeFailures(names, errs[firstIndex])
}

// summarizeFailures takes the names of the targets that failed, and the error of the first.
func summarizeFailures(names []string, firstError error) error {
	err := fmt.Errorf("%s: %w", names[0], firstError)
	const maximumNameCount = 20
	if others := names[1:]; len(others) > 0 {
		err = fmt.Errorf("%w; %d more failed: %s", err, len(others), strings.Join(others[:min(len(others), maximumNameCount)], ", "))
	}
	return err
}

// tableShard is one group.
type tableShard struct {
	table *schema.Table
	shard int
}

func (t tableShard) getID() manifest.GroupID {
	return manifest.GroupID{Table: t.table.UUID, Shard: t.shard}
}

func (t tableShard) String() string {
	return fmt.Sprintf("table %s, shard %d", ddl.GetName(t.table), t.shard)
}

func listGroups(table *schema.Table) []tableShard {
	groups := make([]tableShard, table.ShardCount)
	for index := range groups {
		groups[index] = tableShard{table, index + 1}
	}
	return groups
}
