package query

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
)

// This file refuses queries under overload. Only the coordinator does so, before the fan-out: it compares the priority of the query
// with the highest threshold (see package scheduler) of the nodes that run its fragments. The last report of a fragment has that
// threshold, but a coordinator that refuses most queries gets few reports. So the node with the highest one also announces it.
// A replica refuses only if its queue overflows before the coordinators know, and all replicas then refuse the lowest priorities.

const (
	// A node checks at announcementInterval whether its threshold has changed by announcementStep, and repeats it at renewalInterval.
	announcementInterval, renewalInterval = 100 * time.Millisecond, 500 * time.Millisecond
	announcementStep                      = 0.4
	// After an announcement the interval is at least announcementTime for each call, up to renewalInterval.
	announcementTime = 2 * time.Millisecond
	// thresholdLifetime is how long the threshold of another node applies.
	thresholdLifetime = 2 * renewalInterval
	// subscriptionLifetime is how long a coordinator gets announcements after its last fragment.
	subscriptionLifetime = time.Minute
)

// These estimate the CPU time outside the slots: encoding, TLS, system calls and the kernel's network stack.
const (
	statementOverhead = 200 * time.Microsecond // On the coordinator, for the client.
	attemptOverhead   = 300 * time.Microsecond // On the coordinator, for each other node.
	fragmentOverhead  = 500 * time.Microsecond // On the replica.
	byteOverhead      = 8 * time.Nanosecond    // On each side.
)

var thresholdMethod = peer.NewMethod[announcement, struct{}]("query.threshold")

func init() {
	for _, stage := range []string{"parse", "plan", "queue"} {
		refusedMetric.WithLabelValues(stage)
	}
}

var (
	admittedMetric = promauto.NewCounter(prometheus.CounterOpts{
		Name: "lodestone_admitted_queries_total", Help: "Queries of this node whose priority has reached the threshold.",
	})
	refusedMetric = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "lodestone_refused_queries_total", Help: "Queries and fragments that this node has refused for overload, by the stage.",
	}, []string{"stage"})
	announcementsMetric = promauto.NewCounter(prometheus.CounterOpts{
		Name: "lodestone_threshold_announcements_total", Help: "Calls in which this node has sent its threshold to a coordinator.",
	})
)

type announcement struct {
	NodeName  string
	Threshold float64
}

// Admission is the standing of a statement under overload. With its zero value, the executor draws a priority.
type Admission struct {
	Priority    float64
	arrivalTime time.Time
	isAdmitted  bool
}

// thresholdExchange is safe for concurrent use.
type thresholdExchange struct {
	mutex sync.Mutex
	// highest is the threshold of another node that applies, since receiveTime.
	highest      announcement
	receiveTime  time.Time
	subscribers  map[string]time.Time // The time of the last fragment of each coordinator.
	isAnnouncing bool
}

func (x *thresholdExchange) record(received announcement) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if received.NodeName == x.highest.NodeName || received.Threshold > x.highest.Threshold || time.Since(x.receiveTime) >= thresholdLifetime {
		x.highest, x.receiveTime = received, time.Now()
	}
}

func (x *thresholdExchange) getHighest() float64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if time.Since(x.receiveTime) >= thresholdLifetime {
		return 0
	}
	return x.highest.Threshold
}

func (x *thresholdExchange) listSubscribers() (nodeNames []string) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for nodeName, fragmentTime := range x.subscribers {
		if time.Since(fragmentTime) < subscriptionLifetime {
			nodeNames = append(nodeNames, nodeName)
		}
	}
	return nodeNames
}

// GetThreshold returns the least priority that a query of this node needs. The share of admitted queries is exp(-threshold).
func (e *Executor) GetThreshold() float64 {
	return max(e.scheduler.GetThreshold(), e.thresholds.getHighest())
}

// admit compares the priority of a statement with the threshold, once.
func (e *Executor) admit(admission *Admission, stage string) error {
	if admission.isAdmitted {
		return nil
	}
	if admission.Priority < e.GetThreshold() {
		refusedMetric.WithLabelValues(stage).Inc()
		e.scheduler.ReportRefusal(e.config.Topology.GetShardCount())
		return scheduler.ErrOverloaded
	}
	admittedMetric.Inc()
	admission.isAdmitted = true
	return nil
}

// AdmitAndParse is for a query whose text is too long to be parsed before its admission. It calls parse in a slot, unless it refuses the
// query. The Request must have admission. Unless it fails, the caller must call releaseTree when the statement has ended.
func (e *Executor) AdmitAndParse(ctx context.Context, userName, text string, parse func() error) (admission Admission, releaseTree func(), err error) {
	admission = e.drawAdmission(userName, text)
	if err := e.admit(&admission, "parse"); err != nil {
		return Admission{}, nil, err
	}
	if releaseTree, err = e.trees.reserveTree(ctx, len(text)); err != nil {
		if ctx.Err() == nil {
			refusedMetric.WithLabelValues("parse").Inc()
		}
		return Admission{}, nil, err
	}
	if err := operator.CatchPanic(func() error { return e.parseInSlot(ctx, admission, parse) }); err != nil {
		releaseTree()
		return Admission{}, nil, err
	}
	return admission, releaseTree, nil
}

