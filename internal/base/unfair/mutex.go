// Package unfair provides a mutex for the brief critical sections that every request enters.
//
// Once a waiter has waited for 1 ms, sync.Mutex passes the lock from waiter to waiter, and each must be scheduled before the
// next can have it. One preempted holder thus starts a lock convoy, which lasts while requests arrive faster than the
// scheduler serves them. The reactor replaces each blocked worker, so hundreds can join. See journal/decisions/540.
package unfair

import "sync/atomic"

// spinCount takes a few microseconds, which is much less than parking a goroutine does.
const spinCount = 2000

// Mutex is never held by a goroutine that has yet to return from a wait. It guarantees no order, so it
// suits only a lock that is free most of the time. The zero value is unlocked.
type Mutex struct {
	isLocked atomic.Bool
	// released, unless nil, is closed by the next Unlock.
	released atomic.Pointer[chan struct{}]
}

// TryLock reports whether it has locked m.
func (m *Mutex) TryLock() bool {
	return !m.isLocked.Load() && m.isLocked.CompareAndSwap(false, true)
}

// Lock implements sync.Locker.
func (m *Mutex) Lock() {
	if !m.isLocked.CompareAndSwap(false, true) {
		m.waitForLock()
	}
}

func (m *Mutex) waitForLock() {
	for {
		for range spinCount {
			if m.TryLock() {
				return
			}
		}
		released := m.released.Load()
		if released == nil {
			if released = new(make(chan struct{})); !m.released.CompareAndSwap(nil, released) {
				continue
			}
		}
		// If m is still locked, its holder has yet to look for released.
		if m.isLocked.Load() {
			<-*released
		}
	}
}

// Unlock implements sync.Locker. It wakes all waiters, so that none depends on the scheduling of another.
func (m *Mutex) Unlock() {
	if !m.isLocked.Swap(false) {
		panic("unfair: Unlock of an unlocked Mutex")
	}
	if m.released.Load() == nil {
		return
	}
	if released := m.released.Swap(nil); released != nil {
		close(*released)
	}
}
