package engine

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/diskread"
	"hubbard.example/ledgerkv/internal/base/host"
)

// maxReadaheadBytes bounds both the memory of an iterator, per run, and the bytes that it reads in vain.
const maxReadaheadBytes = 64 << 10

// stepReadBytes replaces it in a step, which reads far into each run and spends much of its time waiting for that.
const stepReadBytes = 128 << 10

var readaheadBuffers = sync.Pool{New: func() any { return new([stepReadBytes]byte) }}

// tableFile implements objstorage.Readable. The engine caches no data block: the
// kernel's page cache does, and unlike a cache in the process it survives a restart.
type tableFile struct {
	file       vfs.File
	descriptor uintptr
	// direct is nil for a file without a descriptor, whose reads are all ordinary.
	direct    *diskread.File
	fileBytes int64
	id        tableID
	hashTree  hashTree
	// tail is nil unless the end of the file is in memory.
	tail atomic.Pointer[tableTail]
	// retainedReadahead, unless nil, is what the last step has read beyond its end. The next step starts there.
	retainedReadahead atomic.Pointer[readahead]
	// throttle is nil unless reads are paced.
	throttle func(bytes int) error
}

func (f *tableFile) ReadAt(ctx context.Context, buffer []byte, offset int64) error {
	if tail := f.tail.Load(); tail != nil && tail.copyTo(buffer, offset) {
		return nil
	}
	if f.throttle != nil {
		if err := f.throttle(len(buffer)); err != nil {
			return err
		}
	}
	err := f.readFile(ctx, buffer, offset)
	if counter, isCounted := ctx.(interface{ countBytes(int) }); isCounted && err == nil {
		counter.countBytes(len(buffer))
	}
	return err
}

func (f *tableFile) readFile(ctx context.Context, buffer []byte, offset int64) error {
	if f.direct != nil {
		switch reader := ctx.(type) {
		case *ReadBatch:
			return reader.readRange(f, buffer, offset)
		case finalRead:
			if host.ReadWithoutCaching(f.descriptor, buffer, offset) {
				return nil
			}
		}
	}
	return f.readBlocking(buffer, offset)
}

func (f *tableFile) readBlocking(buffer []byte, offset int64) error {
	if count, err := f.file.ReadAt(buffer, offset); count < len(buffer) {
		return err
	}
	return nil
}

func (f *tableFile) Close() error {
	if f.direct != nil {
		f.direct.Close()
	}
	return f.file.Close()
}

func (f *tableFile) Size() int64 { return f.fileBytes }

func (f *tableFile) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return &readaheadHandle{file: f}
}

// fileRegion is a copy of a file's bytes from offset on.
type fileRegion struct {
	offset  int64
	content []byte
}

// getSlice returns nil unless the region holds all of part.
func (r *fileRegion) getSlice(part location) []byte {
	start := part.Offset - r.offset
	if start < 0 || part.SizeBytes < 0 || start > int64(len(r.content))-part.SizeBytes {
		return nil
	}
	return r.content[start : start+part.SizeBytes]
}

// copyTo fills buffer if the region holds all of it.
func (r *fileRegion) copyTo(buffer []byte, offset int64) bool {
	return copy(buffer, r.getSlice(location{offset, int64(len(buffer))})) == len(buffer)
}

// readahead is a pooled buffer, and the bytes of a file that it holds. Like any read, they are unverified.
type readahead struct {
	buffer   *[stepReadBytes]byte
	buffered fileRegion
}

// readaheadHandle reads ahead by as much as its iterator has read consecutively.
type readaheadHandle struct {
	file                         *tableFile
	nextOffset, consecutiveBytes int64
	readahead
}

func (h *readaheadHandle) ReadAt(ctx context.Context, buffer []byte, offset int64) error {
	// A paged table has less than a page of padding between consecutive blocks.
	if offset < h.nextOffset || offset >= h.nextOffset+pageBytes {
		h.consecutiveBytes = 0
	}
	h.nextOffset, h.consecutiveBytes = offset+int64(len(buffer)), h.consecutiveBytes+int64(len(buffer))
	if tail := h.file.tail.Load(); h.buffered.copyTo(buffer, offset) || tail != nil && tail.copyTo(buffer, offset) {
		return nil
	}
	readBytes := min(h.consecutiveBytes, maxReadaheadBytes, h.file.fileBytes-offset)
	if _, isFinal := ctx.(finalRead); isFinal {
		if h.resumeReadahead(buffer, offset) {
			return nil
		}
		readBytes = min(stepReadBytes, h.file.fileBytes-offset)
	}
	if readBytes <= int64(len(buffer)) {
		return h.file.ReadAt(ctx, buffer, offset)
	}
	if h.buffer == nil {
		h.buffer = readaheadBuffers.Get().(*[stepReadBytes]byte)
	}
	h.buffered = fileRegion{}
	if err := h.file.ReadAt(ctx, h.buffer[:readBytes], offset); err != nil {
		return err
	}
	h.buffered = fileRegion{offset, h.buffer[:readBytes]}
	copy(buffer, h.buffer[:])
	return nil
}

// retainReadahead passes the buffer to the next step. That step would otherwise start with one unpaced
// read of each run, of which half repeats bytes that h has read.
func (h *readaheadHandle) retainReadahead() {
	if h.buffer != nil {
		h.file.retainedReadahead.Store(new(h.readahead))
		h.readahead = readahead{}
	}
}

// resumeReadahead takes over the retained readahead of the file, and reports whether that has filled buffer.
func (h *readaheadHandle) resumeReadahead(buffer []byte, offset int64) bool {
	retained := h.file.retainedReadahead.Load()
	// The offsets are immutable, but only the handle that wins the swap may read the content.
	if h.buffer != nil || retained == nil || retained.buffered.getSlice(location{offset, int64(len(buffer))}) == nil || !h.file.retainedReadahead.CompareAndSwap(retained, nil) {
		return false
	}
	h.readahead = *retained
	return h.buffered.copyTo(buffer, offset)
}

func (h *readaheadHandle) Close() error {
	if h.buffer != nil {
		readaheadBuffers.Put(h.buffer)
		h.buffer, h.buffered = nil, fileRegion{}
	}
	return nil
}

func (*readaheadHandle) SetupForCompaction()                          {}
func (*readaheadHandle) RecordCacheHit(context.Context, int64, int64) {}