func (e *Executor) parseInSlot(ctx context.Context, admission Admission, parse func() error) error {
	task := e.scheduler.NewStatement(admission.arrivalTime, admission.Priority)
	defer task.Finish()
	if err := e.waitForStart(ctx, task, func() {}); err != nil {
		return err
	}
	worker := task.NewComputingWorker()
	defer worker.Release()
	if err := worker.Acquire(ctx); err != nil {
		return err
	}
	return parse()
}

// newTask returns the task of this node's work for s. The caller must call Finish.
func (e *Executor) newTask(s *session) *scheduler.Task {
	if s.IsForWrite {
		return e.scheduler.NewTask(scheduler.WriteQuery, time.Time{})
	}
	if s.Coordinator == e.node.Name {
		return e.scheduler.NewStatement(s.Admission.arrivalTime, s.Admission.Priority)
	}
	return e.scheduler.NewQuery(s.Admission.arrivalTime, s.Admission.Priority)
}

func (e *Executor) waitForStart(ctx context.Context, task *scheduler.Task, onWait func()) error {
	err := task.WaitForStart(ctx, func() { onWait(); e.startAnnouncements() })
	if err != nil && ctx.Err() == nil {
		refusedMetric.WithLabelValues("queue").Inc()
	}
	return err
}

// startPlanning waits for the start of the statement, and takes a slot. It precedes most of the planning, and is not called for system tables.
func (x *execution) startPlanning(ctx context.Context) error {
	if x.planner == nil {
		if err := x.waitForStart(ctx, x.task, func() {}); err != nil {
			return err
		}
		x.task.AddOverhead(statementOverhead)
		x.planner = x.task.NewComputingWorker()
	}
	return x.planner.Acquire(ctx)
}

// runWithoutSlot calls run, which can wait, during the planning.
func (x *execution) runWithoutSlot(ctx context.Context, run func() error) error {
	x.planner.Release()
	if err := run(); err != nil {
		return err
	}
	return x.planner.Acquire(ctx)
}

// registerFragment completes the admission of f, and subscribes its coordinator to announcements.
func (e *Executor) registerFragment(f *fragment) {
	s := &f.Session
	s.Admission.arrivalTime = time.Now().Add(-f.Age)
	if s.Coordinator == "" { // 81409328 sends no priority, but all shards must use the same.
		s.Admission.Priority = rand.New(rand.NewPCG(uint64(s.Now.UnixNano()), 0)).ExpFloat64()
	} else if f.Source.Table != nil && !s.IsForWrite && s.Coordinator != e.node.Name {
		e.thresholds.mutex.Lock()
		defer e.thresholds.mutex.Unlock()
		e.thresholds.subscribers[s.Coordinator] = time.Now()
	}
}

// startAnnouncements is called whenever a query has to wait.
func (e *Executor) startAnnouncements() {
	x := &e.thresholds
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if e.scheduler.GetThreshold() > 0 && !x.isAnnouncing {
		x.isAnnouncing = true
		go e.runAnnouncements()
	}
}

// runAnnouncements returns when it has withdrawn the threshold.
func (e *Executor) runAnnouncements() {
	x := &e.thresholds
	var announced float64
	var announceTime time.Time
	for {
		isOverloaded := e.scheduler.GetThreshold() > 0
		threshold := e.getShardThreshold()
		if time.Since(announceTime) >= thresholdLifetime {
			announced = 0
		}
		// Under an even overload, all nodes would otherwise call all others.
		other, callCount := x.getHighest(), 0
		isHighest := announced > other || threshold > 0 && (other == 0 || threshold > other+announcementStep)
		if isHighest && (threshold == 0 || math.Abs(threshold-announced) >= announcementStep || time.Since(announceTime) >= renewalInterval) {
			announced, announceTime = threshold, time.Now()
			callCount = e.announce(threshold)
		}
		if !isOverloaded && threshold == 0 {
			x.mutex.Lock()
			defer x.mutex.Unlock()
			x.isAnnouncing = false
			return
		}
		wait.Sleep(context.Background(), min(max(announcementInterval, time.Duration(callCount)*announcementTime), renewalInterval))
	}
}

func (e *Executor) announce(threshold float64) (callCount int) {
	nodeNames := e.thresholds.listSubscribers()
	for _, nodeName := range nodeNames {
		announcementsMetric.Inc()
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), e.timing.heartbeatTimeout)
			defer cancel()
			// The next announcement or report replaces a lost one.
			_, _ = thresholdMethod.Call(ctx, e.config.PeerClient, nodeName, &announcement{NodeName: e.node.Name, Threshold: threshold})
		}()
	}
	return len(nodeNames)
}

func (e *Executor) serveThreshold(_ context.Context, received *announcement) (*struct{}, error) {
	e.thresholds.record(*received)
	return &struct{}{}, nil
}
