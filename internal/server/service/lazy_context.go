package service

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/reactor"
)

// lazyContext is a context with a deadline that allocates nothing and starts no
// timer until Done is called. A commit never calls Done: the loop enforces its deadline.
type lazyContext struct {
	// mutex guards against a derived context that outlives its request.
	mutex    sync.Mutex
	parent   context.Context
	deadline time.Time
	// timed and cancel are nil until Done is called.
	timed  context.Context
	cancel context.CancelFunc
	task   atomic.Pointer[reactor.Task]
}

// SetTask states that only task uses the context.
func (c *lazyContext) SetTask(task *reactor.Task) {
	c.task.Store(task)
}

// GetTask implements reactor.TaskContext.
func (c *lazyContext) GetTask() *reactor.Task {
	return c.task.Load()
}

// resetContext cancels the contexts that were derived from c.
func (c *lazyContext) resetContext(parent context.Context, deadline time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cancel != nil {
		c.cancel()
	}
	c.parent, c.deadline, c.timed, c.cancel = parent, deadline, nil, nil
}

// Deadline implements context.Context.
func (c *lazyContext) Deadline() (time.Time, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.deadline, true
}

// Done implements context.Context. Its caller is about to block.
func (c *lazyContext) Done() <-chan struct{} {
	c.GetTask().Detach()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.timed == nil {
		c.timed, c.cancel = context.WithDeadline(c.parent, c.deadline)
	}
	return c.timed.Done()
}

// Err implements context.Context.
func (c *lazyContext) Err() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.timed != nil:
		return c.timed.Err()
	case time.Until(c.deadline) <= 0:
		return context.DeadlineExceeded
	}
	return c.parent.Err()
}

// Value implements context.Context. Through it, package context attaches a derived context to timed.
func (c *lazyContext) Value(key any) any {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.timed != nil {
		return c.timed.Value(key)
	}
	return c.parent.Value(key)
}
