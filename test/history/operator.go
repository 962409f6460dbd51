package history

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// This file has the steps of the runbook that a disaster needs.

const (
	assumeLostFlag    = "--assume-lost"
	abandonDDLFlag    = "--abandon-ddl"
	voidMissingFlag   = "--void-missing"
	fromPartsFlag     = "--from-parts"
	adoptRegistryFlag = "--adopt-registry"
	keepUnprovenFlag  = "--keep-unproven"
	dryRunFlag        = "--dry-run"
	catalogName       = "(catalog)"
	// electionDuration exceeds the leader timeout, so a restarted shard that does not wait has a leader by then.
	electionDuration = 4 * time.Second
)

// operator runs `lodestone restore`.
type operator struct {
	*localCluster
	random    *rand.Rand
	receivers []*localcluster.Node // Each command goes to one of them.
}

// groupReport is an element of "groups" in the output of `lodestone restore --json`.
type groupReport struct {
	Table, Error  string
	Shard         int
	keepsUnproven bool // The command had keepUnprovenFlag.
	Report        struct {
		Republished     bool
		AdoptedPosition string   `json:"adopted_position"`
		MissingParts    []string `json:"missing_parts"`
		VoidedParts     []string `json:"voided_parts"`
		VoidedRowCount  uint64   `json:"voided_row_count"`
	}
}

func (g groupReport) hasMissingParts() bool { return len(g.Report.MissingParts) > 0 }

// sumReports returns the result of consecutive commands for one shard of table.
func sumReports(groups []groupReport, table string, shard int) (result RestoreResult, err error) {
	for _, group := range groups {
		if group.Table != table || group.Shard != shard {
			continue
		}
		if group.Report.Republished && table != catalogName { // The catalog reports its head after the command.
			result.AdoptedPosition = cmp.Or(result.AdoptedPosition, group.Report.AdoptedPosition)
		}
		result.VoidedRowCount += group.Report.VoidedRowCount
		result.KeepsUnproven = result.KeepsUnproven || group.keepsUnproven
		for _, name := range group.Report.VoidedParts {
			partitionID, _, _ := strings.Cut(name, "_")
			partition, parseError := strconv.ParseUint(manifest.GetTargetPartition(partitionID), 10, 32)
			result.VoidedPartitions, err = append(result.VoidedPartitions, uint32(partition)), errors.Join(err, parseError)
		}
	}
	return result, err
}

