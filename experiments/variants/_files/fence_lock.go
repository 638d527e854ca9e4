package sequencer

import (
	"sync"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

// fenceLock is embedded in Sequencer. Its mutex guards Sequencer.fence.
type fenceLock struct {
	fenceMutex sync.Mutex
}

// fencedReader checks the fence under the mutex before each prefetch read. The
// store is read outside the mutex, which is the best case for a lock.
type fencedReader struct {
	sequencer *Sequencer
	fence     Fence
}

// isStale lets a read be skipped, because its prefetch will be discarded.
func (r fencedReader) isStale() bool {
	r.sequencer.fenceMutex.Lock()
	defer r.sequencer.fenceMutex.Unlock()
	return r.fence != r.sequencer.fence
}

func (r fencedReader) GetEntry(key []byte) (transaction.Entry, error) {
	if r.isStale() {
		return transaction.Entry{}, nil
	}
	return r.sequencer.options.Committed.GetEntry(key)
}

func (r fencedReader) GetOutcome(client []byte, number uint64) (transaction.RequestState, transaction.Outcome, error) {
	if r.isStale() {
		return transaction.RequestEvicted, transaction.Outcome{}, nil
	}
	return r.sequencer.options.Committed.GetOutcome(client, number)
}

func (r fencedReader) GetLastNumber(client []byte) (uint64, error) {
	if r.isStale() {
		return 0, nil
	}
	return r.sequencer.options.Committed.GetLastNumber(client)
}

func (r fencedReader) GetSmallEntry(key, likelyValue []byte) (transaction.Entry, int, error) {
	if r.isStale() {
		return transaction.Entry{}, 0, nil
	}
	return r.sequencer.options.Committed.GetSmallEntry(key, likelyValue)
}

func (r fencedReader) StartLookups(lookups []transaction.Lookup, _ func()) bool {
	for index := range lookups {
		lookup := &lookups[index]
		lookup.Entry, lookup.OmittedBytes, lookup.Err = r.GetSmallEntry(lookup.Key, lookup.LikelyValue)
	}
	return true
}

// GetActiveOutcome leaves every lookup to the Prefetch stage.
func (fencedReader) GetActiveOutcome([]byte, uint64) (transaction.RequestState, transaction.Outcome, bool) {
	return 0, transaction.Outcome{}, false
}
