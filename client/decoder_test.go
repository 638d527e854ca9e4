package client

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const exampleJSON = `{"client_id": "gate-17", "request_number": 42,
 "conditions": [{"key": "a", "value": ""}, {"key": "b", "transaction_id": "2.17"},
                {"key": "c", "exists": false}, {"key": "d", "exists": true}],
 "writes": [{"key": "é\"", "value_base64": "/wA="}, {"key": "f", "delete": true}]}`

func TestDecoderAcceptsByteOrderMarkAndCRLF(t *testing.T) {
	expected := Transaction{
		RequestID: RequestID{ClientID: "gate-17", Number: 42},
		Conditions: []Condition{
			RequireValue("a", []byte{}), RequireTransactionID("b", TransactionID{Term: 2, Version: 17}),
			RequireAbsent("c"), RequireExists("d"),
		},
		Writes: []Write{{Key: `é"`, Value: []byte{0xff, 0}}, {Key: "f", Delete: true}},
	}
	decoder := NewTransactionDecoder(strings.NewReader("\ufeff" + exampleJSON + "\r\n\r\n" + string(expected.appendJSON(nil)) + "\r\n"))
	for range 2 {
		actual, err := decoder.DecodeTransaction()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	_, err := decoder.DecodeTransaction()
	require.Equal(t, io.EOF, err)
}

func TestDecoderRejectsAmbiguousInput(t *testing.T) {
	for input, expected := range map[string]string{
		`{"condition": []}`:                                       `unknown field "/condition"`,
		`{"Writes": []}`:                                          `unknown field "/Writes"`,
		`{"conditions": [], "conditions": []}`:                    "duplicate",
		`{"conditions": [{"key": "a", "value": null}]}`:           `"/conditions/0/value" is null`,
		`{"conditions": [{"key":"a","value":"","exists":true}]}`:  "conditions[0] needs exactly one",
		`{"writes": [{"key": "a"}]}`:                              "writes[0] needs exactly one",
		`{"writes": [{"key": "a", "value": "", "delete": true}]}`: "writes[0] needs exactly one",
		`{"writes": [{"value": ""}]}`:                             "must be non-empty",
		"{\"writes\": [{\"key\": \"\xff\", \"value\": \"\"}]}":    "invalid UTF-8",
		`{"writes": [`:                                            "unexpected EOF",
		"\xff\xfe{\x00":                                           "UTF-16",
		`{"client_id": "a"}`:                                      "request_number from 1",
	} {
		_, err := NewTransactionDecoder(strings.NewReader(input)).DecodeTransaction()
		require.ErrorContains(t, err, expected, input)
		require.NotErrorIs(t, err, io.EOF, input)
	}
	_, err := NewTransactionDecoder(strings.NewReader(`{"client_id":"` + strings.Repeat("a", maxTransactionJSONBytes))).DecodeTransaction()
	require.ErrorContains(t, err, "exceeds")
}

func FuzzDecodeTransaction(f *testing.F) {
	f.Add([]byte(exampleJSON))
	f.Fuzz(func(t *testing.T, input []byte) {
		expected, err := NewTransactionDecoder(bytes.NewReader(input)).DecodeTransaction()
		if err != nil {
			return
		}
		actual, err := NewTransactionDecoder(bytes.NewReader(expected.appendJSON(nil))).DecodeTransaction()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}
