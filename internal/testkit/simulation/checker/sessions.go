package checker

import (
	"bytes"
	"fmt"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// sessionAttempts is what the attempts of one request allow.
type sessionAttempts struct {
	principals map[string]bool
	// mayBeVoid is set once an attempt came from an earlier ledger, or a later request has skipped this one.
	mayBeVoid, isVoid bool
	hasAfter          bool
	hasUnordered      bool
}

// getScope returns the part of principal that belongs to the identity of a request.
func getScope(principal, clientID []byte) []byte {
	if bytes.Contains(clientID, []byte(ledger.SessionMarker)) {
		return nil
	}
	return principal
}

func getClientName(principal, clientID []byte) string {
	return fmt.Sprintf("%q/%q", getScope(principal, clientID), clientID)
}

func (r *Request) recordAttempt(attempt *transaction.Request) {
	if r.principals == nil {
		r.principals = map[string]bool{}
	}
	r.principals[string(attempt.Principal)] = true
	r.mayBeVoid = r.mayBeVoid || attempt.Origin == transaction.OriginEarlier
	r.hasAfter = r.hasAfter || attempt.Order.After != 0
	if r.hasUnordered = r.hasUnordered || !attempt.Order.IsOrdered; !bytes.Contains(r.ClientID, []byte(ledger.SessionMarker)) {
		return
	}
	for number, variants := range r.client {
		for _, skipped := range variants {
			skipped.mayBeVoid = skipped.mayBeVoid || attempt.Order.After < number && number < r.Number && skipped.answer.Code == 0
		}
	}
}

// checkSessionCommit checks the principal of record, and that no later ordered request precedes it.
func (r *Request) checkSessionCommit(record *ledger.Record) error {
	switch {
	case !r.principals[string(record.Principal)]:
		return fmt.Errorf("P2: principal %q never sent %v", record.Principal, r)
	case r.isVoid:
		return fmt.Errorf("P2: %v committed after its void record", r)
	case r.hasUnordered:
		return nil
	}
	for number, variants := range r.client {
		for _, later := range variants {
			if number > r.Number && !later.hasUnordered && (!later.committedID.IsZero() || later.isVoid) {
				return fmt.Errorf("the ordered %v committed after the later %v", r, later)
			}
		}
	}
	return nil
}

// voidRequest checks a record without writes.
func (c *Checker) voidRequest(record *ledger.Record) error {
	variants := c.clients[getClientName(record.Principal, record.ClientID)][record.RequestNumber]
	if len(variants) != 1 {
		return fmt.Errorf("P2: it voids %d submitted requests, expected 1", len(variants))
	}
	switch request := variants[0]; {
	case !request.mayBeVoid:
		return fmt.Errorf("%v is void, but it is from this ledger and no request skipped it", request)
	case request.isVoid || !request.committedID.IsZero() || request.answer.Code == transaction.ConditionFailed:
		return fmt.Errorf("P1: %v is void, but was already decided", request)
	default:
		request.isVoid = true
		return nil
	}
}

func (r *Request) checkOutOfOrder(result transaction.Result) error {
	if !r.hasAfter || result.LastNumber != 0 && r.client[result.LastNumber] == nil {
		return fmt.Errorf("%v is out of order with last number %d, but has no predecessor or nobody sent that number", r, result.LastNumber)
	}
	return nil
}
