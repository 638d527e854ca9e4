package client

import (
	"context"
	"errors"
	"regexp"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
)

// A request ID executes at most once per ledger and principal. A client therefore fixes both before the first attempt of a write.

const (
	headerPrincipal       = "Ledger-Principal"
	headerMatchTags       = "Ledger-Match-Tags"
	headerMatchPrincipals = "Ledger-Match-Principals"
	headerFindRequest     = "Ledger-Find-Request"
	// anyPrincipal as headerPrincipal lets a relaying node answer whoamiPath.
	anyPrincipal = "*"
	// invalidPrincipal is the name of no principal.
	invalidPrincipal = "?"
)

// actualPrincipalPattern matches a node's answer to a headerPrincipal of another principal.
var actualPrincipalPattern = regexp.MustCompile(`the credential belongs to principal "([!#-~]*)"`)

// principalQueries return the principal's name. The second is the fallback: a write without
// a body, which is routed wherever writes are, and which a node refuses with actualPrincipalPattern.
var principalQueries = [...]request{
	{target: whoamiPath, principalName: anyPrincipal, class: classLinearizableRead},
	{target: fallbackProbePath, contentType: contentTypeJSON, principalName: invalidPrincipal, class: classLinearizableRead},
}

// requestMatching asks a node to look for attempts that an earlier process may have made in another scope.
type requestMatching struct {
	// principalName, unless empty, is the principal of those attempts, and the only one as which the request is sent.
	principalName string
	// taggedPrefix, unless empty, starts the client IDs that may have run under any ledger's tag. "*" selects all.
	taggedPrefix string
	// includesPrincipals makes a request a conflict if another principal has a retained or expired outcome for its ID.
	includesPrincipals bool
	// claimsIDs makes it a conflict if another principal has claimed its ID. includesPrincipals implies it.
	claimsIDs bool
	// soughtNumber, unless zero, asks whoamiPath whether that request of the client taggedPrefix has executed.
	soughtNumber uint64
}

// executeChange is executeRequest for a request that changes the cluster.
func (c *Client) executeChange(ctx context.Context, r request) callResult {
	if failure := c.probeCluster(ctx, r.deadline, false); failure != nil {
		return callResult{failure: failure}
	}
	return c.executeRequest(ctx, r)
}

// probeCluster sends a request if no response has yet named the ledger or, with needsDate, the cluster's time.
func (c *Client) probeCluster(ctx context.Context, deadline time.Time, needsDate bool) *Error {
	if c.getLedgerID() == anyLedgerID && !c.hasAskedForLedgerID.Load() || needsDate && c.clock.needsMeasurement(time.Now()) {
		result := c.executeRequest(ctx, request{target: probePath, class: classLocalRead, deadline: deadline})
		// Any final response will do. Behind a proxy that drops the header, no request can learn the ID.
		if result.failure != nil && (result.endpoint == nil || result.failure.Code.isRetryable()) {
			return result.failure
		}
		c.hasAskedForLedgerID.Store(true)
	}
	return nil
}

// parseActualPrincipal returns the credential's principal if failure, which may be nil, refuses a headerPrincipal.
func parseActualPrincipal(failure *Error) (name string, isMismatch bool) {
	if failure != nil && failure.Code == ErrUnauthenticated {
		if match := actualPrincipalPattern.FindStringSubmatch(failure.Message); match != nil {
			return match[1], true
		}
	}
	return "", false
}

func (e *Error) isPrincipalMismatch() bool {
	_, isMismatch := parseActualPrincipal(e)
	return isMismatch
}

