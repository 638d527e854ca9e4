package httpapi

import (
	"net/http"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// requirement is what a route demands of a request's principal. The zero value
// is invalid, so that no route is open by omission.
type requirement struct {
	scope requirementScope
	// rights lists alternatives: one suffices.
	rights access.Rights
}

type requirementScope uint8

const (
	scopePublic requirementScope = iota + 1
	scopeLocal
	scopeAnyPrefix
	scopeKeys
	scopeAllKeys
)

var (
	// needsNothing opens a route to requests without a credential.
	needsNothing = requirement{scope: scopePublic}
	// needsPrincipal accepts every principal that this node knows, also without a leader.
	needsPrincipal = requirement{scope: scopeLocal}
)

// needsRight requires one of rights on any prefix. It suits a response that has no key or value.
func needsRight(rights access.Rights) requirement {
	return requirement{scopeAnyPrefix, rights}
}

// needsRightOnKeys is needsRight for a handler that must also call authorizeKey
// for each key or prefix. A handler that succeeds without doing so is an internal error.
func needsRightOnKeys(rights access.Rights) requirement {
	return requirement{scopeKeys, rights}
}

// needsRightOnAllKeys requires one of rights on the empty prefix.
func needsRightOnAllKeys(rights access.Rights) requirement {
	return requirement{scopeAllKeys, rights}
}

var errPrincipalChanged = newError(codeUnavailable, "the principal was changed or revoked while the request was in progress; send the request again")

// authorizeRoute sets e.principal, and checks the route's requirement.
func (s *Server) authorizeRoute(e *exchange) *apiError {
	needs := e.route.needs
	if s.principals == nil {
		e.principal = access.Anonymous
		return nil
	}
	if needs.scope == scopePublic {
		return nil
	}
	if failure := s.authenticateRequest(e); failure != nil {
		return failure
	}
	e.markAuthenticated()
	if needs.scope == scopeLocal {
		return nil
	}
	// A change of the cluster is no transaction, so the leader does not check its principal.
	if needs.scope == scopeAllKeys && e.route.method != http.MethodGet {
		if failure := s.refreshPrincipal(e); failure != nil {
			return failure
		}
	}
	return s.authorizeWith(e, needs.checkPrincipal)
}

func (r requirement) checkPrincipal(principal *access.Principal) *apiError {
	switch {
	case r.scope == scopeAllKeys && !principal.Allows(r.rights, nil):
		return newError(codePermissionDenied, "principal %q lacks the right %v on every key", principal.Name, r.rights)
	case !principal.HasRight(r.rights):
		return newError(codePermissionDenied, "principal %q lacks the right %v", principal.Name, r.rights)
	}
	return nil
}

// authorizeWith returns the result of check. Before it returns a refusal, it
// catches up with the leader: this node may not yet have applied a new grant.
func (s *Server) authorizeWith(e *exchange, check func(*access.Principal) *apiError) *apiError {
	failure := check(e.principal)
	if failure == nil || s.principals == nil {
		return failure
	}
	if failure := s.refreshPrincipal(e); failure != nil {
		return failure
	}
	return check(e.principal)
}

// authorizeKey requires one of rights on each of keys. A prefix is authorized as
// the key with the same bytes, which covers every key that begins with it except
// the system keys.
func (s *Server) authorizeKey(e *exchange, rights access.Rights, keys ...[]byte) *apiError {
	e.hasAuthorizedKeys = true
	return s.authorizeWith(e, func(principal *access.Principal) *apiError {
		for _, key := range keys {
			if !principal.Allows(rights, key) {
				return newKeyRefusal(principal, rights, key)
			}
		}
		return nil
	})
}

func newKeyRefusal(principal *access.Principal, rights access.Rights, key []byte) *apiError {
	return newError(codePermissionDenied, "principal %q lacks the right %v on %.80q", principal.Name, rights, string(key))
}

// checkTransactionRights requires Write on each written key, and Read on the key
// of each condition, whose outcome discloses something of the value.
func checkTransactionRights(principal *access.Principal, request *transaction.Request) *apiError {
	for index := range request.Conditions {
		if key := request.Conditions[index].Key; !principal.Allows(access.Read, key) {
			return newKeyRefusal(principal, access.Read, key).addPrefix("condition: ")
		}
	}
	for index := range request.Writes {
		if key := request.Writes[index].Key; !principal.Allows(access.Write, key) {
			return newKeyRefusal(principal, access.Write, key)
		}
	}
	return nil
}

// attributeRequests names principal as the author of requests. It reports false
// if principal is superseded. The leader checks that no later change precedes them.
func (s *Server) attributeRequests(principal *access.Principal, requests []transaction.Request) bool {
	if s.principals == nil {
		return true
	}
	version := s.principals.GetVersion()
	for index := range requests {
		requests[index].Principal, requests[index].AuthorizedAt = principal.GetNameBytes(), max(version, principal.ID.Version)
	}
	return !principal.IsSuperseded()
}

// confirmAuthorization runs after the handler of a read. The read has waited for
// its version, so a revocation up to that version is in the table by now.
func (s *Server) confirmAuthorization(e *exchange) *apiError {
	if e.principal == nil || !e.principal.IsSuperseded() {
		return nil
	}
	switch current := s.findPrincipal(e); {
	case current == nil:
		return errUnknownCredential
	case current.Name != e.principal.Name || !current.IncludesGrants(&e.principal.Record):
		return errPrincipalChanged
	}
	return nil
}

// runHandler calls the route's handler, and withholds a response that it did not authorize.
func (s *Server) runHandler(e *exchange) *apiError {
	failure := e.route.handle(s, e)
	if failure == nil && e.route.needs.scope == scopeKeys && !e.hasAuthorizedKeys {
		panic("the handler of " + e.route.pattern + " authorized no key")
	}
	if e.route.isWrite || e.Response.IsBodyStream() {
		return failure
	}
	if refusal := s.confirmAuthorization(e); refusal != nil {
		e.Response.Header.Del("ETag")
		return refusal
	}
	return failure
}
