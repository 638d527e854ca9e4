package stage

import (
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/base/unfair"
)

// Queue passes items between goroutines in groups: the consumer takes
// everything that accumulated while it was busy.
type Queue[Item any] struct {
	mutex unfair.Mutex
	items []Item
}

// Push appends item and reports whether the queue was empty, in which case the
// caller must arrange a call of Drain.
func (q *Queue[Item]) Push(item Item) (wasEmpty bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = append(q.items, item)
	return len(q.items) == 1
}

// Drain returns all items. It reuses previous, the result of the last Drain.
func (q *Queue[Item]) Drain(previous []Item) []Item {
	clear(previous)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = previous[:0]
	return items
}

// Mailbox is a Queue whose consumer is a reactor.Task, or waits on a channel.
type Mailbox[Item any] struct {
	Queue[Item]
	// Signal receives a value whenever the queue stops being empty.
	Signal chan struct{}
	// Task, unless nil, is then woken too.
	Task atomic.Pointer[reactor.Task]
}

// NewMailbox returns an empty Mailbox.
func NewMailbox[Item any]() *Mailbox[Item] {
	return &Mailbox[Item]{Signal: make(chan struct{}, 1)}
}

// Post appends item and wakes the consumer.
func (m *Mailbox[Item]) Post(item Item) {
	if !m.Push(item) {
		return
	}
	select {
	case m.Signal <- struct{}{}:
	default:
	}
	if task := m.Task.Load(); task != nil {
		task.Wake()
	}
}
