package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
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
	// PrincipalChangeCount exported changes of principals are not imported, and are not part of RowCount.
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
	if name := c.recordPrincipal(own.Name); name != own.Name && name != "" {
		return result, newError(ErrUnauthenticated, "this client writes as principal %q, but the credential belongs to principal %q", name, own.Name)
	}
	run := &importRun{options: options, principalName: own.Name, committedBefore: own.ReadAt}
	spool, err := createImportSpool(options.Name)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, spool.close()) }()
	checkAdditionSupport := sync.OnceValue(func() error { return c.checkAdditionSupport(ctx) })
	for row, err := range readImportRows(input, options, &run.result.PrincipalChangeCount) {
		if err = cmp.Or(err, ctx.Err(), row.checkRights(&own.Principal)); err == nil && row.Transaction.hasAddition() {
			if err = checkAdditionSupport(); err != nil {
				err = fmt.Errorf("line %d: %w", row.Line, err)
			}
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
		return newUpgradeRequiredError()
	}
	c.supportsAdditions.Store(true)
	return nil
}

// importRun is the state of one call of Import.
type importRun struct {
	options ImportOptions
	result  ImportResult
	// principalName is that of every row, since an earlier call may have executed any of them.
	principalName string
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
	identity := &clientIdentity{base: r.result.ClientID, mayTakeTag: r.options.AfterRestore}
	stream := &Stream{client: c, identity: identity, class: classBulk, committedBefore: r.committedBefore, matching: requestMatching{taggedPrefix: r.result.ClientID}, handleResult: func(result Result, err error) {
		if r.failure == nil {
			r.failure = r.countResult(result, err)
		}
		if r.failure != nil {
			cancel()
		}
	}}
	stream.matching.principalName = r.principalName
	for r.failure == nil && r.result.GetFinishedCount() < r.result.RowCount {
		r.reportProgress()
		var batch []streamEntry
		if batch, r.pending, err = spool.readBatch(); err != nil {
			return err
		}
		if batch = r.skipExecutedRows(ctx, stream, batch); len(batch) == 0 {
			continue
		}
		stream.findExecutedRows(ctx, batch)
		if _, result := stream.executeBatch(ctx, batch); result.failure != nil && r.failure == nil {
			result.failure.Outcome = ""
			r.failure = fmt.Errorf("line %d: %w", r.pending[0].line, result.failure)
		}
	}
	r.reportProgress()
	return r.failure
}

// findExecutedRows advances executedNumber if batch mixes the import's IDs with others. A lookup that fails costs only round trips.
func (s *Stream) findExecutedRows(ctx context.Context, batch []streamEntry) {
	assigned := slices.DeleteFunc(slices.Clone(batch), func(entry streamEntry) bool { return !s.identity.isUntaggedID(entry.requestID.ClientID) })
	if s.acceptsUntagged || len(assigned) == 0 || len(assigned) == len(batch) {
		return
	}
	deadline := s.client.getDeadline(ctx)
	if executedCount := s.countExecutedRows(ctx, deadline, assigned); executedCount > 0 {
		s.executedNumber = assigned[executedCount-1].requestID.Number
	}
}

// countExecutedRows returns a lower bound for the executed rows, which are a prefix of assigned.
func (s *Stream) countExecutedRows(ctx context.Context, deadline time.Time, assigned []streamEntry) int {
	isNew := func(index int) bool { return !s.isRowExecuted(ctx, deadline, assigned[index]) }
	if isNew(len(assigned) - 1) {
		return sort.Search(len(assigned)-1, isNew)
	}
	return len(assigned)
}

// isRowExecuted reports false if the lookup fails.
func (s *Stream) isRowExecuted(ctx context.Context, deadline time.Time, entry streamEntry) bool {
	var body struct {
		ReadAt      TransactionID `json:"read_at"`
		HasExecuted bool          `json:"request_executed"`
	}
	r := request{target: whoamiPath, principalName: s.matching.principalName, class: classLinearizableRead, deadline: deadline, matching: s.matching}
	r.matching.soughtNumber = entry.requestID.Number
	result := s.client.executeRequest(ctx, r)
	if result.failure != nil || decodeBody(result.body, &body) != nil || !body.HasExecuted {
		return false
	}
	s.client.AdvanceSessionToken(body.ReadAt)
	return true
}

// skipExecutedRows counts the leading rows without traits that an earlier call executed, and returns the rest of batch.
// A context's deadline is not renewed, so on a slow link every call would otherwise end while it sends those rows again.
func (r *importRun) skipExecutedRows(ctx context.Context, stream *Stream, batch []streamEntry) []streamEntry {
	deadline, hasDeadline := ctx.Deadline()
	candidateCount, sizeBytes := 0, 0
	for ; candidateCount < len(batch) && r.pending[candidateCount].traits == 0; candidateCount++ {
		sizeBytes += len(batch[candidateCount].line)
	}
	if !hasDeadline || r.result.CommittedCount > 0 || sizeBytes <= minLinkLimitBytes {
		return batch
	}
	// The lookups leave most of the time to the rows.
	deadline = time.Now().Add(time.Until(deadline) / 4)
	if !stream.isRowExecuted(ctx, deadline, batch[0]) {
		return batch
	}
	skippedCount := max(1, stream.countExecutedRows(ctx, deadline, batch[:candidateCount]))
	r.result.SkippedCount += skippedCount
	r.pending = r.pending[skippedCount:]
	return batch[skippedCount:]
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
	// An expired number of the import proves that the row was executed, and nothing can refuse a row without traits.
	case err == nil, failure.Code == ErrRequestExpired && row.traits == 0:
		r.result.SkippedCount++
	case failure.Outcome == OutcomeRefused, hasOwnID && failure.Code == ErrRequestConflict:
		r.result.RefusedCount++
		if r.options.OnRefusal != nil {
			r.options.OnRefusal(row.line, failure)
		}
	case failure.Code == ErrRequestExpired, failure.Code == ErrRequestConflict, hasOwnID && failure.Code == ErrLedgerRestored:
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
