package httpapi

import (
	"bytes"
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
)

// These headers keep the attempts of one write in one entry of the request table.
const (
	// headerPrincipal names the only principal as which a request may execute.
	headerPrincipal = "Ledger-Principal"
	// headerMatchTags is a prefix of the client IDs that name one client under every ledger's tag, or * for all.
	headerMatchTags = "Ledger-Match-Tags"
	// headerMatchPrincipals refuses a request ID that another principal has "claimed" or, with "retained", has otherwise used.
	headerMatchPrincipals = "Ledger-Match-Principals"
	// headerFindRequest asks /v1/whoami whether that request number of the client in headerMatchTags has executed.
	headerFindRequest = "Ledger-Find-Request"
	// anyPrincipal as headerPrincipal lets a relaying node answer /v1/whoami, without read_at.
	anyPrincipal = "*"
)

// applyRequestScope follows authentication.
func (e *exchange) applyRequestScope(policy *service.Service) *service.Error {
	header := &e.Request.Header
	prefix := header.PeekCanonical([]byte(headerMatchTags))
	outcomes := string(header.PeekCanonical([]byte(headerMatchPrincipals)))
	if outcomes != "" && outcomes != "retained" && outcomes != "claimed" {
		return service.NewError(service.CodeInvalidRequest, "header %s is %.40q, expected retained or claimed", headerMatchPrincipals, outcomes)
	}
	e.call.Matching = service.RequestMatching{IncludesTags: len(prefix) > 0, IncludesPrincipals: outcomes == "retained", ClaimsIDs: outcomes != ""}
	if string(prefix) != "*" {
		e.call.Matching.ClientPrefix = string(prefix)
	}
	if expected := header.PeekCanonical([]byte(headerPrincipal)); len(expected) > 0 && string(expected) != anyPrincipal {
		if failure := policy.RequirePrincipal(e.call, string(expected)); failure != nil {
			return policy.CheckEarlierDeliveries(e.call, failure, e.readRequestIDs)
		}
	}
	return nil
}

// readRequestIDs returns the request IDs of a write that no handler will read, or false if it cannot read them all.
func (e *exchange) readRequestIDs() (requests []transaction.Request, isComplete bool) {
	header := &e.Request.Header
	if e.route.pattern == keyPattern {
		request, failure := parseWriteHeaders(header, nil)
		return []transaction.Request{request}, failure == nil
	}
	isStream := e.route.pattern == streamPattern
	if isStream {
		// The sender of a chunked stream may wait for the response before it ends the body.
		if header.ContentLength() < 0 || header.ContentLength() > maxTransactionBodyBytes {
			return nil, false
		}
		limited := *e.route
		limited.maxBodyBytes = maxTransactionBodyBytes
		e.route = &limited
	}
	failure := e.decodeBody(func() *service.Error {
		documents := slices.Values([][]byte{e.body})
		if isStream {
			documents = bytes.Lines(e.body)
		}
		for document := range documents {
			// An invalid document has never executed.
			if request, failure := e.decoder.decodeTransaction(document); failure == nil && request.Number != 0 {
				requests = append(requests, transaction.Request{ClientID: bytes.Clone(request.ClientID), Number: request.Number})
			}
			e.decoder.resetBuffers(maxPooledBufferBytes)
		}
		return nil
	})
	return requests, failure == nil
}
