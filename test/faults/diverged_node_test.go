package faults

import (
	"testing"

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
