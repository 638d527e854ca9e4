package diskemulator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sort"
	"time"

	"golang.org/x/sys/unix"
)

// The opcodes, flags and layouts are those of linux/fuse.h, version 7.31.
const (
	opcodeForget      = 2
	opcodeGetattr     = 3
	opcodeOpen        = 14
	opcodeRead        = 15
	opcodeWrite       = 16
	opcodeRelease     = 18
	opcodeInit        = 26
	opcodeInterrupt   = 36
	opcodeBatchForget = 42

	initBigWrites, initAsyncDirectIO, initMaxPages = 1 << 5, 1 << 15, 1 << 22
	openDirectIO                                   = 1 << 0

	requestHeaderBytes, replyHeaderBytes, writeArgumentBytes = 40, 16, 40

	maxRequestBytes = 1 << 20
	// maxPendingCount exceeds what a loop device submits at once.
	maxPendingCount = 4096
)

// minSleepDuration is about what a wake-up takes, so a reply that is due sooner is sent at once.
const minSleepDuration = 20 * time.Microsecond

var byteOrder = binary.NativeEndian

// pendingRequest is a read or a write whose reply waits for completionTime.
type pendingRequest struct {
	completionTime time.Duration
	id             uint64
	operation      Operation
	offset         int64
	sizeBytes      int
}

// fileServer serves a FUSE file system whose root is one regular file. The FUSE libraries for Go block a
// goroutine per request, and Go's timers are too coarse for a disk, so one thread does all of the work.
type fileServer struct {
	descriptor int
	sizeBytes  int64
	memory     *sparseMemory
	model      *delayModel
	// pending is in the order of completion.
	pending []pendingRequest

	replyHeader [replyHeaderBytes]byte
	writeReply  [8]byte
	parts       [][]byte
}

// serveRequests returns nil once the file system is unmounted and its file is closed.
func (s *fileServer) serveRequests() error {
	runtime.LockOSThread()
	err := errors.Join(unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0), unix.SetNonblock(s.descriptor, true))
	buffer := make([]byte, maxRequestBytes+ProbeBytes)
	for err == nil || errors.Is(err, unix.EINTR) || errors.Is(err, unix.ENOENT) { // ENOENT is a request that was aborted.
		if len(s.pending) > 0 && s.pending[0].completionTime <= readClock()+minSleepDuration {
			err = s.completeFirstRequest()
			continue
		}
		var sizeBytes int
		if sizeBytes, err = unix.Read(s.descriptor, buffer); err == nil {
			err = s.handleRequest(buffer[:sizeBytes])
		} else if errors.Is(err, unix.EAGAIN) {
			err = s.waitForWork()
		}
	}
	// ECONNABORTED is the same event during the read of a request.
	if errors.Is(err, unix.ENODEV) || errors.Is(err, unix.ECONNABORTED) {
		return nil
	}
	return fmt.Errorf("serve /dev/fuse: %w", err)
}

func (s *fileServer) waitForWork() error {
	var timeout *unix.Timespec
	if len(s.pending) > 0 {
		timeout = new(unix.NsecToTimespec(int64(max(s.pending[0].completionTime-minSleepDuration-readClock(), 0))))
	}
	_, err := unix.Ppoll([]unix.PollFd{{Fd: int32(s.descriptor), Events: unix.POLLIN}}, timeout, nil)
	return err
}

// handleRequest trusts the layout of request, which comes from the kernel.
func (s *fileServer) handleRequest(request []byte) error {
	opcode, id, arguments := byteOrder.Uint32(request[4:]), byteOrder.Uint64(request[8:]), request[requestHeaderBytes:]
	switch opcode {
	case opcodeRead, opcodeWrite:
		next := pendingRequest{id: id, offset: int64(byteOrder.Uint64(arguments[8:])), sizeBytes: int(byteOrder.Uint32(arguments[16:]))}
		if next.offset > s.sizeBytes-int64(next.sizeBytes) {
			return s.sendReply(id, unix.EIO)
		}
		arrivalTime := readClock()
		if opcode == opcodeWrite {
			next.operation = OperationWrite
			s.memory.writeContent(next.offset, arguments[writeArgumentBytes:])
		}
		next.completionTime = s.model.scheduleRequest(next.operation, next.sizeBytes, arrivalTime)
		index := sort.Search(len(s.pending), func(index int) bool { return s.pending[index].completionTime > next.completionTime })
		s.pending = slices.Insert(s.pending, index, next)
		return nil
	case opcodeInit:
		return s.sendReply(id, 0, encodeInitReply())
	case opcodeGetattr:
		return s.sendReply(id, 0, encodeAttributeReply(s.sizeBytes))
	case opcodeOpen:
		reply := make([]byte, 16)
		byteOrder.PutUint32(reply[8:], openDirectIO)
		return s.sendReply(id, 0, reply)
	case opcodeRelease:
		return s.sendReply(id, 0)
	case opcodeForget, opcodeBatchForget, opcodeInterrupt:
		return nil
	default:
		// That includes a flush, which the kernel then completes by itself. A loop device submits
		// nothing else during a flush, so the delay of a write includes that of its flush instead.
		return s.sendReply(id, unix.ENOSYS)
	}
}

func (s *fileServer) completeFirstRequest() error {
	first := s.pending[0]
	s.pending = slices.Delete(s.pending, 0, 1)
	if first.operation == OperationWrite {
		byteOrder.PutUint32(s.writeReply[:], uint32(first.sizeBytes))
		return s.sendReply(first.id, 0, s.writeReply[:])
	}
	var parts [2][]byte
	return s.sendReply(first.id, 0, s.memory.appendSlices(parts[:0], first.offset, first.sizeBytes)...)
}

func (s *fileServer) sendReply(id uint64, errno unix.Errno, body ...[]byte) error {
	sizeBytes := replyHeaderBytes
	for _, part := range body {
		sizeBytes += len(part)
	}
	byteOrder.PutUint32(s.replyHeader[0:], uint32(sizeBytes))
	byteOrder.PutUint32(s.replyHeader[4:], -uint32(errno))
	byteOrder.PutUint64(s.replyHeader[8:], id)
	s.parts = append(append(s.parts[:0], s.replyHeader[:]), body...)
	_, err := unix.Writev(s.descriptor, s.parts)
	return err
}

// encodeInitReply returns a struct fuse_init_out.
func encodeInitReply() []byte {
	reply := make([]byte, 64)
	byteOrder.PutUint32(reply[0:], 7)                                             // major
	byteOrder.PutUint32(reply[4:], 31)                                            // minor
	byteOrder.PutUint32(reply[12:], initBigWrites|initAsyncDirectIO|initMaxPages) // flags
	byteOrder.PutUint16(reply[16:], maxPendingCount)                              // max_background
	byteOrder.PutUint16(reply[18:], maxPendingCount)                              // congestion_threshold
	byteOrder.PutUint32(reply[20:], maxRequestBytes)                              // max_write
	byteOrder.PutUint16(reply[28:], uint16(maxRequestBytes/unix.Getpagesize()))   // max_pages
	return reply
}

// encodeAttributeReply returns a struct fuse_attr_out.
func encodeAttributeReply(sizeBytes int64) []byte {
	reply := make([]byte, 104)
	byteOrder.PutUint64(reply[0:], 1<<30)               // attr_valid, in seconds
	byteOrder.PutUint64(reply[16:], 1)                  // ino
	byteOrder.PutUint64(reply[24:], uint64(sizeBytes))  // size
	byteOrder.PutUint32(reply[76:], unix.S_IFREG|0o600) // mode
	byteOrder.PutUint32(reply[80:], 1)                  // nlink
	return reply
}
