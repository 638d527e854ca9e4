// Package prefixdelete deletes the keys under a prefix with ordinary transactions, so rules, histories and watches apply as to any delete.
// It serves a client's delete by prefix, and the keys under a retention policy that no cut removes.
//
// Invariant: a Deletion removes no key whose last put follows its version. Each delete has a condition on the
// put that the scan saw, so a repeated or delayed transaction is harmless and needs no request ID.
package prefixdelete

import (
	"bytes"
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// maxPageBytes bounds the values that a page reads only because a scan returns them.
const maxPageBytes = 1 << 20

// Deletion deletes the keys with Prefix whose last put is at or below Through, in ascending order.
type Deletion struct {
	Prefix  []byte
	Through ledger.Version
	// Conditions precede those of the keys in each transaction.
	Conditions []transaction.Condition
	// StartAfter is the last key that the deletion has passed, or empty.
	StartAfter []byte

	IsComplete   bool
	DeletedCount int
}

// GetScan selects the next page, whose deletes and conditions fit into one transaction.
func (d *Deletion) GetScan() transaction.ScanRange {
	return transaction.ScanRange{Prefix: d.Prefix, StartAfter: d.StartAfter, Limit: (transaction.MaxOperationCount - len(d.Conditions)) / 2, MaxBytes: maxPageBytes}
}

// BuildRequest takes the result of GetScan. The request has no write if every key of the page is newer than Through.
func (d *Deletion) BuildRequest(page transaction.Page) transaction.Request {
	request := transaction.Request{Conditions: slices.Clone(d.Conditions)}
	for _, item := range page.Items {
		if item.ID.Version <= d.Through {
			request.Conditions = append(request.Conditions, transaction.Condition{Kind: transaction.IDEquals, Key: item.Key, ID: item.ID})
			request.Writes = append(request.Writes, transaction.Write{Key: item.Key, Delete: true})
		}
	}
	return request
}

// CompletePage follows the commit of the request for page. After a failed condition the caller scans again instead: the key then has
// a put after Through or none, so that happens at most once per key.
func (d *Deletion) CompletePage(page transaction.Page, request *transaction.Request) {
	if len(page.Items) > 0 {
		d.StartAfter = bytes.Clone(page.Items[len(page.Items)-1].Key)
	}
	d.IsComplete, d.DeletedCount = !page.HasMore, d.DeletedCount+len(request.Writes)
}
