package diskread

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/base/unfair"
)

const (
	// queueDepth fills the queue of an SSD. The host's limit, fs.aio-max-nr, is 65,536 by default.
	queueDepth = 256
	// A task takes this many completions at once. If there are more, it wakes the next task.
	completionChunkLength = 16
	// completionTaskCount bounds the processors that verify and decompress blocks during a backlog.
	completionTaskCount = 4

	// These constants and the two types below are those of linux/aio_abi.h.
	commandRead   = 0
	flagUseSignal = 1
)

type request struct {
	data                       uint64
	_                          [2]uint32
	command                    uint16
	_                          int16
	descriptor                 uint32
	address, sizeBytes, offset uint64
	_                          uint64
	flags, signalDescriptor    uint32
}

type completion struct {
	data, _   uint64
	result, _ int64
}

// queue is the one asynchronous I/O context of the process.
type queue struct {
	context          uintptr
	signalDescriptor int
	tasks            [completionTaskCount]*reactor.Task

	mutex unfair.Mutex
	// slots keeps the buffers that the kernel writes to reachable. A request's data is its index.
	slots     [queueDepth]*read
	freeSlots []uint64
	// backlog waits for a free slot. Its callers bound it.
	backlog []*read
}

// getQueue returns nil if the kernel, a sandbox or a limit refuses asynchronous I/O.
var getQueue = sync.OnceValue(func() *queue {
	q := &queue{}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, queueDepth, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil
	}
	for slot := range uint64(queueDepth) {
		q.freeSlots = append(q.freeSlots, slot)
	}
	for index := range q.tasks {
		q.tasks[index] = reactor.NewTask(reactor.Elevated, func(task *reactor.Task) { q.serveCompletions(task, index) })
	}
	var err error
	if q.signalDescriptor, err = reactor.OpenSignal(q.tasks[0]); err != nil {
		return nil
	}
	return q
})

func submitReads(reads []*read) {
	q := getQueue()
	q.mutex.Lock()
	q.backlog = append(q.backlog, reads...)
	q.mutex.Unlock()
	q.submitBacklog()
}

// takeRequests gives slots to the oldest reads of the backlog, and appends their requests up to the capacity of requests.
func (q *queue) takeRequests(requests []*request) []*request {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := min(len(q.backlog), len(q.freeSlots), cap(requests))
	for _, next := range q.backlog[:count] {
		slot := q.freeSlots[len(q.freeSlots)-1]
		q.slots[slot], q.freeSlots = next, q.freeSlots[:len(q.freeSlots)-1]
		next.request = request{
			data: slot, command: commandRead, descriptor: uint32(next.file.directDescriptor), flags: flagUseSignal, signalDescriptor: uint32(q.signalDescriptor),
			address: uint64(uintptr(unsafe.Pointer(&next.buffer[0]))), sizeBytes: uint64(len(next.buffer)), offset: uint64(next.offset),
		}
		requests = append(requests, &next.request)
	}
	if clear(q.backlog[:count]); count == len(q.backlog) {
		q.backlog = q.backlog[:0]
	} else {
		q.backlog = q.backlog[count:]
	}
	return requests
}

func (q *queue) releaseSlot(slot uint64) *read {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	released := q.slots[slot]
	q.slots[slot], q.freeSlots = nil, append(q.freeSlots, slot)
	return released
}

func (q *queue) submitBacklog() {
	var buffer [32]*request
	for requests := q.takeRequests(buffer[:0]); len(requests) > 0; requests = q.takeRequests(buffer[:0]) {
		for len(requests) > 0 {
			// The call blocks if the file system has to read its own metadata, so the runtime tracks it.
			count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(requests)), uintptr(unsafe.Pointer(&requests[0])))
			if errno != 0 || count == 0 {
				count = 1
				q.releaseSlot(requests[0].data).finishRead(0)
			}
			requests = requests[count:]
		}
	}
}

// serveCompletions is the body of tasks[index]. It never returns.
func (q *queue) serveCompletions(task *reactor.Task, index int) {
	var completions [completionChunkLength]completion
	for ; ; task.Suspend() {
		var timeout unix.Timespec
		count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, completionChunkLength, uintptr(unsafe.Pointer(&completions)), uintptr(unsafe.Pointer(&timeout)), 0)
		if errno == unix.EINTR {
			task.Wake()
		}
		if errno != 0 || count == 0 {
			continue
		}
		if count == completionChunkLength {
			q.tasks[(index+1)%completionTaskCount].Wake()
		}
		for _, completed := range completions[:count] {
			q.releaseSlot(completed.data).finishRead(int(max(completed.result, 0)))
		}
		q.submitBacklog()
	}
}
