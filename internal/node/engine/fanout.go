package engine

import (
	"cmp"
	"fmt"
	"strings"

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
	var names []string
	for index, err := range errs {
		if err != nil {
			names = append(names, getName(targets[index]))
		}
	}
	err := fmt.Errorf("%s: %w", names[0], cmp.Or(errs...))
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

// listGroups returns the groups of tables in onlyShard, or in all shards if that is 0.
func listGroups(tables []*schema.Table, onlyShard int) []tableShard {
	var groups []tableShard
	for _, table := range tables {
		for number := 1; number <= table.ShardCount; number++ {
			if onlyShard == 0 || number == onlyShard {
				groups = append(groups, tableShard{table, number})
			}
		}
	}
	return groups
}
