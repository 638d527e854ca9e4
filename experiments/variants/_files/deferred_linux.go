package reactor

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const clientPollInterval = 600 * time.Microsecond

// getClientInstance returns an epoll instance whose events wake no thread. A task polls it instead.
var getClientInstance = sync.OnceValue(func() int {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		panic(err)
	}
	NewTask(Urgent, func(task *Task) {
		events := make([]unix.EpollEvent, 1024)
		for alarm := NewAlarm(task); ; task.Suspend() {
			alarm.SetDelay(clientPollInterval)
			task.reactor.poller.notifyHandlers(events[:pollEvents(descriptor, events)])
		}
	}).Wake()
	return descriptor
})

// selectInstance recognizes a client's socket by its onPeerClose.
func (p *poller) selectInstance(handler eventHandler) int {
	if socket, isSocket := handler.(*Socket); isSocket && socket.onPeerClose != nil {
		return openClientInstance()
	}
	return p.descriptor
}

// openClientInstance breaks the initialization cycle of getClientInstance.
var openClientInstance func() int

func init() { openClientInstance = getClientInstance }
