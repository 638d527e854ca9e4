package httpapi

import (
	"strconv"

	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

// The caller prepends the name of the field to the errors of these functions.

func parseTransactionID(text []byte) (ledger.TransactionID, *service.Error) {
	id, err := ledger.ParseTransactionID(string(text))
	if err != nil {
		return id, service.NewError(service.CodeInvalidRequest, ": %v", err)
	}
	return id, nil
}

func parseRequestNumber(text []byte) (uint64, *service.Error) {
	number, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil || number == 0 {
		return 0, service.NewError(service.CodeInvalidRequest, ": is %.40q, expected an integer from 1 to 2^64-1", text)
	}
	return number, nil
}
