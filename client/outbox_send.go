package client

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"hubbard.example/ledgerkv/ledger"
)

// maxOutboxBatchEntries is the number of outcomes that the cluster keeps for an inactive session.
const maxOutboxBatchEntries = 32

// outboxSendError is the reason why the oldest entry has no outcome.
type outboxSendError struct {
	sequence uint64
	cause    error
}

func (e *outboxSendError) Error() string {
	return fmt.Sprintf("send outbox entry %d: %v", e.sequence, e.cause)
}

func (e *outboxSendError) Unwrap() error { return e.cause }

// isTransient includes ErrInvalidResponse, which a gateway can cause while its link is down, and ErrUpgradeRequired, which ends with the upgrade.
func (e *outboxSendError) isTransient() bool {
	failure, isFailure := errors.AsType[*Error](e.cause)
	return isFailure && (failure.Code.isRetryable() || failure.Code == ErrInvalidResponse || failure.Code == ErrUpgradeRequired)
}

// prepareBatch returns the durable batch record that contains pending[0]. That record names the first ledger to which
// its entries are sent. It is written only after a response, so that an entry which waits offline still executes after a restore.
//
// After a succession, entries whose results nobody has seen get a new record. The successor then executes those of which it has no outcome.
func (o *Outbox) prepareBatch(ledgerID string, pending []outboxRecord) (outboxRecord, error) {
	tag := ledger.GetClientTag(ledgerID)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if sequence := pending[0].Sequence; sequence <= o.log.batch.LastSequence && (sequence <= o.disclosedSequence || o.log.batch.LedgerTag == tag) && !o.isBatchUndisclosedLocked() {
		return o.log.batch, nil
	}
	last := pending[len(pending)-1]
	batch := outboxRecord{
		Type: recordBatch, Sequence: pending[0].Sequence, LastSequence: last.Sequence, Reference: last.Reference,
		LedgerTag: tag, IsUndisclosed: true,
	}
	return batch, o.log.appendDurably(batch)
}

// sendBatch returns a prefix of pending, the decoded records, with its outcomes. The error is why the next entry has none.
func (o *Outbox) sendBatch(ctx context.Context, records []outboxRecord, pending []OutboxResult) ([]OutboxResult, error) {
	if pending[0].Failure != nil {
		return pending[:1], nil // It was abandoned or lost.
	}
	if !o.hasResponse {
		if failure := o.client.requireLedgerID(ctx); failure != nil {
			return nil, failure
		}
		o.hasResponse = true
	}
	ledgerID := o.client.getLedgerID()
	ctx = pinLedger(ctx, ledgerID)
	batch, err := o.prepareBatch(ledgerID, records)
	if err != nil {
		return nil, err
	}
	// The cluster orders only the requests of one session, so any other entry waits for the preceding result.
	var entries []streamEntry
	session := records[0].Identity.Session
	for index, record := range records {
		if index > 0 && (session == "" || record.Identity.Session != session || record.Sequence > batch.LastSequence || pending[index].Failure != nil) {
			break
		}
		entry := newStreamEntry(record.Identity.getRequestID(), &pending[index].Transaction)
		entry.isOrdered, entry.isLegacy, entry.firstLedger = session != "", session == "", strings.TrimPrefix(batch.LedgerTag, "@")
		entries = append(entries, entry)
	}
	// An earlier process got no result, and its link limit is lost. A context's deadline may leave no time to find that limit again.
	if hasDeadline(ctx) && pending[0].Sequence <= o.inheritedSequence && countEntryBytes(entries) > minLinkLimitBytes {
		o.client.link.recordTimeout()
	}
	decidedCount := 0
	failure := o.client.commitInOrder(ctx, entries, func(result Result, err error) {
		pending[decidedCount].TransactionID, pending[decidedCount].Sums = result.TransactionID, result.GetSums()
		pending[decidedCount].Failure, _ = errors.AsType[*Error](err)
		decidedCount++
	})
	if failure == nil {
		return pending[:decidedCount], nil
	}
	// The content of an entry never changes, so the transaction of its request ID is its own.
	if failure.Code == ErrRequestExpired && !failure.committedID.IsZero() {
		pending[decidedCount].TransactionID = failure.committedID
		o.client.AdvanceSessionToken(failure.committedID)
		return pending[:decidedCount+1], nil
	}
	// An earlier call or process may have submitted the entry.
	failure.Outcome, failure.RequestID = OutcomeUnknown, entries[decidedCount].requestID
	if failure.Code == ErrRequestExpired || failure.Code == ErrRequestConflict {
		failure.Code, failure.Message = ErrOutboxCopied, fmt.Sprintf("the cluster answered %s, so another copy of the directory has been used and may have sent the entry; "+
			"check the history of its keys, abandon it, and append it again if it is still needed", failure.Code)
	}
	return pending[:decidedCount], failure
}

// isFinalOutcome reports whether err shows that its request can never execute in this ledger.
func isFinalOutcome(err error) bool {
	return GetOutcome(err) == OutcomeRefused || errors.Is(err, ErrLedgerRestored)
}

// commitInOrder reports the final outcomes of entries until one has none, and returns the reason.
func (c *Client) commitInOrder(ctx context.Context, entries []streamEntry, handleResult func(Result, error)) *Error {
	class := classWrite
	if countEntryBytes(entries) >= bulkBodyBytes {
		class = classBulk
	}
	if len(entries) > 1 {
		stream := &Stream{client: c, handleResult: handleResult, class: class, requiresOutcomes: true}
		_, result := stream.executeBatch(ctx, entries)
		return result.failure
	}
	r := request{target: transactionsPath, contentType: contentTypeJSON, body: joinLines(entries, true), class: class, deadline: c.getDeadline(ctx), needsSessions: true}
	result := c.executeChange(ctx, r)
	if result.failure != nil && entries[0].isOrderRefused(result.failure.Code) && !errors.Is(result.failure, errOldNode) {
		r.body = joinLines(entries, false)
		result = c.executeChange(ctx, r)
	}
	switch body, failure := c.decodeWriteResult(result, entries[0].requestID, StatusCommitted); {
	case failure == nil:
		handleResult(body.convertToResult(entries[0].requestID), nil)
	case isFinalOutcome(failure):
		handleResult(Result{}, failure)
	default:
		c.link.recordCallFailure(len(r.body), failure, failure.Outcome == OutcomeUnknown)
		return failure
	}
	return nil
}
