package client

import (
	"context"
	"iter"
	"net/url"
	"strconv"
	"time"
)

// Provenance states who committed a transaction, and when.
type Provenance struct {
	TransactionID TransactionID
	// Time is the leader's clock. It never decreases along the ledger.
	Time time.Time
	// TimeBound is the error bound of Time. It is 0 for a record from before cluster version 3.
	TimeBound time.Duration
	// Principal is empty in a cluster without authentication.
	Principal string
	// RequestID is zero if the request had none.
	RequestID RequestID
}

// HistoryEntry is one committed put or delete of a key.
type HistoryEntry struct {
	Provenance
	Write
}

// HistoryOptions selects a part of a key's history.
type HistoryOptions struct {
	// Before, unless zero, is a committed ID. It selects the earlier writes.
	Before TransactionID
	// BeforeTime, unless zero, is an alternative to Before. It selects the writes with an earlier time.
	BeforeTime time.Time
	// Limit is the maximum number of entries of one page; 0 selects the node's default.
	Limit int
}

// HistoryPage holds writes of one key, newest first.
type HistoryPage struct {
	Entries []HistoryEntry
	ReadAt  TransactionID
	// HasMore is set if the key has writes before the last entry.
	HasMore bool
	// Incomplete, unless empty, says why the writes before the last entry may be missing from a restored
	// ledger. With HasMore such writes may exist, and the next page fails with ErrHistoryUnavailable.
	Incomplete string
}

// provenanceBody is the JSON form of a Provenance.
type provenanceBody struct {
	TransactionID         TransactionID `json:"transaction_id"`
	Time                  time.Time     `json:"time"`
	TimeBoundMilliseconds int64         `json:"time_bound_ms"`
	Principal             string        `json:"principal"`
	ClientID              string        `json:"client_id"`
	ClientIDBase64        []byte        `json:"client_id_base64"`
	RequestNumber         uint64        `json:"request_number"`
}

func (b *provenanceBody) convertToProvenance() Provenance {
	requestID := RequestID{ClientID: b.ClientID + string(b.ClientIDBase64), Number: b.RequestNumber}
	return Provenance{TransactionID: b.TransactionID, Time: b.Time, TimeBound: time.Duration(b.TimeBoundMilliseconds) * time.Millisecond, Principal: b.Principal, RequestID: requestID}
}

// convertToWrite converts a write of a response, which has a value or is a delete.
func (b *writeBody) convertToWrite(key string) Write {
	write := Write{Key: key, Delete: b.Delete}
	if values := b.collectValues(); len(values) > 0 {
		write.Value = values[0]
	}
	return write
}

type historyBody struct {
	Key   string `json:"key"`
	Items []struct {
		provenanceBody
		writeBody
	} `json:"items"`
	HasMore    bool          `json:"has_more"`
	Incomplete string        `json:"incomplete"`
	ReadAt     TransactionID `json:"read_at"`
}

// GetHistory returns one page of the writes of key, deletes included. The page
// of a key that was never written is empty.
func (c *Client) GetHistory(ctx context.Context, key string, options HistoryOptions, consistency ...Consistency) (HistoryPage, error) {
	if failure := checkContentSize(len(key)); failure != nil {
		return HistoryPage{}, failure
	}
	if err := validateKey(key); err != nil {
		return HistoryPage{}, newError(ErrInvalidRequest, "%v", err)
	}
	// The node then ends a slow page before the attempt is abandoned.
	query := url.Values{"timeout": {(c.options.AttemptTimeout / 2).String()}}
	if failure := setIDOrTime(query, "before", options.Before, options.BeforeTime); failure != nil {
		return HistoryPage{}, failure
	}
	if options.Limit != 0 {
		query.Set("limit", strconv.Itoa(options.Limit))
	}
	r := request{target: "/v1/history/" + escapeKey(key) + "?" + query.Encode(), class: classBulk}
	c.applyConsistency(&r, consistency)
	var body historyBody
	if failure := c.fetchJSON(ctx, r, &body); failure != nil {
		return HistoryPage{}, failure
	}
	if body.Key != key || body.ReadAt.IsZero() || body.HasMore && len(body.Items) == 0 {
		return HistoryPage{}, newError(ErrInvalidResponse, "response has key %.64q, read_at=%s, has_more=%t and %d items, expected the history of %.64q",
			body.Key, body.ReadAt, body.HasMore, len(body.Items), key)
	}
	page := HistoryPage{Entries: make([]HistoryEntry, len(body.Items)), ReadAt: body.ReadAt, HasMore: body.HasMore, Incomplete: body.Incomplete}
	for index := range body.Items {
		item := &body.Items[index]
		if !options.Before.IsZero() && item.TransactionID.Version >= options.Before.Version {
			return HistoryPage{}, newError(ErrInvalidResponse, "response has transaction %s, expected one before %s", item.TransactionID, options.Before)
		}
		options.Before = item.TransactionID
		page.Entries[index] = HistoryEntry{Provenance: item.convertToProvenance(), Write: item.convertToWrite(key)}
	}
	c.AdvanceSessionToken(body.ReadAt)
	return page, nil
}

// IterateHistory iterates over the writes of key, newest first, page by page, and ends after an error.
// A history that may be incomplete ends with ErrHistoryUnavailable. Without options.Limit, pages grow as in ScanAll.
func (c *Client) IterateHistory(ctx context.Context, key string, options HistoryOptions, consistency ...Consistency) iter.Seq2[HistoryEntry, error] {
	return func(yield func(HistoryEntry, error) bool) {
		for remaining := options; ; {
			startTime := time.Now()
			page, err := c.GetHistory(ctx, key, remaining, consistency...)
			duration := time.Since(startTime)
			if isGrownPageTimeout(err, options.Limit, remaining.Limit) {
				remaining.Limit = defaultPageLimit
				continue
			} else if err != nil {
				yield(HistoryEntry{}, err)
				return
			}
			contentBytes := 0
			for _, entry := range page.Entries {
				contentBytes += len(entry.Value)
				if !yield(entry, nil) {
					return
				}
				remaining.Before, remaining.BeforeTime = entry.TransactionID, time.Time{}
			}
			if page.Incomplete != "" {
				yield(HistoryEntry{}, newError(ErrHistoryUnavailable, "%s", page.Incomplete))
				return
			}
			if !page.HasMore {
				return
			}
			if options.Limit == 0 {
				remaining.Limit = c.options.computeNextPageLimit(len(page.Entries), contentBytes, duration)
			}
		}
	}
}

// GetAsOf returns the value that key had once the transaction id had applied,
// or ErrNotFound. An id that never commits gives ErrTransactionInvalid.
func (c *Client) GetAsOf(ctx context.Context, key string, id TransactionID) (Item, error) {
	return c.readKey(ctx, key, "?as_of="+id.String(), classBulk, nil)
}
