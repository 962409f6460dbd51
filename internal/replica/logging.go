package replica

import (
	"context"
	"log/slog"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// outageCheckInterval exceeds a failover, which is not worth a warning.
const outageCheckInterval = 3 * time.Second

// tableLogHandler adds the name of a group's table to each record. The name is not known when the group starts.
type tableLogHandler struct {
	slog.Handler
	getTableName func() string
}

func (h tableLogHandler) Handle(ctx context.Context, record slog.Record) error {
	record = record.Clone()
	record.AddAttrs(slog.String("table", h.getTableName()))
	return h.Handler.Handle(ctx, record)
}

func (h tableLogHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return tableLogHandler{h.Handler.WithAttrs(attributes), h.getTableName}
}

func (g *group) newLogger() *slog.Logger {
	return slog.New(tableLogHandler{g.host.config.Logger.Handler(), g.getTableName}).With("table_uuid", g.id.Table)
}

// getTableName takes no lock. The logged schema names the table before the catalog is loaded, and after its drop.
func (g *group) getTableName() string {
	if name := g.tableName.Load(); name != nil {
		return *name
	}
	return g.host.config.Shards.GetTableName(g.id.Table)
}

// runOutageLog warns of each group that refuses writes in two consecutive checks, and logs its recovery.
func (h *Host) runOutageLog(ctx context.Context) {
	const warningCheckCount = 2
	var checkCounts map[*group]int
	for wait.Sleep(ctx, outageCheckInterval) {
		previousCounts := checkCounts
		checkCounts = map[*group]int{}
		for _, g := range *h.groups.Load() {
			var reason string
			g.readState(func() { reason = g.machine.GetStatus().Reason })
			if reason != "" {
				checkCounts[g] = previousCounts[g] + 1
			}
			if checkCounts[g] == warningCheckCount {
				g.logger.Warn("the replica refuses writes", "reason", reason)
			} else if reason == "" && previousCounts[g] >= warningCheckCount {
				g.logger.Info("the replica accepts writes again")
			}
		}
	}
}
