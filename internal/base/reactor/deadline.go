package reactor

import (
	"sync"
	"sync/atomic"
	"time"
)

// deadline is that of one direction of a socket. A server moves it several times per
// request, so its timer is reset only by a wait that must end before the timer fires.
// Times are values of readClock, and 0 is none.
type deadline struct {
	expiresAt atomic.Int64
	timerAt   atomic.Int64
	// wake ends the current wait, whose caller then checks the deadline.
	wake func()

	mutex sync.Mutex
	timer *time.Timer
}

func (d *deadline) setTime(expiresAt time.Time) {
	if expiresAt.IsZero() {
		d.expiresAt.Store(0)
	} else {
		d.expiresAt.Store(int64(max(expiresAt.Sub(clockOrigin), 1)))
	}
}

func (d *deadline) isExceeded() bool {
	expiresAt := d.expiresAt.Load()
	return expiresAt != 0 && int64(readClock()) >= expiresAt
}

// armTimer ensures a call of wake at the deadline or earlier.
func (d *deadline) armTimer() {
	if d.isTimerSufficient(d.expiresAt.Load()) {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	expiresAt := d.expiresAt.Load()
	if d.isTimerSufficient(expiresAt) {
		return
	}
	d.timerAt.Store(expiresAt)
	if timeout := time.Duration(expiresAt) - readClock(); d.timer == nil {
		d.timer = time.AfterFunc(timeout, d.handleTimer)
	} else {
		d.timer.Reset(timeout)
	}
}

func (d *deadline) isTimerSufficient(expiresAt int64) bool {
	timerAt := d.timerAt.Load()
	return expiresAt == 0 || timerAt != 0 && timerAt <= expiresAt
}

func (d *deadline) handleTimer() {
	d.timerAt.Store(0)
	d.wake()
}

// stopTimer releases the socket of a timer, and keeps armTimer from starting another.
func (d *deadline) stopTimer() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.timerAt.Store(1); d.timer != nil {
		d.timer.Stop()
	}
}
