package sequencer

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// maxLargeValueReads bounds the memory and the processors that reading and hashing large values take.
const maxLargeValueReads = 2

// maxJobLargeValueBytes bounds the large values that one prefetch reads, apart from those of its first request.
// The requests that need more become a new job, so that the earlier ones commit and other jobs get their turn.
const maxJobLargeValueBytes = 128 << 20

// maxWindowKeys bounds the memory of a task, and its share of the disk's queue.
const maxWindowKeys = 32

var (
	errJobDiscarded = errors.New("job is canceled or rolled back")
	errNeedsBulkJob = errors.New("request needs a large value that its job may not read")
)

// entryReader reads the store for one prefetch task, until its job is discarded. It starts
// the reads of a window of keys together, so a task waits for the disk about once per window.
type entryReader struct {
	committed       CommittedState
	job             *job
	largeValueSlots chan struct{}
	// isFirstRequest is set while the task prepares the first request of job.
	isFirstRequest bool

	// upcoming holds the keys that the task will read after those in window, in order.
	upcoming []announcedRead
	window   []startedRead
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

// resumableRead is an error of CommittedState.GetCachedEntry that repeats the call.
type resumableRead interface {
	ResumeRead() (entry transaction.Entry, omittedBytes int, err error)
}

func (r startedRead) isPending() bool {
	return errors.Is(r.err, host.ErrNotCached)
}

func (r *entryReader) getOutcome(client []byte, number uint64) (transaction.RequestState, transaction.Outcome, error) {
	if r.job.isDiscarded.Load() {
		return 0, transaction.Outcome{}, errJobDiscarded
	}
	defer r.job.readCount.Add(1)
	return r.committed.GetOutcome(client, number)
}

func (r *entryReader) announceKeys(request *transaction.Request) {
	for index := range request.Conditions {
		r.upcoming = append(r.upcoming, announcedRead{request.Conditions[index].Key, request.Conditions[index].Value})
	}
	for index := range request.Writes {
		r.upcoming = append(r.upcoming, announcedRead{key: request.Writes[index].Key})
	}
}

func (r *entryReader) findRead(key []byte) *startedRead {
	for index := range r.window {
		if bytes.Equal(r.window[index].key, key) {
			return &r.window[index]
		}
	}
	return nil
}

// startWindow starts the reads of the first upcoming keys.
func (r *entryReader) startWindow() {
	r.window = slices.Grow(r.window[:0], min(len(r.upcoming), maxWindowKeys))
	for ; len(r.upcoming) > 0 && len(r.window) < maxWindowKeys && !r.job.isDiscarded.Load(); r.upcoming = r.upcoming[1:] {
		if read := (startedRead{announcedRead: r.upcoming[0]}); r.findRead(read.key) == nil {
			read.entry, read.omittedBytes, read.err = r.committed.GetCachedEntry(read.key, read.likelyValue)
			if r.window = append(r.window, read); read.isPending() {
				host.PageCacheMissCount.Add(1)
			}
		}
	}
}

func (r *entryReader) isWaitingForDisk() bool {
	return slices.ContainsFunc(r.window, startedRead.isPending) && !r.job.isDiscarded.Load()
}

// pollWindow completes the window's reads, up to the first that the disk has not answered.
func (r *entryReader) pollWindow() {
	for index := range r.window {
		if read := &r.window[index]; read.isPending() {
			if pending, canResume := read.err.(resumableRead); canResume {
				read.entry, read.omittedBytes, read.err = pending.ResumeRead()
			}
			if read.isPending() {
				return
			}
		}
	}
}

func (r *entryReader) getSmallEntry(key []byte) (entry transaction.Entry, omittedBytes int, err error) {
	read := r.findRead(key)
	if read == nil {
		if index := slices.IndexFunc(r.upcoming, func(announced announcedRead) bool { return bytes.Equal(announced.key, key) }); index >= 0 {
			r.upcoming = r.upcoming[index:]
			r.startWindow()
		}
		read = cmp.Or(r.findRead(key), &startedRead{err: host.ErrNotCached})
	}
	if read.isPending() {
		if r.job.isDiscarded.Load() {
			return entry, 0, errJobDiscarded
		}
		read.entry, read.omittedBytes, read.err = r.committed.GetSmallEntry(key, read.likelyValue)
		r.job.readCount.Add(1)
	}
	return read.entry, read.omittedBytes, read.err
}

// useLargeEntry passes the whole entry to use. It may be newer than that of getSmallEntry.
func (r *entryReader) useLargeEntry(key []byte, use func(transaction.Entry)) error {
	if r.job.priority == prioritySmall || !r.isFirstRequest && r.job.largeValueBytes.Load() >= maxJobLargeValueBytes {
		return errNeedsBulkJob
	}
	r.largeValueSlots <- struct{}{}
	defer func() { <-r.largeValueSlots }()
	if r.job.isDiscarded.Load() {
		return errJobDiscarded
	}
	entry, err := r.committed.GetEntry(key)
	use(entry)
	r.job.largeValueBytes.Add(int64(len(entry.Value)))
	r.job.readCount.Add(1)
	return err
}

// testCondition reads a large value only to compare it with one of the same size.
func (r *entryReader) testCondition(condition *transaction.Condition) (holds bool, err error) {
	entry, omittedBytes, err := r.getSmallEntry(condition.Key)
	if err != nil || omittedBytes == 0 || condition.Kind != transaction.ValueEquals {
		return condition.IsSatisfiedBy(entry), err
	}
	if omittedBytes == len(condition.Value) {
		err = r.useLargeEntry(condition.Key, func(entry transaction.Entry) { holds = condition.IsSatisfiedBy(entry) })
	}
	return holds, err
}

// linkWrite relates write to the stored entry of its key.
func (r *entryReader) linkWrite(write transaction.Write) (linked ledger.Write, err error) {
	link := func(entry transaction.Entry) {
		linked = ledger.Write{Key: write.Key, Value: write.Value, Delete: write.Delete, PreviousVersion: entry.ID.Version}
		if entry.HasValue() {
			linked.Replaces, linked.ReplacedHash = true, ledger.HashEntry(write.Key, entry.ID.Version, entry.Value)
		}
	}
	entry, omittedBytes, err := r.getSmallEntry(write.Key)
	if err == nil && omittedBytes > 0 {
		err = r.useLargeEntry(write.Key, link)
	} else {
		link(entry)
	}
	return linked, err
}
