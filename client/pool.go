package client

import (
	"slices"
	"sync"
	"time"
)

const (
	// retainedEndpointCount covers the preferred endpoint, its standby, and the
	// standby's own standby while the preferred endpoint is penalized.
	retainedEndpointCount = 3
	// spareIdleTimeout closes every idle connection but the newest one to each
	// of the retainedEndpointCount most recently used endpoints.
	spareIdleTimeout = 500 * time.Millisecond
)

// connectionPool holds a client's idle connections.
type connectionPool struct {
	mutex          sync.Mutex
	idle           []*connection // most recently used last
	sweepScheduled bool
	closed         bool
}

// takeConnection removes and returns an idle connection to target, or nil.
func (p *connectionPool) takeConnection(target *endpoint) *connection {
	for {
		idle := p.removeNewestConnection(target)
		if idle == nil || idle.isCertificateAccepted() {
			return idle
		}
		idle.closeSocket()
	}
}

func (p *connectionPool) removeNewestConnection(target *endpoint) *connection {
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
		idle.closeSocket()
		return
	}
	idle.lastUsed = now
	p.idle = append(p.idle, idle)
	p.scheduleSweepLocked()
}

// hasConnection reports whether an idle connection to target was used after minLastUsed.
func (p *connectionPool) hasConnection(target *endpoint, minLastUsed time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(p.idle, func(idle *connection) bool {
		return idle.endpoint == target && idle.lastUsed.After(minLastUsed)
	})
}

// findRetainedLocked returns the idle connections that spareIdleTimeout exempts, and then nils.
func (p *connectionPool) findRetainedLocked() (retained [retainedEndpointCount]*connection, retainedCount int) {
	for _, idle := range slices.Backward(p.idle) {
		if retainedCount == len(retained) {
			break
		}
		if !slices.ContainsFunc(retained[:retainedCount], func(other *connection) bool { return other.endpoint == idle.endpoint }) {
			retained[retainedCount] = idle
			retainedCount++
		}
	}
	return retained, retainedCount
}

func (p *connectionPool) scheduleSweepLocked() {
	if p.sweepScheduled {
		return
	}
	if _, retainedCount := p.findRetainedLocked(); len(p.idle) > retainedCount {
		p.sweepScheduled = true
		time.AfterFunc(spareIdleTimeout, p.closeSpareConnections)
	}
}

func (p *connectionPool) closeSpareConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sweepScheduled = false
	retained, _ := p.findRetainedLocked()
	p.closeMatchingLocked(func(idle *connection) bool {
		return !slices.Contains(retained[:], idle) && time.Since(idle.lastUsed) >= spareIdleTimeout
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
		idle.closeSocket()
		return true
	})
}

func (p *connectionPool) closePool() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closed = true
	p.closeMatchingLocked(func(*connection) bool { return true })
}
