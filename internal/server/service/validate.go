package service

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

// A decoder applies the Check functions to each field as it reads it, so that it
// stops at the first invalid one. It prepends the name of the field to their errors.

// CheckClientID validates the first half of a request ID.
func CheckClientID(clientID []byte) *Error {
	if len(clientID) == 0 || len(clientID) > transaction.MaxClientIDBytes {
		return NewError(CodeInvalidRequest, ": has %d bytes, expected 1 to %d", len(clientID), transaction.MaxClientIDBytes)
	}
	// History shows these IDs, and only the holder of the secret may use one.
	if kind, _ := transaction.ClassifyClientID(clientID); kind == transaction.SessionClient || kind == transaction.IdempotencyKeyClient {
		return NewError(CodePermissionDenied, ": is the public ID of a session or of an idempotency key; send the request with its label and session, or with its Idempotency-Key")
	}
	return CheckUTF8(clientID)
}

// CheckSession validates the secret of a session. The message does not contain it.
func CheckSession(secret []byte) *Error {
	if len(secret) < transaction.MinSessionBytes || len(secret) > transaction.MaxSessionBytes {
		return NewError(CodeInvalidRequest, ": has %d bytes, expected %d to %d random ones, such as a UUID", len(secret), transaction.MinSessionBytes, transaction.MaxSessionBytes)
	}
	return nil
}

// CheckFirstLedger accepts a ledger ID, or the digits of its tag.
func CheckFirstLedger(digits []byte) *Error {
	const tagDigits, ledgerIDDigits = 8, 32
	if len(digits) != tagDigits && len(digits) != ledgerIDDigits || len(bytes.TrimLeft(digits, "0123456789abcdef")) > 0 {
		return NewError(CodeInvalidRequest, ": is %.40q, expected the %d lowercase hexadecimal digits of a ledger ID, or its first %d", digits, ledgerIDDigits, tagDigits)
	}
	return nil
}

// CheckKey refuses every system key too, since none is valid UTF-8.
func CheckKey(key []byte) *Error {
	if len(key) == 0 {
		return NewError(CodeInvalidRequest, ": is empty")
	}
	if failure := CheckSize(key, transaction.MaxKeyBytes); failure != nil {
		return failure
	}
	return CheckUTF8(key)
}

// CheckSize refuses data above limitBytes.
func CheckSize(data []byte, limitBytes int) *Error {
	if len(data) > limitBytes {
		return NewError(CodeTooLarge, ": has %d bytes, the limit is %d", len(data), limitBytes)
	}
	return nil
}

// CheckUTF8 refuses text that is not valid UTF-8.
func CheckUTF8(text []byte) *Error {
	if !utf8.Valid(text) {
		return NewError(CodeInvalidRequest, ": is not valid UTF-8")
	}
	return nil
}

// CheckPrefix accepts a prefix that ends inside a character, but none of a system key.
func CheckPrefix(prefix []byte) *Error {
	if transaction.IsSystemKey(prefix) {
		return NewError(CodeInvalidRequest, ": begins with the byte 0xFF, expected the start of a UTF-8 key")
	}
	return CheckSize(prefix, transaction.MaxKeyBytes)
}

// ValidateTransaction checks the rules that span several fields of request.
func ValidateTransaction(request *transaction.Request) *Error {
	if (len(request.ClientID) == 0) != (request.Number == 0) {
		return NewError(CodeInvalidRequest, "client_id and request_number must be given together; a session may take the place of client_id")
	}
	if request.Number == 0 && (request.Order.IsOrdered || len(request.FirstLedger) > 0) {
		return NewError(CodeInvalidRequest, "after and first_ledger need a request_number")
	}
	if request.Order.IsOrdered && request.Order.After >= request.Number {
		return NewError(CodeInvalidRequest, "after: is %d, expected less than request_number, which is %d", request.Order.After, request.Number)
	}
	if len(request.Writes) == 0 {
		return NewError(CodeInvalidRequest, "writes: a transaction needs at least one write")
	}
	sizeBytes := 0
	for _, condition := range request.Conditions {
		sizeBytes += len(condition.Key) + len(condition.Value)
	}
	// The keys of a small transaction stay on the stack.
	keys := slices.Grow(make([][]byte, 0, 16), len(request.Writes))
	for _, write := range request.Writes {
		sizeBytes += len(write.Key) + len(write.Value)
		keys = append(keys, write.Key)
	}
	if sizeBytes > transaction.MaxContentBytes {
		return NewError(CodeTooLarge, "the keys and values of the transaction have %d bytes, the limit is %d", sizeBytes, transaction.MaxContentBytes)
	}
	slices.SortFunc(keys, bytes.Compare)
	for index := 1; index < len(keys); index++ {
		if bytes.Equal(keys[index-1], keys[index]) {
			return NewError(CodeInvalidRequest, "writes: key %.40q is written more than once", string(keys[index]))
		}
	}
	return nil
}
