package faults

import (
	"context"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/recovery"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/sql/layout"
)

// storedAttemptCase freezes batch 0, drops its partition 1, and loads the backup. The records of shardtest have no digests,
// like those from before the upgrade.
type storedAttemptCase struct {
	keyDefault        string
	isRetried         bool // A TRUNCATE and another attempt follow the FREEZE.
	frozenPartitionID string
	expectsConflict   bool
}

func createShardWithKeyDefault(t *testing.T, keyDefault string) *shardtest.Shard {
	s := shardtest.New(t, shardtest.StartEtcd(t), "attempts")
	s.Configure = func(_ int, config *replica.Config) {
		config.CompileTable = func(table *schema.Table) (replica.TableLayout, error) {
			partitioned := *table
			key := schema.Column{ID: table.NextColumnID, Name: "salt", Type: column.UInt64, DefaultKind: schema.Default, Expression: keyDefault}
			partitioned.Columns, partitioned.PartitionBy = append([]schema.Column{key}, table.Columns...), []string{"salt % 2"}
			return layout.Compile(&partitioned)
		}
	}
	s.Create()
	return s
}

func (c storedAttemptCase) checkLoad(t *testing.T) {
	t.Parallel()
	s := createShardWithKeyDefault(t, c.keyDefault)
	createRequest := func(partitionID string) recovery.BackupRequest {
		return recovery.BackupRequest{
			TableUUID: shardtest.Table.UUID, TableVersion: s.Catalog.Load().Version, Name: "first", PartitionID: partitionID, AllowsNewerRows: true,
			CheckStatement: func(context.Context) error { return nil },
		}
	}
	s.Insert(0)
	host := s.Replicas[0].Host
	s.WaitUntil("the table is frozen", func(ctx context.Context) error { return host.Freeze(ctx, createRequest(c.frozenPartitionID)) })
	if c.isRetried {
		s.ApplyOperation(manifest.DropPartition, "")
		s.Insert(0)
	}
	s.ApplyOperation(manifest.DropPartition, "1")
	var loadError error
	s.WaitUntil("the load ends", func(ctx context.Context) error {
		if loadError = host.AttachBackup(ctx, createRequest("")); errcode.Is(loadError, errcode.IncorrectData) {
			return nil
		}
		return loadError
	})
	if (loadError != nil) != c.expectsConflict {
		t.Errorf("load: error %v, expected a conflict: %t", loadError, c.expectsConflict)
	}
	expected := shardtest.ListShares(0)
	if c.expectsConflict {
		delete(expected, shardtest.Share{Partition: "1"})
	}
	s.Verify(expected)
	if c.expectsConflict && c.frozenPartitionID == "" {
		s.ApplyOperation(manifest.DropPartition, "")
		s.WaitUntil("the whole insert is loaded", func(ctx context.Context) error { return host.AttachBackup(ctx, createRequest("")) })
		s.Verify(shardtest.ListShares(0))
	}
}

// The records do not show whether the table has kept rows of the backup's attempt or of another.
func TestLoadCompletesNoStoredInsertUnderVaryingKey(t *testing.T) {
	t.Parallel()
	t.Run("other attempt", storedAttemptCase{keyDefault: "rand64()", isRetried: true, expectsConflict: true}.checkLoad)
	t.Run("one partition of another attempt", storedAttemptCase{keyDefault: "rand64()", isRetried: true, frozenPartitionID: "1", expectsConflict: true}.checkLoad)
	t.Run("same attempt", storedAttemptCase{keyDefault: "rand64()", expectsConflict: true}.checkLoad)
	t.Run("deterministic key", storedAttemptCase{keyDefault: "c2", isRetried: true}.checkLoad)
}

// Replica 2 salvages only the partition that the others have given up. Its record does not show which attempt has written the rest.
func TestSalvageCompletesNoStoredInsertUnderVaryingKey(t *testing.T) {
	t.Parallel()
	for keyDefault, expectsConflict := range map[string]bool{"rand64()": true, "c2": false} {
		t.Run(keyDefault, func(t *testing.T) {
			t.Parallel()
			s := createShardWithKeyDefault(t, keyDefault)
			s.Insert(0)
			s.Verify(shardtest.ListShares(0))
			s.Stop(2)
			for _, r := range s.Replicas[:2] {
				require.NoError(t, r.Disk.Remove(r.Host.ListParts(shardtest.Table.UUID)[1].Path))
			}
			s.Restore(shard.RestoreOptions{VoidMissing: true, Unproven: inventory.Choice{KeepsOthers: true}})
			s.Start(2)
			expected := shardtest.ListShares(0)
			if expectsConflict {
				requireHeld(t, s, replay.Conflict)
				delete(expected, shardtest.Share{Partition: "1"})
			}
			s.Verify(expected)
		})
	}
}

// The records of the two partitions overlap, as those of two attempts can after merges.
func TestFromPartsListsStoredInsertUnderVaryingKey(t *testing.T) {
	t.Parallel()
	for keyDefault, expectedPartitionCount := range map[string]int{"rand64()": len(shardtest.Partitions), "c2": 0} {
		t.Run(keyDefault, func(t *testing.T) {
			t.Parallel()
			s := createShardWithKeyDefault(t, keyDefault)
			s.Insert(0)
			s.Verify(shardtest.ListShares(0))
			s.Stop(0, 1, 2)
			restartWithoutJournals(t, s)
			s.WaitUntil("the restore lists the expected partitions", func(ctx context.Context) error {
				report, err := s.Client.Restore(ctx, shardtest.Group, shard.RestoreOptions{FromParts: true})
				if err == nil && expectedPartitionCount > 0 {
					t.Fatalf("the restore succeeds with %+v, expected it to stop", report)
				}
				if report != nil && expectedPartitionCount > 0 && len(report.Unproven) == expectedPartitionCount {
					return nil
				}
				return err
			})
			if expectedPartitionCount > 0 {
				s.Restore(shard.RestoreOptions{Unproven: inventory.Choice{KeepsOthers: true}})
			}
			s.Verify(shardtest.ListShares(0))
		})
	}
}
