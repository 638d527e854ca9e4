package client

import (
	"context"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"hubbard.example/ledgerkv/ledger"
)

const retentionPath = "/v1/retention"

// RetentionPolicy removes each key that begins with Prefix, Seconds of ledger time after its last put.
type RetentionPolicy struct {
	ledger.RetentionPolicy
	// ExpiredThrough is the version through which the puts under Prefix have expired, or 0.
	ExpiredThrough ledger.Version `json:"expired_through"`
}

// Retention is all retention policies. TransactionID is their last change, and zero if the ledger has never had one.
type Retention struct {
	Policies      []RetentionPolicy `json:"policies"`
	TransactionID TransactionID     `json:"transaction_id,omitzero"`
}

// RetentionChange sets the policy of Prefix, or removes it if Duration is 0.
type RetentionChange struct {
	Prefix string
	// Duration is a whole number of seconds.
	Duration time.Duration
	// Confirm must equal Prefix if the policy is new or shorter. Otherwise the change fails with ErrConfirmationRequired.
	Confirm string
	// TransactionID is that of the last GetRetention. Any other current version gives ErrRetentionConflict.
	TransactionID TransactionID
}

// GetRetention returns the current policies. It needs the right admin or audit on every key.
func (c *Client) GetRetention(ctx context.Context) (Retention, error) {
	var retention Retention
	if failure := c.fetchJSON(ctx, request{target: retentionPath, class: classLinearizableRead}, &retention); failure != nil {
		return Retention{}, failure
	}
	return retention, nil
}

// PutRetention needs the right admin on every key, and cluster version 3. The call may be repeated.
func (c *Client) PutRetention(ctx context.Context, change RetentionChange) (TransactionID, error) {
	if change.Duration%time.Second != 0 {
		return TransactionID{}, newError(ErrInvalidRequest, "duration is %v, expected whole seconds", change.Duration).attributeToWrite(RequestID{}, false)
	}
	body, failure := c.decodeWriteResult(c.sendChangeJSON(ctx, http.MethodPut, retentionPath, struct {
		Prefix        string        `json:"prefix"`
		Seconds       int64         `json:"seconds"`
		Confirm       string        `json:"confirm,omitzero"`
		TransactionID TransactionID `json:"transaction_id,omitzero"`
	}{change.Prefix, int64(change.Duration / time.Second), change.Confirm, change.TransactionID}), RequestID{}, StatusCommitted)
	if failure != nil {
		return TransactionID{}, failure
	}
	return body.TransactionID, nil
}

// sendChangeJSON sends a change that needs no request ID, because it may be repeated.
func (c *Client) sendChangeJSON(ctx context.Context, method, path string, body any) callResult {
	content, err := json.Marshal(body)
	if err != nil {
		return callResult{failure: newError(ErrInvalidRequest, "encode the body of %s %s: %v", method, path, err)}
	}
	return c.executeChange(ctx, request{method: method, target: path, contentType: contentTypeJSON, body: content, class: classBulk, deadline: c.getDeadline(ctx)})
}

// PrefixDelete selects the keys that begin with Prefix and follow StartAfter, if their last put is not after Through.
type PrefixDelete struct {
	Prefix string `json:"prefix"`
	// Confirm must equal Prefix. Otherwise the call fails with ErrConfirmationRequired.
	Confirm string `json:"confirm,omitzero"`
	// Through is the version of the scan or the count that showed the keys. Zero selects the start of the call.
	Through    TransactionID `json:"through,omitzero"`
	StartAfter string        `json:"start_after,omitzero"`
}

// PrefixDeleteResult is what a deletion by prefix has done.
type PrefixDeleteResult struct {
	DeletedCount int64 `json:"deleted_count"`
	// IsLowerBound is set if a request was repeated or has failed, since an attempt without a response can have deleted further keys.
	IsLowerBound bool `json:"is_lower_bound"`
}

// DeletePrefix is DeletePrefixWithResult for a caller that needs only a lower bound of the count.
func (c *Client) DeletePrefix(ctx context.Context, selection PrefixDelete) (deletedCount int64, _ error) {
	result, err := c.DeletePrefixWithResult(ctx, selection)
	return result.DeletedCount, err
}

// DeletePrefixWithResult deletes the selected keys in ascending order, in many transactions. It needs the rights read and write on the prefix.
// It stops with ErrRuleViolated at a key that a rule protects. The call may be repeated after any failure.
// A failure after it may have deleted a key has OutcomeUnknown.
func (c *Client) DeletePrefixWithResult(ctx context.Context, selection PrefixDelete) (total PrefixDeleteResult, _ error) {
	if selection.Through.IsZero() {
		page, err := c.Scan(ctx, ScanOptions{Prefix: selection.Prefix, KeysOnly: true, Limit: 1})
		if err != nil {
			return total, err
		}
		selection.Through = page.ReadAt
	}
	ledgerID, firstStartAfter := c.getLedgerID(), selection.StartAfter
	for mayHaveDeleted := false; ; {
		var page struct {
			DeletedCount   *int64        `json:"deleted_count"`
			HasMore        bool          `json:"has_more"`
			NextStartAfter string        `json:"next_start_after"`
			TransactionID  TransactionID `json:"transaction_id"`
		}
		result := c.sendChangeJSON(ctx, http.MethodPost, "/v1/delete-prefix", selection)
		if result.failure == nil {
			result.failure = decodeBody(result.body, &page)
		}
		if result.failure == nil && (page.DeletedCount == nil || page.HasMore && page.NextStartAfter <= selection.StartAfter) {
			result.failure = newError(ErrInvalidResponse, "response has no deleted_count, or has_more without a later next_start_after")
		}
		total.IsLowerBound = total.IsLowerBound || result.attemptCount > 1
		// A successor may lack the deletes of the earlier pages.
		previousID := ledgerID
		if ledgerID = c.getLedgerID(); previousID != "" && previousID != ledgerID && (result.failure == nil || result.failure.Code == ErrWrongLedger) {
			total, selection.StartAfter, mayHaveDeleted = PrefixDeleteResult{IsLowerBound: true}, firstStartAfter, true
			continue
		}
		if result.failure != nil {
			failure := result.failure.attributeToWrite(RequestID{}, result.maybeSubmitted)
			// The outcome covers the call. An attempt without a response may have deleted the keys before a protected one.
			if mayHaveDeleted || result.attemptCount > 1 && failure.Code == ErrRuleViolated {
				failure.Outcome = OutcomeUnknown
			}
			total.IsLowerBound = total.IsLowerBound || result.maybeSubmitted
			return total, failure
		}
		mayHaveDeleted = mayHaveDeleted || *page.DeletedCount > 0 || result.attemptCount > 1
		c.AdvanceSessionToken(page.TransactionID)
		if total.DeletedCount, selection.StartAfter = total.DeletedCount+*page.DeletedCount, page.NextStartAfter; !page.HasMore {
			return total, nil
		}
	}
}
