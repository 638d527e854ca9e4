// Package wal is the durable Raft log.
//
// Each Append writes one checksummed group of whole blocks to a segment file
// and syncs it. A manifest, replaced atomically, lists the segments in order,
// spares included, each with a random salt that its groups repeat. Recycling a
// segment changes its salt, which invalidates its contents without a write.
//
// Invariants:
//   - A segment is in the durable manifest before Append writes to it, so a
//     missing segment is always detected.
//   - The manifest covers the first group before its Append returns, so a log
//     whose groups are all erased differs from an empty one.
//   - A group is written only after its predecessor is synced, so a group header
//     proves that every lower sequence number was durable.
//   - Append never writes to a block that holds a synced group.
//
// The package has no goroutine, timer or clock. One goroutine may call Append,
// another Trim and PrepareSpare, and any number the read methods. Reset and
// Close must not overlap Append, Trim or PrepareSpare.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
)

const (
	defaultCacheBytes = 32 << 20
	// Two minimal segments and the manifest fit in 2 MiB.
	defaultMinSegmentBytes = 960 << 10
	defaultMaxSegmentBytes = 16 << 20

	// MaxMetadataBytes is the limit on Update.Metadata.
	MaxMetadataBytes = 1 << 20
)

var (
	// ErrCorrupt is wrapped by Recovery.Damage and by a read that fails its checksum.
	ErrCorrupt = errors.New("write-ahead log is corrupt")
	// ErrUnsupportedVersion is wrapped by Open for a log in another format version.
	ErrUnsupportedVersion = errors.New("unsupported write-ahead log format version")
	// ErrClosed is returned for file access after Close.
	ErrClosed = errors.New("write-ahead log is closed")
)

// Options configures a Log. A zero size selects the default.
type Options struct {
	FS vfs.FS
	// Directory is created if necessary. The caller excludes other processes.
	Directory string
	// CacheBytes bounds the newest entries kept in memory; 32 MiB by default.
	CacheBytes int
	// Segments double in size from MinSegmentBytes (960 KiB by default) to
	// MaxSegmentBytes (16 MiB) as the log grows. Both are rounded up to 4 KiB.
	MinSegmentBytes, MaxSegmentBytes int64
	// OnDroppedDamage, unless nil, receives damage that ReadBacklog or ScrubSummarizedSegments has trimmed away.
	OnDroppedDamage func(error)
	// IsDurableInStore reports whether an undamaged store durably holds the entries through index. Only then
	// is an unreadable segment dropped, since a read error may be transient. If it is nil, none is dropped.
	IsDurableInStore func(index cluster.LogIndex) bool
	// UnreadableTimeout is how long a segment must stay unreadable before it is dropped.
	UnreadableTimeout time.Duration
	// OnUnreadable, unless nil, receives the read error that starts UnreadableTimeout.
	OnUnreadable func(error)
	// VerifyStore, unless nil, reads the files that a peer would copy instead of an unreadable segment. An error keeps the segment.
	VerifyStore func() error
	// IsReadOnly makes Open change no file, and every write fail.
	IsReadOnly bool
	// Timer may be nil.
	Timer stage.Timer
}

func (o Options) applyDefaults() (Options, error) {
	if o.FS == nil || o.Directory == "" {
		return o, errors.New("options FS and Directory are required")
	}
	o.CacheBytes = cmp.Or(o.CacheBytes, defaultCacheBytes)
	o.MaxSegmentBytes = cmp.Or(o.MaxSegmentBytes, max(defaultMaxSegmentBytes, o.MinSegmentBytes))
	o.MinSegmentBytes = cmp.Or(o.MinSegmentBytes, min(defaultMinSegmentBytes, o.MaxSegmentBytes))
	if o.CacheBytes < 0 || o.MinSegmentBytes < 0 || o.MinSegmentBytes > o.MaxSegmentBytes {
		return o, fmt.Errorf("CacheBytes=%d MinSegmentBytes=%d MaxSegmentBytes=%d, expected no negative size and minimum <= maximum",
			o.CacheBytes, o.MinSegmentBytes, o.MaxSegmentBytes)
	}
	o.MinSegmentBytes, o.MaxSegmentBytes = alignToBlock(o.MinSegmentBytes), alignToBlock(o.MaxSegmentBytes)
	return o, nil
}

