package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"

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
	// OnUnknownOutcome, unless nil, receives each unknown row that a node has searched for in vain, and each
	// with a request ID of its own. Unlike the other unknown rows, the latter may never have been executed.
	OnUnknownOutcome func(line int, failure *Error)
}

// ImportResult counts the rows of an import.
type ImportResult struct {
	// ClientID identifies the import in the ledger. It is empty until every row is read.
	ClientID string `json:"client_id"`
	RowCount int    `json:"row_count"`
	// CommittedCount rows committed during this call.
	CommittedCount int `json:"committed_count"`
	// SkippedCount rows were committed by an earlier call. A node has named the transaction of each.
	SkippedCount int `json:"skipped_count"`
	// UnknownCount rows have an outcome that the cluster no longer retains. They have a request
	// ID of their own, or no node found their transaction in the ledger. No later call executes them.
	UnknownCount int `json:"unknown_count"`
	// PrincipalChangeCount exported changes of principals and other system keys are not imported, and are not part of RowCount.
	PrincipalChangeCount int `json:"principal_change_count"`
	// RefusedCount rows never commit: a condition, an addition, a rule or the right create refused them, or their own request ID is in use.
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
	// pending holds the rows of the current batch that await their results.
	pending []pendingRow
	// lastID is the latest transaction of a counted row.
	lastID TransactionID
	// expired holds the rows of the import's own numbers that count as unknown, until the ledger is searched for them.
	expired []pendingRow
	search  importSearch
	failure error
}

func (r *importRun) reportProgress() {
	if r.options.OnProgress != nil {
		r.options.OnProgress(r.result)
	}
}

// executeRows sends one batch at a time. A stream stops at the first row that has no
// recorded outcome, and so does this loop: the executed rows are always a prefix of the file.
func (r *importRun) executeRows(ctx context.Context, c *Client, spool *importSpool) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if r.isAccepted = r.options.AfterRestore; r.isAccepted {
		if failure := c.requireLedgerID(ctx); failure != nil {
			return failure
		}
	}
	// A successor may lack finished rows, which a later row would supersede. So no row follows a succession by itself.
	ledgerID := c.getLedgerID()
	stream := &Stream{client: c, class: classBulk, handleResult: func(result Result, err error) {
		if r.failure == nil {
			r.failure = r.countResult(result, err)
			r.countFoundRows()
		}
		if r.failure != nil {
			cancel()
		}
	}}
	for r.failure == nil && r.result.GetFinishedCount() < r.result.RowCount {
		pinned := pinLedger(ctx, ledgerID)
		if len(r.pending) == 0 {
			r.reportProgress()
			if r.pending, err = spool.readBatch(); err != nil {
				return err
			}
			r.findExecutedRows(pinned, c)
			r.countFoundRows()
			continue
		}
		batch := r.listUnsentEntries(ledgerID)
		_, result := stream.executeBatch(pinned, batch[:r.countOrderedRows(pinned, c, batch)])
		r.countExpiredRows(pinned, c)
		switch successorID := c.getLedgerID(); {
		case result.failure == nil || r.failure != nil:
		case successorID != ledgerID && r.followSuccessor(pinLedger(ctx, successorID), c):
			ledgerID = successorID
		default:
			result.failure.Outcome = ""
			r.failure = fmt.Errorf("line %d: %w", r.pending[0].line, result.failure)
		}
	}
	r.reportProgress()
	return r.failure
}

// listUnsentEntries returns the entries of the pending rows that were not found in the ledger.
func (r *importRun) listUnsentEntries(ledgerID string) []streamEntry {
	entries := make([]streamEntry, 0, len(r.pending))
	for _, row := range r.pending {
		if r.options.AfterRestore && row.entry.isOrdered {
			row.entry.firstLedger = ledgerID
		}
		if row.committedID.IsZero() {
			entries = append(entries, row.entry)
		}
	}
	return entries
}

// followSuccessor reports whether the ledger of ctx, a successor, has every transaction that this call has counted or found.
func (r *importRun) followSuccessor(ctx context.Context, c *Client) bool {
	r.executedNumber, r.hasExecutedNumber, r.isAccepted = 0, false, r.options.AfterRestore
	for _, id := range []TransactionID{r.lastID, r.search.lastID} {
		if id.IsZero() {
			continue
		}
		if status, err := c.GetTransactionStatus(ctx, id); err != nil || status != StatusCommitted {
			return false
		}
	}
	return true
}

