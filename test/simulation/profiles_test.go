package simulation

// profile selects the faults of a schedule beyond crashes, pauses, partitions, delays and clock jumps.
type profile struct {
	name        string
	shardCounts []int // Nil means one shard.
	hasVoters   bool  // The nodes are the voters of the catalog.
	isScripted  bool
	hasStreams  bool // Producers send streams, and an operator moves, skips and resumes them.
	grows       bool // The table gets more shards, to which tokens move.
	hasQueue    bool // Clients queue inserts in other shards, and read all shards.

	hasReplacement bool // A statement replaces a partition.
	hasDeletes     bool // Statements delete single rows.
	// Faults of etcd. A rollback is a snapshot restore or keys that are copied back. A silent one is a copy of etcd's
	// data directories, which no stamp reveals.
	wipe, rollback, silentRollback bool
	// Faults of disks. Without manyDisks, one disk is damaged at a time, and the others keep every row.
	emptyDisk, oldDisk, corruptPart, manyDisks bool
	// slowNodes starves processes of CPU time, and slows their journals.
	slowNodes bool
	// Faults after which the group needs an operator's flag.
	assumeLost, loseJournals, loseRows bool
}

func (p profile) damagesJournals() bool { return p.emptyDisk || p.oldDisk || p.loseJournals }

var profiles = []profile{
	{name: "crashes"},
	{name: "rollback", wipe: true, rollback: true, silentRollback: true, corruptPart: true},
	{name: "rollback and empty disks", wipe: true, rollback: true, silentRollback: true, emptyDisk: true, corruptPart: true},
	{name: "rollback and old disks", wipe: true, rollback: true, oldDisk: true},
	{name: "old and empty disks", wipe: true, rollback: true, emptyDisk: true, oldDisk: true, corruptPart: true},
	{name: "silent rollback and old disks", wipe: true, silentRollback: true, oldDisk: true},
	{name: "two empty disks", wipe: true, rollback: true, emptyDisk: true, manyDisks: true},
	{name: "many disks beside an intact registry", emptyDisk: true, oldDisk: true, manyDisks: true},
	{name: "repeated forks", wipe: true, rollback: true, emptyDisk: true, oldDisk: true, manyDisks: true, assumeLost: true},
	{name: "slow nodes", slowNodes: true, wipe: true, rollback: true, emptyDisk: true, oldDisk: true},
	{name: "lost rows", corruptPart: true, loseRows: true},
	{name: "lost journals", wipe: true, loseJournals: true},
	{
		name: "all faults", wipe: true, rollback: true, silentRollback: true, emptyDisk: true, oldDisk: true, corruptPart: true,
		manyDisks: true, assumeLost: true, loseJournals: true, loseRows: true,
	},
	{name: "voters with one damaged disk", shardCounts: []int{1, 2, 3}, hasVoters: true, wipe: true, rollback: true, emptyDisk: true, oldDisk: true},
	{name: "forks of the only shard", hasVoters: true, wipe: true, rollback: true, emptyDisk: true, manyDisks: true, assumeLost: true},
	{
		name: "several shards", shardCounts: []int{2, 2, 3}, hasVoters: true,
		wipe: true, rollback: true, emptyDisk: true, manyDisks: true, assumeLost: true,
	},
}