// Sequence counts the synced Appends and Resets over the log's whole life.
type Sequence uint64

// Update is one unit of Raft output to persist.
type Update struct {
	// HardState is nil if unchanged.
	HardState *raftpb.HardState
	// Entries are consecutive and may overwrite a suffix of the log. The log
	// caches them, so the caller must not modify them afterwards.
	Entries []*raftpb.Entry
	// Metadata is opaque node state, nil if unchanged. The latest value wins.
	Metadata []byte
}

// Recovery is what Open found.
type Recovery struct {
	// HardState is never nil.
	HardState *raftpb.HardState
	Metadata  []byte
	Sequence  Sequence
	// Damage is non-nil if synced data is missing or corrupt. The entries, the
	// commit index and Sequence are then those of the valid prefix; the term,
	// the vote and Metadata are the newest readable. Every Open reports it
	// until an Append with Metadata succeeds.
	Damage error
	// HasDroppedTail is set if the last group or its end marker was invalid and nothing proves that it was synced: it was
	// torn, or damaged afterwards. Every Open reports it until an Append with Metadata succeeds.
	HasDroppedTail bool
}

// logState is everything that the log stores besides entries.
type logState struct {
	sequence  Sequence
	hardState hardState
	metadata  []byte
	// damage describes damage that the caller has not acknowledged, or is empty.
	damage string
}

// Log is a write-ahead log of Raft entries.
type Log struct {
	// unreadableCount is the number of calls of canDropUnreadableSegment that poll a segment or verify the store.
	unreadableCount  atomic.Int32
	hasInlineMarkers atomic.Bool

	options Options
	// groupBuffer is reused by Append.
	groupBuffer []byte

	// maintenanceMutex orders the manifests of Shrink, Trim, PrepareSpare and Append.
	maintenanceMutex sync.Mutex
	// trimmedIndex is the durableIndex of the last Trim. maintenanceMutex guards it.
	trimmedIndex cluster.LogIndex

	// backlogMutex keeps Trim and Shrink from requesting fileMutex during
	// ReadBacklog, because a waiting writer of fileMutex would block Entries.
	backlogMutex sync.Mutex

	// fileMutex is read-locked during a read from a segment, and write-locked,
	// without I/O, to remove segments. It is acquired before mutex.
	fileMutex sync.RWMutex

	// mutex guards the fields below and is never held during I/O.
	mutex sync.Mutex
	state logState
	index entryIndex
	// segments is in manifest order. Those after activeIndex are spares.
	segments    []*segment
	activeIndex int
	// heldIndex is that of SetHeldIndex.
	heldIndex cluster.LogIndex
	// writeErr is the reason why writes are refused.
	writeErr error
	closed   bool
}

// GetSizeBytes returns the total size of the segment files, spares included.
func (l *Log) GetSizeBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var sizeBytes int64
	for _, segment := range l.segments {
		sizeBytes += segment.sizeBytes
	}
	return sizeBytes
}

// Close releases the files. It writes nothing, because every write is already synced.
func (l *Log) Close() error {
	l.fileMutex.Lock()
	l.mutex.Lock()
	segments := l.segments
	l.segments, l.closed, l.writeErr = nil, true, ErrClosed
	l.mutex.Unlock()
	l.fileMutex.Unlock()

	var err error
	for _, segment := range segments {
		err = errors.Join(err, segment.file.Close())
	}
	return err
}

// refuseWrites makes every later write fail with cause, and returns cause.
// After a failed write or sync, only recovery can determine what is durable.
func (l *Log) refuseWrites(cause error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.writeErr == nil {
		l.writeErr = fmt.Errorf("write-ahead log refuses writes after an error: %w", cause)
	}
	return cause
}
