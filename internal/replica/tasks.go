package replica

import (
	"context"
	"errors"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/cores"
)

// taskGroup runs goroutines that end together.
type taskGroup struct {
	ctx    context.Context // It is the lifetime of the group.
	cancel context.CancelFunc

	mutex   sync.Mutex
	running sync.WaitGroup
}

func newTaskGroup(parent context.Context) *taskGroup {
	t := &taskGroup{}
	t.ctx, t.cancel = context.WithCancel(parent)
	return t
}

// enter registers work that stop must wait for. It reports false once the group is stopping.
func (t *taskGroup) enter() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.running.Add(1)
	return true
}

// start runs task in a goroutine, unless the group is stopping.
func (t *taskGroup) start(task func(context.Context)) {
	if t.enter() {
		cores.Go(func() {
			defer t.running.Done()
			task(t.ctx)
		})
	}
}

// run runs task in the caller's goroutine, with a context that also ends with the group.
func (t *taskGroup) run(ctx context.Context, task func(context.Context) error) error {
	if !t.enter() {
		return errStopped
	}
	defer t.running.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)()
	err := task(ctx)
	if errors.Is(err, context.Canceled) && t.ctx.Err() != nil {
		return errStopped
	}
	return err
}

func (t *taskGroup) stop() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.running.Wait()
}
