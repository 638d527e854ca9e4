package client

import (
	"context"
	"regexp"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
)

// A request ID executes at most once per ledger and principal. A client therefore fixes both before the first attempt of a write.

const (
	headerPrincipal       = "Ledger-Principal"
	headerMatchTags       = "Ledger-Match-Tags"
	headerMatchPrincipals = "Ledger-Match-Principals"
	headerBatchTag        = "Ledger-Batch-Tag"
	headerFindRequest     = "Ledger-Find-Request"
	headerAuthenticates   = "Ledger-Authenticates"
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
	// batchTag, unless empty, is the ledger tag of the outbox's batch record.
	batchTag string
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

// recordAuthentication takes a response of the client's ledger. One that names the ledger replaces the probe.
func (c *Client) recordAuthentication(result *response) {
	if result.isAuthenticating && !c.isClusterAuthenticating.Load() {
		c.isClusterAuthenticating.Store(true)
	}
	if result.ledgerID != "" {
		c.hasAskedForLedgerID.Store(true)
	}
}

// probeCluster sends a request if no response has yet named the ledger or, with needsDate, the cluster's time.
func (c *Client) probeCluster(ctx context.Context, deadline time.Time, needsDate bool) *Error {
	if c.getLedgerID() == anyLedgerID && !c.hasAskedForLedgerID.Load() || needsDate && c.clock.needsMeasurement(time.Now()) {
		return c.sendProbe(ctx, deadline)
	}
	return nil
}

func (c *Client) sendProbe(ctx context.Context, deadline time.Time) *Error {
	result := c.executeRequest(ctx, request{target: probePath, class: classLocalRead, deadline: deadline})
	// Any final response will do. Behind a proxy that drops the header, no request can learn the ID.
	if result.failure != nil && (result.endpoint == nil || result.failure.Code.isRetryable()) {
		return result.failure
	}
	c.hasAskedForLedgerID.Store(true)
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

// executeTransactions is executeChange for a request with request IDs. An admin can assign any credential to another principal,
// and a later handshake can present another certificate, so the request names its principal.
func (c *Client) executeTransactions(ctx context.Context, r request) callResult {
	if !c.options.hasCredential() {
		// A proxy may add a credential. A claim already keeps another principal from repeating the request.
		if !r.matching.claimsIDs && !c.hasAskedForLedgerID.Load() && !c.isClusterAuthenticating.Load() {
			if failure := c.sendProbe(ctx, r.deadline); failure != nil {
				return callResult{failure: failure}
			}
		}
		if r.matching.claimsIDs || !c.isClusterAuthenticating.Load() {
			return c.executeChange(ctx, r)
		}
	}
	if r.principalName = r.matching.principalName; r.principalName == "" {
		if failure := c.bindPrincipal(ctx, r.deadline); failure != nil {
			failure.Outcome = "" // It describes the query.
			return callResult{failure: failure}
		}
		if name := c.principalName.Load(); name != nil {
			r.principalName = *name
		}
	}
	result := c.executeChange(ctx, r)
	if _, isMismatch := parseActualPrincipal(result.failure); isMismatch {
		result.maybeSubmitted = true // An earlier call or a proxy may have delivered the request before the change.
	}
	return result
}

// recordPrincipal returns the principal of this client's writes, which is the first name that it was given.
func (c *Client) recordPrincipal(name string) string {
	c.principalName.CompareAndSwap(nil, &name)
	return *c.principalName.Load()
}

// bindPrincipal asks for the principal's name unless that is known. A proxy may refuse, close or ignore
// whoamiPath, or replace the refusal of the fallback query, so the two queries alternate.
func (c *Client) bindPrincipal(ctx context.Context, deadline time.Time) *Error {
	var isRefused [len(principalQueries)]bool
	var lastFailure *Error
	firstIndex := int(c.firstPrincipalQuery.Load())
	for queryCount := 0; c.principalName.Load() == nil; queryCount++ {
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
			c.recordPrincipal(name)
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
