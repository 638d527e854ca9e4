package sequencer

import (
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/internal/replication/lookup"
	"hubbard.example/ledgerkv/ledger"
)

// prefetchTask prepares some requests of a prefetch, on the Prefetch stage.
type prefetchTask struct {
	reader         entryReader
	validator      *lookup.Validator
	requests       []forward.Request
	prepared       []preparedRequest
	systemVersion  ledger.Version
	genesis        *ledger.Genesis
	clusterVersion ledger.ClusterVersion
	completion     stage.Event
	hasReset       bool
	// loadedCount requests have their outcome, and have announced their keys.
	loadedCount int
	// arrays and the buffers of reader are reused from an earlier task.
	arrays requestArrays
}

func (t *prefetchTask) resetRequests() {
	if !t.hasReset {
		t.hasReset = true
		t.arrays.resetRequests(t.requests, t.prepared, t.clusterVersion)
	}
}

// startReads continues where prepareInline has stopped, if that has run.
func (t *prefetchTask) startReads() stage.Event {
	for t.resetRequests(); t.loadedCount < len(t.requests); t.loadedCount++ {
		prepared := &t.prepared[t.loadedCount]
		var err error
		if prepared.state, prepared.outcome, err = t.reader.getOutcome(prepared.getClientKey(), t.requests[t.loadedCount].Number); err == nil {
			err = t.decodeRequest(t.loadedCount)
		}
		if err != nil {
			return t.reportError(t.loadedCount, err)
		}
	}
	return t.reader.StartReads(t.loadEntries)
}

// decodeRequest follows the lookup of the request's outcome, and announces the keys that it needs.
func (t *prefetchTask) decodeRequest(index int) error {
	err := t.prepared[index].decodeRequest(&t.requests[index], t.genesis, &t.reader)
	if err == nil {
		t.prepared[index].announceKeys(t.requests[index].Findings, t.validator, &t.reader)
		announcePrincipal(&t.requests[index], t.systemVersion, t.clusterVersion, &t.reader)
	}
	return err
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
	return t.completion
}

func (t *prefetchTask) reportError(index int, err error) stage.Event {
	if errors.Is(err, lookup.ErrDiscarded) {
		return t.completion
	}
	return stage.ReportError(fmt.Errorf("prefetch for client_id=%q request_number=%d: %w", t.requests[index].ClientID, t.requests[index].Number, err))
}
