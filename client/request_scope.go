package client

import (
	"context"
	"time"
)

// A request ID executes at most once per ledger and principal. A client therefore fixes both before the first attempt of a write.

const (
	headerPrincipal       = "Ledger-Principal"
	headerMatchTags       = "Ledger-Match-Tags"
	headerMatchPrincipals = "Ledger-Match-Principals"
	headerFindRequest     = "Ledger-Find-Request"
	// anyPrincipal as headerPrincipal lets a relaying node answer whoamiPath.
	anyPrincipal = "*"
)

// requestMatching asks a node to look for attempts that an earlier process may have made in another scope.
type requestMatching struct {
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

// executeTransactions is executeChange for a request with request IDs.
func (c *Client) executeTransactions(ctx context.Context, r request) callResult {
	if failure := c.bindPrincipal(ctx, r.deadline); failure != nil {
		return callResult{failure: failure}
	}
	return c.executeChange(ctx, r)
}

// bindPrincipal makes every later request name the current principal, if a later handshake may present another's certificate.
func (c *Client) bindPrincipal(ctx context.Context, deadline time.Time) *Error {
	if !c.options.reloadsCertificate() || c.principalName.Load() != nil {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var own Principal
	if failure := c.fetchJSON(ctx, request{target: whoamiPath, principalName: anyPrincipal, class: classLinearizableRead}, &own); failure != nil {
		return failure
	}
	c.principalName.CompareAndSwap(nil, &own.Name)
	return nil
}

// fetchWritingPrincipal returns the principal of this client's later writes.
func (c *Client) fetchWritingPrincipal(ctx context.Context) (ownPrincipalBody, error) {
	if failure := c.bindPrincipal(ctx, c.getDeadline(ctx)); failure != nil {
		return ownPrincipalBody{}, failure
	}
	return c.fetchOwnPrincipal(ctx)
}
