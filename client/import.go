package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// ImportOptions configures an import. The zero value reads rows of key and value,
// or transactions, from CSV or JSON.
type ImportOptions struct {
	Mapping ImportMapping
	// KeyPrefix is prepended to every key.
	KeyPrefix string
	// IfAbsent refuses a row that writes a key which exists.
	IfAbsent bool
	// Name makes a new import of rows that were imported under another name.
	Name string
	// AfterRestore executes, in a restored ledger, the rows that have no outcome there.
	// They may have had one in the old ledger, so without it the first such row ends the import.
	AfterRestore bool
	// OnProgress, unless nil, is called often: first while the rows are counted, then while they execute.
	OnProgress func(ImportResult)
	// OnRefusal, unless nil, receives each row that counts as refused.
	OnRefusal func(line int, failure *Error)
	// OnUnknownOutcome, unless nil, receives each row with a request ID of its own that counts as unknown.
	// Unlike the other unknown rows, it may never have been executed.
	OnUnknownOutcome func(line int, failure *Error)
}

// ImportResult counts the rows of an import.
type ImportResult struct {
	// ClientID identifies the import in the ledger. It is empty until every row is read.
	ClientID string `json:"client_id"`
	RowCount int    `json:"row_count"`
	// CommittedCount rows committed during this call.
	CommittedCount int `json:"committed_count"`
	// SkippedCount rows were committed by an earlier call.
	SkippedCount int `json:"skipped_count"`
	// UnknownCount rows have a condition, an addition or a request ID of their own, and the
	// cluster no longer retains whether they committed. No later call executes them.
	UnknownCount int `json:"unknown_count"`
	// PrincipalChangeCount exported changes of principals and other system keys are not imported, and are not part of RowCount.
	PrincipalChangeCount int `json:"principal_change_count"`
	// RefusedCount rows never commit: a condition or an addition failed, or their own request ID is in use.
	RefusedCount int `json:"refused_count"`
}

// GetFinishedCount returns the number of leading rows that need no further call.
func (r ImportResult) GetFinishedCount() int {
	return r.CommittedCount + r.SkippedCount + r.UnknownCount + r.RefusedCount
}

// Import executes each row of a CSV or JSON file as one transaction, in order.
// It first checks every row, copying it to a temporary file, and sends nothing
// if one is invalid or outside the principal's rights. A refused row does not end the import.
//
// The rows' request IDs follow from their content, so calling Import again as the
// same principal, after any interruption, executes exactly the remaining rows.
func (c *Client) Import(ctx context.Context, input io.Reader, options ImportOptions) (result ImportResult, err error) {
	own, err := c.fetchOwnPrincipal(ctx)
	if err != nil {
		return result, err
	}
	if name := c.recordPrincipal(own.Name); name != own.Name {
		return result, newError(ErrUnauthenticated, "this client writes as principal %q, but the credential belongs to principal %q", name, own.Name)
	}
	run := &importRun{options: options, committedBefore: own.ReadAt}
	spool, err := createImportSpool(options.Name)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, spool.closeFile()) }()
	checkAdditionSupport := sync.OnceValue(func() error { return c.checkAdditionSupport(ctx) })
	for row, err := range readImportRows(input, options, &run.result.PrincipalChangeCount) {
		if err = cmp.Or(err, ctx.Err(), row.checkRights(&own.Principal)); err == nil && row.Transaction.hasAddition() {
			if err = checkAdditionSupport(); err != nil {
				err = fmt.Errorf("line %d: %w", row.Line, err)
			}
		}
		if err == nil && run.writableKey == "" {
			run.writableKey = row.Transaction.Writes[0].Key
		}
		if err == nil {
			err = spool.appendRow(&row)
		}
		if err != nil {
			return run.result, fmt.Errorf("%w; nothing was sent", err)
		}
		if run.result.RowCount++; run.result.RowCount%maxBatchTransactions == 0 {
			run.reportProgress()
		}
	}
	if run.result.ClientID, err = spool.finishWriting(); err == nil {
		err = run.executeRows(ctx, c, spool)
	}
	return run.result, err
}

// checkAdditionSupport anticipates upgrade_required.
func (c *Client) checkAdditionSupport(ctx context.Context) error {
	list, err := c.ListMembers(ctx)
	if err != nil {
		return err
	}
	if list.ClusterVersion < ledger.ClusterVersion2 {
		return newError(ErrUpgradeRequired, `add needs cluster version 2; run "ledgerkv upgrade finalize"`)
	}
	return nil
}

// importRun is the state of one call of Import.
type importRun struct {
	options ImportOptions
	result  ImportResult
	// writableKey is any key that the principal may write.
	writableKey string
	// executedNumber bounds the request numbers that earlier calls have executed from below, once hasExecutedNumber is set.
	executedNumber    uint64
	hasExecutedNumber bool
	// isAccepted is set once the ledger is known to execute the import's new rows.
	isAccepted bool
	// committedBefore tells the rows of an earlier call from those of this one.
	committedBefore TransactionID
	// pending holds the rows that await their results.
	pending []pendingRow
	failure error
}

func (r *importRun) reportProgress() {
	if r.options.OnProgress != nil {
		r.options.OnProgress(r.result)
	}
}

