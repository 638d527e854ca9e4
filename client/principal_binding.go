package client

import (
	"context"
	"hash/crc32"
	"sync"
	"time"
)

// principalBindings selects the principal of each write. The zero value is ready for use.
//
// Invariant: a request ID that may have been submitted under one name is never sent under another.
// The name therefore changes only while no write is active, and each former name keeps its request IDs.
type principalBindings struct {
	mutex sync.Mutex
	// former is immutable apart from appends. The first element that contains a request ID names its principal.
	former  []principalBinding
	current principalBinding
	// isKnown is false while the next write has to ask for the name.
	isKnown     bool
	activeCount int
	// changed is nil unless nextName awaits the end of the active writes. It is closed when nextName is current.
	changed  chan struct{}
	nextName string
}

// principalBinding covers every request ID that may have been submitted under name.
type principalBinding struct {
	name string
	// maxNumbers has the highest request number of each of the first maxBoundClientIDs client IDs.
	maxNumbers map[string]uint64
	// overflowNumbers has it for each hash of a further client ID, which bounds the size. A collision can only refuse a write.
	overflowNumbers map[uint16]uint64
}

const maxBoundClientIDs = 1 << 16

func (b *principalBinding) containsID(id RequestID) bool {
	if maxNumber, isExact := b.maxNumbers[id.ClientID]; isExact {
		return id.Number <= maxNumber
	}
	return id.Number <= b.overflowNumbers[hashClientID(id.ClientID)]
}

func (b *principalBinding) addID(id RequestID) {
	if b.maxNumbers == nil {
		b.maxNumbers, b.overflowNumbers = map[string]uint64{}, map[uint16]uint64{}
	}
	if maxNumber, isExact := b.maxNumbers[id.ClientID]; isExact || len(b.maxNumbers) < maxBoundClientIDs {
		b.maxNumbers[id.ClientID] = max(maxNumber, id.Number)
	} else {
		hash := hashClientID(id.ClientID)
		b.overflowNumbers[hash] = max(b.overflowNumbers[hash], id.Number)
	}
}

func hashClientID(clientID string) uint16 {
	return uint16(crc32.ChecksumIEEE([]byte(clientID))) //nolint:gosec // The truncation is intended.
}

func (p *principalBindings) needsName() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.isKnown
}

// invalidateName makes the next write ask for the name.
func (p *principalBindings) invalidateName() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isKnown = false
}

// setName makes name the principal of the request IDs that are not yet bound.
func (p *principalBindings) setName(name string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isKnown = true
	switch {
	case p.current.name == "": // The writes so far had no name, so the first one inherits their IDs.
		p.current.name = name
	case name != "" && name != p.current.name:
		if p.nextName = name; p.changed == nil {
			p.changed = make(chan struct{})
		}
		p.applyChangeLocked()
	}
}

func (p *principalBindings) applyChangeLocked() {
	if p.changed != nil && p.activeCount == 0 {
		p.former, p.current = append(p.former, p.current), principalBinding{name: p.nextName}
		close(p.changed)
		p.changed = nil
	}
}

// beginWrite returns the name for all of requestIDs, which must be requiredName unless that is empty. After a success, the caller must call endWrite.
func (p *principalBindings) beginWrite(ctx context.Context, deadline time.Time, requestIDs []RequestID, requiredName string) (string, *Error) {
	p.mutex.Lock()
	for p.changed != nil {
		changed := p.changed
		p.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return "", newContextError(ctx.Err(), nil)
		case <-time.After(time.Until(deadline)):
			return "", newContextError(context.DeadlineExceeded, nil)
		}
		p.mutex.Lock()
	}
	defer p.mutex.Unlock()
	for _, id := range requestIDs {
		if name := p.findNameLocked(id); requiredName == "" {
			requiredName = name
		} else if name != requiredName {
			return "", newError(ErrUnauthenticated, "request_number=%d of client_id=%q is bound to principal %q, but its batch to principal %q", id.Number, id.ClientID, name, requiredName)
		}
	}
	p.activeCount++
	return requiredName, nil
}

func (p *principalBindings) findNameLocked(id RequestID) string {
	for _, binding := range p.former {
		if binding.containsID(id) {
			return binding.name
		}
	}
	return p.current.name
}

// endWrite binds requestIDs if maybeSubmitted is set. That has no effect on an ID of a former name.
func (p *principalBindings) endWrite(requestIDs []RequestID, maybeSubmitted bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if maybeSubmitted {
		for _, id := range requestIDs {
			p.current.addID(id)
		}
	}
	p.activeCount--
	p.applyChangeLocked()
}
