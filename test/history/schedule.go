package history

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const maxFaultDuration = 6 * time.Second

// reserveRegistry reports whether this round may damage the registry or make it unreachable. If so, it records
// an outage until the next recovery.
func (r *runner) reserveRegistry() bool {
	if !r.sparesRegistry {
		r.beginRegistryOutage()
	}
	return !r.sparesRegistry
}

type faultInjector func(context.Context, *activeFault) error

// wrapRegistryFault returns an injector that calls inject only after reserveRegistry.
func (r *runner) wrapRegistryFault(inject faultInjector) faultInjector {
	return func(ctx context.Context, fault *activeFault) error {
		if !r.reserveRegistry() {
			return nil
		}
		return inject(ctx, fault)
	}
}

// faultKind is one way to fail. inject returns when it has undone the fault. Its error means that a
// process did not start again.
type faultKind struct {
	name   string
	weight int // How often it occurs in one pass over all kinds.
	inject faultInjector
}

// activeFault is one occurrence of a faultKind.
type activeFault struct {
	runner  *runner
	random  *rand.Rand
	record  Fault
	replace func(Fault) // Nil before recordStart.
}

func (r *runner) createFault(kind string) *activeFault {
	return &activeFault{runner: r, random: rand.New(rand.NewPCG(r.faultRandom.Uint64(), 0)), record: Fault{Kind: kind}}
}

func (f *activeFault) recordStart(target string) {
	f.record.Target, f.record.Start = target, f.runner.getTime()
	f.replace = appendRecord(&f.runner.recorder, &f.runner.history.Faults, f.record)
	f.runner.logEvent("%s: %s", f.record.Kind, target)
}

func (f *activeFault) recordEnd() {
	if f.replace == nil {
		return
	}
	f.record.End = f.runner.getTime()
	f.replace(f.record)
	if f.record.End-f.record.Start > 100*time.Millisecond {
		f.runner.logEvent("end of %s: %s", f.record.Kind, f.record.Target)
	}
}

func (f *activeFault) logError(err error) {
	if err != nil {
		f.runner.logEvent("%s: %s: %v", f.record.Kind, f.record.Target, err)
	}
}

// waitForEnd waits for the fault's random duration. Short durations are the most frequent.
func (f *activeFault) waitForEnd(ctx context.Context) {
	wait.Sleep(ctx, drawDuration(f.random, maxFaultDuration>>f.random.IntN(3)))
}

// injectFaults starts overlapping faults for duration, and returns when all have ended. It takes them from
// a shuffled list, so that a short run has every kind.
func (r *runner) injectFaults(ctx context.Context, duration time.Duration) {
	var group sync.WaitGroup
	defer group.Wait()
	random := r.faultRandom
	for elapsed := time.Duration(0); elapsed < duration; {
		delay := drawDuration(random, 2*r.options.FaultInterval)
		if elapsed += delay; !wait.Sleep(ctx, delay) {
			return
		}
		if len(r.nextFaults) == 0 {
			for _, kind := range r.faultKinds {
				r.nextFaults = append(r.nextFaults, slices.Repeat([]faultKind{kind}, kind.weight)...)
			}
			random.Shuffle(len(r.nextFaults), func(i, j int) { r.nextFaults[i], r.nextFaults[j] = r.nextFaults[j], r.nextFaults[i] })
		}
		kind := r.nextFaults[0]
		r.nextFaults = r.nextFaults[1:]
		fault := r.createFault(kind.name)
		group.Go(func() {
			if err := kind.inject(ctx, fault); err != nil && ctx.Err() == nil {
				r.addFailure(ClusterRecovers, "%s: %s: %v", kind.name, fault.record.Target, err)
			}
			fault.recordEnd()
		})
	}
}
