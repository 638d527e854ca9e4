//go:build !linux

package reactor

import (
	"errors"
	"syscall"
	"time"
)

// poller needs Linux. Elsewhere openPoller returns nil, and each socket stays in the runtime's poller.
type poller struct{}

type eventBuffer struct{}

func (*eventBuffer) isEmpty() bool { return true }

func openPoller() *poller { return nil }

func (*poller) waitForEvents(*eventBuffer, time.Duration) {}

func (*poller) interruptWait() {}

func (*poller) parkUntilReady() {}

func (*poller) readEvents(*eventBuffer) {}

func (*poller) dispatchEvents(*eventBuffer) bool { return false }

func (*poller) addSocket(*Socket, uintptr) (registration, error) {
	return registration{}, errors.ErrUnsupported
}

func (*poller) removeDescriptor(registration) error { return errors.ErrUnsupported }

func receiveBytes(int, []byte) (int, syscall.Errno) { return 0, syscall.ENOSYS }

func sendBytes(int, []byte) (int, syscall.Errno) { return 0, syscall.ENOSYS }

func (*poller) addTimer(*Alarm) (registration, error) { return registration{}, errors.ErrUnsupported }

func setTimer(int, time.Duration) {}
