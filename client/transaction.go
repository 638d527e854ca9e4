package client

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"hubbard.example/ledgerkv/ledger"
)

// Transaction applies every write if every condition holds, and otherwise none.
type Transaction struct {
	Conditions []Condition
	Writes     []Write
	// RequestID is optional; by default the client assigns one. Set it to
	// resolve an unknown outcome, or to repeat a request after a restart.
	RequestID RequestID
}

// Write puts, deletes or adds to one key.
type Write struct {
	Key    string
	Value  []byte
	Delete bool
	// Add, unless nil, excludes Value and Delete. History and watches show it as a put of the sum.
	Add *Addition
}

type conditionKind uint8

const (
	valueEquals conditionKind = iota + 1
	transactionIDEquals
	keyExists
	keyAbsent
	prefixExists
	prefixAbsent
)

// Condition is a predicate on one key, or on the keys with a prefix. The Require functions construct it.
type Condition struct {
	kind  conditionKind
	key   string
	value []byte
	id    TransactionID
}

// RequireValue holds if key exists and has value.
func RequireValue(key string, value []byte) Condition {
	return Condition{kind: valueEquals, key: key, value: value}
}

// RequireTransactionID holds if key exists and transaction id wrote it last.
func RequireTransactionID(key string, id TransactionID) Condition {
	return Condition{kind: transactionIDEquals, key: key, id: id}
}

// RequireExists holds if key exists.
func RequireExists(key string) Condition {
	return Condition{kind: keyExists, key: key}
}

// RequireAbsent holds if key does not exist.
func RequireAbsent(key string) Condition {
	return Condition{kind: keyAbsent, key: key}
}

// RequirePrefixExists holds if some key begins with prefix. It needs cluster version 3.
func RequirePrefixExists(prefix string) Condition {
	return Condition{kind: prefixExists, key: prefix}
}

// RequirePrefixAbsent holds if no key begins with prefix. It needs cluster version 3.
func RequirePrefixAbsent(prefix string) Condition {
	return Condition{kind: prefixAbsent, key: prefix}
}

// validateKey refuses a key that JSON or a URL path cannot represent.
func validateKey(key string) error {
	if key == "" || !utf8.ValidString(key) {
		return fmt.Errorf("key %.64q must be non-empty, valid UTF-8", key)
	}
	return nil
}

func (t *Transaction) checkTransaction() *Error {
	refuse := func(format string, arguments ...any) *Error {
		failure := newError(ErrInvalidRequest, format, arguments...)
		failure.Outcome = OutcomeRefused
		return failure
	}
	if failure := checkContentSize(t.countContentBytes()); failure != nil {
		failure.Outcome = OutcomeRefused
		return failure
	}
	if id := t.RequestID; (id.ClientID == "") != (id.Number == 0) || !utf8.ValidString(id.ClientID) {
		return refuse("client_id=%.64q request_number=%d: a request ID needs a UTF-8 client_id and a request_number from 1", id.ClientID, id.Number)
	}
	if id := t.RequestID; id.Session != "" && (!utf8.ValidString(id.Session) || id.ClientID != ledger.FormatSessionID(id.getLabel(), id.Session)) {
		failure := newError(ErrInvalidRequest, "client_id=%.128q does not belong to the given session", id.ClientID)
		return failure.attributeToWrite(id, false)
	}
	for index := range t.Conditions {
		if err := validateKey(t.Conditions[index].key); err != nil {
			return refuse("conditions[%d]: %v", index, err)
		}
	}
	for index, write := range t.Writes {
		if err := validateKey(write.Key); err != nil {
			return refuse("writes[%d]: %v", index, err)
		}
		if write.Add != nil && (write.Delete || len(write.Value) > 0) {
			return refuse("writes[%d]: key %.64q has both add and a value or delete", index, write.Key)
		}
		if write.Delete && len(write.Value) > 0 {
			return refuse("writes[%d]: key %.64q has both a value and delete", index, write.Key)
		}
	}
	return nil
}

// estimateJSONBytes is an upper bound of the encoded size, unless keys need escapes.
func (t *Transaction) estimateJSONBytes() int {
	const syntaxBytes = 48
	sizeBytes := 2*syntaxBytes + len(t.RequestID.ClientID) + len(t.RequestID.Session)
	for index := range t.Conditions {
		sizeBytes += syntaxBytes + len(t.Conditions[index].key) + base64.StdEncoding.EncodedLen(len(t.Conditions[index].value))
	}
	for _, write := range t.Writes {
		sizeBytes += syntaxBytes + len(write.Key) + base64.StdEncoding.EncodedLen(len(write.Value))
		if write.Add != nil {
			sizeBytes += 2 * syntaxBytes
		}
	}
	return sizeBytes
}

// appendJSON encodes a valid transaction that has a request ID. It is written
// without reflection because it runs once per commit.
func (t *Transaction) appendJSON(buffer []byte) []byte {
	return t.appendContentJSON(t.RequestID.appendJSONPrefix(slices.Grow(buffer, t.estimateJSONBytes())), appendValue)
}

func (t *Transaction) appendContentJSON(buffer []byte, encodeValue func(buffer, value []byte) []byte) []byte {
	buffer = append(buffer, `"conditions":[`...)
	for index := range t.Conditions {
		condition := &t.Conditions[index]
		start := keyElementStart
		if condition.kind == prefixExists || condition.kind == prefixAbsent {
			start = `{"prefix":`
		}
		buffer = appendElementStart(buffer, index, start, condition.key)
		switch condition.kind {
		case valueEquals:
			buffer = encodeValue(buffer, condition.value)
		case transactionIDEquals:
			buffer = appendString(append(buffer, `"transaction_id":`...), condition.id.String())
		case keyExists, keyAbsent, prefixExists, prefixAbsent:
			buffer = strconv.AppendBool(append(buffer, `"exists":`...), condition.kind == keyExists || condition.kind == prefixExists)
		}
		buffer = append(buffer, '}')
	}
	buffer = append(buffer, `],"writes":[`...)
	for index, write := range t.Writes {
		buffer = appendElementStart(buffer, index, keyElementStart, write.Key)
		switch {
		case write.Add != nil:
			buffer = write.Add.appendJSONFields(buffer)
		case write.Delete:
			buffer = append(buffer, `"delete":true`...)
		default:
			buffer = encodeValue(buffer, write.Value)
		}
		buffer = append(buffer, '}')
	}
	return append(buffer, "]}"...)
}

const keyElementStart = `{"key":`

func appendElementStart(buffer []byte, index int, start, key string) []byte {
	if index > 0 {
		buffer = append(buffer, ',')
	}
	return append(appendString(append(buffer, start...), key), ',')
}

// appendValue uses base64 unless value is ASCII that needs no escape, so that
// no value grows by more than a third.
func appendValue(buffer, value []byte) []byte {
	for _, character := range value {
		if character < ' ' || character > '~' || character == '"' || character == '\\' {
			return append(base64.StdEncoding.AppendEncode(append(buffer, `"value_base64":"`...), value), '"')
		}
	}
	return append(append(append(buffer, `"value":"`...), value...), '"')
}

// appendString appends text, which is valid UTF-8, as a JSON string.
func appendString(buffer []byte, text string) []byte {
	buffer, _ = jsontext.AppendQuote(buffer, text) // It fails on invalid UTF-8 only.
	return buffer
}
