package engine

import (
	"context"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/config/auth"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/query"
)

func authorizeText(t *testing.T, session *Session, text string) error {
	t.Helper()
	statement, err := sql.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	_, err = (&Engine{}).authorize(session, statement)
	return err
}

func TestEachStatementRequiresItsRole(t *testing.T) {
	for requiredRole, statements := range map[auth.Role][]string{
		auth.ReadOnly: {
			"SELECT 1", "SHOW TABLES", "SHOW CREATE t", "DESCRIBE t", "EXISTS t", "USE d", "SET max_threads = 1",
			"KILL QUERY WHERE 1", "SYSTEM SYNC REPLICA t",
		},
		auth.ReadWrite: {"INSERT INTO t VALUES", "INSERT INTO t SELECT 1"},
		auth.Admin: {
			"CREATE DATABASE d", "DROP DATABASE d", "CREATE TABLE t (a UInt8)", "DROP TABLE t", "TRUNCATE t", "OPTIMIZE TABLE t",
			"ALTER TABLE t DROP PARTITION 1", "ALTER TABLE t FREEZE", "ALTER TABLE t ATTACH BACKUP 'b'", "CHECK TABLE t",
			"SYSTEM RESTORE REPLICA t", "SYSTEM RESTART REPLICA t", "SYSTEM DROP REPLICA 'r'", "SYSTEM STOP MERGES",
		},
	} {
		for _, text := range statements {
			for role := auth.Role(0); role <= auth.Admin; role++ {
				err := authorizeText(t, &Session{User: auth.User{Role: role}}, text)
				if isAllowed := role >= requiredRole; isAllowed && err != nil || !isAllowed && !errcode.Is(err, errcode.AccessDenied) {
					t.Errorf("role %d, %s: error %v", role, text, err)
				}
			}
			readOnlySession := &Session{User: auth.User{Role: auth.Admin}, Settings: settings.Settings{Readonly: 1}}
			if err := authorizeText(t, readOnlySession, text); errcode.Is(err, errcode.Readonly) != (requiredRole > auth.ReadOnly) {
				t.Errorf("readonly = 1, %s: error %v", text, err)
			}
		}
	}
}

func TestOnlyAdminSeesOtherUsersProcesses(t *testing.T) {
	var processes processList
	for _, name := range []string{"analyst", "loader"} {
		added := &process{id: name, user: name, cancel: func() {}, done: make(chan struct{})}
		processes.add(added)
		defer processes.remove(added)
	}
	own, _ := processes.listVisible(t.Context(), query.VirtualRead{User: "analyst"})
	all, _ := processes.listVisible(t.Context(), query.VirtualRead{User: "admin", IsAdmin: true})
	if len(own) != 1 || own[0].user != "analyst" || len(all) != 2 {
		t.Errorf("the analyst sees %d processes and the admin %d, expected 1 and 2", len(own), len(all))
	}
}

func TestSystemTableComputesOnlyUsedColumns(t *testing.T) {
	table := newVirtualTable(func(context.Context, query.VirtualRead) ([]int, error) {
		return slices.Repeat([]int{7}, rowsPerBlock+1), nil
	},
		uint64Column("used", func(row int) int { return row }),
		stringColumn("unused", func(int) string {
			t.Fatal("an unused column was computed")
			return ""
		}),
	)
	var sum uint64
	err := table.Read(t.Context(), query.VirtualRead{UsedColumns: map[string]bool{"used": true}}, func(block *column.Block) error {
		for _, value := range block.Vectors[0].(*column.Fixed[uint64]).Values {
			sum += value
		}
		return nil
	})
	if err != nil || sum != 7*(rowsPerBlock+1) {
		t.Errorf("sum %d, error %v", sum, err)
	}
}
