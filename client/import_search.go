package client

import (
	"context"
	"strconv"
	"time"
)

const (
	importSearchPath = "/v1/imports/search"
	// maxImportSearchBytes ends the body of a search after the row that reaches it.
	maxImportSearchBytes = 32 << 10
	// maxImportSearchFailures end the searches of a call, since each further one could take a whole timeout.
	maxImportSearchFailures = 3
)

// importSearch finds the transactions of an import's rows in the ledger, which outlasts the retained outcomes.
type importSearch struct {
	// lastNumber is the highest request number that was searched for, and lastID the last transaction that was found.
	lastNumber   uint64
	lastID       TransactionID
	failureCount int
}

// findRows sets the committedID of each of rows that has committed under one of the import's numbers through lastNumber.
// After a failure, such as on a node of an earlier release, the remaining rows stay as they are.
func (s *importSearch) findRows(ctx context.Context, c *Client, rows []pendingRow, lastNumber uint64) {
	var selected []*pendingRow
	for index := range rows {
		if entry := &rows[index].entry; entry.isOrdered && s.lastNumber < entry.requestID.Number && entry.requestID.Number <= lastNumber {
			selected = append(selected, &rows[index])
		}
	}
	for len(selected) > 0 && s.failureCount < maxImportSearchFailures {
		var page struct {
			Rows []struct {
				TransactionID TransactionID `json:"transaction_id"`
			} `json:"rows"`
		}
		body, rowCount := s.encodeQuery(selected)
		result := c.executeImportQuery(ctx, request{target: importSearchPath, contentType: contentTypeJSON, body: body, class: classBulk})
		if result.failure != nil || decodeBody(result.body, &page) != nil || len(page.Rows) == 0 || len(page.Rows) > rowCount {
			s.failureCount++
			return
		}
		for index, found := range page.Rows {
			if s.lastNumber = selected[index].entry.requestID.Number; !found.TransactionID.IsZero() {
				selected[index].committedID, s.lastID = found.TransactionID, found.TransactionID
				c.AdvanceSessionToken(found.TransactionID)
			}
		}
		selected = selected[len(page.Rows):]
	}
}

// encodeQuery returns the body for the first rowCount of rows.
func (s *importSearch) encodeQuery(rows []*pendingRow) (body []byte, rowCount int) {
	body = appendString([]byte(`{"client_id":`), rows[0].entry.requestID.ClientID)
	if !s.lastID.IsZero() {
		body = appendString(append(body, `,"after":`...), s.lastID.String())
	}
	for body = append(body, `,"rows":[`...); rowCount < len(rows) && len(body) < maxImportSearchBytes; rowCount++ {
		body = strconv.AppendUint(append(body, `{"request_number":`...), rows[rowCount].entry.requestID.Number, 10)
		body = append(appendString(append(body, `,"key":`...), rows[rowCount].key), "},"...)
	}
	return append(body[:len(body)-1], "]}"...), rowCount
}

// executeImportQuery sets the deadline of query, which changes nothing. It leaves most of the time of ctx to the rows.
func (c *Client) executeImportQuery(ctx context.Context, query request) callResult {
	for {
		if query.deadline = c.getDeadline(ctx); hasDeadline(ctx) {
			query.deadline = time.Now().Add(time.Until(query.deadline) / 4)
		}
		if result := c.executeTransactions(ctx, query, true); result.failure == nil || !isAwaitingRateLimit(ctx, result.failure) {
			return result
		}
	}
}

func hasDeadline(ctx context.Context) bool {
	_, isSet := ctx.Deadline()
	return isSet
}
