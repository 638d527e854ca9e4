package httpapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
)

func formatCondition(fields string) string {
	return `{"conditions":[{` + fields + `}],"writes":[{"key":"k","value":""}]}`
}

func formatWrite(fields string) string {
	return `{"writes":[{` + fields + `}]}`
}

func formatRequestID(fields string) string {
	return `{` + fields + `,"writes":[{"key":"k","value":""}]}`
}

// invalidTransactions maps a body to the start of its error message.
var invalidTransactions = map[string]string{
	``:                          "body: is empty or not JSON, expected a JSON object",
	`// comment`:                "body: is empty or not JSON",
	"\xff\xfe{\x00}\x00":        "body: is UTF-16, expected UTF-8",
	`[]`:                        "body: JSON type is array",
	`{"writes":[`:               "writes: malformed JSON",
	`{}`:                        "writes: a transaction needs at least one write",
	`{"Writes":[]}`:             `body: unknown field "Writes"`,
	`{"writes":[],"writes":[]}`: `body: duplicate field "writes"`,
	`{"writes":[null]}`:         "writes[0]: JSON type is null",
	formatPut("k", "v") + "x":   "body: unexpected data",
	formatPut("k", "v") + "[":   "body: unexpected data",
	formatPut("k", "v") + "{}":  "body: unexpected data",

	formatPut("", "v"):             "writes[0].key: is empty",
	formatPut("\xff", "v"):         "writes[0].key: is not valid UTF-8",
	formatPut("k", "\\n\xff"):      "writes[0].value: is not valid UTF-8",
	formatPut("k", `\ud800`):       "writes[0].value: has a UTF-16 surrogate",
	formatPut("k", `\udc00\ud800`): "writes[0].value: has a UTF-16 surrogate",

	formatPut("k", `\x`):                                   "writes[0].value: malformed JSON",
	formatPut("k", `\u+123`):                               "writes[0].value: malformed JSON",
	formatPut("k", "12345678\t12345678"):                   "writes[0].value: malformed JSON",
	formatWrite(`"key":"k",`):                              "writes[0]: malformed JSON",
	formatWrite(`"key" "k"`):                               "writes[0]: malformed JSON",
	formatWrite(`"key":"k" "value":""`):                    "writes[0]: malformed JSON",
	formatWrite(`"key":"k","delete":tru`):                  "writes[0].delete: malformed JSON",
	formatWrite(`"key":"k","delete":true}{`):               "writes: malformed JSON",
	formatRequestID(`"client_id":"c","request_number":01`): "request_number: malformed JSON",
	formatRequestID(`"client_id":"c","request_number":1e`): "request_number: malformed JSON",

	formatWrite(`"value":""`):                                          "writes[0].key: is required",
	formatWrite(`"key":"k"`):                                           "writes[0]: has 0 of",
	formatWrite(`"key":"k","delete":false`):                            "writes[0]: has 0 of",
	formatWrite(`"key":"k","delete":true,"value":""`):                  "writes[0]: has 2 of",
	formatWrite(`"key":"k","value":"","value_base64":""`):              "writes[0]: has 2 of",
	formatWrite(`"key":"k","\u006bey":"l","value":""`):                 `writes[0]: duplicate field "key"`,
	formatWrite(`"key":"k","value_base64":"QQ"`):                       "writes[0].value_base64: is not standard base64",
	formatWrite(`"key":"k","value_base64":"QQ\n=="`):                   "writes[0].value_base64: is not standard base64",
	formatWrite(`"key":"k","value":""},{"key":"\u006b","delete":true`): `writes: key "k" is written more than once`,

	formatCondition(`"key":"k"`):                            "conditions[0]: has 0 of",
	formatCondition(`"key":"k","value":"","exists":true`):   "conditions[0]: has 2 of",
	formatCondition(`"key":"k","value":null,"exists":true`): "conditions[0].value: JSON type is null",
	formatCondition(`"key":"k","exists":"true"`):            "conditions[0].exists: JSON type is string",
	formatCondition(`"key":"k","transaction_id":2.17`):      "conditions[0].transaction_id: JSON type is number",
	formatCondition(`"key":"k","transaction_id":"2"`):       "conditions[0].transaction_id: transaction ID",

	formatRequestID(`"conditions":null`):                                     "conditions: JSON type is null",
	formatRequestID(`"client_id":"c"`):                                       "client_id and request_number",
	formatRequestID(`"request_number":1`):                                    "client_id and request_number",
	formatRequestID(`"client_id":""`):                                        "client_id: has 0 bytes",
	formatRequestID(`"client_id":"` + strings.Repeat("c", 129) + `"`):        "client_id: has 129 bytes",
	formatRequestID(`"client_id":"c","request_number":0`):                    "request_number: is",
	formatRequestID(`"client_id":"c","request_number":1.0`):                  "request_number: is",
	formatRequestID(`"client_id":"c","request_number":18446744073709551616`): "request_number: is",
}

