package service

import (
	"errors"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/ledger"
)

var errNoPrincipals = NewError(CodeInvalidRequest, "the cluster was created with --insecure and has no principals")

// VersionedPrincipal is a principal in a request or a response. In a request,
// TransactionID is the version to replace, and is absent for a new principal.
type VersionedPrincipal struct {
	access.Record
	TransactionID ledger.TransactionID `json:"transaction_id,omitzero"`
}

// PrincipalChange is the body of a request that creates or replaces a principal.
type PrincipalChange struct {
	VersionedPrincipal
	// Certificates holds pinned certificates in DER, for checkPins and planPinWrites. They are not stored.
	Certificates [][]byte `json:"certificates"`
	// RequestedRateLimit hides Record.RateLimit. Nil keeps the current limit, since the clients of release 0.2.0 drop the field.
	RequestedRateLimit *access.RateLimit `json:"rate_limit"`
}

// PrincipalPage is one page of principals, in name order.
type PrincipalPage struct {
	Items   []VersionedPrincipal `json:"items"`
	HasMore bool                 `json:"has_more"`
	// ChangedAt is the last change of any principal. Pages that agree on it are of one version.
	ChangedAt ledger.TransactionID `json:"changed_at,omitzero"`
	// ManagedCount is the number of all principals that the caller manages at ChangedAt. It is set only in a list of changes.
	ManagedCount int `json:"managed_count,omitzero"`
}

// GetOwnPrincipal is the one linearizable read that needs no right. With allowsRelay, a relaying node takes the principals from its relay, and readAt is zero.
func (s *Service) GetOwnPrincipal(call *Call, allowsRelay bool) (own VersionedPrincipal, readAt ledger.TransactionID, failure *Error) {
	page, err := s.backend.GetItems(call, nil, 0, Consistency{})
	if allowsRelay && errors.Is(err, cluster.ErrRelayOnly) {
		if err = nil; s.principals != nil {
			err = s.ledger.SyncRelayedPrincipals(call)
		}
	}
	if err != nil {
		return own, readAt, s.ConvertError(err)
	}
	if s.principals != nil {
		if failure := s.reloadPrincipal(call); failure != nil {
			return own, readAt, failure
		}
	}
	return VersionedPrincipal{call.principal.Record, call.principal.ID}, page.ReadAt, nil
}

// syncAdmin brings the table and the caller up to date, which makes a read linearizable.
func (s *Service) syncAdmin(call *Call) *Error {
	if s.principals == nil {
		return errNoPrincipals
	}
	if failure := s.refreshPrincipal(call); failure != nil {
		return failure
	}
	return call.operation.checkPrincipal(call.principal)
}

// ListPrincipals returns the principals after the name startAfter that the caller manages.
// A changedAfter above 0 omits those that have not changed since that version, unless the caller itself has.
func (s *Service) ListPrincipals(call *Call, startAfter string, changedAfter ledger.Version, itemLimit int) (page PrincipalPage, failure *Error) {
	if failure := s.syncAdmin(call); failure != nil {
		return page, failure
	}
	for {
		if failure := call.AcquireWorker(MaxPageBytes); failure != nil {
			return page, failure
		}
		listed, pageBytes := s.buildPrincipalPage(call, startAfter, changedAfter, itemLimit)
		if call.tryReserveMemory(pageMemoryFactor * pageBytes) {
			return listed, nil
		}
		if failure := call.waitForMemory(pageMemoryFactor * pageBytes); failure != nil {
			return page, failure
		}
	}
}

func (s *Service) buildPrincipalPage(call *Call, startAfter string, changedAfter ledger.Version, itemLimit int) (page PrincipalPage, pageBytes int) {
	for _, principal := range s.principals.ListPrincipals() {
		if principal.ID.Version > page.ChangedAt.Version {
			page.ChangedAt = principal.ID
		}
		if !call.principal.CanManage(&principal.Record) {
			continue
		}
		if changedAfter > 0 {
			page.ManagedCount++
			if max(principal.ID.Version, call.principal.ID.Version) <= changedAfter {
				continue
			}
		}
		if principal.Name <= startAfter {
			continue
		}
		if page.HasMore = len(page.Items) == itemLimit || pageBytes >= MaxPageBytes; page.HasMore {
			continue
		}
		page.Items = append(page.Items, VersionedPrincipal{principal.Record, principal.ID})
		pageBytes += len(principal.Encode()) + itemOverheadBytes
	}
	return page, pageBytes
}

// GetPrincipal returns a principal that the caller manages.
func (s *Service) GetPrincipal(call *Call, name string) (VersionedPrincipal, *Error) {
	if failure := s.syncAdmin(call); failure != nil {
		return VersionedPrincipal{}, failure
	}
	principal := s.principals.GetPrincipal(name)
	if principal == nil || !call.principal.CanManage(&principal.Record) {
		return VersionedPrincipal{}, newUnknownPrincipalError(name)
	}
	return VersionedPrincipal{principal.Record, principal.ID}, nil
}

