package client

import (
	"crypto/tls"
	"errors"
	"slices"
)

const (
	headerLedgerID = "Ledger-Id"
	// anyLedgerID asks a node to serve the request, and to name its ledger.
	anyLedgerID = "*"
	// minWrongLedgerCount responses end a call. One address can lead to several nodes, of which only some serve another ledger.
	minWrongLedgerCount = 5
)

// GetConfiguredLedgerID returns Options.LedgerID. A node reports its status whichever ledger it serves.
func (c *Client) GetConfiguredLedgerID() string {
	return c.options.LedgerID
}

// getLedgerID returns the value of a request's Ledger-Id header.
func (c *Client) getLedgerID() string {
	if ledgerID := c.ledgerID.Load(); ledgerID != nil {
		return *ledgerID
	}
	return anyLedgerID
}

// checkLedgerID binds the client to the first ledger that a response names, and
// rejects the concurrent responses of any other. actual is empty if the response names none.
func (c *Client) checkLedgerID(source *endpoint, actual string) *Error {
	if actual == "" {
		return nil
	}
	c.ledgerID.CompareAndSwap(nil, new(actual))
	if expected := c.getLedgerID(); actual != expected {
		return newError(ErrWrongLedger, "%s serves ledger %.64q, expected %.64q", source.url, actual, expected)
	}
	return nil
}

// unsuitableEndpoints are those whose last failure in one call is one that no retry on the same node corrects.
type unsuitableEndpoints struct {
	endpoints []*endpoint
	// failureCount counts the consecutive failures of that kind.
	failureCount int
}

// recordFailure reports whether the call ends with failure, because none of all is suitable.
func (u *unsuitableEndpoints) recordFailure(source *endpoint, failure *Error, isUnsuitable bool, all []*endpoint) bool {
	u.endpoints = slices.DeleteFunc(u.endpoints, func(other *endpoint) bool { return other == source })
	if !isUnsuitable {
		u.failureCount = 0
		return false
	}
	u.endpoints, u.failureCount = append(u.endpoints, source), u.failureCount+1
	return containsAll(u.endpoints, all) && (failure.Code != ErrWrongLedger || u.failureCount >= minWrongLedgerCount)
}

// isForeign reports whether a failure shows that the endpoint is no node of the client's cluster.
func isForeign(failure *Error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](failure)
	return isUntrusted || failure.Code == ErrWrongLedger
}
