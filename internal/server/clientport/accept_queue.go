package clientport

import (
	"net"
	"sync"
	"time"
)

// acceptQueue drains the kernel's accept queue, which is FIFO, and orders the connections by queueOrder.
// Once the kernel's delay reached the clients' timeout, each connection would expire there and be dialed again.
type acceptQueue struct {
	overloadDelay time.Duration

	mutex   sync.Mutex
	changed sync.Cond
	order   queueOrder
	pending []pendingConnection // oldest first
	// err ends the queue.
	err error
}

type pendingConnection struct {
	net.Conn
	acceptedAt time.Time
}

// startAcceptQueue calls accept until that fails. It holds at most getCapacity connections, but at least one.
func startAcceptQueue(accept func() (net.Conn, error), getCapacity func() int, overloadDelay time.Duration) *acceptQueue {
	q := &acceptQueue{overloadDelay: overloadDelay}
	q.changed.L = &q.mutex
	go func() {
		for isOpen := true; isOpen; {
			connection, err := accept()
			if err != nil {
				q.closeWithError(err)
				return
			}
			isOpen = q.pushConnection(connection, getCapacity())
		}
	}()
	return q
}

// pushConnection returns true once fewer than capacity connections are queued, and false if the queue has ended.
func (q *acceptQueue) pushConnection(connection net.Conn, capacity int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.err != nil {
		connection.Close()
		return false
	}
	q.pending = append(q.pending, pendingConnection{connection, time.Now()})
	q.changed.Broadcast()
	for len(q.pending) >= max(capacity, 1) {
		q.changed.Wait()
	}
	return q.err == nil
}

func (q *acceptQueue) popConnection() (net.Conn, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.pending) == 0 {
		if q.err != nil {
			return nil, q.err
		}
		q.changed.Wait()
	}
	var next pendingConnection
	if last := len(q.pending) - 1; q.order.selectNewest(time.Since(q.pending[0].acceptedAt), q.overloadDelay) {
		next, q.pending = q.pending[last], q.pending[:last]
	} else {
		next, q.pending = q.pending[0], q.pending[1:]
	}
	q.changed.Broadcast()
	return next.Conn, nil
}

// closeWithError closes the queued connections. popConnection returns the first err from then on.
func (q *acceptQueue) closeWithError(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.err != nil {
		return
	}
	for _, connection := range q.pending {
		connection.Close()
	}
	q.pending, q.err = nil, err
	q.changed.Broadcast()
}
