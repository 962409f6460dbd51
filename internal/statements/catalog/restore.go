package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

// restoreTimeout is how long a restore waits for nodes that are starting, and for etcd.
const restoreTimeout = 5 * time.Second

// errRestoreContinues says that an attempt has completed a step, and that the next one is due.
var errRestoreContinues = errors.New("the restore has a further step")

// ReportGroup stands for the catalog in a shard.RestoreReport, also in those that format 1 has stored.
var ReportGroup = manifest.GroupID{Table: manifest.LegacyCatalogUUID, Shard: 1}

// Restore repairs the witness, and verifies the voters. Only with options.AbandonDDL can it give up DDL, which the
// report then lists. A report accompanies every error.
func (c *Catalog) Restore(ctx context.Context, options shard.RestoreOptions) (*shard.RestoreReport, error) {
	r := &restorer{Catalog: c, options: options, report: shard.RestoreReport{Group: ReportGroup, Time: time.Now(), DryRun: options.DryRun}}
	err := errRestoreContinues
	for errors.Is(err, errRestoreContinues) {
		err = r.runStep(ctx)
	}
	r.report.Duration, r.report.Leader = time.Since(r.report.Time), c.node.Name
	if err == nil && r.report.Republished && !options.DryRun {
		c.config.Host.SaveRestore(r.report)
	}
	switch {
	case errors.Is(err, consensus.ErrUnknownVote):
		err = errcode.New(errcode.TableIsReadOnly, "%w. Only in the second case, `lodestone restore --adopt-registry` runs that statement", err)
	case errors.Is(err, consensus.ErrNoEvidence) && r.requiredCommand != "":
		err = errcode.New(errcode.TableIsReadOnly, "%w. If the former disks are gone for good, run %s", err, r.requiredCommand)
	case errors.Is(err, consensus.ErrNoEvidence) || errors.Is(err, consensus.ErrDiverged):
		err = errcode.New(errcode.TableIsReadOnly, "%w. `lodestone restore --abandon-ddl --dry-run` states what it would cost to go on", err)
	case err != nil:
		err = errcode.New(errcode.TableIsReadOnly, "the catalog was not restored: %w", err)
	}
	return &r.report, err
}

// restorer holds the state of Restore between its attempts.
type restorer struct {
	*Catalog
	options shard.RestoreOptions
	report  shard.RestoreReport
	// minimumGeneration exceeds that of every history that has been given up.
	minimumGeneration  uint64
	reopenedDeletes    map[string]uint64 // For the ddl.Change of the forced generation.
	hasComparedDeletes bool
	// forcedHead is the entry that this restore has forced, and trustedProcesses were running before it did.
	forcedHead       consensus.Head
	trustedProcesses []uint64
	requiredCommand  string // Of the last attempt. See formatRequiredCommand.
}

// runStep repeats attemptRestore for at most restoreTimeout, which does not interrupt an attempt.
func (r *restorer) runStep(ctx context.Context) error {
	deadline, delay := time.Now().Add(restoreTimeout), r.scaleDelay(50*time.Millisecond)
	for {
		err := r.attemptRestore(ctx)
		if err == nil || errors.Is(err, errRestoreContinues) || time.Now().After(deadline) || !r.sleepWithJitter(ctx, delay) {
			return err
		}
	}
}

func (r *restorer) runRound(o consensus.Observation, proposal *consensus.Entry) error {
	p := &proposer{Catalog: r.Catalog, observation: o, proposal: proposal}
	err := p.run(r.ctx)
	r.report.TransactionCount += p.transactionCount
	return err
}

