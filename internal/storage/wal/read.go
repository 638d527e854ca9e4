package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/model/cluster"
)

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return uint64(l.index.start.Index) + 1, nil
}

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return uint64(l.index.getLastIndex()), nil
}

// Term implements raft.Storage. It never reads a file.
func (l *Log) Term(index uint64) (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch index := cluster.LogIndex(index); {
	case index < l.index.start.Index:
		return 0, raft.ErrCompacted
	case index == l.index.start.Index:
		return uint64(l.index.start.Term), nil
	case index > l.index.getLastIndex():
		return 0, raft.ErrUnavailable
	default:
		return uint64(l.index.getRecords(index, index+1)[0].position.Term), nil
	}
}

// Entries implements raft.Storage. The caller owns the slice but must not modify
// the entries. An entry that fails its checksum gives an error wrapping ErrCorrupt.
func (l *Log) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	entries, err := l.readEntries(low, high, maxSize)
	if damage, isDamaged := errors.AsType[*entryError](err); isDamaged {
		// Only a scan by the next Open records the damage.
		l.removeSummary(damage.segment.number)
	}
	return entries, err
}

// ReadAvailableEntries is Entries for a caller that does not need the entries that Trim may drop. It changes no file. The result
// starts after any summarized segment that fails a read, so possibly above low. If no entry remains, the error is raft.ErrCompacted.
func (l *Log) ReadAvailableEntries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	for {
		entries, err := l.readEntries(low, high, maxSize)
		damage, isDamaged := errors.AsType[*entryError](err)
		if !isDamaged {
			return entries, err
		}
		lastIndex, isSummarized := l.getSummarizedEnd(damage.segment)
		if !isSummarized {
			return nil, err
		}
		if low = max(low, uint64(lastIndex)) + 1; low >= high {
			return nil, raft.ErrCompacted
		}
	}
}

func (l *Log) readEntries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	l.fileMutex.RLock()
	defer l.fileMutex.RUnlock()
	records, err := l.selectRecords(cluster.LogIndex(low), cluster.LogIndex(high), maxSize)
	if err != nil {
		return nil, err
	}
	entries := make([]*raftpb.Entry, len(records))
	var buffer []byte
	prefetchedCount := 0
	for i, record := range records {
		if entries[i] = record.cached; entries[i] != nil {
			continue
		}
		if i >= prefetchedCount {
			prefetchedCount = i + prefetchRecords(records[i:])
		}
		buffer = slices.Grow(buffer[:0], record.sizeBytes)[:record.sizeBytes]
		if entries[i], err = record.readEntry(record.segment.file, buffer); err != nil {
			return nil, &entryError{segment: record.segment, completed: entries[:i], remaining: records[i:],
				error: fmt.Errorf("read entry %s from %s at offset %d: %w", record.position, l.getSegmentPath(record.segment.number), record.offset, err)}
		}
	}
	return entries, nil
}

// entryError is a failed read of an entry in segment.
type entryError struct {
	segment *segment
	// completed holds the entries before the failure, and remaining the records from it on. A scrub sets neither.
	completed []*raftpb.Entry
	remaining []entryRecord
	error
}

// completeRead continues the failed read through the end of e.segment, whose verified bytes are content.
func (e *entryError) completeRead(content []byte) ([]*raftpb.Entry, error) {
	entries := e.completed
	for _, record := range e.remaining {
		if record.segment != e.segment {
			break
		}
		entry, err := record.readEntry(bytes.NewReader(content), make([]byte, record.sizeBytes))
		if err != nil {
			return nil, errors.Join(e, err)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (e *entryError) Unwrap() error { return e.error }

// prefetchRecords starts one disk read for the first of records, up to scanBufferBytes, and returns their number.
func prefetchRecords(records []entryRecord) (count int) {
	first := records[0]
	for count < len(records) && records[count].segment == first.segment && records[count].offset-first.offset < scanBufferBytes {
		count++
	}
	if last := records[count-1]; count > 1 {
		host.PrefetchPages(first.segment.file.Fd(), first.offset, last.offset+int64(last.sizeBytes)-first.offset)
	}
	return count
}

// ReadBacklog is Entries for a long read. It delays no call of Entries, even during Trim.
// The entries below high must be applied. A summarized segment that dropDamagedPrefix drops gives raft.ErrCompacted.
func (l *Log) ReadBacklog(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	l.backlogMutex.Lock()
	entries, err := l.readEntries(low, high, maxSize)
	l.backlogMutex.Unlock()
	if damage, isDamaged := errors.AsType[*entryError](err); isDamaged {
		if isDropped, content, err := l.dropDamagedPrefix(damage, cluster.LogIndex(high)); isDropped {
			return nil, cmp.Or(err, raft.ErrCompacted)
		} else if content != nil {
			// Another read of the file could fail again.
			return damage.completeRead(content)
		}
		if errors.Is(err, ErrCorrupt) {
			l.removeSummary(damage.segment.number)
		}
	}
	return entries, err
}

// IsEvicted reports whether the log holds the entry at index only in a file.
func (l *Log) IsEvicted(index cluster.LogIndex) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return index > l.index.start.Index && index <= l.index.getLastIndex() && l.index.getRecords(index, index+1)[0].cached == nil
}

// selectRecords copies the records for Entries. Raft compares its sentinel
// errors with ==, so they are not wrapped.
func (l *Log) selectRecords(low, high cluster.LogIndex, maxSize uint64) ([]entryRecord, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.closed:
		return nil, ErrClosed
	case low <= l.index.start.Index:
		return nil, raft.ErrCompacted
	case low > high || high > l.index.getLastIndex()+1 || len(l.index.records) == 0:
		return nil, raft.ErrUnavailable
	}
	records := l.index.getRecords(low, high)
	var totalBytes uint64
	for i := range records {
		if totalBytes += uint64(records[i].sizeBytes); totalBytes > maxSize && i > 0 {
			return slices.Clone(records[:i]), nil
		}
	}
	return slices.Clone(records), nil
}

// readEntry reads and verifies the entry in source, which holds r.segment. It uses buffer of r.sizeBytes as scratch space.
func (r *entryRecord) readEntry(source io.ReaderAt, buffer []byte) (*raftpb.Entry, error) {
	if _, err := source.ReadAt(buffer, r.offset); errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: the file is truncated", ErrCorrupt)
	} else if err != nil {
		return nil, err
	}
	if checksum := computeChecksum(buffer); checksum != r.checksum {
		return nil, fmt.Errorf("%w: checksum=%08x, expected %08x", ErrCorrupt, checksum, r.checksum)
	}
	entry := &raftpb.Entry{}
	if err := proto.Unmarshal(buffer, entry); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return entry, nil
}
