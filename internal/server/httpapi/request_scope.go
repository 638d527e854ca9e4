package httpapi

import "hubbard.example/ledgerkv/internal/server/service"

// These headers keep the attempts of one write in one entry of the request table.
const (
	// headerPrincipal names the only principal as which a request may execute.
	headerPrincipal = "Ledger-Principal"
	// headerMatchTags is a prefix of the client IDs that name one client under every ledger's tag, or * for all.
	headerMatchTags = "Ledger-Match-Tags"
	// headerMatchPrincipals refuses a request ID that another principal has "claimed" or, with "retained", has otherwise used.
	headerMatchPrincipals = "Ledger-Match-Principals"
	// headerBatchTag is the ledger tag of an outbox's batch record.
	headerBatchTag = "Ledger-Batch-Tag"
	// headerFindRequest asks /v1/whoami whether that request number of the client in headerMatchTags has executed.
	headerFindRequest = "Ledger-Find-Request"
	// anyPrincipal as headerPrincipal lets a relaying node answer /v1/whoami, without read_at.
	anyPrincipal = "*"
)

// applyRequestScope follows authentication.
func (e *exchange) applyRequestScope(policy *service.Service) *service.Error {
	header := &e.Request.Header
	if expected := header.PeekCanonical([]byte(headerPrincipal)); len(expected) > 0 && string(expected) != anyPrincipal {
		if failure := policy.RequirePrincipal(e.call, string(expected)); failure != nil {
			return failure
		}
	}
	prefix := header.PeekCanonical([]byte(headerMatchTags))
	outcomes := string(header.PeekCanonical([]byte(headerMatchPrincipals)))
	if outcomes != "" && outcomes != "retained" && outcomes != "claimed" {
		return service.NewError(service.CodeInvalidRequest, "header %s is %.40q, expected retained or claimed", headerMatchPrincipals, outcomes)
	}
	e.call.Matching = service.RequestMatching{IncludesTags: len(prefix) > 0, IncludesPrincipals: outcomes == "retained", ClaimsIDs: outcomes != ""}
	if outcomes != "" {
		e.call.Matching.BatchTag = string(header.PeekCanonical([]byte(headerBatchTag)))
	}
	if string(prefix) != "*" {
		e.call.Matching.ClientPrefix = string(prefix)
	}
	return nil
}
