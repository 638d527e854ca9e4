package client

import (
	"bytes"
	"context"
)

const (
	headerPrincipal = "Ledger-Principal"
	// unknownPrincipal is the name of no principal, so a node executes nothing and answers with the actual name.
	unknownPrincipal = "?"
)

// executeTransactions is executeChange for a request with request IDs. One that the caller chose executes once for each
// principal, and an admin can assign a credential to another one, so such a request names the client's first principal.
func (c *Client) executeTransactions(ctx context.Context, r request, hasChosenID bool) callResult {
	if !hasChosenID {
		return c.executeChange(ctx, r)
	}
	if c.principalName.Load() == nil {
		r.body = bytes.Clone(r.body) // An attempt that lost may outlive the caller's buffer.
		r.principalName = unknownPrincipal
		result := c.executeChange(ctx, r)
		if result.failure == nil || result.failure.Code != ErrUnauthenticated {
			return result
		}
		if result.failure.principalName != nil {
			c.recordPrincipal(*result.failure.principalName)
		} else { // A node of 0.2.0 omits the name, and a proxy can replace the body.
			var own ownPrincipalBody
			ctx, cancel := context.WithDeadline(ctx, r.deadline)
			defer cancel()
			if failure := c.fetchJSON(ctx, request{target: whoamiPath, class: classLinearizableRead}, &own); failure != nil {
				failure.Outcome = "" // It describes the query.
				return callResult{failure: failure}
			}
			c.recordPrincipal(own.Name)
		}
	}
	r.principalName = *c.principalName.Load()
	result := c.executeChange(ctx, r)
	if result.failure != nil && result.failure.Code == ErrUnauthenticated {
		result.maybeSubmitted = true // An earlier call or a proxy may have delivered the request before the credential changed.
	}
	return result
}

// recordPrincipal returns the principal of this client's chosen IDs, which is the first name that it was given.
func (c *Client) recordPrincipal(name string) string {
	c.principalName.CompareAndSwap(nil, &name)
	return *c.principalName.Load()
}
