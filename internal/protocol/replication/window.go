package replication

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity/window"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	// maxClockStep exceeds the interval between the ticks of a leader whose process is not frozen.
	maxClockStep = 2 * heartbeatInterval
	// refusalPause is how long a shard counts as unavailable after it has refused to store rows, unless it stores others or passes a probe.
	refusalPause = time.Minute
)

// windowClock is a leader's manifest.InsertClock.Seconds. Each entry logs it, so the next leader continues it.
type windowClock struct {
	value       time.Duration
	epochValue  time.Duration // The part of value that this epoch has added.
	advancedAt  time.Duration // The Clock.Elapsed of value.
	pausedUntil time.Duration
	// hasPassedProbe suspends the pause: two replicas have stored a file in the last probe since the refusal.
	hasPassedProbe bool
}

// advanceWindowClock adds the time since its last call if a retry could be answered then, and returns the whole seconds.
func (g *Group) advanceWindowClock() (seconds uint64) {
	c := &g.leadership.windowClock
	step := g.clock.Elapsed - c.advancedAt
	c.value, c.advancedAt = max(c.value, time.Duration(max(g.manifest.InsertClock.Seconds, 1))*time.Second), g.clock.Elapsed
	if inspection := g.indexing.inspection; inspection != nil && g.manifest.NeedsInspection() {
		c.value = max(c.value, time.Duration(inspection.ClockSeconds)*time.Second)
	}
	if step > 0 && step <= maxClockStep && (g.clock.Elapsed >= c.pausedUntil || c.hasPassedProbe) && g.canAnswerInserts() {
		c.value, c.epochValue = c.value+step, c.epochValue+step
	}
	return uint64(c.value / time.Second)
}

func (g *Group) pauseWindowClock(duration time.Duration) {
	g.advanceWindowClock()
	c := &g.leadership.windowClock
	c.pausedUntil, c.hasPassedProbe = g.clock.Elapsed+duration, false
}

// NeedsStorageProbes reports whether the caller should call HandleStorageProbe periodically.
func (g *Group) NeedsStorageProbes() bool {
	return g.leadership != nil && g.clock.Elapsed < g.leadership.windowClock.pausedUntil
}

// HandleStorageProbe states whether two replicas have just stored a small file.
func (g *Group) HandleStorageProbe(hasPassed bool) {
	if g.NeedsStorageProbes() {
		g.advanceWindowClock()
		g.leadership.windowClock.hasPassedProbe = hasPassed
	}
}

func (g *Group) canAnswerInserts() bool {
	_, isWriteRefused := g.getRefusal(true)
	_, isInsertRefused := g.getInsertRefusal()
	waiters := g.leadership.proposals.waiters
	isStalled := len(waiters) > 0 && g.clock.Elapsed > waiters[0].deadline-waiterTimeout+heartbeatInterval
	return !isWriteRefused && !isInsertRefused && !isStalled && g.table.Version <= g.manifest.Version
}

// logWindowClock proposes an empty entry if one is due. See window.IsClockEntryDue.
func (g *Group) logWindowClock(minLagSeconds uint64) {
	isDue := window.IsClockEntryDue(g.manifest, g.advanceWindowClock(), minLagSeconds)
	if isDue && g.leadership.proposals.tip == g.manifest.Head && !g.isRegistryUnreachable() {
		g.propose(&manifest.Entry{}, waiter{})
	}
}

// Refusal reports a failed attempt that can be the retry of an insert without a token.
type Refusal struct {
	ID            schema.BlockID `cbor:"1,keyasint"` // See manifest.RefusalPeriod.
	WindowSeconds uint32         `cbor:"2,keyasint"`
}

// logRefusal answers once the log has a period of refusal.ID that lasts for another window.
func (g *Group) logRefusal(id uint64, refusal *Refusal) {
	nowSeconds, windowSeconds := g.advanceWindowClock(), uint64(refusal.WindowSeconds)
	period := manifest.RefusalPeriod{ID: refusal.ID, StartSeconds: nowSeconds, EndSeconds: nowSeconds + windowSeconds}
	coversPeriod := func(logged manifest.RefusalPeriod) bool {
		return logged.ID == period.ID && logged.EndSeconds >= period.EndSeconds
	}
	if slices.ContainsFunc(g.manifest.Refusals, coversPeriod) {
		g.reply(id, Reply{})
		return
	}
	period.EndSeconds += window.GetLogInterval(windowSeconds)
	g.propose(&manifest.Entry{Refusal: &period}, waiter{id: id})
}
