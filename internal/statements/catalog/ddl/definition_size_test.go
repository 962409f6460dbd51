package ddl

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestSealKeepsDefinitionWithinLogEntry(t *testing.T) {
	// JSON takes six bytes for each character of the comment.
	c := &testCatalog{state: newQueueCatalog(t, "COMMENT '"+strings.Repeat("<", 150_000)+"'").state}
	uuid := findDefinition(c, "t").Definition.UUID
	var partitionIDs []string
	for index := range 8000 {
		partitionIDs = append(partitionIDs, fmt.Sprintf("%032d", index))
	}
	if err := c.executeStep(&ArchiveStep{SourceUUID: uuid, Action: AddSeal, SealedPartitionIDs: partitionIDs}); !errcode.Is(err, errcode.BadArguments) {
		t.Errorf("error %v and a definition of %d bytes, expected BadArguments", err, len(findDefinition(c, "t").BuildGroupTable(1).Definition))
	}
	require.NoError(t, c.executeStep(&ArchiveStep{SourceUUID: uuid, Action: AddSeal, SealedPartitionIDs: partitionIDs[:100]}))
	if findDefinition(c, "t").Definition.Seal == nil {
		t.Error("the table has no seal of 100 partitions")
	}
}
