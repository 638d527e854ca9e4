package service

import (
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// These bound the time by which ConfirmPrincipalsRecent may exceed a request's timeout.
const (
	confirmationTimeoutDivisor = 5
	maxConfirmationTimeout     = time.Second
)

var ErrPrincipalChanged = NewError(CodeUnavailable, "the principal was changed or revoked while the request was in progress; send the request again")

// HasPrincipals reports whether requests are authenticated.
func (s *Service) HasPrincipals() bool {
	return s.principals != nil
}

// Authorize authenticates call and checks what operation demands. It needs no request body.
func (s *Service) Authorize(call *Call, operation *Operation) *Error {
	call.operation = operation
	if failure := s.checkServing(operation); failure != nil {
		return failure
	}
	if s.principals == nil {
		call.principal = access.Anonymous
		return nil
	}
	if operation.Scope == ScopePublic {
		return nil
	}
	if operation.worksWithoutLeader && call.CredentialFailure == nil && s.backend.GetStatus().LeaderID == 0 {
		if call.principal = s.findPrincipal(call); call.principal == nil {
			call.principal = s.findRotatedAdmin(call)
		}
		if call.principal != nil {
			call.client.StartRequest(call.principal.Name)
			return operation.checkPrincipal(call.principal)
		}
	}
	if failure := s.authenticateRequest(call); failure != nil {
		return failure
	}
	if call.client.StartRequest(call.principal.Name); operation.Scope == ScopeLocal {
		return nil
	}
	// The leader checks the principal of a write.
	if operation.needsCurrentPrincipal || operation != OperationWrite && !s.arePrincipalsRecent() {
		if failure := s.refreshPrincipal(call); failure != nil {
			return failure
		}
	}
	return s.authorizeWith(call, operation.checkPrincipal)
}

func (o *Operation) checkPrincipal(principal *access.Principal) *Error {
	switch {
	case o.Scope == ScopeAllKeys && !principal.Allows(o.Rights, nil):
		return NewError(CodePermissionDenied, "principal %q lacks the right %v on every key", principal.Name, o.Rights)
	case !principal.HasRight(o.Rights):
		return NewError(CodePermissionDenied, "principal %q lacks the right %v", principal.Name, o.Rights)
	}
	return nil
}

// authorizeWith returns the result of check. Before it returns a refusal, it
// catches up with the leader: this node may not yet have applied a new grant.
func (s *Service) authorizeWith(call *Call, check func(*access.Principal) *Error) *Error {
	failure := check(call.principal)
	if failure == nil || s.principals == nil {
		return failure
	}
	if failure := s.refreshPrincipal(call); failure != nil {
		return failure
	}
	return check(call.principal)
}

// authorizeKey requires one of rights on each of keys. A prefix is authorized as
// the key with the same bytes, which covers every key that begins with it except
// the system keys.
func (s *Service) authorizeKey(call *Call, rights access.Rights, keys ...[]byte) *Error {
	failure := s.authorizeWith(call, func(principal *access.Principal) *Error {
		for _, key := range keys {
			if !principal.Allows(rights, key) {
				return newKeyRefusal(principal, rights, key)
			}
		}
		return nil
	})
	// A read at a time authorizes its keys twice.
	if failure == nil && !call.hasAuthorizedKeys {
		s.recordReadKeys(call, keys)
	}
	call.hasAuthorizedKeys = true
	return failure
}

func newKeyRefusal(principal *access.Principal, rights access.Rights, key []byte) *Error {
	return NewError(CodePermissionDenied, "principal %q lacks the right %v on %.80q", principal.Name, rights, string(key))
}

// checkTransactionRights requires Write on each written key, and Read on the key
// of each condition and addition, whose outcome discloses something of the value. Create suffices for a put, which
// it then adds to request.CreateOnly, and for a condition that the key is absent, which discloses no more than such a put.
func checkTransactionRights(principal *access.Principal, request *transaction.Request) *Error {
	request.CreateOnly = nil
	for index := range request.Conditions {
		if key := request.Conditions[index].Key; !principal.Allows(access.Read, key) && (request.Conditions[index].Kind != transaction.KeyAbsent || !principal.Allows(access.Create, key)) {
			return newKeyRefusal(principal, access.Read, key).AddPrefix("condition: ")
		}
	}
	for index := range request.Writes {
		switch write := &request.Writes[index]; {
		case principal.Allows(access.Write, write.Key):
			if write.Add != nil && !principal.Allows(access.Read, write.Key) {
				return newKeyRefusal(principal, access.Read, write.Key).AddPrefix("add: ")
			}
		case !write.Delete && write.Add == nil && principal.Allows(access.Create, write.Key):
			request.CreateOnly.AddIndex(index)
		default:
			return newKeyRefusal(principal, access.Write, write.Key)
		}
	}
	return nil
}

// GetAuthentication returns the principal of an authorized call, for a stream or a watch that outlives it.
func (s *Service) GetAuthentication(call *Call) access.Authentication {
	return access.NewAuthentication(s.principals, call.principal, call.Credentials[0], call.Credentials[1])
}

// attributeRequests names the principal of call as the author of requests. It reports false
// if its authentication is superseded. The leader checks that no later change precedes them.
func (s *Service) attributeRequests(call *Call, requests []transaction.Request) bool {
	if s.principals == nil {
		return true
	}
	version, authentication := s.principals.GetVersion(), s.GetAuthentication(call)
	var credential transaction.Credential
	if s.hasClusterVersion3(call) {
		credential = transaction.Credential{IsStated: true, CertificateSHA256: authentication.CertificateSHA256}
	}
	for index := range requests {
		requests[index].Principal, requests[index].AuthorizedAt = call.principal.GetNameBytes(), max(version, call.principal.ID.Version)
		requests[index].Credential = credential
	}
	return !authentication.IsSuperseded()
}

// ConfirmPrincipalsRecent repeats the check of Authorize for a read that has waited since: for its body, its turn or its
// version. failure is the result of the read, and timeout is that of the request.
func (s *Service) ConfirmPrincipalsRecent(call *Call, failure *Error, timeout time.Duration) *Error {
	if call.principal == nil || !s.needsRecentPrincipals(call) || s.arePrincipalsRecent() {
		return nil
	}
	// These disclose nothing.
	if failure != nil && slices.Contains([]*Code{CodeTimeout, CodeUnavailable, CodeOverloaded, CodeQuorumLost, CodeRequestTimeout}, failure.Code) {
		return nil
	}
	// A page that ended at the deadline needs some time beyond it, or paging would never advance.
	deadline, _ := call.Deadline()
	call.RestartTimeout(max(time.Until(deadline), min(timeout/confirmationTimeoutDivisor, maxConfirmationTimeout)))
	return s.syncPrincipals(call)
}

// ConfirmAuthorization runs after a read. The read has waited for
// its version, so a revocation up to that version is in the table by now.
func (s *Service) ConfirmAuthorization(call *Call) *Error {
	// So is a fence, after which a successor may have newer values.
	if failure := s.checkServing(call.operation); failure != nil {
		return failure
	}
	if call.principal == nil || !s.GetAuthentication(call).IsSuperseded() {
		return nil
	}
	switch current := s.findPrincipal(call); {
	case current == nil:
		return errUnknownCredential
	case current.Name != call.principal.Name || !current.IncludesGrants(&call.principal.Record):
		return ErrPrincipalChanged
	}
	return nil
}

// AssertKeysAuthorized panics if a call of ScopeKeys has succeeded without a check of its keys.
func (c *Call) AssertKeysAuthorized() {
	if c.operation.Scope == ScopeKeys && !c.hasAuthorizedKeys {
		panic("a request of ScopeKeys authorized no key")
	}
}
