package replica

import (
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// describeUnproven returns one element for each partition and doubt of parts, with what choice decides.
func describeUnproven(parts []inventory.UnprovenPart, choice inventory.Choice) (described []shard.UnprovenRows) {
	partitionStart := 0
	for _, part := range parts {
		if len(described) > 0 && described[partitionStart].PartitionID != part.Partition {
			partitionStart = len(described)
		}
		offset := slices.IndexFunc(described[partitionStart:], func(rows shard.UnprovenRows) bool { return rows.Reason == string(part.Doubt) })
		if offset < 0 {
			offset = len(described) - partitionStart
			described = append(described, shard.UnprovenRows{PartitionID: part.Partition, Reason: string(part.Doubt), Decision: describeChoice(choice, part)})
		}
		rows := &described[partitionStart+offset]
		rows.Parts, rows.RowCount = append(rows.Parts, part.GetName(part.Partition)), rows.RowCount+part.RowCount
	}
	return described
}

func describeChoice(choice inventory.Choice, part inventory.UnprovenPart) string {
	switch {
	case choice.Omits(part):
		return "omit"
	case choice.KeepsOthers:
		return "keep"
	}
	return "undecided"
}

// listOnlyStagedNames returns the names of the staged files of evidence for which no replica has an equal part file.
func listOnlyStagedNames(evidence shardEvidence) (names []string) {
	for _, staged := range evidence.staged {
		if !slices.ContainsFunc(evidence.files, func(file inventory.File) bool {
			return file.Partition == staged.Partition && file.AttemptIDSum == staged.AttemptIDSum
		}) {
			names = append(names, staged.FileName())
		}
	}
	return names
}

// describeHeldFiles returns names, which are those of part files and staged files, without the copies, and their rows.
func describeHeldFiles(names []string) (distinctNames []string, rowCount uint64) {
	distinctNames = slices.Compact(slices.Sorted(slices.Values(names)))
	for _, name := range distinctNames {
		file, _ := inventory.ParseFileName(name)
		staged, _ := inventory.ParseStagedFileName(name)
		rowCount += file.RowCount + staged.RowCount
	}
	return distinctNames, rowCount
}
