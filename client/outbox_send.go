package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// maxOutboxBatchEntries keeps the client IDs of 4,000 outboxes within the cluster's 200,000 active clients.
const maxOutboxBatchEntries = 32

// maxUncheckedEntryAge is too short for a copy of the directory to be made and to send an entry.
const maxUncheckedEntryAge = 10 * time.Second

const copiedEntryRemedy = "check the history of its keys, abandon it, and append it again if it is still needed"

// outboxSendError is the reason why the oldest entry has no outcome.
type outboxSendError struct {
	sequence uint64
	cause    error
}

func (e *outboxSendError) Error() string {
	return fmt.Sprintf("send outbox entry %d: %v", e.sequence, e.cause)
}

func (e *outboxSendError) Unwrap() error { return e.cause }

// isTransient includes ErrInvalidResponse, which a gateway can cause while its link is down.
func (e *outboxSendError) isTransient() bool {
	failure, isFailure := errors.AsType[*Error](e.cause)
	return isFailure && (failure.Code.isRetryable() || failure.Code == ErrInvalidResponse)
}

// prepareBatch returns the durable batch record that contains pending[0].
func (o *Outbox) prepareBatch(ctx context.Context, pending []outboxRecord) (outboxRecord, error) {
	if o.principal == nil {
		own, err := o.client.fetchOwnPrincipal(ctx)
		if err != nil {
			return outboxRecord{}, err
		}
		if o.client.getLedgerID() == anyLedgerID {
			return outboxRecord{}, newError(ErrInvalidResponse, "response has no header %s; set Options.LedgerID", headerLedgerID)
		}
		o.principal, o.backlogSequence = &own.Name, o.GetStatus().LastSequence
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	batch := o.log.batch
	if pending[0].Sequence > batch.LastSequence {
		batch = outboxRecord{
			Type: recordBatch, Sequence: pending[0].Sequence, LastSequence: pending[len(pending)-1].Sequence,
			LedgerTag: ledger.GetClientTag(o.client.getLedgerID()), Principal: *o.principal, Reference: pending[len(pending)-1].Reference,
		}
		if o.log.isCopied(pending[0].Identity) && (batch.LedgerTag != o.log.batch.LedgerTag || batch.Principal != o.log.batch.Principal) {
			return batch, newError(ErrOutboxCopied, "the entry was copied from another directory, which may have sent it as another principal than %q or before a restore of the ledger; %s", batch.Principal, copiedEntryRemedy)
		}
		return batch, o.log.appendDurably(batch)
	}
	// Request IDs are scoped to the principal.
	if batch.Principal != *o.principal {
		return batch, newError(ErrPrincipalChanged, "the entries through %d may have been sent as principal %q, and could execute again as %q", batch.LastSequence, batch.Principal, *o.principal)
	}
	return batch, nil
}

// sendBatch returns a prefix of pending, the decoded records, with its outcomes. The error is why the next entry has none.
func (o *Outbox) sendBatch(ctx context.Context, records []outboxRecord, pending []OutboxResult) ([]OutboxResult, error) {
	if pending[0].Failure != nil {
		return pending[:1], nil // It was abandoned or lost.
	}
	batch, err := o.prepareBatch(ctx, records)
	if err != nil {
		return nil, err
	}
	matching := requestMatching{principalName: batch.Principal, taggedPrefix: "*", claimsIDs: true, batchTag: batch.LedgerTag, includesPrincipals: o.needsPrincipalSearch(&records[0])}
	commitRange := func(first, end int, ledgerTag string) ([]OutboxResult, error) {
		transactions := make([]Transaction, end-first)
		for index := range transactions {
			transactions[index] = pending[first+index].Transaction
			transactions[index].RequestID = records[first+index].Identity.getRequestID(ledgerTag)
		}
		results, err := o.commitEntries(ctx, transactions, matching, pending[first:])
		return pending[:first+len(results)], err
	}
	hasOtherTag := func(record outboxRecord) bool {
		return cmp.Or(record.Identity.LedgerTag, batch.LedgerTag) != batch.LedgerTag
	}
	count := 1
	for count < len(records) && pending[count].Failure == nil && records[count].Sequence <= batch.LastSequence && hasOtherTag(records[count]) == hasOtherTag(records[0]) {
		count++
	}
	if !hasOtherTag(records[0]) {
		return commitRange(0, count, batch.LedgerTag)
	}
	// A copy of the directory may have sent an entry before a restore. The tag from the time of the append therefore
	// comes first, and only ErrLedgerRestored, which proves that the entry has no effect here, permits the batch's tag.
	// Each entry goes alone, since a later one might execute under its first tag, and overtake it.
	var results []OutboxResult
	for index := 0; index < count && err == nil; index++ {
		results, err = commitRange(index, index+1, records[index].Identity.LedgerTag)
		if err == nil && results[index].Failure != nil && results[index].Failure.Code == ErrLedgerRestored {
			results, err = commitRange(index, index+1, batch.LedgerTag)
		}
	}
	return results, err
}

// needsPrincipalSearch reports whether an image of the directory may have sent entry as another principal, without a claim. An earlier release makes none,
// and a restore drops them. The search is too slow for every handoff.
func (o *Outbox) needsPrincipalSearch(entry *outboxRecord) bool {
	return entry.Sequence <= o.backlogSequence || entry.Identity.getAge() > maxUncheckedEntryAge
}

// commitEntries executes transactions, which belong to a prefix of pending, and has the results of sendBatch.
func (o *Outbox) commitEntries(ctx context.Context, transactions []Transaction, matching requestMatching, pending []OutboxResult) ([]OutboxResult, error) {
	// An earlier process got no result, and its link limit is lost. A context's deadline may leave no time to find that limit again.
	if _, hasDeadline := ctx.Deadline(); hasDeadline && pending[0].Sequence <= o.inheritedSequence {
		if _, sizeBytes := newStreamEntries(transactions); sizeBytes > minLinkLimitBytes {
			o.client.link.recordTimeout()
		}
	}
	decidedCount := 0
	err := o.client.commitInOrder(ctx, transactions, matching, func(result Result, err error) {
		pending[decidedCount].TransactionID, pending[decidedCount].Sums = result.TransactionID, result.GetSums()
		pending[decidedCount].Failure, _ = errors.AsType[*Error](err)
		decidedCount++
	})
	if failure, isFailure := errors.AsType[*Error](err); isFailure {
		// An earlier call or process may have submitted the entry.
		failure.Outcome, failure.RequestID = OutcomeUnknown, transactions[decidedCount].RequestID
		if failure.Code == ErrRequestExpired || failure.Code == ErrRequestConflict {
			failure.Code, failure.Message = ErrOutboxCopied, fmt.Sprintf("the cluster answered %s, so another copy of the directory has been used and may have sent the entry; %s", failure.Code, copiedEntryRemedy)
		}
	}
	return pending[:decidedCount], err
}

// isFinalOutcome reports whether err shows that its request can never execute in this ledger.
func isFinalOutcome(err error) bool {
	return GetOutcome(err) == OutcomeRefused || errors.Is(err, ErrLedgerRestored)
}

// commitInOrder executes transactions that have request IDs, and reports their final outcomes until one has none.
func (c *Client) commitInOrder(ctx context.Context, transactions []Transaction, matching requestMatching, handleResult func(Result, error)) error {
	if len(transactions) == 1 {
		result, err := c.commitTransaction(ctx, transactions[0], matching)
		if err != nil && !isFinalOutcome(err) {
			if failure, isFailure := errors.AsType[*Error](err); isFailure {
				c.link.recordCallFailure(transactions[0].countContentBytes(), failure, failure.Outcome == OutcomeUnknown)
			}
			return err
		}
		handleResult(result, err)
		return nil
	}
	entries, sizeBytes := newStreamEntries(transactions)
	stream := &Stream{client: c, handleResult: handleResult, identity: &clientIdentity{}, class: classWrite, requiresOutcomes: true, matching: matching}
	if sizeBytes >= bulkBodyBytes {
		stream.class = classBulk
	}
	if _, result := stream.executeBatch(ctx, entries); result.failure != nil {
		return result.failure
	}
	return nil
}

func newStreamEntries(transactions []Transaction) (entries []streamEntry, sizeBytes int) {
	entries = make([]streamEntry, len(transactions))
	for index := range transactions {
		entries[index] = newStreamEntry(&transactions[index])
		sizeBytes += len(entries[index].line)
	}
	return entries, sizeBytes
}
