package httpapi

import (
	"net/http"

	"hubbard.example/ledgerkv/internal/server/service"
)

// httpStatuses has a row for every error code.
var httpStatuses = map[*service.Code]int{
	service.CodeConditionFailed:       http.StatusConflict,
	service.CodeNotAnInteger:          http.StatusConflict,
	service.CodeIntegerOverflow:       http.StatusConflict,
	service.CodeOutOfBounds:           http.StatusConflict,
	service.CodeAlreadyExists:         http.StatusConflict,
	service.CodeRuleViolated:          http.StatusConflict,
	service.CodeRulesConflict:         http.StatusConflict,
	service.CodeRetentionConflict:     http.StatusConflict,
	service.CodeConfirmationRequired:  http.StatusConflict,
	service.CodeUpgradeRequired:       http.StatusConflict,
	service.CodeUpgradeRequiredForKey: http.StatusConflict,
	service.CodeRequestSuperseded:     http.StatusConflict,
	service.CodeOutOfOrder:            http.StatusConflict,
	service.CodeInvalidRequest:        http.StatusBadRequest,
	service.CodeTooLarge:              http.StatusRequestEntityTooLarge,
	service.CodeOverloaded:            http.StatusTooManyRequests,
	service.CodeUnavailable:           http.StatusServiceUnavailable,
	service.CodeUnauthenticated:       http.StatusUnauthorized,
	service.CodePermissionDenied:      http.StatusForbidden,
	service.CodePrincipalConflict:     http.StatusConflict,
	service.CodeChangeRefused:         http.StatusConflict,
	service.CodeRequestConflict:       http.StatusUnprocessableEntity,
	service.CodeNotFound:              http.StatusNotFound,
	service.CodeMethodNotAllowed:      http.StatusMethodNotAllowed,
	service.CodeRequestTimeout:        http.StatusRequestTimeout,
	service.CodeTransactionInvalid:    http.StatusConflict,
	service.CodeWrongLedger:           http.StatusMisdirectedRequest,
	service.CodeTimeout:               http.StatusGatewayTimeout,
	service.CodeQuorumLost:            http.StatusServiceUnavailable,
	service.CodeRequestExpired:        http.StatusGone,
	service.CodeTimeUncertain:         http.StatusConflict,
	service.CodeHistoryUnavailable:    http.StatusGone,
	service.CodeLedgerRestored:        http.StatusGone,
	service.CodeInternal:              http.StatusInternalServerError,
}
