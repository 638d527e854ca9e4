package reactor

import (
	"os"

	"golang.org/x/sys/unix"
)

// newGoroutineTask returns a task that the runtime schedules. It never has a worker, so Detach and Attach do nothing.
func newGoroutineTask(run func(*Task)) *Task {
	t := &Task{reactor: &reactor{}, done: make(chan struct{}), wakeUps: make(chan struct{}, 1)}
	t.yield = func(struct{}) bool {
		<-t.wakeUps
		return true
	}
	go func() {
		defer close(t.done)
		t.Suspend()
		run(t)
	}()
	return t
}

func (t *Task) wakeGoroutine() {
	select {
	case t.wakeUps <- struct{}{}:
	default:
	}
}

// wakeWhenReadable waits for a timerfd or an eventfd in the runtime's poller. The descriptor is never closed.
func wakeWhenReadable(descriptor int, task *Task) {
	file := os.NewFile(uintptr(descriptor), "events")
	for counter := make([]byte, 8); ; task.Wake() {
		if _, err := file.Read(counter); err != nil {
			return
		}
	}
}

// openGoroutineAlarm keeps the precision of the product's alarm.
func openGoroutineAlarm(task *Task) *Alarm {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return &Alarm{task: task}
	}
	go wakeWhenReadable(descriptor, task)
	return &Alarm{task: task, registration: registration{poller: &poller{}, descriptor: descriptor}}
}

func openGoroutineSignal(task *Task) (descriptor int, err error) {
	if descriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err == nil {
		go wakeWhenReadable(descriptor, task)
	}
	return descriptor, err
}