// executeRestore runs `lodestone restore` once.
func (o operator) executeRestore(ctx context.Context, flags ...string) ([]groupReport, error) {
	ctx, cancel := context.WithTimeout(ctx, o.runner.options.RecoveryTimeout)
	defer cancel()
	arguments := append([]string{"restore", "--json", "--config", o.ConfigPath, "--address", chooseItem(o.random, o.receivers).Name}, flags...)
	var errorOutput strings.Builder
	command := exec.CommandContext(ctx, o.receivers[0].Command[0], arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	var summary struct {
		Groups          []groupReport
		MissingRowCount int `json:"missing_row_count"`
		VoidedRowCount  int `json:"voided_row_count"`
	}
	if parseError := json.Unmarshal(output, &summary); parseError != nil {
		return nil, fmt.Errorf("restore %v: %w: %s", flags, cmp.Or(err, parseError), &errorOutput)
	}
	o.runner.logEvent("restore %v: exit code %d, %d rows missing, %d given up", flags, command.ProcessState.ExitCode(), summary.MissingRowCount, summary.VoidedRowCount)
	for index := range summary.Groups {
		summary.Groups[index].keepsUnproven = slices.Contains(flags, keepUnprovenFlag)
	}
	return summary.Groups, nil
}

// repeatRestore repeats the command until it has restored every group. Without --void-missing, parts can stay missing.
// It adds keepUnprovenFlag once a report asks for it. It returns the reports of the last attempt, and those of all attempts.
func (o operator) repeatRestore(ctx context.Context, flags ...string) (last, all []groupReport, err error) {
	err = o.runner.waitUntil(ctx, func() (err error) {
		last, err = o.executeRestore(ctx, flags...)
		all = append(all, last...)
		for _, group := range last {
			needsDecision := strings.Contains(group.Error, keepUnprovenFlag)
			if needsDecision && !slices.Contains(flags, keepUnprovenFlag) {
				flags = append(slices.Clip(flags), keepUnprovenFlag)
			}
			if group.Error != "" && (needsDecision || !group.hasMissingParts() || slices.Contains(flags, voidMissingFlag)) {
				o.runner.logEvent("%s, shard %d: %s", group.Table, group.Shard, group.Error)
				return fmt.Errorf("restore %v: %s, shard %d: %s", flags, group.Table, group.Shard, group.Error)
			}
		}
		return err
	})
	return last, all, err
}

// acceptReplacedDisks runs the command that status names for a shard that waits only because of one disk, provided that
// a fault has damaged that disk. The other two are current, so it excuses no missing row.
func (c *localCluster) acceptReplacedDisks(ctx context.Context) {
	c.mutex.Lock()
	damaged := slices.AppendSeq(slices.Clone(c.replacedNodes), maps.Values(c.damagedNodes))
	c.mutex.Unlock()
	status, _ := readStatus(ctx, c.runner.nodes[0]) // The caller repeats the call.
	for _, problem := range status.Problems {
		for _, node := range damaged {
			if strings.Contains(problem.Action, "run `lodestone restore "+assumeLostFlag+" "+node.Name+"`") {
				sender := operator{c, rand.New(rand.NewPCG(0, 0)), []*localcluster.Node{node}}
				start := c.runner.getTime()
				if _, err := sender.executeRestore(ctx, assumeLostFlag, node.Name); err != nil {
					c.runner.logEvent("%v", err)
				}
				appendRecord(&c.runner.recorder, &c.runner.history.ForcedRestores, ForcedRestore{Interval{start, c.runner.getTime()}, node.Shard})
				return
			}
		}
	}
}

// restoreAfterDryRun waits until the dry run predicts success, runs the command, and records both reports.
func (d *activeDataLossFault) restoreAfterDryRun(ctx context.Context, flags ...string) error {
	plans, _, err := d.repeatRestore(ctx, append([]string{dryRunFlag}, flags...)...)
	if err != nil {
		return err
	}
	d.recordTime(&d.record.CommandTime)
	_, reports, err := d.repeatRestore(ctx, flags...)
	for _, plan := range plans {
		planned, planError := sumReports(plans, plan.Table, plan.Shard)
		actual, reportError := sumReports(reports, plan.Table, plan.Shard)
		err = errors.Join(err, planError, reportError)
		restore := TableRestore{Table: plan.Table, Flags: flags, End: d.runner.getTime(), Planned: planned, Actual: actual}
		if plan.Shard == d.record.Shard {
			d.record.Restores = append(d.record.Restores, restore)
		} else if planned.VoidedRowCount+actual.VoidedRowCount > 0 {
			d.runner.addFailure(ReportIsTrue, "shard %d has lost no rows: %+v", plan.Shard, restore)
		}
	}
	d.replace(d.record)
	return err
}

// checkShardWaits requires that the shard saves nothing, and that a dry run without a flag says so.
func (d *activeDataLossFault) checkShardWaits(ctx context.Context) {
	r := d.runner
	probeCtx, cancel := context.WithTimeout(ctx, electionDuration)
	defer cancel()
	for wait.Sleep(probeCtx, 100*time.Millisecond) {
		if probe := r.sendProbe(probeCtx, d.targets[0], chooseItem(d.random, r.tables)); probe.Outcome == Succeeded {
			r.addFailure(ShardWaits, "%s: %s", d.fault.record.Kind, probe)
			return
		}
	}
	plans, err := d.executeRestore(ctx, dryRunFlag, "--table", r.tables[0].name)
	d.fault.logError(err)
	for _, plan := range plans {
		if plan.Table == r.tables[0].name && plan.Shard == d.record.Shard && plan.Error == "" {
			r.addFailure(DryRunAgrees, "%s: the shard waits, and the dry run without a flag reports %+v", d.fault.record.Kind, plan)
		}
	}
}

// abandonsDefinitions reports whether the disaster needs --abandon-ddl, because no other shard keeps the catalog.
func (d *activeDataLossFault) abandonsDefinitions() bool {
	return d.record.Kind == AssumeLost && len(d.Nodes) == len(d.replicas)
}

// abandonDefinitions restores with flags and --abandon-ddl, and sets the TTL again, which that suspends.
func (d *activeDataLossFault) abandonDefinitions(ctx context.Context, flags ...string) error {
	if err := d.restoreAfterDryRun(ctx, append(flags, abandonDDLFlag)...); err != nil {
		return err
	}
	return d.runner.visitReplicas(d.targets[:1], func(target *node, source *table) error {
		return d.runner.executeUntilSuccess(ctx, target, Statement{Kind: Definition, Text: "ALTER TABLE " + source.name + " MODIFY TTL expiry_time"})
	})
}

// rejoinReplica starts d.replicas[index] on its original disk, and ends the divergence if that has abandoned DDL.
func (d *activeDataLossFault) rejoinReplica(ctx context.Context, index int) error {
	if err := d.replicas[index].Launch(); err != nil || !d.abandonsDefinitions() {
		return err
	}
	if err := d.replicas[index].Start(ctx); err != nil {
		return err
	}
	d.waitForClients(ctx)
	return d.abandonDefinitions(ctx)
}

// declareHolderLost uses the command or the statement.
func (d *activeDataLossFault) declareHolderLost(ctx context.Context) error {
	r, holderName := d.runner, d.replicas[2].Name
	flags := []string{assumeLostFlag, holderName}
	if d.isRegistryKept {
		plans, err := d.executeRestore(ctx, dryRunFlag, assumeLostFlag, holderName)
		d.fault.logError(err)
		if slices.ContainsFunc(plans, func(plan groupReport) bool { return strings.Contains(plan.Error, adoptRegistryFlag) }) {
			flags = append(flags, adoptRegistryFlag)
		}
	}
	if d.abandonsDefinitions() {
		return d.abandonDefinitions(ctx, flags...)
	}
	if d.random.IntN(3) > 0 || slices.Contains(flags, adoptRegistryFlag) {
		return d.restoreAfterDryRun(ctx, flags...)
	}
	d.recordTime(&d.record.CommandTime)
	return r.waitUntil(ctx, func() error {
		_, err := r.sendStatement(ctx, d.targets[d.random.IntN(2)], Statement{Kind: Restore, Text: "SYSTEM DROP REPLICA '" + holderName + "'"})
		if errcode.Is(err, errcode.NoReplicaHasPart) { // The registry is restored.
			return nil
		}
		if err != nil && strings.Contains(err.Error(), keepUnprovenFlag) {
			_, _, err = d.repeatRestore(ctx, assumeLostFlag, holderName)
		}
		return err
	})
}

// assumeHolderLost restores the shard without the last replica, and uses the new history.
func (d *activeDataLossFault) assumeHolderLost(ctx context.Context) error {
	if err := d.declareHolderLost(ctx); err != nil {
		return err
	}
	// SYSTEM DROP REPLICA restores only the holder's shard.
	reports, _, err := d.repeatRestore(ctx, "--table", d.script.table)
	if err != nil {
		return err
	}
	d.readBatches(ctx)
	isComplete := !slices.ContainsFunc(reports, groupReport.hasMissingParts) // Otherwise reads fail, and inserts can wait.
	err = d.script.runSteps(ctx, d.targets[0], scriptPhase{hasInserts: isComplete, hasDefinitions: true})
	if err == nil && isComplete {
		err = d.script.checkRows(ctx, d.targets[:2], true)
	}
	d.waitForClients(ctx)
	return err
}

// restoreFromParts adds --void-missing for the tables that have no part file, and that the command therefore refuses.
func (d *activeDataLossFault) restoreFromParts(ctx context.Context) error {
	plans, err := d.executeRestore(ctx, dryRunFlag, fromPartsFlag)
	for _, plan := range plans {
		if strings.Contains(plan.Error, voidMissingFlag) && !plan.hasMissingParts() {
			err = errors.Join(err, d.restoreAfterDryRun(ctx, fromPartsFlag, voidMissingFlag, "--table", plan.Table))
		}
	}
	return errors.Join(err, d.restoreAfterDryRun(ctx, fromPartsFlag))
}

// finishRecovery starts every replica, and waits until all are in sync. In auto mode it runs a command only after
// --assume-lost, which can adopt entries whose rows no disk has.
func (d *activeDataLossFault) finishRecovery(ctx context.Context) error {
	err := startNodes(ctx, d.replicas)
	if err == nil && (d.record.Kind == AssumeLost || d.runner.cluster.Restore == config.RestoreManual) {
		stopSupervisor := d.startSupervisor(ctx)
		var reports []groupReport
		reports, _, err = d.repeatRestore(ctx)
		if err == nil && d.record.Kind == AssumeLost && slices.ContainsFunc(reports, groupReport.hasMissingParts) {
			err = d.restoreAfterDryRun(ctx, voidMissingFlag)
		}
		stopSupervisor()
	}
	if err != nil {
		return err
	}
	return d.finishRound(ctx)
}
