package sequencer

import (
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

// After maxPollCount polls a task blocks in its reads, which also reports a read that has failed.
const maxPollCount = 32

// prefetchTask prepares some requests of a prefetch, on the Prefetch stage.
type prefetchTask struct {
	// lookups is nil if the task may block from its start.
	lookups        stage.LookupScheduler
	reader         entryReader
	requests       []forward.Request
	prepared       []preparedRequest
	systemVersion  ledger.Version
	genesis        *ledger.Genesis
	clusterVersion ledger.ClusterVersion
	completion     stage.Event
	pollCount      int
	// arrays, announcements and reader.window are reused from an earlier task.
	arrays        requestArrays
	announcements []announcedRead
}

func (t *prefetchTask) startReads() stage.Event {
	t.reader.upcoming = resizeBuffer(&t.announcements, t.arrays.resetRequests(t.requests, t.prepared, t.clusterVersion))[:0]
	for index := range t.requests {
		if err := t.prepared[index].loadOutcome(&t.requests[index], t.genesis, &t.reader); err != nil {
			return t.reportError(index, err)
		}
		t.reader.announceKeys(&t.prepared[index].Request)
	}
	t.reader.startWindow()
	return t.finishReads()
}

func (t *prefetchTask) pollReads() stage.Event {
	t.pollCount++
	t.reader.pollWindow()
	return t.finishReads()
}

// finishReads returns nil if it has scheduled the rest, which then owns the task.
func (t *prefetchTask) finishReads() stage.Event {
	isWaiting := t.reader.isWaitingForDisk()
	switch {
	case t.lookups == nil || !isWaiting && len(t.reader.upcoming) == 0:
		return t.loadEntries()
	case isWaiting && t.pollCount < maxPollCount:
		t.lookups.SchedulePoll(t.pollReads)
	default:
		t.lookups.Schedule(stage.Prefetch, t.loadEntries)
	}
	return nil
}

func (t *prefetchTask) loadEntries() stage.Event {
	for index := range t.requests {
		// The rest of a submission is demoted with its predecessor, so nothing would use its reads.
		if index > 0 && t.prepared[index-1].needsBulkJob && !isLastOfSubmission(t.requests, index-1) {
			t.prepared[index].needsBulkJob = true
			continue
		}
		err := t.prepared[index].loadEntries(&t.reader)
		if err == nil {
			err = t.prepared[index].loadPrincipal(&t.requests[index], t.systemVersion, t.clusterVersion, &t.reader)
		}
		if t.reader.isFirstRequest = false; errors.Is(err, errNeedsBulkJob) {
			t.prepared[index].needsBulkJob = true
		} else if err != nil {
			return t.reportError(index, err)
		}
	}
	clear(t.reader.window[:cap(t.reader.window)])
	return t.completion
}

func (t *prefetchTask) reportError(index int, err error) stage.Event {
	if errors.Is(err, errJobDiscarded) {
		return t.completion
	}
	return stage.ReportError(fmt.Errorf("prefetch for client_id=%q request_number=%d: %w", t.requests[index].ClientID, t.requests[index].Number, err))
}
