package lookup

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// maxWindowKeys bounds the memory of a task, and its share of the disk's queue.
const maxWindowKeys = 32

// ErrDiscarded ends the reads of a Job whose results nothing will use.
var ErrDiscarded = errors.New("job is canceled or rolled back")

// Store is the committed store. Its methods are called in parallel.
type Store interface {
	// GetSmallEntry omits a value above transaction.MaxSmallValueBytes, and returns its size.
	// likelyValue may be nil. It affects only the cost, which is lower if it is the key's value.
	GetSmallEntry(key, likelyValue []byte) (entry transaction.Entry, omittedBytes int, err error)
	// StartLookups never waits for the disk. Unless it reports true, it calls complete later, on any goroutine.
	// A lookup that ends with host.ErrNotCached needs GetSmallEntry.
	StartLookups(lookups []transaction.Lookup, complete func()) (isComplete bool)
}

// Job is the work for which a Reader reads.
type Job interface {
	// IsDiscarded reports whether nothing will use the results.
	IsDiscarded() bool
	// CountBlockingRead follows each read that may have waited for the disk.
	CountBlockingRead()
	// UseLargeEntry passes the whole entry of key to use, or fails if the job may not read a large value.
	UseLargeEntry(key []byte, use func(transaction.Entry)) error
}

// Reader reads the store for one task. It starts the reads of a window of keys
// together, so the task waits for the disk about once per window.
type Reader struct {
	store Store
	job   Job
	// scheduler is nil if the task may block from its start.
	scheduler stage.LookupScheduler
	finish    stage.Task

	// announced[nextIndex:] holds the keys that the task will read after those in window, in order.
	announced []announcedRead
	nextIndex int
	window    []transaction.Lookup
}

// announcedRead has the value that a condition expects, or nil.
type announcedRead struct {
	key, likelyValue []byte
}

func needsBlockingRead(lookup transaction.Lookup) bool {
	return lookup.Err != nil && errors.Is(lookup.Err, host.ErrNotCached)
}

// Reset starts a task, and keeps the buffers of the previous one.
func (r *Reader) Reset(store Store, job Job) {
	*r = Reader{store: store, job: job, announced: r.announced[:0], window: r.window[:0]}
}

// ScheduleTask follows Reset, and queues start, which announces keys and returns the result of StartReads.
// A task that isSmall has few keys, and waits for the disk without a thread if scheduler supports that.
func (r *Reader) ScheduleTask(scheduler stage.Scheduler, isSmall bool, start stage.Task) {
	if lookups, hasLookupPool := scheduler.(stage.LookupScheduler); hasLookupPool && isSmall {
		r.scheduler = lookups
		lookups.ScheduleLookup(start)
	} else {
		scheduler.Schedule(stage.Prefetch, start)
	}
}

// AnnounceKey adds the next key that the task will read. likelyValue is that of Store.GetSmallEntry.
func (r *Reader) AnnounceKey(key, likelyValue []byte) {
	r.announced = append(r.announced, announcedRead{key, likelyValue})
}

// HasAnnouncedKeys reports whether the task has called AnnounceKey.
func (r *Reader) HasAnnouncedKeys() bool {
	return len(r.announced) > 0
}

// StartReads runs finish, which reads the announced keys, once it would not block or where it may.
// It returns the completion of finish, or nil if it has scheduled the rest, which then owns the task.
func (r *Reader) StartReads(finish stage.Task) stage.Event {
	if r.finish = finish; r.scheduler == nil {
		r.readWindow()
		return r.finishReads()
	}
	if r.fillWindow(); len(r.window) == 0 || r.store.StartLookups(r.window, r.scheduleContinuation) {
		return r.continueReads()
	}
	return nil
}

func (r *Reader) scheduleContinuation() {
	r.scheduler.ScheduleLookup(r.continueReads)
}

func (r *Reader) continueReads() stage.Event {
	if r.nextIndex == len(r.announced) && !slices.ContainsFunc(r.window, needsBlockingRead) {
		return r.finishReads()
	}
	r.scheduler.Schedule(stage.Prefetch, r.finishReads)
	return nil
}

func (r *Reader) finishReads() stage.Event {
	completion := r.finish()
	// The buffers are reused, and would retain messages and values.
	clear(r.announced)
	clear(r.window[:cap(r.window)])
	return completion
}

func (r *Reader) findLookup(key []byte) *transaction.Lookup {
	for index := range r.window {
		if bytes.Equal(r.window[index].Key, key) {
			return &r.window[index]
		}
	}
	return nil
}

// fillWindow takes the announced keys from nextIndex on.
func (r *Reader) fillWindow() {
	r.window = slices.Grow(r.window[:0], min(len(r.announced)-r.nextIndex, maxWindowKeys))
	for ; r.nextIndex < len(r.announced) && len(r.window) < maxWindowKeys && !r.job.IsDiscarded(); r.nextIndex++ {
		if next := r.announced[r.nextIndex]; r.findLookup(next.key) == nil {
			r.window = append(r.window, transaction.Lookup{Key: next.key, LikelyValue: next.likelyValue})
		}
	}
}

// readWindow fills the window, and blocks until its lookups have ended.
func (r *Reader) readWindow() {
	completed := make(chan struct{})
	if r.fillWindow(); len(r.window) > 0 && !r.store.StartLookups(r.window, func() { close(completed) }) {
		<-completed
		r.job.CountBlockingRead()
	}
}

// GetSmallEntry is that of Store, for the task's finish function. It blocks for a key that was not announced.
func (r *Reader) GetSmallEntry(key []byte) (entry transaction.Entry, omittedBytes int, err error) {
	lookup := r.findLookup(key)
	if lookup == nil {
		if offset := slices.IndexFunc(r.announced[r.nextIndex:], func(announced announcedRead) bool { return bytes.Equal(announced.key, key) }); offset >= 0 {
			r.nextIndex += offset
			r.readWindow()
		}
		lookup = cmp.Or(r.findLookup(key), &transaction.Lookup{Err: host.ErrNotCached})
	}
	if needsBlockingRead(*lookup) {
		if r.job.IsDiscarded() {
			return entry, 0, ErrDiscarded
		}
		lookup.Entry, lookup.OmittedBytes, lookup.Err = r.store.GetSmallEntry(key, lookup.LikelyValue)
		r.job.CountBlockingRead()
	}
	return lookup.Entry, lookup.OmittedBytes, lookup.Err
}