// executeTransactions is executeChange for a request with requestIDs. An admin can assign any credential to another principal,
// and a later handshake can present another certificate, so the request names its principal.
func (c *Client) executeTransactions(ctx context.Context, r request, requestIDs []RequestID) callResult {
	if !c.options.hasCredential() {
		return c.executeChange(ctx, r)
	} else if r.matching.claimsIDs { // The log of an outbox binds its entries.
		r.principalName = r.matching.principalName
		return c.executeChange(ctx, r)
	}
	result := c.executeAsBoundPrincipal(ctx, r, requestIDs)
	if !result.maybeSubmitted && result.failure.isPrincipalMismatch() {
		attemptCount := result.attemptCount
		result = c.executeAsBoundPrincipal(ctx, r, requestIDs)
		result.attemptCount += attemptCount
		// An earlier call may have submitted the request as the former principal.
		result.maybeSubmitted = result.maybeSubmitted || !r.hasNewRequestID && result.failure.isPrincipalMismatch()
	}
	return result
}

func (c *Client) executeAsBoundPrincipal(ctx context.Context, r request, requestIDs []RequestID) (result callResult) {
	if failure := c.bindPrincipal(ctx, r.deadline); failure != nil {
		failure.Outcome = "" // It describes the query.
		return callResult{failure: failure}
	}
	if r.principalName, result.failure = c.principals.beginWrite(ctx, r.deadline, requestIDs, r.matching.principalName); result.failure != nil {
		result.maybeSubmitted = result.failure.Code == ErrUnauthenticated
		return result
	}
	result = c.executeChange(ctx, r)
	if name, isMismatch := parseActualPrincipal(result.failure); isMismatch {
		c.principals.setName(name)
	} else if result.failure != nil && errors.Is(result.failure, errProxyUnauthorized) {
		c.principals.invalidateName()
	}
	c.principals.endWrite(requestIDs, result.maybeSubmitted)
	return result
}

// bindPrincipal asks for the principal's name unless that is known. A proxy may refuse, close or ignore
// whoamiPath, or replace the refusal of the fallback query, so the two queries alternate.
func (c *Client) bindPrincipal(ctx context.Context, deadline time.Time) *Error {
	var isRefused [len(principalQueries)]bool
	var lastFailure *Error
	firstIndex := int(c.firstPrincipalQuery.Load())
	for queryCount := 0; c.principals.needsName(); queryCount++ {
		index := (firstIndex + queryCount) % len(principalQueries)
		if isRefused[index] {
			continue
		}
		query := principalQueries[index]
		query.deadline, query.hasAlternative = deadline, !isRefused[1-index]
		result := c.executeRequest(ctx, query)
		name, failure := decodePrincipalName(result)
		switch {
		case failure == nil:
			c.principals.setName(name)
			return nil
		case failure.Code == ErrInvalidRequest:
			c.firstPrincipalQuery.Store(0)
			return nil // This node ignores headerPrincipal. The next write asks again.
		case result.endpoint == nil: // The call has ended, perhaps before its first attempt did.
			c.firstPrincipalQuery.Store(int64(1 - index))
			if failure.Code == ErrTimeout && lastFailure != nil {
				return newContextError(context.DeadlineExceeded, lastFailure)
			}
			return failure
		case failure.Code == ErrUnauthenticated || isForeign(failure) || !query.hasAlternative:
			return failure
		case !failure.Code.isRetryable():
			isRefused[index] = true
		case queryCount > 0:
			timing.SleepContext(ctx, min(computeBackoff(minRetryBackoff, maxRetryBackoff, queryCount-1), time.Until(deadline)))
		}
		lastFailure = failure
	}
	return nil
}

// decodePrincipalName interprets the result of either of principalQueries. The name is empty in an insecure cluster.
func decodePrincipalName(result callResult) (string, *Error) {
	if name, isMismatch := parseActualPrincipal(result.failure); isMismatch {
		return name, nil
	} else if result.failure != nil {
		return "", result.failure
	}
	var body struct {
		Name *string `json:"name"`
	}
	if decodeBody(result.body, &body) != nil || body.Name == nil {
		return "", newError(ErrInvalidResponse, "response %.128q names no principal", result.body)
	}
	return *body.Name, nil
}