// countOrderedRows ends a request before a row with its own ID that could overtake a row which a restored ledger does not accept.
func (r *importRun) countOrderedRows(ctx context.Context, c *Client, batch []streamEntry) int {
	for index := 1; index < len(batch) && !r.isAccepted; index++ {
		if previous := &batch[index-1]; previous.isOrdered && !batch[index].isOrdered && previous.requestID.Number > r.findExecutedNumber(ctx, c) {
			return index
		}
	}
	return len(batch)
}

// findExecutedNumber asks once for the import's highest executed request number, with a request whose predecessor never exists.
// A failure gives 0, which costs only round trips.
func (r *importRun) findExecutedNumber(ctx context.Context, c *Client) uint64 {
	if r.hasExecutedNumber {
		return r.executedNumber
	}
	body := RequestID{ClientID: r.result.ClientID, Number: math.MaxInt64}.appendJSONPrefix(nil)
	body = (&Transaction{Writes: []Write{{Key: r.writableKey}}}).appendContentJSON(fmt.Appendf(body, `"after":%d,`, int64(math.MaxInt64-1)), appendValue)
	query := request{target: transactionsPath, contentType: contentTypeJSON, body: body, class: classWrite, needsSessions: true}
	if failure := c.executeImportQuery(ctx, query).failure; failure != nil && failure.Code == ErrOutOfOrder {
		r.executedNumber = failure.lastRequestNumber
	}
	r.hasExecutedNumber = true
	return r.executedNumber
}

// findExecutedRows searches the ledger for the pending rows that an earlier call executed. Sending them
// again would cost a slow link or a rate limit as much as the first time, so no call might pass them.
func (r *importRun) findExecutedRows(ctx context.Context, c *Client) {
	sizeBytes := 0
	for index := range r.pending {
		sizeBytes += r.pending[index].entry.estimateLineBytes()
	}
	if r.result.CommittedCount == 0 && sizeBytes > minLinkLimitBytes {
		r.search.findRows(ctx, c, r.pending, r.findExecutedNumber(ctx, c))
	}
}

// countFoundRows counts the leading pending rows that were found in the ledger.
func (r *importRun) countFoundRows() {
	for len(r.pending) > 0 && !r.pending[0].committedID.IsZero() {
		_ = r.countResult(Result{TransactionID: r.pending[0].committedID}, nil) // A commit is no error.
	}
}

// countExpiredRows counts those of expired as committed that the ledger holds, and reports the others.
func (r *importRun) countExpiredRows(ctx context.Context, c *Client) {
	r.search.findRows(ctx, c, r.expired, math.MaxUint64)
	for _, row := range r.expired {
		if !row.committedID.IsZero() {
			r.result.UnknownCount--
			r.result.SkippedCount++
		} else if row.entry.requestID.Number <= r.search.lastNumber && r.options.OnUnknownOutcome != nil {
			failure := newError(ErrRequestExpired, "the ledger has no transaction of this row, so an earlier run was refused, or a restore lacked its record")
			r.options.OnUnknownOutcome(row.line, failure.attributeToWrite(row.entry.requestID, true))
		}
	}
	r.expired = nil
}

// countResult returns an error if the row was not executed and could still be. The node
// executes the rest of the batch after every other result, so the import must continue too.
func (r *importRun) countResult(result Result, err error) error {
	row := r.pending[0]
	hasOwnID := !row.entry.isOrdered
	failure, _ := errors.AsType[*Error](err)
	switch {
	case err == nil && result.TransactionID.IsAfter(r.committedBefore):
		r.result.CommittedCount++
		r.isAccepted = r.isAccepted || !hasOwnID
	case err == nil:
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
		} else if !hasOwnID && failure.Code == ErrRequestExpired {
			r.expired = append(r.expired, row)
		}
	default:
		return fmt.Errorf("line %d: %w", row.line, err)
	}
	if result.TransactionID.IsAfter(r.lastID) {
		r.lastID = result.TransactionID
	}
	r.pending = r.pending[1:]
	return nil
}
