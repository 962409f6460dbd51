package engine

import (
	"io"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/querylog"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
)

// BenchmarkLogInsert includes the work of the goroutine that writes the files.
func BenchmarkLogInsert(b *testing.B) {
	log := querylog.New(b.TempDir(), querylog.DefaultFileBytes)
	e := &Engine{config: Config{QueryLog: log}}
	session := &Session{Settings: settings.Default(), QueryID: "0b0f2c1e-7a43-4c1b-9d55-3f6f3f1d2a10", QueryText: "INSERT INTO ads.events FORMAT Native"}
	statement, err := sql.Parse(session.QueryText)
	require.NoError(b, err)
	b.ReportAllocs()
	for index := 1; b.Loop(); index++ {
		if e.LogStatement(session, statement, time.Now(), Result{WrittenRows: 1000}, nil); index%1000 == 0 {
			_ = log.Visit(func(*querylog.Record) error { return io.EOF }) // It writes the records, and stops at the first.
		}
	}
}
