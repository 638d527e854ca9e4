package sequencer

import (
	"bytes"
	"errors"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// maxLargeValueReads bounds the memory and the processors that reading and hashing large values take.
const maxLargeValueReads = 2

var (
	errJobDiscarded = errors.New("job is canceled or rolled back")
	errNeedsBulkJob = errors.New("request of a small job needs a large value")
)

// entryReader reads the store for one prefetch task, until its job is discarded. It
// remembers its last few reads, since a transaction usually writes the keys that it tests.
type entryReader struct {
	committed       CommittedState
	job             *job
	largeValueSlots chan struct{}

	recent    [4]recentRead
	readCount int
}

type recentRead struct {
	key          []byte
	entry        transaction.Entry
	omittedBytes int
}

func (r *entryReader) getOutcome(client []byte, number uint64) (transaction.RequestState, transaction.Outcome, error) {
	if r.job.isDiscarded.Load() {
		return 0, transaction.Outcome{}, errJobDiscarded
	}
	return r.committed.GetOutcome(client, number)
}

func (r *entryReader) getSmallEntry(key []byte) (entry transaction.Entry, omittedBytes int, err error) {
	for _, read := range r.recent[:min(r.readCount, len(r.recent))] {
		if bytes.Equal(read.key, key) {
			return read.entry, read.omittedBytes, nil
		}
	}
	if r.job.isDiscarded.Load() {
		return entry, 0, errJobDiscarded
	}
	entry, omittedBytes, err = r.committed.GetSmallEntry(key)
	r.recent[r.readCount%len(r.recent)] = recentRead{key, entry, omittedBytes}
	r.readCount++
	return entry, omittedBytes, err
}

// useLargeEntry passes the whole entry to use. It may be newer than that of getSmallEntry.
func (r *entryReader) useLargeEntry(key []byte, use func(transaction.Entry)) error {
	if r.job.priority == prioritySmall {
		return errNeedsBulkJob
	}
	r.largeValueSlots <- struct{}{}
	defer func() { <-r.largeValueSlots }()
	if r.job.isDiscarded.Load() {
		return errJobDiscarded
	}
	entry, err := r.committed.GetEntry(key)
	use(entry)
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
