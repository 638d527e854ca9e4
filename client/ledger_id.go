package client

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"time"
)

const (
	headerLedgerID = "Ledger-Id"
	// anyLedgerID asks a node to serve the request, and to name its ledger.
	anyLedgerID = "*"
	// minUnsuitableCount responses end a call. One address can lead to several nodes, of which only some serve another ledger or run an old release.
	minUnsuitableCount = 5
)

// GetConfiguredLedgerID returns Options.LedgerID, or the successor of that ledger. A node reports its status whichever ledger it serves.
func (c *Client) GetConfiguredLedgerID() string {
	if c.options.LedgerID == "" {
		return ""
	}
	return c.getLedgerID()
}

// getLedgerID returns the value of a request's Ledger-Id header.
func (c *Client) getLedgerID() string {
	if ledgerID := c.ledgerID.Load(); ledgerID != nil {
		return *ledgerID
	}
	return anyLedgerID
}

// executeChange is executeRequest for a request that changes the cluster. It fixes the ledger first, because a request ID executes once in each.
func (c *Client) executeChange(ctx context.Context, r request) callResult {
	if failure := c.probeCluster(ctx, r.deadline, false); failure != nil {
		return callResult{failure: failure}
	}
	return c.executeRequest(ctx, r)
}

// probeCluster sends a request if no response has yet named the ledger or, with needsDate, the cluster's time.
func (c *Client) probeCluster(ctx context.Context, deadline time.Time, needsDate bool) *Error {
	if c.getLedgerID() == anyLedgerID && !c.hasAskedForLedgerID.Load() || needsDate && c.clock.needsMeasurement(time.Now()) {
		return c.sendProbe(ctx, deadline, probePath)
	}
	return nil
}

func (c *Client) sendProbe(ctx context.Context, deadline time.Time, path string) *Error {
	result := c.executeRequest(ctx, request{target: path, class: classLocalRead, deadline: deadline})
	// Any final response will do. Behind a proxy that drops the header, no request can learn the ID.
	if result.failure != nil && (result.endpoint == nil || result.failure.Code.isRetryable()) {
		result.failure.Outcome = "" // It describes the probe.
		return result.failure
	}
	c.hasAskedForLedgerID.Store(true)
	return nil
}

// requireLedgerID returns nil once a request has been answered and the ledger is known. A proxy may answer probePath itself.
func (c *Client) requireLedgerID(ctx context.Context) *Error {
	deadline := c.getDeadline(ctx)
	for _, path := range []string{probePath, transactionsPath} {
		if failure := c.sendProbe(ctx, deadline, path); failure != nil || c.getLedgerID() != anyLedgerID {
			return failure
		}
	}
	return newError(ErrInvalidResponse, "response has no header %s; set Options.LedgerID", headerLedgerID)
}

// acceptResponse is checkLedgerID for a response or an event that shows committedID, which may be zero.
// Only one of the client's ledger advances the session token, and may reach the program.
func (c *Client) acceptResponse(source *endpoint, ledgerID string, committedID TransactionID) *Error {
	mismatch := c.checkLedgerID(source, ledgerID)
	if mismatch == nil && !committedID.IsZero() {
		c.AdvanceSessionToken(committedID)
	}
	return mismatch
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
	return containsAll(u.endpoints, all) && (isUntrusted(failure) || u.failureCount >= minUnsuitableCount)
}

// isForeign reports whether a failure shows that the endpoint is no node of the client's cluster.
func isForeign(failure *Error) bool {
	return isUntrusted(failure) || failure.Code == ErrWrongLedger
}

func isUntrusted(failure *Error) bool {
	_, hasCause := errors.AsType[*tls.CertificateVerificationError](failure)
	return hasCause
}
