package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const (
	maxReferenceBytes = 1 << 10
	maxOutboxBackoff  = 5 * time.Second
)

// OutboxEntry is a transaction that waits in an Outbox.
type OutboxEntry struct {
	// Reference is the caller's name for the entry, such as its position in the input. It is not sent.
	Reference string
	// Transaction must have no RequestID.
	Transaction Transaction
}

// OutboxResult is the outcome of an entry.
type OutboxResult struct {
	OutboxEntry
	// Sequence numbers the entries of an outbox from 1. A copied or restored directory continues from its own last entry.
	Sequence uint64
	// RequestNumber is the entry's request number in the ledger. It identifies the entry in every copy of the directory.
	RequestNumber uint64
	// TransactionID is set if the entry committed, and Failure otherwise. Failure.Outcome
	// is OutcomeRefused, except after ErrLedgerRestored and ErrAbandoned.
	TransactionID TransactionID
	Failure       *Error
	// Sums is that of Result.
	Sums map[string]int64
}

// OutboxHandler receives each result, in order. Returning nil removes the entry from the outbox.
// After an error or a crash it receives the result again, and can recognize that by its RequestNumber.
// It may call Append, GetStatus and Close.
type OutboxHandler func(OutboxResult) error

// OutboxStatus describes the content of an Outbox.
type OutboxStatus struct {
	// LastSequence and LastReference are those of the newest entry, even if it was removed.
	// After a crash, they show whether an Append took effect.
	LastSequence  uint64
	LastReference string
	PendingCount  int
	// LastFailure is the reason why the latest attempt to send failed, or nil.
	LastFailure error
}

// Outbox is a durable queue of transactions. Each executes exactly once and in order, and its
// outcome is reported, across crashes and any time offline. It is safe for concurrent use.
// docs/reference/outbox.md states what holds for a copied or restored directory.
type Outbox struct {
	client *Client
	// session is new at each opening, because a disk image cannot tell that it is a copy.
	session string
	// inheritedSequence is the last entry of the newest batch at the opening.
	inheritedSequence uint64
	// lifetime ends at Close.
	lifetime    context.Context
	endLifetime context.CancelFunc
	appended    chan struct{}

	// sendSemaphore admits one sender, which owns hasResponse.
	sendSemaphore chan struct{}
	// hasResponse is set if the cluster has answered since the opening and the last failure.
	hasResponse bool
	// disclosedSequence is the last entry whose result the program may have seen, in this process or an earlier one.
	disclosedSequence uint64

	mutex       sync.Mutex
	log         *outboxLog
	lastFailure error
	// While the handler has a result, Close only sets isClosing, so that the acknowledgement can be written.
	isDelivering, isClosing bool
}

// OpenOutbox opens or creates the outbox in directory, without using the network. One process can have it open at a time.
func (c *Client) OpenOutbox(directory string) (*Outbox, error) {
	if directory == "" {
		return nil, errors.New("open outbox: directory is empty")
	}
	if _, isDated := ledger.ParseClientDate([]byte(c.options.ClientID)); isDated || len(c.options.ClientID) > maxClientNameBytes {
		return nil, fmt.Errorf("open outbox: Options.ClientID is %.128q, expected at most %d bytes and no date", c.options.ClientID, maxClientNameBytes)
	}
	log, err := openOutboxLog(directory)
	if err != nil {
		return nil, fmt.Errorf("open outbox %s: %w", directory, err)
	}
	o := &Outbox{client: c, session: rand.Text(), inheritedSequence: log.batch.LastSequence, disclosedSequence: log.batch.LastSequence, log: log, appended: make(chan struct{}, 1), sendSemaphore: make(chan struct{}, 1)}
	o.lifetime, o.endLifetime = context.WithCancel(c.lifetime)
	return o, nil
}

// isBatchUndisclosedLocked reports whether the batch was meant for a predecessor of the client's ledger, and no process has seen a result of it.
// A client of release 0.3.0 does not clear IsUndisclosed, but writes acknowledgements.
func (o *Outbox) isBatchUndisclosedLocked() bool {
	batch := &o.log.batch
	return batch.IsUndisclosed && o.log.acknowledgedSequence < batch.Sequence && o.client.hasLeftLedger(batch.LedgerTag)
}