func TestDecodeRejectsInvalidTransactions(t *testing.T) {
	for body, expectedPrefix := range invalidTransactions {
		_, failure := new(decoder).decodeValidTransaction([]byte(body))
		require.NotNil(t, failure, body)
		require.Equal(t, service.CodeInvalidRequest, failure.Code, body)
		require.True(t, strings.HasPrefix(failure.Message, expectedPrefix), "body %s: message %q, expected prefix %q", body, failure.Message, expectedPrefix)
	}
}

// A proxy can truncate one attempt of a request that another attempt commits, so no truncation is a verdict on the content.
func TestTruncatedTransactionIsASyntaxError(t *testing.T) {
	const body = `{"client_id":"c","request_number":10,"conditions":[{"key":"é","exists":false}],"writes":[{"key":"\ud83d\ude00\n","value_base64":"QQ=="},{"key":"n","add":-12}]}`
	_, failure := new(decoder).decodeValidTransaction([]byte(body))
	require.Nil(t, failure)
	for length := range len(body) {
		_, failure := new(decoder).decodeTransaction([]byte(body[:length]))
		require.Equal(t, service.PartSyntax, failure.GetPart(), "%s: %s", body[:length], failure.Message)
	}
}

func TestEveryByteOfAStringIsInspected(t *testing.T) {
	for offset := range 20 {
		for value := range 256 {
			input := []byte(strings.Repeat("a", 20))
			input[offset] = byte(value)
			expectedLength := len(input)
			if value < ' ' || value == '"' || value == '\\' {
				expectedLength = offset
			}
			require.Len(t, (&tokenizer{input: input}).readUnescapedBytes(), expectedLength, "byte %d at offset %d", value, offset)
		}
	}
}

func TestDecodeLimitsAreExact(t *testing.T) {
	t.Parallel()
	formatWrites := func(valueSizes ...int) string {
		var writes []string
		for index, sizeBytes := range valueSizes {
			writes = append(writes, fmt.Sprintf(`"key":"%04d","value":"%s"`, index, strings.Repeat("v", sizeBytes)))
		}
		return formatWrite(strings.Join(writes, "},{"))
	}
	for name, formatBody := range map[string]func(excess int) string{
		"key":   func(excess int) string { return formatPut(strings.Repeat("k", 1024+excess), "") },
		"value": func(excess int) string { return formatWrites(1<<20 + excess) },
		"total": func(excess int) string { return formatWrites(1<<20, 1<<20, 1<<20, 1<<20-16+excess) },
		"count": func(excess int) string {
			return `{"conditions":[{"key":"k","exists":true}],` + formatWrites(make([]int, 999+excess)...)[1:]
		},
	} {
		_, failure := new(decoder).decodeValidTransaction([]byte(formatBody(0)))
		require.Nil(t, failure, name)
		_, failure = new(decoder).decodeValidTransaction([]byte(formatBody(1)))
		require.NotNil(t, failure, name)
		require.Equal(t, service.CodeTooLarge, failure.Code, name)
	}
}

// decodeValidTransaction applies every check that a body passes before it is submitted.
func (d *decoder) decodeValidTransaction(body []byte) (transaction.Request, *service.Error) {
	request, failure := d.decodeTransaction(body)
	if failure == nil {
		failure = service.ValidateTransaction(&request)
	}
	return request, failure
}
