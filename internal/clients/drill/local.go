package drill

import (
	"context"
	"fmt"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
)

// RunLocal starts a cluster, runs all phases on all of its shards, and ends it. A broken promise, a failed
// phase and a process that exits by itself are violations in the report. An error means that no drill ran.
func RunLocal(ctx context.Context, clusterOptions localcluster.Options, options Options) (*Report, error) {
	options.FirstShard, options.LastShard = 1, max(clusterOptions.Shards, 1)
	if err := options.validate(options.LastShard, true); err != nil {
		return nil, err
	}
	if options.Fault == KillZone || options.Fault == FreezeZone {
		if clusterOptions.HasZones = true; clusterOptions.Coordinators != 0 && !localcluster.CanSurviveZoneLoss(clusterOptions.Coordinators) {
			return nil, fmt.Errorf("fault %s needs 3 or 5 coordinators, but there are %d", options.Fault, clusterOptions.Coordinators)
		}
	}
	clusterOptions.Restore = config.RestoreAuto
	if options.ManualRestore {
		clusterOptions.Restore = config.RestoreManual
	}
	reporter := newReporter(options)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	clusterOptions.OnExit = func(process *localcluster.Process, err error) {
		cancel(fmt.Errorf("%s exited by itself: %w\n%s", process.Name, err, process.ReadExitCause(30)))
	}
	reporter.addEvent(EventStep, "starting %d storage nodes and %d coordinators in %s",
		3*options.LastShard, clusterOptions.Coordinators, clusterOptions.Directory)
	cluster, err := localcluster.Start(ctx, clusterOptions)
	if err != nil {
		return nil, err
	}
	defer cluster.Abort()
	if err := pinProcess(cluster.SpareCPUs); err != nil {
		return nil, err
	}
	target, err := ConnectLocal(cluster)
	if err != nil {
		return nil, err
	}
	defer target.Close()
	reports, err := runPhases(ctx, target, options)
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if err != nil {
		reporter.addViolation("the drill did not finish: %v", err)
	}
	return MergeReports(append(reports, reporter.finish())...), nil
}

func runPhases(ctx context.Context, target *Target, options Options) ([]*Report, error) {
	phases := []Phase{Seed, Load}
	if options.Source == SourceKafka {
		phases, options.SeedParts = []Phase{loadFromKafka}, 0
	}
	if err := SetUp(ctx, target, options); err != nil {
		return nil, err
	}
	var reports []*Report
	var records []*Record
	for _, phase := range phases {
		record, report, err := phase(ctx, target, options)
		if report != nil {
			records, reports = append(records, record), append(reports, report)
		}
		if err != nil {
			return reports, err
		}
	}
	report, err := Verify(ctx, target, options, records...)
	if err != nil {
		return reports, err
	}
	return append(reports, report), nil
}

// Phase is Seed or Load. Once it has started to insert, it returns its record and report even after an error.
type Phase func(context.Context, *Target, Options) (*Record, *Report, error)