// Append returns the sequence number of the last of entries once all are on disk. A crash
// during the call may keep any prefix of them. An invalid entry appends none.
func (o *Outbox) Append(entries ...OutboxEntry) (lastSequence uint64, err error) {
	records := make([]outboxRecord, len(entries))
	for index, entry := range entries {
		if records[index], err = entry.encodeRecord(); err != nil {
			return 0, fmt.Errorf("append entries[%d] to the outbox: %w", index, err)
		}
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	identity := entryIdentity{Label: o.client.options.ClientID, Session: o.session, RequestNumber: o.log.lastIdentity.RequestNumber}
	for index := range records {
		previousSequence := o.log.lastSequence + uint64(index)
		identity.RequestNumber = generateRequestNumber(identity.RequestNumber, previousSequence > o.log.acknowledgedSequence)
		records[index].Sequence, records[index].Identity = previousSequence+1, identity
	}
	if o.log.formatVersion < outboxFormatVersion {
		records = slices.Insert(records, 0, outboxRecord{Type: recordFormat, FormatVersion: outboxFormatVersion})
	}
	if err := o.log.appendDurably(records...); err != nil {
		return 0, fmt.Errorf("append to the outbox: %w", err)
	}
	select {
	case o.appended <- struct{}{}:
	default:
	}
	return o.log.lastSequence, nil
}

func (e *OutboxEntry) encodeRecord() (outboxRecord, error) {
	switch failure := e.Transaction.checkTransaction(); {
	case failure != nil:
		return outboxRecord{}, failure
	case e.Transaction.RequestID.Number != 0:
		return outboxRecord{}, newError(ErrInvalidRequest, "Transaction.RequestID is set, but the outbox assigns it")
	case len(e.Reference) > maxReferenceBytes || !utf8.ValidString(e.Reference):
		return outboxRecord{}, newError(ErrInvalidRequest, "Reference is %.64q, expected at most %d bytes of UTF-8", e.Reference, maxReferenceBytes)
	}
	content := e.Transaction.appendContentJSON([]byte{'{'}, appendValue)
	// The rest is for the request ID.
	if limitBytes := transaction.MaxJSONBytes - 1<<10; len(content) > limitBytes {
		return outboxRecord{}, newError(ErrTooLarge, "the transaction has %d bytes of JSON, the limit is %d", len(content), limitBytes)
	}
	return outboxRecord{Type: recordEntry, Reference: e.Reference, Transaction: content}, nil
}

// GetStatus does not use the network.
func (o *Outbox) GetStatus() OutboxStatus {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return OutboxStatus{
		LastSequence: o.log.lastSequence, LastReference: o.log.lastReference,
		PendingCount: int(o.log.lastSequence - o.log.acknowledgedSequence), LastFailure: o.lastFailure,
	}
}

// Flush sends entries until the outbox is empty. If ctx has no deadline, Options.Timeout bounds
// each batch. After any error, the entries without a handled result remain for the next call.
func (o *Outbox) Flush(ctx context.Context, handleResult OutboxHandler) error {
	return o.runAsSender(ctx, func(ctx context.Context) error {
		for {
			records, pending, err := o.readPendingResults()
			if err != nil || len(pending) == 0 {
				return err
			}
			ledgerID := o.client.getLedgerID()
			results, sendErr := o.sendBatch(ctx, records, pending)
			o.mutex.Lock()
			o.lastFailure = sendErr
			o.mutex.Unlock()
			o.hasResponse = o.hasResponse && sendErr == nil
			if err := o.deliverResults(results, handleResult); err != nil {
				return err
			}
			if hasSuccessor := ledgerID != anyLedgerID && ledgerID != o.client.getLedgerID(); sendErr != nil && !hasSuccessor {
				return &outboxSendError{sequence: pending[len(results)].Sequence, cause: sendErr}
			}
		}
	})
}

// Run sends entries as they are appended, and retries for as long as the cluster is unreachable or needs an upgrade. It returns
// when ctx ends, after Close, or with an error that no retry corrects, such as ErrPermissionDenied or that of handleResult.
func (o *Outbox) Run(ctx context.Context, handleResult OutboxHandler) error {
	ctx, cancel := o.bindContext(ctx)
	defer cancel()
	for failureCount := 0; ctx.Err() == nil; {
		err := o.Flush(ctx, handleResult)
		if failure, isSendError := errors.AsType[*outboxSendError](err); isSendError && failure.isTransient() {
			timing.SleepContext(ctx, computeBackoff(minRetryBackoff, maxOutboxBackoff, failureCount))
			failureCount++
			continue
		} else if err != nil {
			return err
		}
		failureCount = 0
		select {
		case <-o.appended:
		case <-ctx.Done():
		}
	}
	return o.describeInterruption(ctx)
}

// AbandonEntry removes the oldest entry, which must have that sequence number, if it can never be sent.
// handleResult receives it with ErrAbandoned and OutcomeUnknown, since an earlier attempt may have committed.
// By then the decision is on disk: after a crash or an error of handleResult, Flush repeats that result.
func (o *Outbox) AbandonEntry(ctx context.Context, sequence uint64, handleResult OutboxHandler) error {
	return o.runAsSender(ctx, func(context.Context) error {
		_, pending, err := o.readPendingResults()
		if err != nil {
			return err
		}
		if len(pending) == 0 || pending[0].Sequence != sequence {
			return newError(ErrInvalidRequest, "sequence=%d is not the oldest pending entry", sequence)
		}
		o.mutex.Lock()
		err = o.log.appendDurably(outboxRecord{Type: recordAbandonment, Sequence: sequence})
		o.mutex.Unlock()
		if err != nil {
			return err
		}
		pending[0].Failure = newAbandonedError()
		return o.deliverResults(pending[:1], handleResult)
	})
}

func newAbandonedError() *Error {
	return newError(ErrAbandoned, "the entry was removed without an outcome").attributeToWrite(RequestID{}, true)
}

// Close interrupts Run and Flush, and releases the directory. The pending entries remain on disk.
// If a handler is running, it returns at once, and the sender releases the directory after it has recorded that result.
func (o *Outbox) Close() error {
	o.endLifetime()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isClosing = true; o.isDelivering {
		return nil
	}
	return o.log.closeFiles()
}

// bindContext returns a context that also ends when the outbox or its client is closed.
func (o *Outbox) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(o.lifetime, cancel)
	return ctx, func() { stop(); cancel() }
}