// executeRows sends one batch at a time. A stream stops at the first row that has
// no recorded outcome, and so does this loop: the executed rows are always a prefix
// of the file, and an expired request number proves that its row was executed.
func (r *importRun) executeRows(ctx context.Context, c *Client, spool *importSpool) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	firstLedger := ""
	if r.isAccepted = r.options.AfterRestore; r.isAccepted {
		if failure := c.requireLedgerID(ctx); failure != nil {
			return failure
		}
		firstLedger = c.getLedgerID()
	}
	stream := &Stream{client: c, class: classBulk, handleResult: func(result Result, err error) {
		if r.failure == nil {
			r.failure = r.countResult(result, err)
		}
		if r.failure != nil {
			cancel()
		}
	}}
	var batch []streamEntry
	for r.failure == nil && r.result.GetFinishedCount() < r.result.RowCount {
		if len(batch) == 0 {
			r.reportProgress()
			if batch, r.pending, err = spool.readBatch(firstLedger); err != nil {
				return err
			}
			batch = r.skipExecutedRows(ctx, c, batch)
			continue
		}
		count := r.countOrderedRows(ctx, c, batch)
		if _, result := stream.executeBatch(ctx, batch[:count]); result.failure != nil && r.failure == nil {
			result.failure.Outcome = ""
			r.failure = fmt.Errorf("line %d: %w", r.pending[0].line, result.failure)
		}
		batch = batch[count:]
	}
	r.reportProgress()
	return r.failure
}

// countOrderedRows ends a request before a row with its own ID that could overtake a row which a restored ledger does not accept.
func (r *importRun) countOrderedRows(ctx context.Context, c *Client, batch []streamEntry) int {
	for index := 1; index < len(batch) && !r.isAccepted; index++ {
		if previous := &batch[index-1]; previous.isOrdered && !batch[index].isOrdered && previous.requestID.Number > r.findExecutedNumber(ctx, c, c.getDeadline(ctx)) {
			return index
		}
	}
	return len(batch)
}

// findExecutedNumber asks once for the import's highest executed request number, with a request whose predecessor never exists.
// A failure gives 0, which costs only round trips.
func (r *importRun) findExecutedNumber(ctx context.Context, c *Client, deadline time.Time) uint64 {
	if !r.hasExecutedNumber {
		body := RequestID{ClientID: r.result.ClientID, Number: math.MaxInt64}.appendJSONPrefix(nil)
		body = (&Transaction{Writes: []Write{{Key: r.writableKey}}}).appendContentJSON(fmt.Appendf(body, `"after":%d,`, int64(math.MaxInt64-1)), appendValue)
		query := request{target: transactionsPath, contentType: contentTypeJSON, body: body, class: classWrite, deadline: deadline, needsSessions: true}
		if failure := c.executeTransactions(ctx, query, true).failure; failure != nil && failure.Code == ErrOutOfOrder {
			// A session read must include the rows that are skipped, of which the last may have committed only now.
			ctx, cancel := context.WithDeadline(ctx, deadline)
			defer cancel()
			if own, err := c.fetchOwnPrincipal(ctx); err == nil {
				c.AdvanceSessionToken(own.ReadAt)
				r.executedNumber = failure.lastRequestNumber
			}
		}
		r.hasExecutedNumber = true
	}
	return r.executedNumber
}

// skipExecutedRows counts the leading rows without traits that an earlier call executed, and returns the rest of batch.
// A context's deadline is not renewed, so on a slow link every call would otherwise end while it sends those rows again.
func (r *importRun) skipExecutedRows(ctx context.Context, c *Client, batch []streamEntry) []streamEntry {
	deadline, hasDeadline := ctx.Deadline()
	count := slices.IndexFunc(r.pending, func(row pendingRow) bool { return row.traits != 0 })
	if count < 0 {
		count = len(batch)
	}
	if !hasDeadline || r.result.CommittedCount > 0 || countEntryBytes(batch[:count]) <= minLinkLimitBytes {
		return batch
	}
	// The query leaves most of the time to the rows.
	executedNumber := r.findExecutedNumber(ctx, c, time.Now().Add(time.Until(deadline)/4))
	for count > 0 && batch[count-1].requestID.Number > executedNumber {
		count--
	}
	r.result.SkippedCount += count
	r.pending = r.pending[count:]
	return batch[count:]
}

// countResult returns an error if the row was not executed and could still be. The node
// executes the rest of the batch after every other result, so the import must continue too.
func (r *importRun) countResult(result Result, err error) error {
	row := r.pending[0]
	hasOwnID := row.traits&traitOwnRequestID != 0
	failure, _ := errors.AsType[*Error](err)
	switch {
	case err == nil && result.TransactionID.IsAfter(r.committedBefore):
		r.result.CommittedCount++
		r.isAccepted = r.isAccepted || !hasOwnID
	// An expired number of the import proves that the row was executed, and nothing can refuse a row without traits.
	case err == nil, failure.Code == ErrRequestExpired && row.traits == 0:
		r.result.SkippedCount++
	case failure.Outcome == OutcomeRefused, hasOwnID && failure.Code == ErrRequestConflict:
		r.result.RefusedCount++
		if r.options.OnRefusal != nil {
			r.options.OnRefusal(row.line, failure)
		}
	// With AfterRestore, only a row that the old ledger refused before it executed a later one gets ErrLedgerRestored.
	case failure.Code == ErrRequestExpired, failure.Code == ErrRequestConflict, (hasOwnID || r.options.AfterRestore) && failure.Code == ErrLedgerRestored:
		r.result.UnknownCount++
		if hasOwnID && r.options.OnUnknownOutcome != nil {
			r.options.OnUnknownOutcome(row.line, failure)
		}
	default:
		return fmt.Errorf("line %d: %w", row.line, err)
	}
	r.pending = r.pending[1:]
	return nil
}
