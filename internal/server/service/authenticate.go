package service

import (
	"context"
	"time"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// maxPrincipalsAge bounds how long a node that lags or is cut off accepts a revoked credential for a read.
const maxPrincipalsAge = 5 * time.Second

const maxPrincipalsSaveWait = time.Second

var errUnknownCredential = NewError(CodeUnauthenticated, "the credential belongs to no principal: it was never issued, or has been revoked or replaced")

// GetMajorityTime returns a recent time of the voters' majority, or zero if this node knows none.
func (s *Service) GetMajorityTime() time.Time {
	if s.getMajorityTime == nil {
		return time.Now()
	}
	return s.getMajorityTime()
}

// findPrincipal returns the holder of the request's credentials in this node's table, or nil.
func (s *Service) findPrincipal(call *Call) *access.Principal {
	table := s.principals
	if s.getLocalPrincipals != nil && call.operation.Scope == ScopeLocal {
		table = s.getLocalPrincipals()
	}
	return table.FindCachedPrincipal(&call.getCache().lookup, &call.Credentials)
}

// HasKnownCredential reports whether this node knows a holder of the request's credentials. It authorizes nothing.
func (s *Service) HasKnownCredential(call *Call) bool {
	table := s.principals
	if s.getLocalPrincipals != nil {
		table = s.getLocalPrincipals()
	}
	return table != nil && table.FindCachedPrincipal(&call.getCache().lookup, &call.Credentials) != nil
}

// authenticateRequest sets call.principal. A known credential costs one table lookup.
func (s *Service) authenticateRequest(call *Call) *Error {
	if call.CredentialFailure != nil {
		return call.CredentialFailure
	}
	switch call.principal = s.findPrincipal(call); {
	case call.principal == nil:
		return s.refreshPrincipal(call)
	case call.principal.ID.IsZero() && call.operation.Scope != ScopeLocal:
		if failure := s.recordFirstAdmin(call); failure != nil {
			return failure
		}
		return s.refreshPrincipal(call)
	}
	return nil
}

// recordFirstAdmin makes the first admin's record precede everything that it does.
func (s *Service) recordFirstAdmin(call *Call) *Error {
	if s.promotion != nil {
		return NewError(CodeUnavailable, "this node is a standby, and its own admin gets rights only with the promotion; until then, use a credential of the cluster")
	}
	if code := s.submitRequest(call, access.PlanFirstRecord(call.principal), false).Code; code != transaction.Committed && code != transaction.ConditionFailed {
		return NewError(CodeUnavailable, "this node reached no leader to record the first admin; send the same request again to any node")
	}
	return nil
}

// refreshPrincipal sets call.principal from a table that holds every change committed before the call.
func (s *Service) refreshPrincipal(call *Call) *Error {
	if failure := s.syncPrincipals(call); failure != nil {
		return failure
	}
	return s.reloadPrincipal(call)
}

// reloadPrincipal is the only way in which the principal of an authenticated call changes.
func (s *Service) reloadPrincipal(call *Call) *Error {
	principal := s.findPrincipal(call)
	if principal == nil {
		s.waitForSavedPrincipals(call)
		return errUnknownCredential
	}
	call.principal = principal
	return call.checkExpectedPrincipal()
}

// waitForSavedPrincipals precedes the refusal of a credential, so that no restart accepts it again.
// A disk that fails or stalls does not prevent the refusal.
func (s *Service) waitForSavedPrincipals(call *Call) {
	if s.requestSave == nil {
		return
	}
	revision, deadline := s.principals.GetRevision(), time.Now().Add(maxPrincipalsSaveWait)
	for saved := s.requestSave(revision); saved != nil; saved = s.requestSave(revision) {
		call.detachTask()
		select {
		case <-saved:
		case <-call.Done():
			return
		case <-time.After(time.Until(deadline)):
			return
		}
	}
}

// RequirePrincipal follows Authorize, and restricts call to the principal with the given name.
func (s *Service) RequirePrincipal(call *Call, name string) *Error {
	call.expectedPrincipal = name
	if failure := call.checkExpectedPrincipal(); failure == nil || !s.needsRecentPrincipals(call) {
		return failure
	}
	// This node may not yet have applied the change that gave the credential to name. A client takes its
	// name from the refusal, so that must be current, and a relaying node must give it too.
	if _, _, failure := s.GetOwnPrincipal(call, true); failure != nil && failure.Code.Outcome == outcomeUnknown {
		return NewError(CodeUnavailable, "this node cannot check the credential now (%s); send the same request again to any node", failure.Message)
	} else if failure != nil {
		return failure
	}
	return call.operation.checkPrincipal(call.principal)
}

func (c *Call) checkExpectedPrincipal() *Error {
	if c.expectedPrincipal == "" || c.expectedPrincipal == c.principal.Name {
		return nil
	}
	failure := NewError(CodeUnauthenticated, "header Ledger-Principal is %.80q, but the credential belongs to principal %q", c.expectedPrincipal, c.principal.Name)
	failure.Principal = &c.principal.Name
	return failure
}

// needsRecentPrincipals is false for the operations that a node answers from its own table.
func (s *Service) needsRecentPrincipals(call *Call) bool {
	return s.principals != nil && call.operation.Scope != ScopeLocal && !call.operation.worksWithoutLeader
}

// syncPrincipals waits until the table holds every change committed before the call.
func (s *Service) syncPrincipals(ctx context.Context) *Error {
	startTime := time.Now()
	if _, err := s.backend.GetItems(ctx, nil, 0, Consistency{}); err != nil {
		return NewError(CodeUnavailable, "this node cannot check the credential now (%s); send the same request again to any node", s.ConvertError(err).Message)
	}
	s.principalsSyncedAt.Store(&startTime)
	return nil
}

// arePrincipalsRecent also consults the wall clock, because the monotonic one may stop while a machine is suspended.
func (s *Service) arePrincipalsRecent() bool {
	syncedAt, now := s.principalsSyncedAt.Load(), time.Now()
	if s.getSyncTime != nil {
		syncedAt = new(s.getSyncTime())
	}
	return syncedAt != nil && max(now.Sub(*syncedAt), now.Round(0).Sub(*syncedAt)) < maxPrincipalsAge
}
