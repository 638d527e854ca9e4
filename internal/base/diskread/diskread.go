// Package diskread reads small parts of immutable files without a thread that waits for the disk.
//
// File.IsCached tells whether an ordinary read would wait. If so, a Batch reads around the page cache, with
// O_DIRECT and the kernel's native asynchronous I/O, and an eventfd wakes the reactor. Such a
// read evicts no page, and behaves alike on every kernel. journal/decisions/196 has the options.
//
// Invariants:
//  1. A Batch reports no error. Where it cannot supply bytes, for any reason, its caller makes an ordinary blocking read.
//  2. The kernel writes only to the buffers of a Batch whose Start has not called its completion yet.
package diskread

import (
	"sync"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/base/host"
)

const (
	alignmentBytes = host.DirectAlignmentBytes
	// pooledBytes holds any block of up to one page.
	pooledBytes = 2 * alignmentBytes
	// MaxReadBytes bounds the memory of each read of a Batch.
	MaxReadBytes = 64 << 10
)

// read is an aligned range of a file.
type read struct {
	request
	batch  *Batch
	file   *File
	offset int64
	buffer []byte
	// readBytes is 0 until the read has succeeded.
	readBytes int
}

var pooledReads = sync.Pool{New: func() any { return &read{buffer: host.AllocateAligned(pooledBytes)} }}

// Batch holds the ranges that one caller needs. The zero value is empty. It is not safe for
// concurrent use, and no method may be called between Start and its completion.
type Batch struct {
	// reads[startedCount:] wait for Start.
	reads        []*read
	startedCount int
	pendingCount atomic.Int32
	complete     func()
}

// CopyRange fills buffer if the batch has read all of it. isListed reports whether AddRange has covered the range, even if in vain.
func (b *Batch) CopyRange(file *File, buffer []byte, offset int64) (isCopied, isListed bool) {
	for _, listed := range b.reads {
		if start := offset - listed.offset; listed.file == file && start >= 0 && start+int64(len(buffer)) <= int64(len(listed.buffer)) {
			if isCopied = int(start)+len(buffer) <= listed.readBytes; isCopied {
				copy(buffer, listed.buffer[start:])
			}
			return isCopied, true
		}
	}
	return false, false
}

// AddRange lists a range for the next Start. If it cannot be read directly, it is only requested into the page cache.
// The caller keeps file open until the completion.
func (b *Batch) AddRange(file *File, offset int64, sizeBytes int) {
	if sizeBytes > MaxReadBytes || !file.prepareDirectRead(offset, sizeBytes) {
		file.prefetchRange(offset, sizeBytes)
		return
	}
	skippedBytes := int(offset % alignmentBytes)
	alignedBytes := (skippedBytes + sizeBytes + alignmentBytes - 1) / alignmentBytes * alignmentBytes
	var added *read
	if alignedBytes <= pooledBytes {
		added = pooledReads.Get().(*read)
	} else {
		added = &read{buffer: host.AllocateAligned(alignedBytes)}
	}
	added.batch, added.file, added.offset, added.buffer, added.readBytes = b, file, offset-int64(skippedBytes), added.buffer[:alignedBytes], 0
	b.reads = append(b.reads, added)
}

// Start reads the ranges that were added since its last call, and returns false if there are none. Otherwise
// it calls complete once they have ended: in a task of the reactor, or before it returns. complete must not block.
func (b *Batch) Start(complete func()) bool {
	started := b.reads[b.startedCount:]
	if len(started) == 0 {
		return false
	}
	b.startedCount, b.complete = len(b.reads), complete
	b.pendingCount.Store(int32(len(started)))
	submitReads(started)
	return true
}

func (r *read) finishRead(readBytes int) {
	if r.readBytes = readBytes; r.batch.pendingCount.Add(-1) == 0 {
		r.batch.complete()
	}
}

// Reset empties the batch.
func (b *Batch) Reset() {
	for _, listed := range b.reads {
		if listed.batch, listed.file = nil, nil; cap(listed.buffer) == pooledBytes {
			pooledReads.Put(listed)
		}
	}
	clear(b.reads)
	b.reads, b.startedCount, b.complete = b.reads[:0], 0, nil
}
