package httpapi

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

// maxFuzzBytes keeps inputs below every size limit but that of client_id, which the reference checks.
const maxFuzzBytes = transaction.MaxKeyBytes

// invalidDocument is the panic value with which the reference decoder rejects its input.
type invalidDocument struct{}

func rejectUnless(condition bool) {
	if !condition {
		panic(invalidDocument{})
	}
}

func convertType[T any](value any) T {
	converted, ok := value.(T)
	rejectUnless(ok)
	return converted
}

// escapePattern matches, in this order of preference, a surrogate pair, a lone surrogate (captured) and any other escape.
var escapePattern = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|(\\ud[89a-f])|\\.`)

// decodeReference builds a result from the tokens of encoding/json.
func decodeReference[T any](body []byte, build func(document any) T) (result T, isValid bool) {
	defer func() {
		if value := recover(); value != nil && value != (invalidDocument{}) {
			panic(value)
		}
	}()
	body = bytes.TrimPrefix(body, byteOrderMark)
	rejectUnless(json.Valid(body) && utf8.Valid(body))
	for _, match := range escapePattern.FindAllSubmatch(body, -1) {
		rejectUnless(match[1] == nil)
	}
	tokens := json.NewDecoder(bytes.NewReader(body))
	tokens.UseNumber()
	return build(readReferenceValue(tokens)), true
}

func readReferenceValue(tokens *json.Decoder) any {
	token, err := tokens.Token()
	rejectUnless(err == nil && token != nil)
	switch token {
	case json.Delim('{'):
		object := map[string]any{}
		for tokens.More() {
			name := convertType[string](readReferenceValue(tokens))
			rejectUnless(object[name] == nil)
			object[name] = readReferenceValue(tokens)
		}
		readReferenceValue(tokens)
		return object
	case json.Delim('['):
		array := []any{}
		for tokens.More() {
			array = append(array, readReferenceValue(tokens))
		}
		readReferenceValue(tokens)
		return array
	}
	return token
}

func convertObject(value any, allowedNames ...string) map[string]any {
	object := convertType[map[string]any](value)
	for name := range object {
		rejectUnless(slices.Contains(allowedNames, name))
	}
	return object
}

func convertKey(value any) []byte {
	rejectUnless(value != "")
	return []byte(convertType[string](value))
}

func convertValue(object map[string]any) []byte {
	if object["value_base64"] == nil {
		return []byte(convertType[string](object["value"]))
	}
	text := convertType[string](object["value_base64"])
	value, err := base64.StdEncoding.DecodeString(text)
	rejectUnless(err == nil && base64.StdEncoding.EncodeToString(value) == text)
	return value
}

func buildReferenceCondition(element any) transaction.Condition {
	object := convertObject(element, "key", "value", "value_base64", "transaction_id", "exists")
	rejectUnless(len(object) == 2)
	condition := transaction.Condition{Key: convertKey(object["key"])}
	switch {
	case object["exists"] == true:
		condition.Kind = transaction.KeyExists
	case object["exists"] == false:
		condition.Kind = transaction.KeyAbsent
	case object["transaction_id"] != nil:
		id, err := ledger.ParseTransactionID(convertType[string](object["transaction_id"]))
		rejectUnless(err == nil)
		condition.Kind, condition.ID = transaction.IDEquals, id
	default:
		condition.Kind, condition.Value = transaction.ValueEquals, convertValue(object)
	}
	return condition
}

func buildReferenceRequest(document any) (request transaction.Request) {
	root := convertObject(document, "client_id", "request_number", "conditions", "writes")
	if root["client_id"] != nil || root["request_number"] != nil {
		number, err := strconv.ParseUint(string(convertType[json.Number](root["request_number"])), 10, 64)
		request.ClientID, request.Number = convertKey(root["client_id"]), number
		rejectUnless(err == nil && number > 0 && len(request.ClientID) <= 128)
	}
	if root["conditions"] != nil {
		for _, element := range convertType[[]any](root["conditions"]) {
			request.Conditions = append(request.Conditions, buildReferenceCondition(element))
		}
	}
	writtenKeys := map[string]bool{}
	for _, element := range convertType[[]any](root["writes"]) {
		object := convertObject(element, "key", "value", "value_base64", "delete")
		if object["delete"] == false {
			delete(object, "delete")
		}
		write := transaction.Write{Key: convertKey(object["key"]), Delete: object["delete"] == true}
		rejectUnless(len(object) == 2 && !writtenKeys[string(write.Key)])
		writtenKeys[string(write.Key)] = true
		if !write.Delete {
			write.Value = convertValue(object)
		}
		request.Writes = append(request.Writes, write)
	}
	rejectUnless(len(request.Writes) > 0)
	return request
}

func requireValidErrorBody(t *testing.T, failure *service.Error) {
	var output encoder
	output.writeError(failure, true)
	require.True(t, json.Valid(output.Buf) && utf8.Valid(output.Buf), "%q", output.Buf)
	require.Equal(t, 1, bytes.Count(output.Buf, []byte("\n")))
}

func FuzzDecodeTransaction(f *testing.F) {
	for body := range invalidTransactions {
		f.Add([]byte(body))
	}
	f.Add([]byte(handoffBody))
	f.Add([]byte("\uFEFF " + formatWrite(`"key":"\ud83d\ude00\\ud800\ufffd","value_base64":"\/w==","delete":false`) + "\r\n"))
	f.Add([]byte(formatCondition(`"key":"é","transaction_id":"2.17"},{"exists":false,"key":"\u0000"`)))
	f.Fuzz(func(t *testing.T, body []byte) {
		body = slices.Clone(body[:min(len(body), maxFuzzBytes)])
		expected, isValid := decodeReference(body, buildReferenceRequest)
		var d decoder
		actual, failure := d.decodeValidTransaction(body)
		require.Equal(t, isValid, failure == nil, "failure: %+v", failure)
		if failure != nil {
			requireValidErrorBody(t, failure)
			return
		}
		// The result must survive reuse of the input and of the decoder.
		clear(body)
		_, failure = d.decodeValidTransaction([]byte(handoffBody))
		require.Nil(t, failure)
		require.Equal(t, expected.AppendContent(nil), actual.AppendContent(nil))
		require.Equal(t, string(expected.ClientID), string(actual.ClientID))
		require.Equal(t, expected.Number, actual.Number)
	})
}

func FuzzDecodeKeys(f *testing.F) {
	for _, body := range []string{`{"keys":[]}`, `{"keys":["a","\u00e9"]}`, `{"keys":["a",]}`, `{"keys":[""]}`, `{}`} {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		body = body[:min(len(body), maxFuzzBytes)]
		expected, isValid := decodeReference(body, func(document any) (keys [][]byte) {
			for _, element := range convertType[[]any](convertObject(document, "keys")["keys"]) {
				keys = append(keys, convertKey(element))
			}
			return keys
		})
		actual, failure := new(decoder).decodeKeys(body)
		require.Equal(t, isValid, failure == nil, "failure: %+v", failure)
		if isValid {
			require.Equal(t, expected, actual)
		}
	})
}

func FuzzParseQuery(f *testing.F) {
	f.Add("prefix=a+b%2F&&start_after=&limit=10&timeout=2s")
	f.Add("consistency=session&min_transaction_id=2.3&prefix=%")
	f.Fuzz(func(t *testing.T, text string) {
		actual, failure := parseQuery([]byte(text), []string{parameterPrefix, parameterStartAfter, parameterLimit, parameterTimeout, parameterConsistency, parameterMinID})
		if failure != nil {
			requireValidErrorBody(t, failure)
			return
		}
		require.True(t, actual.timeout > 0 && actual.timeout <= maxTimeout && actual.limit > 0 && actual.limit <= service.MaxItemCount)
		// net/url rejects a literal semicolon, which parseQuery treats as data.
		if expected, err := url.ParseQuery(text); err == nil {
			require.Equal(t, expected.Get(parameterPrefix), string(actual.prefix))
			require.Equal(t, expected.Get(parameterStartAfter), string(actual.startAfter))
		}
	})
}

func FuzzEncodeItem(f *testing.F) {
	f.Add([]byte("\"\\\x00\u2028é"))
	f.Add([]byte{0xff})
	f.Fuzz(func(t *testing.T, value []byte) {
		var output encoder
		output.RawStr("{")
		output.writeItemFields(transaction.Item{Key: []byte("k"), Value: value})
		output.writeReadAt(ledger.GenesisID)
		actual, isValid := decodeReference(output.Buf, func(document any) []byte { return convertValue(convertType[map[string]any](document)) })
		require.True(t, isValid)
		require.Equal(t, string(value), string(actual))
	})
}
