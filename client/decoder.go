package client

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"hubbard.example/ledgerkv/internal/base/strictjson"
	"hubbard.example/ledgerkv/ledger"
)

// maxTransactionJSONBytes admits a 4 MiB transaction in which every byte is escaped.
const maxTransactionJSONBytes = 32 << 20

// TransactionDecoder reads transactions in the JSON form of the HTTP API,
// separated by white space, as in JSON Lines. Unknown or duplicate fields, null and
// invalid UTF-8 are errors. A leading UTF-8 byte order mark is ignored.
type TransactionDecoder struct {
	buffered *bufio.Reader
	limited  io.LimitedReader
	decoder  *jsontext.Decoder
	count    int
}

// NewTransactionDecoder returns a decoder that reads from input.
func NewTransactionDecoder(input io.Reader) *TransactionDecoder {
	d := &TransactionDecoder{buffered: bufio.NewReader(input)}
	d.limited.R = d.buffered
	d.decoder = jsontext.NewDecoder(&d.limited)
	return d
}

// DecodeTransaction returns the next transaction, or io.EOF after the last.
func (d *TransactionDecoder) DecodeTransaction() (Transaction, error) {
	if d.count++; d.count == 1 {
		if err := d.skipByteOrderMark(); err != nil {
			return Transaction{}, err
		}
	}
	d.limited.N = maxTransactionJSONBytes
	var body transactionBody
	var decoded Transaction
	text, err := d.decoder.ReadValue()
	switch {
	case err == nil:
		if err = strictjson.Unmarshal(text, &body); err == nil {
			decoded, err = body.convertToTransaction()
		}
	case d.limited.N == 0:
		err = fmt.Errorf("JSON text exceeds %d bytes", maxTransactionJSONBytes)
	case errors.Is(err, io.EOF):
		return Transaction{}, io.EOF
	}
	if err != nil {
		return Transaction{}, fmt.Errorf("decode transaction %d: %w", d.count, describeUnknownField(err))
	}
	return decoded, nil
}

// describeUnknownField replaces the JSON library's message, which names Go types.
func describeUnknownField(err error) error {
	if semantic, found := errors.AsType[*json.SemanticError](err); found && errors.Is(err, json.ErrUnknownName) {
		return fmt.Errorf("unknown field %.128q", semantic.JSONPointer)
	}
	return err
}

func (d *TransactionDecoder) skipByteOrderMark() error {
	const utf8Mark = "\xef\xbb\xbf"
	prefix, err := d.buffered.Peek(len(utf8Mark))
	switch {
	case string(prefix) == utf8Mark:
		_, err = d.buffered.Discard(len(utf8Mark))
	case bytes.HasPrefix(prefix, []byte("\xff\xfe")) || bytes.HasPrefix(prefix, []byte("\xfe\xff")):
		err = errors.New("the input is UTF-16, expected UTF-8")
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("decode transaction 1: %w", err)
	}
	return nil
}

type transactionBody struct {
	ClientID      *string            `json:"client_id"`
	Session       *string            `json:"session"`
	RequestNumber *jsonRequestNumber `json:"request_number"`
	Conditions    []conditionBody    `json:"conditions"`
	Writes        []writeBody        `json:"writes"`
}

// jsonRequestNumber is a JSON number or a string that holds one, which stays exact above 2^53.
type jsonRequestNumber uint64

func (n *jsonRequestNumber) UnmarshalJSON(text []byte) error {
	digits := strings.Trim(string(text), `"`)
	number, err := strconv.ParseUint(digits, 10, 64)
	if *n = jsonRequestNumber(number); err != nil || digits != strconv.FormatUint(number, 10) {
		return fmt.Errorf("%.40q is not a decimal integer from 0 to 2^64-1", text)
	}
	return nil
}

// convertToRequestID accepts the label of a session or its whole public ID as client_id.
func (b *transactionBody) convertToRequestID() (id RequestID, err error) {
	if b.ClientID == nil && b.Session == nil && b.RequestNumber == nil {
		return id, nil
	}
	if b.ClientID == nil && b.Session == nil || b.RequestNumber == nil || *b.RequestNumber == 0 {
		return id, errors.New("a request ID needs a client_id and a request_number from 1")
	}
	if id.Number = uint64(*b.RequestNumber); b.ClientID != nil {
		if id.ClientID = *b.ClientID; id.ClientID == "" {
			return id, errors.New("a request ID needs a client_id that is not empty")
		}
	}
	if b.Session != nil {
		if id.Session = *b.Session; id.Session == "" {
			return id, errors.New("session is empty")
		} else if !sessionSuffixPattern.MatchString(id.ClientID) {
			id.ClientID = ledger.FormatSessionID(id.ClientID, id.Session)
		}
	}
	return id, nil
}

