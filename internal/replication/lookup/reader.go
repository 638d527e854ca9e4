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

const (
	// maxWindowKeys bounds the memory of a task, and its share of the disk's queue.
	maxWindowKeys = 32
	// After maxPollCount polls a task blocks in its reads, which also reports a read that has failed.
	maxPollCount = 32
)

// ErrDiscarded ends the reads of a Job whose results nothing will use.
var ErrDiscarded = errors.New("job is canceled or rolled back")

// Store is the committed store. Its methods are called in parallel.
type Store interface {
	// GetSmallEntry omits a value above transaction.MaxSmallValueBytes, and returns its size.
	// likelyValue may be nil. It affects only the cost, which is lower if it is the key's value.
	GetSmallEntry(key, likelyValue []byte) (entry transaction.Entry, omittedBytes int, err error)
	// GetCachedEntry is GetSmallEntry, but where that would wait for the disk, it starts the read and fails with host.ErrNotCached.
	GetCachedEntry(key, likelyValue []byte) (entry transaction.Entry, omittedBytes int, err error)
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
	pollCount int

	// announced[nextIndex:] holds the keys that the task will read after those in window, in order.
	announced []announcedRead
	nextIndex int
	window    []startedRead
}

// announcedRead has the value that a condition expects, or nil.
type announcedRead struct {
	key, likelyValue []byte
}

type startedRead struct {
	announcedRead
	entry        transaction.Entry
	omittedBytes int
	err          error
}

// resumableRead is an error of Store.GetCachedEntry that repeats the call.
type resumableRead interface {
	ResumeRead() (entry transaction.Entry, omittedBytes int, err error)
}

func (r startedRead) isPending() bool {
	return errors.Is(r.err, host.ErrNotCached)
}

// ScheduleTask resets r and queues start, which announces keys and returns the result of StartReads.
// A task that isSmall has few keys, and waits for the disk without a thread if scheduler supports that.
func (r *Reader) ScheduleTask(scheduler stage.Scheduler, store Store, job Job, isSmall bool, start stage.Task) {
	*r = Reader{store: store, job: job, announced: r.announced[:0], window: r.window[:0]}
	if lookups, canPoll := scheduler.(stage.LookupScheduler); canPoll && isSmall {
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

// StartReads runs finish, which reads the announced keys, once it would not block or where it may.
// It returns the completion of finish, or nil if it has scheduled the rest, which then owns the task.
func (r *Reader) StartReads(finish stage.Task) stage.Event {
	r.finish = finish
	r.startWindow()
	return r.continueReads()
}

func (r *Reader) continueReads() stage.Event {
	isWaiting := slices.ContainsFunc(r.window, startedRead.isPending) && !r.job.IsDiscarded()
	switch {
	case r.scheduler == nil || !isWaiting && r.nextIndex == len(r.announced):
		return r.finishReads()
	case isWaiting && r.pollCount < maxPollCount:
		r.scheduler.SchedulePoll(r.pollReads)
	default:
		r.scheduler.Schedule(stage.Prefetch, r.finishReads)
	}
	return nil
}

func (r *Reader) finishReads() stage.Event {
	completion := r.finish()
	// The buffers are reused, and would retain messages and values.
	clear(r.announced)
	clear(r.window[:cap(r.window)])
	return completion
}

// pollReads completes the window's reads, up to the first that the disk has not answered.
func (r *Reader) pollReads() stage.Event {
	r.pollCount++
	for index := range r.window {
		if read := &r.window[index]; read.isPending() {
			if pending, canResume := read.err.(resumableRead); canResume {
				read.entry, read.omittedBytes, read.err = pending.ResumeRead()
			}
			if read.isPending() {
				break
			}
		}
	}
	return r.continueReads()
}

func (r *Reader) findRead(key []byte) *startedRead {
	for index := range r.window {
		if bytes.Equal(r.window[index].key, key) {
			return &r.window[index]
		}
	}
	return nil
}

// startWindow starts the reads of the announced keys from nextIndex on.
func (r *Reader) startWindow() {
	r.window = slices.Grow(r.window[:0], min(len(r.announced)-r.nextIndex, maxWindowKeys))
	for ; r.nextIndex < len(r.announced) && len(r.window) < maxWindowKeys && !r.job.IsDiscarded(); r.nextIndex++ {
		if read := (startedRead{announcedRead: r.announced[r.nextIndex]}); r.findRead(read.key) == nil {
			read.entry, read.omittedBytes, read.err = r.store.GetCachedEntry(read.key, read.likelyValue)
			if r.window = append(r.window, read); read.isPending() {
				host.PageCacheMissCount.Add(1)
			}
		}
	}
}

// GetSmallEntry is that of Store, for the task's finish function. It blocks for a key that was not announced.
func (r *Reader) GetSmallEntry(key []byte) (entry transaction.Entry, omittedBytes int, err error) {
	read := r.findRead(key)
	if read == nil {
		if offset := slices.IndexFunc(r.announced[r.nextIndex:], func(announced announcedRead) bool { return bytes.Equal(announced.key, key) }); offset >= 0 {
			r.nextIndex += offset
			r.startWindow()
		}
		read = cmp.Or(r.findRead(key), &startedRead{err: host.ErrNotCached})
	}
	if read.isPending() {
		if r.job.IsDiscarded() {
			return entry, 0, ErrDiscarded
		}
		read.entry, read.omittedBytes, read.err = r.store.GetSmallEntry(key, read.likelyValue)
		r.job.CountBlockingRead()
	}
	return read.entry, read.omittedBytes, read.err
}
