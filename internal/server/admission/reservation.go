package admission

import (
	"context"
	"errors"
)

const (
	// ExemptBytes is the largest reservation that its connection accounts for. Small
	// requests therefore succeed while large ones have exhausted the memory.
	ExemptBytes = 16 << 10
	// maxSmallBytes is the largest reservation in SmallMemory.
	maxSmallBytes = 256 << 10
)

// Reservation is memory that one owner holds. It is not safe for concurrent use.
type Reservation struct {
	client *Client
	// sizeBytes of resource are held. It is 0 for an exempt reservation.
	sizeBytes      int
	resource       Resource
	holdsOverdraft bool
}

// NewReservation returns an empty reservation.
func (c *Client) NewReservation() Reservation {
	return Reservation{client: c}
}

func selectMemory(sizeBytes int) Resource {
	if sizeBytes <= maxSmallBytes {
		return SmallMemory
	}
	return LargeMemory
}

func (r *Reservation) isLarge() bool {
	return r.sizeBytes > 0 && r.resource == LargeMemory
}

func (r *Reservation) getPool(resource Resource) *pool {
	return &r.client.controller.pools[resource]
}

// TryGrow raises the reservation to at least sizeBytes, if that needs no wait.
func (r *Reservation) TryGrow(sizeBytes int) bool {
	switch resource := selectMemory(sizeBytes); {
	case sizeBytes <= max(r.sizeBytes, ExemptBytes):
	case r.holdsOverdraft:
		r.getPool(LargeMemory).adjustUsage(sizeBytes - r.sizeBytes)
		r.sizeBytes = sizeBytes
	case r.isLarge() || r.sizeBytes > 0 && resource == SmallMemory:
		if !r.getPool(r.resource).tryExtend(sizeBytes-r.sizeBytes, r.sizeBytes) {
			return false
		}
		r.sizeBytes = sizeBytes
	case r.getPool(resource).tryAcquire(sizeBytes):
		r.replaceHolding(resource, sizeBytes)
	default:
		return false
	}
	return true
}

// Grow raises the reservation to at least sizeBytes. It fails with cluster.ErrOverloaded.
//
// Holders of LargeMemory that all waited for more of it would never finish. They
// wait for the Overdraft instead, whose holder never waits for memory.
func (r *Reservation) Grow(ctx context.Context, sizeBytes int) error {
	if r.TryGrow(sizeBytes) {
		return nil
	}
	if !r.isLarge() {
		resource := LargeMemory
		if r.sizeBytes == 0 {
			resource = selectMemory(sizeBytes)
		}
		err := r.client.Acquire(ctx, resource, sizeBytes)
		if err == nil {
			r.replaceHolding(resource, sizeBytes)
		}
		return err
	}
	err := r.client.waitForResource(ctx, Overdraft, 1, 1, func() bool { return r.TryGrow(sizeBytes) })
	if errors.Is(err, errWaitEnded) {
		return nil
	}
	if r.holdsOverdraft = err == nil; r.holdsOverdraft {
		r.TryGrow(sizeBytes)
	}
	return err
}

// replaceHolding releases what r holds, in exchange for sizeBytes that the caller has acquired.
func (r *Reservation) replaceHolding(resource Resource, sizeBytes int) {
	if r.sizeBytes > 0 {
		r.client.Release(r.resource, r.sizeBytes)
	} else {
		r.client.controller.countReservation(r.client, 1)
	}
	r.resource, r.sizeBytes = resource, sizeBytes
}

// Resize sets the reservation without checking a limit. It is for shrinking, and for
// a bounded amount that is already allocated.
func (r *Reservation) Resize(sizeBytes int) {
	switch resource := selectMemory(sizeBytes); {
	case sizeBytes <= ExemptBytes && r.sizeBytes == 0:
		return
	case sizeBytes <= ExemptBytes:
		r.replaceHolding(resource, 0)
		r.client.controller.countReservation(r.client, -1)
	case r.isLarge() || r.sizeBytes > 0 && resource == SmallMemory:
		r.getPool(r.resource).adjustUsage(sizeBytes - r.sizeBytes)
		r.sizeBytes = sizeBytes
	default:
		r.getPool(resource).adjustUsage(sizeBytes)
		r.replaceHolding(resource, sizeBytes)
	}
	if r.holdsOverdraft && (r.sizeBytes == 0 || r.getPool(LargeMemory).tryExtend(0, 0)) {
		r.holdsOverdraft = false
		r.client.Release(Overdraft, 1)
	}
}

// Release empties the reservation.
func (r *Reservation) Release() {
	r.Resize(0)
}

// IsContended reports whether r holds a kind of memory that is exhausted.
func (r *Reservation) IsContended() bool {
	used, waiterCount := r.getPool(r.resource).getUsage()
	return r.sizeBytes > 0 && (waiterCount > 0 || used >= r.getPool(r.resource).capacity)
}