var sessionSuffixPattern = regexp.MustCompile(`~s[0-9a-f]{32}$`)

// base64Value has the one spelling that a node accepts. The JSON library ignores stray bits in the last character.
type base64Value []byte

func (v *base64Value) UnmarshalText(text []byte) (err error) {
	if *v, err = base64.StdEncoding.Strict().AppendDecode([]byte{}, text); err != nil || base64.StdEncoding.EncodedLen(len(*v)) != len(text) {
		return errors.New("expected standard base64 with padding")
	}
	return nil
}

// operandBody holds the fields that conditions and writes share.
type operandBody struct {
	Key         string       `json:"key"`
	Value       *string      `json:"value"`
	ValueBase64 *base64Value `json:"value_base64"`
}

// collectValues returns one element for each value field that is present.
func (b *operandBody) collectValues() (values [][]byte) {
	if b.Value != nil {
		values = append(values, []byte(*b.Value))
	}
	if b.ValueBase64 != nil {
		values = append(values, *b.ValueBase64)
	}
	return values
}

type conditionBody struct {
	operandBody
	TransactionID *TransactionID `json:"transaction_id"`
	Exists        *bool          `json:"exists"`
	Prefix        *string        `json:"prefix"`
}

// collectConditions returns one element for each predicate field that is present.
func (b *conditionBody) collectConditions() (conditions []Condition) {
	for _, value := range b.collectValues() {
		conditions = append(conditions, RequireValue(b.Key, value))
	}
	if b.TransactionID != nil {
		conditions = append(conditions, RequireTransactionID(b.Key, *b.TransactionID))
	}
	switch {
	case b.Exists == nil:
	case b.Prefix != nil && *b.Exists:
		conditions = append(conditions, RequirePrefixExists(*b.Prefix))
	case b.Prefix != nil:
		conditions = append(conditions, RequirePrefixAbsent(*b.Prefix))
	case *b.Exists:
		conditions = append(conditions, RequireExists(b.Key))
	default:
		conditions = append(conditions, RequireAbsent(b.Key))
	}
	return conditions
}

type writeBody struct {
	operandBody
	additionBody
	Delete bool `json:"delete"`
}

func (b *transactionBody) convertToTransaction() (Transaction, error) {
	requestID, err := b.convertToRequestID()
	if err != nil {
		return Transaction{}, err
	}
	transaction := Transaction{RequestID: requestID}
	for index := range b.Conditions {
		conditions := b.Conditions[index].collectConditions()
		if len(conditions) != 1 {
			return Transaction{}, fmt.Errorf("conditions[%d] needs exactly one of value, value_base64, transaction_id and exists", index)
		}
		if condition := &b.Conditions[index]; condition.Prefix != nil && (condition.Exists == nil || condition.Key != "") {
			return Transaction{}, fmt.Errorf("conditions[%d] has prefix, expected exists as its only other field", index)
		}
		transaction.Conditions = append(transaction.Conditions, conditions[0])
	}
	for index, write := range b.Writes {
		switch values := write.collectValues(); {
		case write.Add != nil && !write.Delete && len(values) == 0:
			transaction.Writes = append(transaction.Writes, Write{Key: write.Key, Add: &Addition{Delta: int64(*write.Add), Min: (*int64)(write.Min), Max: (*int64)(write.Max)}})
		case write.additionBody != additionBody{}:
			return Transaction{}, fmt.Errorf("writes[%d]: min and max need add, which excludes value, value_base64 and delete", index)
		case write.Delete && len(values) == 0:
			transaction.Writes = append(transaction.Writes, Write{Key: write.Key, Delete: true})
		case !write.Delete && len(values) == 1:
			transaction.Writes = append(transaction.Writes, Write{Key: write.Key, Value: values[0]})
		default:
			return Transaction{}, fmt.Errorf("writes[%d] needs exactly one of value, value_base64, add and delete", index)
		}
	}
	if failure := transaction.checkTransaction(); failure != nil {
		return Transaction{}, errors.New(failure.Message)
	}
	return transaction, nil
}
