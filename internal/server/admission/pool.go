package admission

import (
	"cmp"

	"hubbard.example/ledgerkv/internal/base/unfair"
)

// pool is a weighted semaphore that is fair between principals, and then between the connections of each.
//
// Invariant: nothing is granted ahead of the first waiter. An amount above the
// capacity is granted when nothing else is in use.
type pool struct {
	capacity int
	// maxWeight, unless 0, bounds the weight among the waiters of one principal. Heavier ones are served in
	// order of arrival, since the heaviest would otherwise wait for several rounds of all the others.
	maxWeight int
	// mayOvershoot grants any amount while some capacity is free, so that a large one need not wait for all holders.
	mayOvershoot bool

	mutex       unfair.Mutex
	used        int
	waiterCount int
	order       fairQueue[*principalQueue]
	// principals has those with a waiter.
	principals map[string]*principalQueue
}

type principalQueue struct {
	name    string
	entry   *queueEntry[*principalQueue]
	waiters fairQueue[*waiter]
}

type waiter struct {
	amount, weight int
	principal      *principalQueue
	// entry is nil once the amount is granted.
	entry   *queueEntry[*waiter]
	granted chan struct{}
}

// tryAcquire takes amount if that needs no wait.
func (p *pool) tryAcquire(amount int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.waiterCount == 0 && p.takeLocked(amount, 0)
}

// tryExtend adds amount to heldAmount. It passes the waiters, who need the holder to finish.
func (p *pool) tryExtend(amount, heldAmount int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.takeLocked(amount, heldAmount)
}

func (p *pool) takeLocked(amount, heldAmount int) bool {
	if p.used > heldAmount && p.used+amount > p.capacity && (!p.mayOvershoot || p.used >= p.capacity) {
		return false
	}
	p.used += amount
	return true
}

// adjustUsage adds delta without checking the capacity. A negative delta releases.
func (p *pool) adjustUsage(delta int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.used += delta
	p.grantWaitersLocked()
}

func (p *pool) addWaiter(principalName string, amount, weight int) *waiter {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	principal := p.principals[principalName]
	if principal == nil {
		principal = &principalQueue{name: principalName}
		principal.entry = p.order.pushItem(principal, weight)
		p.principals[principalName] = principal
	}
	added := &waiter{amount: amount, weight: weight, principal: principal, granted: make(chan struct{})}
	added.entry = principal.waiters.pushItem(added, min(weight, cmp.Or(p.maxWeight, weight)))
	p.waiterCount++
	p.grantWaitersLocked()
	return added
}

// abandonWaiter ends a wait, and returns the amount if it was granted meanwhile.
func (p *pool) abandonWaiter(w *waiter) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if w.entry == nil {
		p.used -= w.amount
	} else {
		p.removeWaiterLocked(w, false)
	}
	p.grantWaitersLocked()
}

func (p *pool) grantWaitersLocked() {
	for p.waiterCount > 0 {
		first := p.order.getFirstItem().waiters.getFirstItem()
		if !p.takeLocked(first.amount, 0) {
			return
		}
		p.removeWaiterLocked(first, true)
		close(first.granted)
	}
}

func (p *pool) removeWaiterLocked(w *waiter, isServed bool) {
	principal := w.principal
	principal.waiters.removeEntry(w.entry, isServed)
	w.entry = nil
	p.waiterCount--
	switch {
	case principal.waiters.isEmpty():
		p.order.removeEntry(principal.entry, isServed)
		delete(p.principals, principal.name)
	case isServed:
		p.order.removeEntry(principal.entry, true)
		principal.entry = p.order.pushItem(principal, w.weight)
	}
}

func (p *pool) getUsage() (used, waiterCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.used, p.waiterCount
}

func (p *pool) countWaiters(principalName string) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if principal := p.principals[principalName]; principal != nil {
		return len(principal.waiters.entries)
	}
	return 0
}
