package ingest

import (
	"context"
	"errors"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

func TestCheckedInsertFollowsOnlyDDLBeforeItsAdmission(t *testing.T) {
	errDeleted := errors.New("a DELETE has followed the restore")
	for name, test := range map[string]struct {
		shardVersion       uint64
		hasDDLDuringBuild  bool
		checkError         error
		expectedCheckCount int
	}{
		"during the build":             {shardVersion: 1, hasDDLDuringBuild: true, checkError: errDeleted}, // HANG-682
		"before the admission":         {shardVersion: 2, expectedCheckCount: 1},
		"refused before the admission": {shardVersion: 2, checkError: errDeleted, expectedCheckCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 64<<20)
			if f.tableVersion = test.shardVersion; test.hasDDLDuringBuild {
				f.beforeBuild = func() { f.tableVersion++ }
			}
			insert, err := f.leader.Begin(t.Context(), testTable, Options{ResolveAgain: func(context.Context, error) (*schema.Table, error) {
				table := *testTable
				table.Version = f.tableVersion
				return &table, nil
			}})
			require.NoError(t, err)
			defer insert.Abort()
			reader, err := format.NewReader("CSV", strings.NewReader("1,1,a\n"), format.ReaderOptions{Fields: insert.Fields()})
			require.NoError(t, err)
			require.NoError(t, insert.AppendAll(reader))
			checkCount := 0
			insert.RequireCheckedVersion(func() error {
				checkCount++
				return test.checkError
			})
			expectedError := test.checkError
			if test.expectedCheckCount == 0 {
				expectedError = nil
			}
			_, err = insert.Commit(t.Context())
			if !errors.Is(err, expectedError) || checkCount != test.expectedCheckCount || (len(f.parts) == 1) != (err == nil) {
				t.Errorf("error %v, %d checks and %d parts, expected error %v and %d checks", err, checkCount, len(f.parts), expectedError, test.expectedCheckCount)
			}
		})
	}
}
