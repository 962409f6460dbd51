package simulation

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

type stepKind uint8

const (
	tickStep stepKind = iota + 1
	messageStep
	requestStep
	transactionStep
	transactionReplyStep
	journalSyncStep
	stagingStep
	fetchStep
	mergeStep
	snapshotStep
	snapshotEndStep
	indexingStep
	indexingEndStep
	catalogStep
	confirmationStep
	deliveryStep
)

// step describes an event that a scripted scenario can delay or lose.
type step struct {
	kind        stepKind
	replica     int // The replica at which it happens, or whose transaction it is.
	message     replication.Message
	request     *replication.Request
	transaction *registry.Transaction
}

// hold queues the steps that match it. Random schedules have none.
type hold struct {
	world   *world
	matches func(step) bool
	queued  []func()
}

// runStep calls run, unless a hold matches s.
func (w *world) runStep(s step, run func()) {
	for _, h := range w.holds {
		if h.matches(s) {
			h.queued = append(h.queued, func() { w.runStep(s, run) })
			return
		}
	}
	run()
}

func (w *world) scheduleStep(s step, delay time.Duration, run func()) {
	if !w.profile.isScripted {
		w.schedule(delay, run)
		return
	}
	held := s // Only this copy is allocated.
	w.schedule(delay, func() { w.runStep(held, run) })
}

// postStep is post for an event that a hold can match.
func (n *node) postStep(kind stepKind, p *process, delay time.Duration, run func()) {
	n.scheduleStep(step{kind: kind, replica: n.replica}, delay, func() { n.deliver(p, run) })
}

// stop lets later steps pass. The queued ones are lost unless release follows.
func (h *hold) stop() {
	h.world.holds = slices.DeleteFunc(h.world.holds, func(other *hold) bool { return other == h })
}

// release stops the hold and runs its queued steps in order.
func (h *hold) release() {
	h.stop()
	for _, run := range h.queued {
		h.world.schedule(0, run)
	}
	h.queued = nil
}
