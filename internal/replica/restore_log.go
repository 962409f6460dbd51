package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// epochRestore is the last republication of the registry by this replica.
type epochRestore struct {
	report       shard.RestoreReport
	fetchedBytes uint64
	commandIDs   []uint64
}

// findRestoreSince returns the report of the last republication, or nil if that precedes the command. It runs under the mutex.
// start is late by the transit time of the requests, so it applies only to a republication that was decided without commandID.
func (g *group) findRestoreSince(start time.Time, commandID uint64) *shard.RestoreReport {
	last := g.lastRestore
	if last == nil || !slices.Contains(last.commandIDs, commandID) && !last.report.Time.After(start) {
		return nil
	}
	report := last.report
	report.FetchedBytes = g.fetchedBytes.Load() - last.fetchedBytes
	return &report
}

// restoreLog keeps the reports of the restores that this node has led.
type restoreLog struct {
	mutex   sync.Mutex
	reports []shard.RestoreReport
}

func (l *restoreLog) load(config Config) {
	if err := durable.ReadJSON(config.FS, config.FS.PathJoin(config.DataDirectory, restoresFile), &l.reports); err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Warn("the reports of earlier restores are unreadable", "error", err)
	}
}

// ListRestores returns the reports of the restores that this node has led, oldest first.
func (h *Host) ListRestores() []shard.RestoreReport {
	h.restores.mutex.Lock()
	defer h.restores.mutex.Unlock()
	return slices.Clone(h.restores.reports)
}

// SaveRestore adds a report to those of ListRestores.
func (h *Host) SaveRestore(report shard.RestoreReport) {
	l := &h.restores
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reports = append(l.reports[max(len(l.reports)-maxKeptRestores+1, 0):], report)
	if err := durable.WriteJSON(h.config.FS, h.getPath(restoresFile), l.reports); err != nil {
		h.config.Logger.Warn("the report of a restore was not saved", "error", err)
	}
}

// recordEpoch runs when this replica has become the leader.
func (g *group) recordEpoch(started *replication.EpochReport) {
	h, decision := g.host, started.Decision
	h.metrics.epochChanges.Inc()
	g.logger.Info("leading a new epoch", "epoch", started.Epoch.String(), "adopted", decision.Adopted.String(),
		"transactions", started.TransactionCount, "milliseconds", started.DurationMillis)
	if g.stopWatch != nil {
		g.stopWatch()
	}
	var watchContext context.Context
	watchContext, g.stopWatch = context.WithCancel(g.tasks.ctx)
	g.tasks.start(func(context.Context) {
		h.registry.Watch(watchContext, g.id, func() { g.enqueueEvent(g.machine.HandleRegistryChange) })
	})
	if (decision.Source == replication.FromNothing || decision.Source == replication.FromRegistry) && decision.Start.AssumedLost == 0 {
		return
	}
	h.metrics.restores.Inc()
	report := g.describeDecision(decision)
	report.Duration, report.Automatic = time.Duration(started.DurationMillis)*time.Millisecond, !started.IsCommanded
	report.Leader, report.TransactionCount = h.node.Name, started.TransactionCount
	report.PartCount, report.RowCount = g.machine.Manifest().CountParts()
	g.logger.Warn("restored the registry", "registry_problem", report.RegistryProblem,
		"adopted_from", report.AdoptedFrom, "parts", report.PartCount, "rows", report.RowCount, "warnings", report.Warnings)
	g.lastRestore = &epochRestore{report: report, fetchedBytes: g.fetchedBytes.Load(), commandIDs: decision.CommandIDs}
	g.tasks.start(func(context.Context) { h.SaveRestore(report) })
}

func (g *group) describeDecision(decision replication.Decision) shard.RestoreReport {
	names := g.host.names
	report := shard.RestoreReport{
		Group: g.id, Time: time.Now(), RegistryProblem: decision.RegistryProblem, AdoptedFrom: "the registry",
		AdoptedPosition: decision.Adopted.String(), WaitingFor: replication.ListNames(names, decision.WaitingFor),
		Republished: decision.BlockingReason == "" && decision.Source != replication.FromRegistry,
	}
	switch {
	case decision.BlockingReason != "":
		report.AdoptedFrom, report.AdoptedPosition = "", ""
	case decision.Source == replication.FromJournal:
		report.AdoptedFrom = "the journal of " + names[decision.Replica]
	case decision.Source == replication.FromParts:
		report.AdoptedFrom, report.AdoptedPosition, report.Warnings = "the part files", "", []string{fromPartsWarning}
	case decision.Source == replication.FromNothing:
		report.AdoptedFrom = "an empty history"
	}
	for _, name := range replication.ListNames(names, decision.Start.AssumedLost) {
		report.Warnings = append(report.Warnings, fmt.Sprintf(
			"%s is assumed lost: saved inserts that only it holds are given up, unless it returns with its disk", name))
	}
	return report
}