func (r *restorer) attemptRestore(ctx context.Context) error {
	o, err := r.observeNodes(ctx)
	if err != nil {
		return err
	}
	if r.options.AbandonDDL && len(o.Diverged) > 0 {
		if err := r.endDivergence(ctx, o); err != nil || r.options.DryRun {
			return err
		}
		return errRestoreContinues
	}
	decision := consensus.Decide(o)
	describeWitness(&r.report, o)
	r.report.WaitingFor, r.requiredCommand = nil, formatRequiredCommand(o)
	if r.options.AbandonDDL && r.needsForcedGeneration(o) {
		return r.forceGeneration(ctx, o)
	}
	_, err = consensus.PlanRound(o, consensus.Ballot{}, nil)
	err = cmp.Or(err, o.CheckWitness())
	if err != nil {
		if errors.Is(err, consensus.ErrNoEvidence) || decision.Undecided != nil {
			r.report.WaitingFor = o.ListAbsentVoters()
		}
		r.report.Republished, r.report.AdoptedFrom, r.report.AdoptedPosition = false, "", ""
		return err
	}
	if !r.options.DryRun {
		err = r.repairAndConfirm(ctx, o)
	}
	if len(o.Diverged) > 0 {
		return cmp.Or(err, o.CheckDivergence())
	}
	if err == nil && r.options.AbandonDDL {
		return r.compareWithGroups(ctx)
	}
	return err
}

// repairAndConfirm runs one round, which migrates the catalog of format 1 if that has not happened yet.
func (r *restorer) repairAndConfirm(ctx context.Context, o consensus.Observation) (err error) {
	var proposal *consensus.Entry
	if len(o.History) == 0 {
		proposal, err = r.planFirstEntry(ctx, o)
	}
	if err == nil {
		err = r.runRound(o, proposal)
	}
	if err == nil {
		_, err = r.confirm(ctx)
	}
	if err == nil { // The restore of a table fails on a node that does not know it yet.
		nodes := r.config.Topology.ListNodes()
		// All nodes can restore their shards at once, so only a new entry justifies a call to every node.
		if r.options.NotifiedShard != 0 && proposal == nil {
			nodes = slices.DeleteFunc(nodes, func(node topology.Node) bool { return node.Shard != r.options.NotifiedShard })
		}
		r.notifySelectedNodes(ctx, nodes, r.current.Load().history.GetHead(), false)
	}
	return err
}

// observeNodes asks all nodes if the voters do not suffice, because any of them can have the newest entries.
func (r *restorer) observeNodes(ctx context.Context) (o consensus.Observation, err error) {
	if !r.options.AbandonDDL {
		o, err = r.observe(ctx, r.listCandidates(), consensus.Voters.HasVerifiedWriteQuorum)
	}
	if r.options.AbandonDDL || err == nil && (len(o.History) == 0 || consensus.Decide(o).Err != nil) {
		o, err = r.observe(ctx, r.config.Topology.ListNodes(), waitForAllReports)
	}
	o.IsRestore, o.AssumedLost, o.AdoptsRegistry = true, r.options.AssumeLost, r.options.AdoptRegistry
	if o.History.Contains(r.forcedHead) {
		o.TrustedProcesses = r.trustedProcesses
	}
	return o, err
}

// describeWitness fills in what a round does to a witness that is not current.
func describeWitness(report *shard.RestoreReport, o consensus.Observation) {
	if state := consensus.Decide(o).Witness; state != consensus.WitnessCurrent && state != consensus.WitnessUnavailable {
		report.Republished, report.RegistryProblem = true, cmp.Or(report.RegistryProblem, o.Witness.DescribeDamage())
		report.AdoptedFrom = "the copies of the nodes"
	}
	report.AdoptedFrom, report.AdoptedPosition = cmp.Or(report.AdoptedFrom, "the registry"), o.History.GetHead().String()
}

// recordRepair follows each write of the witness.
func (p *proposer) recordRepair() {
	o := p.observation
	report := shard.RestoreReport{Group: ReportGroup, Time: time.Now(), Leader: p.node.Name, Automatic: true, TransactionCount: p.transactionCount}
	describeWitness(&report, o)
	if !report.Republished || len(o.History) == 0 {
		return
	}
	p.config.Logger.Warn("republished the catalog's key", "registry_problem", report.RegistryProblem, "head", report.AdoptedPosition)
	p.requestSweep()
	if !o.IsRestore {
		p.config.Host.SaveRestore(report)
	}
}
