package reactor

import "time"

// Alarm wakes a task at a time. A timer of the runtime would wake two more threads, and up to 1 ms late.
type Alarm struct {
	task *Task
	// registration is zero if timer is used instead.
	registration registration
	timer        *time.Timer
}

// NewAlarm returns an alarm that is not set. One goroutine at a time may use it.
func NewAlarm(task *Task) *Alarm {
	alarm := &Alarm{task: task}
	if poller := task.reactor.poller; poller != nil {
		alarm.registration, _ = poller.addTimer(alarm)
	}
	return alarm
}

// SetDelay replaces the time of the alarm.
func (a *Alarm) SetDelay(delay time.Duration) {
	switch {
	case a.registration.poller != nil:
		setTimer(a.registration.descriptor, max(delay, 1))
	case a.timer == nil:
		a.timer = time.AfterFunc(delay, a.task.Wake)
	default:
		a.timer.Reset(delay)
	}
}

func (a *Alarm) handleEvent(pollEvent) {
	a.task.Wake()
}

// Close releases the alarm.
func (a *Alarm) Close() {
	if poller := a.registration.poller; poller != nil {
		_ = poller.removeDescriptor(a.registration) // A timer has nothing to flush.
	} else if a.timer != nil {
		a.timer.Stop()
	}
}
