package httpapi

import (
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/server/service"
)

// exemptBytes is the part of each reservation that the budget does not count.
// The connection limit bounds its total. Small requests therefore touch no
// shared counter, and succeed while large ones have exhausted the budget.
const exemptBytes = 4 << 10

// memoryBudget bounds the bytes of all request and response bodies in flight.
type memoryBudget struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// reservation is one owner's share of a memoryBudget. It is not safe for concurrent use.
type reservation struct {
	budget       *memoryBudget
	chargedBytes int64
}

// tryResize sets the reservation to sizeBytes, unless that exceeds the budget.
func (r *reservation) tryResize(sizeBytes int) bool {
	deltaBytes := getChargedBytes(sizeBytes) - r.chargedBytes
	for deltaBytes != 0 {
		usedBytes := r.budget.usedBytes.Load()
		if deltaBytes > 0 && usedBytes+deltaBytes > r.budget.limitBytes {
			return false
		}
		if r.budget.usedBytes.CompareAndSwap(usedBytes, usedBytes+deltaBytes) {
			break
		}
	}
	r.chargedBytes += deltaBytes
	return true
}

// forceResize sets the reservation to sizeBytes without checking the limit. It
// is for shrinking, and for taking over bytes from another reservation.
func (r *reservation) forceResize(sizeBytes int) {
	if deltaBytes := getChargedBytes(sizeBytes) - r.chargedBytes; deltaBytes != 0 {
		r.budget.usedBytes.Add(deltaBytes)
		r.chargedBytes += deltaBytes
	}
}

func (r *reservation) releaseBytes() {
	r.forceResize(0)
}

func getChargedBytes(sizeBytes int) int64 {
	return int64(max(0, sizeBytes-exemptBytes))
}

func (b *memoryBudget) newExhaustedError() *service.Error {
	return service.NewError(service.CodeOverloaded, "the bodies in flight on this node have reached the limit of %d bytes", b.limitBytes)
}
