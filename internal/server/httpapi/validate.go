package httpapi

import (
	"strconv"
	"unicode/utf8"

	"hubbard.example/ledgerkv/ledger"
)

// These functions validate the fields of bodies, paths, query parameters and
// headers. The caller prepends the name of the field to their errors.

func parseTransactionID(text []byte) (ledger.TransactionID, *apiError) {
	id, err := ledger.ParseTransactionID(string(text))
	if err != nil {
		return id, newError(codeInvalidRequest, ": %v", err)
	}
	return id, nil
}

func parseRequestNumber(text []byte) (uint64, *apiError) {
	number, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil || number == 0 {
		return 0, newError(codeInvalidRequest, ": is %.40q, expected an integer from 1 to 2^64-1", text)
	}
	return number, nil
}

func checkClientID(clientID []byte) *apiError {
	if len(clientID) == 0 || len(clientID) > maxClientIDBytes {
		return newError(codeInvalidRequest, ": has %d bytes, expected 1 to %d", len(clientID), maxClientIDBytes)
	}
	return checkUTF8(clientID)
}

func checkKey(key []byte) *apiError {
	if len(key) == 0 {
		return newError(codeInvalidRequest, ": is empty")
	}
	if failure := checkSize(key, maxKeyBytes); failure != nil {
		return failure
	}
	return checkUTF8(key)
}

func checkSize(data []byte, limitBytes int) *apiError {
	if len(data) > limitBytes {
		return newError(codeTooLarge, ": has %d bytes, the limit is %d", len(data), limitBytes)
	}
	return nil
}

func checkUTF8(text []byte) *apiError {
	if !utf8.Valid(text) {
		return newError(codeInvalidRequest, ": is not valid UTF-8")
	}
	return nil
}
