package reactor

import (
	"errors"

	"golang.org/x/sys/unix"
)

type signalHandler struct{ task *Task }

func (h signalHandler) handleEvent(pollEvent) {
	h.task.Wake()
}

// OpenSignal returns an eventfd that wakes task whenever the kernel adds to it. Nothing needs
// to read the descriptor, and it stays open for the life of the process.
func OpenSignal(task *Task) (descriptor int, err error) {
	poller := task.reactor.poller
	if poller == nil {
		return 0, errors.ErrUnsupported
	}
	if descriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err == nil {
		_, err = poller.addDescriptor(signalHandler{task}, descriptor)
	}
	return descriptor, err
}
