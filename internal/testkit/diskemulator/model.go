// Package diskemulator gives each node of a local cluster a disk of its own, although the host has only one.
//
// An emulated disk is a loop device over a FUSE file, which a process serves from memory. It has a real
// file system, so a node needs no hook, and the page cache, O_DIRECT, asynchronous I/O and the kernel's
// counters work as on any disk. journal/decisions/176-a-disk-per-node.md has the alternatives and the errors.
package diskemulator

import (
	"slices"
	"sort"
	"sync"
	"time"
)

// Operation is a kind of request to a disk.
type Operation int64

// The operations. A probe's OperationWrite includes the flush that follows it.
const (
	OperationRead Operation = iota
	OperationWrite
	OperationCount
)

// Sample is one request of a probe. Its times are relative to the Unix epoch.
type Sample struct {
	Operation  Operation
	Start, End time.Duration
}

var clockStart = time.Now()

// readClock is monotonic, and agrees between the processes of a host.
func readClock() time.Duration {
	return time.Duration(clockStart.UnixNano()) + time.Since(clockStart)
}

// Capacity is the throughput of a disk whose queue is never empty. The zero value has no limit.
type Capacity struct {
	RequestsPerSecond   float64 `json:"requests_per_second"`
	ReadBytesPerSecond  float64 `json:"read_bytes_per_second"`
	WriteBytesPerSecond float64 `json:"write_bytes_per_second"`
}

// getServiceTime counts the first ProbeBytes of a request as part of RequestsPerSecond.
func (c Capacity) getServiceTime(operation Operation, sizeBytes int) time.Duration {
	if c == (Capacity{}) {
		return 0
	}
	bytesPerSecond := c.ReadBytesPerSecond
	if operation == OperationWrite {
		bytesPerSecond = c.WriteBytesPerSecond
	}
	return time.Duration((1/c.RequestsPerSecond + float64(max(sizeBytes-ProbeBytes, 0))/bytesPerSecond) * float64(time.Second))
}

// ProbeBytes is the size of a probe's requests.
const ProbeBytes = 4096

// delayModel decides when a request completes: not before a queue of the real disk's capacity has
// served it, and not before a request that reached the real disk replayLag earlier had completed.
// The queue charges a node for its own load, and the replay adds the real disk's stalls.
type delayModel struct {
	capacity  Capacity
	replayLag time.Duration
	// writesPerSync is the number of consecutive writes into which the file system turns one OperationWrite of a probe. 0 stands for 1.
	writesPerSync int
	// queueEnd is when the queue will be empty.
	queueEnd time.Duration

	mutex sync.Mutex
	// traces holds the samples of each operation, in time order and without overlaps.
	traces [OperationCount][]Sample
}

// addSample also discards the samples that no request after now can need.
func (m *delayModel) addSample(sample Sample, now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	trace := m.traces[sample.Operation]
	if expiredCount := countEndedSamples(trace, now-m.replayLag); expiredCount > len(trace)/2 {
		trace = slices.Delete(trace, 0, expiredCount)
	}
	m.traces[sample.Operation] = append(trace, sample)
}

func countEndedSamples(trace []Sample, instant time.Duration) int {
	return sort.Search(len(trace), func(index int) bool { return trace[index].End > instant })
}

// getReplayedDelay returns one request's share of the next sample or, if that is longer, the rest of the one in progress.
// Requests that arrive during a stall therefore complete together at its end, as they do on the real disk.
func (m *delayModel) getReplayedDelay(operation Operation, arrivalTime time.Duration) (delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	trace, instant := m.traces[operation], arrivalTime-m.replayLag
	index := countEndedSamples(trace, instant)
	if index < len(trace) && trace[index].Start < instant {
		delay, index = trace[index].End-instant, index+1
	}
	if index < len(trace) {
		latency := trace[index].End - trace[index].Start
		if operation == OperationWrite {
			latency /= time.Duration(max(m.writesPerSync, 1))
		}
		delay = max(delay, latency)
	}
	return delay
}

// scheduleRequest returns the completion time of a read or a write.
func (m *delayModel) scheduleRequest(operation Operation, sizeBytes int, arrivalTime time.Duration) time.Duration {
	m.queueEnd = max(m.queueEnd, arrivalTime) + m.capacity.getServiceTime(operation, sizeBytes)
	return max(m.queueEnd, arrivalTime+m.getReplayedDelay(operation, arrivalTime))
}
