package sequencer

import (
	"errors"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/lookup"
)

// maxLargeValueReads bounds the memory and the processors that reading and hashing large values take.
const maxLargeValueReads = 2

// maxJobLargeValueBytes bounds the large values that one prefetch reads, apart from those of its first request.
// The requests that need more become a new job, so that the earlier ones commit and other jobs get their turn.
const maxJobLargeValueBytes = 128 << 20

var errNeedsBulkJob = errors.New("request needs a large value that its job may not read")

// entryReader reads the store for one prefetch task, until its job is discarded. It is the lookup.Job of its own Reader.
type entryReader struct {
	lookup.Reader
	committed       CommittedState
	job             *job
	largeValueSlots chan struct{}
	// isFirstRequest is set while the task prepares the first request of job.
	isFirstRequest bool
}

func (r *entryReader) IsDiscarded() bool {
	return r.job.isDiscarded.Load()
}

func (r *entryReader) CountBlockingRead() {
	r.job.readCount.Add(1)
}

func (r *entryReader) UseLargeEntry(key []byte, use func(transaction.Entry)) error {
	if r.job.priority == prioritySmall || !r.isFirstRequest && r.job.largeValueBytes.Load() >= maxJobLargeValueBytes {
		return errNeedsBulkJob
	}
	r.largeValueSlots <- struct{}{}
	defer func() { <-r.largeValueSlots }()
	if r.IsDiscarded() {
		return lookup.ErrDiscarded
	}
	entry, err := r.committed.GetEntry(key)
	use(entry)
	r.job.largeValueBytes.Add(int64(len(entry.Value)))
	r.CountBlockingRead()
	return err
}

func (r *entryReader) getOutcome(client []byte, number uint64) (transaction.RequestState, transaction.Outcome, error) {
	if r.IsDiscarded() {
		return 0, transaction.Outcome{}, lookup.ErrDiscarded
	}
	defer r.CountBlockingRead()
	return r.committed.GetOutcome(client, number)
}
