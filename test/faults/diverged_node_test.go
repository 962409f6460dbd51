package faults

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

func TestDivergedNodeLeavesTheLeadershipToOthers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	holder, erased, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	names := []string{"first", "second", "third"} // One for each preferred leader.
	for _, name := range names {
		f.query(holder, "CREATE TABLE "+name+oneColumn)
		f.query(lagging, "SYSTEM SYNC REPLICA "+name)
	}
	lagging.Kill()
	f.query(holder, "CREATE DATABASE abandoned")
	f.loseHolder(holder, erased, lagging)
	f.runRestore(0, "--assume-lost", holder.Name, "--abandon-ddl")
	f.startDivergedNode(holder)
	for _, name := range names {
		f.query(holder, "SYSTEM SYNC REPLICA "+name)
	}
	killNodes(erased, lagging)
	f.startNodes(erased, lagging)
	for _, name := range names {
		f.query(lagging, "INSERT INTO "+name+" VALUES (1)")
	}
}

// Two generations are forced without knowing of each other.
func TestDivergedLeaderLogsNoAbandonedDrop(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	survivor, erased, diverged := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	names := []string{"first", "second", "third"} // One for each preferred leader.
	runOnTables := func(node *clustertest.Node, format string) {
		for _, name := range names {
			f.query(node, fmt.Sprintf(format, name))
		}
	}
	runOnTables(survivor, "CREATE TABLE %s"+oneColumn)
	runOnTables(survivor, "SYSTEM SYNC REPLICA ON CLUSTER main %s")
	diverged.Kill()
	f.loseHolder(survivor, erased, diverged)
	f.runRestore(0, "--assume-lost", survivor.Name, "--abandon-ddl")
	runOnTables(diverged, "TRUNCATE TABLE %s")
	f.loseHolder(diverged, erased, survivor)
	f.runRestore(0, "--assume-lost", diverged.Name, "--abandon-ddl")
	runOnTables(survivor, "INSERT INTO %s VALUES (1)")
	f.startDivergedNode(diverged)
	runOnTables(diverged, "SYSTEM SYNC REPLICA %s")
	killNodes(survivor, erased)
	f.startNodes(survivor, erased)
	runOnTables(survivor, "INSERT INTO %s VALUES (2)")
	for _, name := range names {
		if sum := f.queryNumber(survivor, "SELECT sum(x) FROM "+name+" SETTINGS select_sequential_consistency = 1"); sum != 3 {
			t.Errorf("sum(x) of %s is %d, expected 3", name, sum)
		}
	}
}