func newUnknownPrincipalError(name string) *Error {
	return NewError(CodeNotFound, "no principal that the caller manages has the name %q", name)
}

// PutPrincipal creates or replaces the principal name, and returns the ID of its record.
func (s *Service) PutPrincipal(call *Call, name string, body *PrincipalChange) (ledger.TransactionID, *Error) {
	if body.RequestedRateLimit != nil {
		body.RateLimit = *body.RequestedRateLimit
	}
	var err error
	switch {
	case body.Name != name:
		err = errors.New("name differs from the name in the path")
	case body.Revoked:
		err = errors.New("revoked is true; use DELETE to revoke a principal")
	default:
		err = body.Validate()
	}
	if err != nil {
		return ledger.TransactionID{}, NewError(CodeInvalidRequest, "body: %v", err)
	}
	if body.RateLimit != (access.RateLimit{}) {
		if failure := s.requireClusterVersion3(call, "rate_limit"); failure != nil {
			return ledger.TransactionID{}, failure
		}
	}
	if body.HasRight(access.Create) {
		if failure := s.requireClusterVersion3(call, "the right create"); failure != nil {
			return ledger.TransactionID{}, failure
		}
	}
	return s.changePrincipal(call, body)
}

// RevokePrincipal returns the ID of the revocation.
func (s *Service) RevokePrincipal(call *Call, name string) (ledger.TransactionID, *Error) {
	return s.changePrincipal(call, &PrincipalChange{VersionedPrincipal: VersionedPrincipal{Record: access.Record{Name: name, Revoked: true}}})
}

// changePrincipal needs no request ID. A repeated request finds its record and
// succeeds, and a delayed copy fails because it names the version that it replaces.
func (s *Service) changePrincipal(call *Call, change *PrincipalChange) (id ledger.TransactionID, failure *Error) {
	call.detachTask()
	for call.Err() == nil {
		result, failure := s.attemptChange(call, change)
		if failure != nil {
			return id, failure
		}
		if result.Code == transaction.ConditionFailed || result.Code == transaction.PrincipalChanged {
			continue
		}
		if failure := getResultError(result); failure != nil {
			return id, failure
		}
		return result.ID, nil
	}
	return id, NewError(CodeOverloaded, "other changes of principals took the whole timeout; send the same request again")
}

func (s *Service) attemptChange(call *Call, change *PrincipalChange) (result transaction.Result, failure *Error) {
	// Each attempt queues again, so that a change that keeps conflicting with those of other nodes delays no other principal.
	if err := call.client.Acquire(call, admission.PrincipalChanges, 1); err != nil {
		return result, convertRefusal(err)
	}
	defer call.client.Release(admission.PrincipalChanges, 1)
	if failure := s.syncAdmin(call); failure != nil {
		return result, failure
	}
	previous := s.principals.GetPrincipal(change.Name)
	keepsRateLimit := previous != nil && !change.Revoked && change.RequestedRateLimit == nil
	if keepsRateLimit {
		change.RateLimit = previous.RateLimit
	}
	var previousID ledger.TransactionID
	switch {
	case previous == nil && change.Revoked:
		return result, newUnknownPrincipalError(change.Name)
	case previous != nil && previous.IsEqual(&change.Record) && (change.Revoked || call.principal.CanManage(&change.Record)):
		// The clients of release 0.3.0 send this request to remove the limit, so it must not seem to succeed.
		if keepsRateLimit && previous.RateLimit != (access.RateLimit{}) && change.TransactionID == previous.ID {
			return result, NewError(CodeInvalidRequest, `body: changes nothing, since principal %q keeps its limit if rate_limit is absent; to remove the limit, send "rate_limit": {} or upgrade the client`, change.Name)
		}
		return transaction.Result{Code: transaction.Committed, ID: previous.ID}, nil
	case previous != nil:
		previousID = previous.ID
	}
	request, err := s.principals.PlanChange(call.principal, previous, &change.Record)
	switch {
	case errors.Is(err, access.ErrNotManaged):
		return result, NewError(CodePermissionDenied, "%v", err)
	case err != nil:
		return result, NewError(CodePrincipalConflict, "%v", err)
	case change.Revoked || change.TransactionID == previousID:
	case change.TransactionID.IsZero():
		return result, NewError(CodePrincipalConflict, "principal %q exists; to replace it, give its transaction_id, which is %s", change.Name, previousID)
	default:
		return result, NewError(CodePrincipalConflict, "transaction_id is %s, but that is not the current version of principal %q", change.TransactionID, change.Name)
	}
	if failure := s.checkPins(call.principal, previous, change); failure != nil {
		return result, failure
	}
	if failure := s.checkAdminAccess(call, change); failure != nil {
		return result, failure
	}
	if failure := s.planPinWrites(call, &request, previous, change); failure != nil {
		return result, failure
	}
	requests := []transaction.Request{request}
	if !s.attributeRequests(call, requests) {
		return transaction.Result{Code: transaction.PrincipalChanged}, nil
	}
	return s.submitRequest(call, requests[0], false), nil
}
