package client

import (
	"slices"
	"sync"
	"time"
)

// spareIdleTimeout closes every idle connection but the most recently used.
const spareIdleTimeout = 500 * time.Millisecond

// connectionPool holds a client's idle connections.
type connectionPool struct {
	mutex          sync.Mutex
	idle           []*connection // most recently used last
	sweepScheduled bool
	closed         bool
}

// takeConnection removes and returns an idle connection to target, or nil.
func (p *connectionPool) takeConnection(target *endpoint) *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, candidate := range slices.Backward(p.idle) {
		if candidate.endpoint == target {
			p.idle = slices.Delete(p.idle, index, index+1)
			return candidate
		}
	}
	return nil
}

// putConnection adds a connection that has no request in flight.
func (p *connectionPool) putConnection(idle *connection, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.closed {
		idle.close()
		return
	}
	idle.lastUsed = now
	p.idle = append(p.idle, idle)
	p.scheduleSweepLocked()
}

func (p *connectionPool) scheduleSweepLocked() {
	if len(p.idle) > 1 && !p.sweepScheduled {
		p.sweepScheduled = true
		time.AfterFunc(spareIdleTimeout, p.closeSpareConnections)
	}
}

func (p *connectionPool) closeSpareConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sweepScheduled = false
	if len(p.idle) == 0 {
		return
	}
	newest := p.idle[len(p.idle)-1]
	p.closeMatchingLocked(func(idle *connection) bool {
		return idle != newest && time.Since(idle.lastUsed) >= spareIdleTimeout
	})
	p.scheduleSweepLocked()
}

// closeConnections closes the idle connections to target.
func (p *connectionPool) closeConnections(target *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closeMatchingLocked(func(idle *connection) bool { return idle.endpoint == target })
}

func (p *connectionPool) closeMatchingLocked(matches func(*connection) bool) {
	p.idle = slices.DeleteFunc(p.idle, func(idle *connection) bool {
		if !matches(idle) {
			return false
		}
		idle.close()
		return true
	})
}

func (p *connectionPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closed = true
	p.closeMatchingLocked(func(*connection) bool { return true })
}

func (p *connectionPool) isClosed() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.closed
}
