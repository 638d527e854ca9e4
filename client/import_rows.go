package client

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"hubbard.example/ledgerkv/internal/base/importfile"
	"hubbard.example/ledgerkv/internal/base/strictjson"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// maxExactJSONNumber is the highest integer that every JSON parser reads exactly.
const maxExactJSONNumber = 1<<53 - 1

// ImportRow is the transaction of one row of a file.
type ImportRow struct {
	// Line is the line of the file on which the row starts.
	Line        int
	Transaction Transaction
}

// MarshalJSON returns the transaction in the form of the HTTP API, with text values as text.
func (r ImportRow) MarshalJSON() ([]byte, error) {
	buffer := []byte("{")
	if id := r.Transaction.RequestID; id.Number > maxExactJSONNumber {
		buffer = fmt.Appendf(id.appendClientJSON(nil), `"request_number":"%d",`, id.Number)
	} else if id.Number != 0 {
		buffer = id.appendJSONPrefix(nil)
	}
	return r.Transaction.appendContentJSON(buffer, func(buffer, value []byte) []byte {
		if !utf8.Valid(value) {
			return appendValue(buffer, value)
		}
		return appendString(append(buffer, `"value":`...), string(value))
	}), nil
}

// ReadImportRows yields the rows that Import would execute, and ends after the
// first error. A row's values are valid until the next row.
func ReadImportRows(input io.Reader, options ImportOptions) iter.Seq2[ImportRow, error] {
	return readImportRows(input, options, new(int))
}

func readImportRows(input io.Reader, options ImportOptions, principalChangeCount *int) iter.Seq2[ImportRow, error] {
	return func(yield func(ImportRow, error) bool) {
		isEmpty := true
		for source, err := range importfile.ReadRows(input, options.Mapping.convertToOptions()) {
			row := ImportRow{Line: source.Line}
			if err == nil {
				if isPrincipalChange(source.Transaction) {
					*principalChangeCount++
					continue
				}
				if row.Transaction, err = convertImportRow(source, options); err != nil {
					err = fmt.Errorf("line %d: %w", row.Line, err)
				}
			}
			if isEmpty = false; !yield(row, err) || err != nil {
				return
			}
		}
		if isEmpty {
			yield(ImportRow{}, errors.New("the input holds no rows but changes of principals"))
		}
	}
}

// isPrincipalChange reports whether text is a line of `audit export` that writes system keys only.
func isPrincipalChange(text []byte) bool {
	if !bytes.Contains(text, []byte(`"system_key"`)) {
		return false
	}
	type exportedWrite struct {
		SystemKey string `json:"system_key"`
	}
	var body struct {
		TransactionID string          `json:"transaction_id"`
		Writes        []exportedWrite `json:"writes"`
	}
	return json.Unmarshal(text, &body) == nil && body.TransactionID != "" && len(body.Writes) > 0 && !slices.Contains(body.Writes, exportedWrite{})
}

func convertImportRow(row importfile.Row, options ImportOptions) (converted Transaction, err error) {
	if row.Transaction == nil {
		converted.Writes = []Write{{Key: row.Key, Value: row.Value, Delete: row.Delete}}
	} else if converted, err = decodeImportedTransaction(row.Transaction); err != nil {
		return converted, err
	}
	for index := range converted.Conditions {
		converted.Conditions[index].key = options.KeyPrefix + converted.Conditions[index].key
	}
	for index := range converted.Writes {
		write := &converted.Writes[index]
		if write.Key = options.KeyPrefix + write.Key; options.IfAbsent {
			converted.Conditions = append(converted.Conditions, RequireAbsent(write.Key))
		}
	}
	if converted.RequestID.Session != "" {
		return converted, errors.New("a row cannot have a session; give it a client_id, or no request ID")
	}
	if failure := converted.checkTransaction(); failure != nil {
		return converted, errors.New(failure.Message)
	}
	return converted, converted.checkLimits()
}

