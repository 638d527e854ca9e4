package httpapi

import (
	"bytes"

	"hubbard.example/ledgerkv/internal/server/service"
)

const (
	// headerPrincipal names the only principal as which a request may execute, since a chosen client ID is scoped to it.
	headerPrincipal = "Ledger-Principal"
	// anyPrincipal as headerPrincipal lets a relaying node answer /v1/whoami, without read_at.
	anyPrincipal = "*"
	// headerBatchTag is how an outbox of release 0.2.0 states first_ledger and legacy_outbox.
	headerBatchTag       = "Ledger-Batch-Tag"
	headerIdempotencyKey = "Idempotency-Key"

	maxIdempotencyKeyBytes = 255
)

// applyRequestScope follows authentication.
func (e *exchange) applyRequestScope(policy *service.Service) *service.Error {
	header := &e.request.Header
	if expected := header.GetValue(headerPrincipal); len(expected) > 0 && string(expected) != anyPrincipal {
		if failure := policy.RequirePrincipal(e.call, string(expected)); failure != nil {
			return failure
		}
	}
	if !e.route.isWrite {
		return nil
	}
	// A stream outlives the header, so both values are copied.
	if tag := header.GetValue(headerBatchTag); len(tag) > 0 {
		e.call.Scope.BatchLedger = bytes.Clone(bytes.TrimPrefix(tag, []byte("@")))
		if failure := service.CheckFirstLedger(e.call.Scope.BatchLedger); failure != nil {
			return failure.AddPrefix("header " + headerBatchTag).SetPart(service.PartHeader)
		}
	}
	key, count := header.GetValues(headerIdempotencyKey)
	if count == 0 {
		return nil
	} else if count > 1 {
		return newHeaderError("header %s: occurs %d times, expected at most once", headerIdempotencyKey, count)
	}
	key = removeQuotes(key)
	if len(key) == 0 || len(key) > maxIdempotencyKeyBytes {
		return newHeaderError("header %s: has %d bytes, expected 1 to %d", headerIdempotencyKey, len(key), maxIdempotencyKeyBytes)
	}
	e.call.Scope.IdempotencyKey = bytes.Clone(key)
	return nil
}

func newHeaderError(format string, arguments ...any) *service.Error {
	return service.NewError(service.CodeInvalidRequest, format, arguments...).SetPart(service.PartHeader)
}