func (o *Outbox) describeInterruption(ctx context.Context) error {
	if o.lifetime.Err() != nil {
		return newError(ErrClosed, "the outbox or its client is closed")
	}
	return newContextError(ctx.Err(), nil)
}

func (o *Outbox) runAsSender(ctx context.Context, send func(context.Context) error) error {
	ctx, cancel := o.bindContext(ctx)
	defer cancel()
	select {
	case o.sendSemaphore <- struct{}{}:
		defer func() { <-o.sendSemaphore }()
		if err := send(ctx); !errors.Is(err, ErrCanceled) || o.lifetime.Err() == nil {
			return err
		}
	case <-ctx.Done():
	}
	return o.describeInterruption(ctx)
}

// readPendingResults returns the next batch of entries, as records and as results. Only an abandoned or lost one has an outcome.
func (o *Outbox) readPendingResults() ([]outboxRecord, []OutboxResult, error) {
	o.mutex.Lock()
	records, err := o.log.readPendingEntries(minCompactedBytes)
	abandonedSequence := o.log.abandonedSequence
	o.mutex.Unlock()
	if err != nil {
		return nil, nil, err
	}
	pending := make([]OutboxResult, len(records))
	for index, record := range records {
		pending[index].Sequence, pending[index].RequestNumber, pending[index].Reference = record.Sequence, record.Identity.RequestNumber, record.Reference
		if record.Transaction == nil {
			pending[index].Failure = newError(ErrAbandoned, "the entry was lost with a damaged record of %s", outboxLogName).attributeToWrite(RequestID{}, true)
			continue
		}
		if record.Sequence == abandonedSequence {
			pending[index].Failure = newAbandonedError()
		}
		if pending[index].Transaction, err = record.decodeTransaction(); err != nil {
			return nil, nil, fmt.Errorf("decode outbox entry %d: %w", record.Sequence, err)
		}
	}
	return records, pending, nil
}

// deliverResults needs no sync: the next batch record precedes any request that replaces these outcomes in the cluster.
func (o *Outbox) deliverResults(results []OutboxResult, handleResult OutboxHandler) error {
	for _, result := range results {
		if err := o.deliverResult(result, handleResult); err != nil {
			return err
		}
	}
	return nil
}

// deliverResult calls handleResult only while the files are open, and keeps them open until the acknowledgement.
func (o *Outbox) deliverResult(result OutboxResult, handleResult OutboxHandler) (err error) {
	o.mutex.Lock()
	if o.isClosing {
		o.mutex.Unlock()
		return newError(ErrClosed, "the outbox is closed")
	}
	if disclosed := o.log.batch; disclosed.IsUndisclosed {
		disclosed.IsUndisclosed = false
		err = o.log.appendDurably(disclosed)
	}
	o.isDelivering = err == nil
	o.mutex.Unlock()
	if err != nil {
		return err
	}
	isHandled := false
	defer func() {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		if isHandled {
			err = o.log.appendRecords(outboxRecord{Type: recordAcknowledgement, Sequence: result.Sequence})
		}
		if o.isDelivering = false; o.isClosing {
			err = cmp.Or(err, o.log.closeFiles())
		}
	}()
	o.disclosedSequence = max(o.disclosedSequence, result.Sequence)
	err = handleResult(result)
	isHandled = err == nil
	return err
}