// decodeImportedTransaction also reads a line of `audit export`, whose request ID
// belongs to another ledger and is dropped.
func decodeImportedTransaction(text []byte) (Transaction, error) {
	var body struct {
		transactionBody
		TransactionID jsontext.Value `json:"transaction_id"`
		Time          jsontext.Value `json:"time"`
		TimeBound     jsontext.Value `json:"time_bound_ms"`
		Principal     jsontext.Value `json:"principal"`
		ExactNumber   jsontext.Value `json:"request_number_string"`
	}
	if err := strictjson.Unmarshal(text, &body); err != nil {
		return Transaction{}, describeUnknownField(err)
	}
	switch {
	case body.TransactionID != nil && body.Time != nil && body.Principal != nil:
		body.ClientID, body.RequestNumber = nil, nil
	case body.TransactionID != nil || body.Time != nil || body.TimeBound != nil || body.Principal != nil || body.ExactNumber != nil:
		return Transaction{}, errors.New("transaction_id, time and principal are accepted only together, in a line of audit export")
	}
	return body.convertToTransaction()
}

// checkLimits anticipates the refusals that use no request number, which an import must not meet.
func (t *Transaction) checkLimits() error {
	var err error
	checkLimit := func(name string, actual, limit int) {
		if actual > limit {
			err = cmp.Or(err, fmt.Errorf("%s is %d, the limit is %d", name, actual, limit))
		}
	}
	contentBytes := 0
	checkOperand := func(key string, value []byte) {
		checkLimit("the size of a key", len(key), transaction.MaxKeyBytes)
		checkLimit("the size of a value", len(value), transaction.MaxValueBytes)
		contentBytes += len(key) + len(value)
	}
	for _, condition := range t.Conditions {
		checkOperand(condition.key, condition.value)
	}
	writtenKeys := map[string]bool{}
	for _, write := range t.Writes {
		if checkOperand(write.Key, write.Value); writtenKeys[write.Key] {
			return fmt.Errorf("key %.64q is written twice", write.Key)
		}
		writtenKeys[write.Key] = true
		if add := write.Add; add != nil && add.Min != nil && add.Max != nil && *add.Min > *add.Max {
			return fmt.Errorf("key %.64q: min is %d, expected at most max, which is %d", write.Key, *add.Min, *add.Max)
		}
	}
	if len(t.Writes) == 0 {
		return errors.New("the transaction has no writes")
	}
	checkLimit("the size of client_id", len(t.RequestID.ClientID), transaction.MaxClientIDBytes)
	checkLimit("the number of conditions and writes", len(t.Conditions)+len(t.Writes), transaction.MaxOperationCount)
	checkLimit("the size of the keys and values", contentBytes, transaction.MaxContentBytes)
	return err
}

// checkRights anticipates permission_denied. A file that is corrected after a
// partial run is a new import, and would execute the earlier rows again.
func (r *ImportRow) checkRights(principal *Principal) (err error) {
	requireRight := func(right Right, key string, acceptsCreate bool) {
		isGranted := func(grant Grant) bool {
			return strings.HasPrefix(key, grant.Prefix) && (slices.Contains(grant.Rights, right) || acceptsCreate && slices.Contains(grant.Rights, RightCreate))
		}
		if err == nil && !slices.ContainsFunc(principal.Grants, isGranted) {
			err = fmt.Errorf("line %d: %w", r.Line, newError(ErrPermissionDenied, "principal %q lacks the right %s on %.80q", principal.Name, right, key))
		}
	}
	for _, condition := range r.Transaction.Conditions {
		requireRight(RightRead, condition.key, condition.kind == keyAbsent)
	}
	for _, write := range r.Transaction.Writes {
		if requireRight(RightWrite, write.Key, !write.Delete && write.Add == nil); write.Add != nil {
			requireRight(RightRead, write.Key, false)
		}
	}
	return err
}
