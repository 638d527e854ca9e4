package reactor

import (
	"sync"
	"sync/atomic"
)

// Completion is an event for which a task or any goroutine can wait.
type Completion struct {
	task      *Task
	isPending atomic.Bool
	// group is used if task is nil.
	group sync.WaitGroup
}

// Start precedes Complete and Wait. task is the caller of Wait, or nil.
func (c *Completion) Start(task *Task) {
	if c.task = task; task == nil {
		c.group.Add(1)
	} else {
		c.isPending.Store(true)
	}
}

// Complete is called once per Start, by any goroutine.
func (c *Completion) Complete() {
	if task := c.task; task == nil {
		c.group.Done()
	} else {
		c.isPending.Store(false)
		task.Wake()
	}
}

// Wait returns after Complete.
func (c *Completion) Wait() {
	for c.group.Wait(); c.isPending.Load(); {
		c.task.Suspend()
	}
}
