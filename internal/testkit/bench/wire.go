package bench

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"

	"hubbard.example/ledgerkv/ledger"
)

// appendTransactionJSON appends the body of POST /v1/transactions.
func appendTransactionJSON(buffer []byte, transaction *Transaction) []byte {
	buffer = append(append(buffer, `{"client_id":"`...), transaction.ClientID...)
	buffer = strconv.AppendUint(append(buffer, `","request_number":`...), transaction.RequestNumber, 10)
	buffer = append(buffer, `,"conditions":[`...)
	for index, condition := range transaction.Conditions {
		buffer = appendElementJSON(buffer, index, condition.Key, condition.Value, `"exists":false}`)
	}
	buffer = append(buffer, `],"writes":[`...)
	for index, write := range transaction.Writes {
		suffix := `"delete":true}`
		if write.Delta != 0 {
			suffix = `"add":` + strconv.FormatInt(write.Delta, 10) + "}"
		}
		buffer = appendElementJSON(buffer, index, write.Key, write.Value, suffix)
	}
	return append(buffer, `]}`...)
}

func appendElementJSON(buffer []byte, index int, key, value []byte, nilValueSuffix string) []byte {
	if index > 0 {
		buffer = append(buffer, ',')
	}
	buffer = append(append(append(buffer, `{"key":"`...), key...), `",`...)
	if value == nil {
		return append(buffer, nilValueSuffix...)
	}
	return append(base64.StdEncoding.AppendEncode(append(buffer, `"value_base64":"`...), value), `"}`...)
}

// serverError is the error member of a response.
type serverError struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *serverError) Error() string {
	return fmt.Sprintf("server answered %.64q: %.300q", e.Code, e.Message)
}

// retryableError is a failure after which the same request may be sent again.
type retryableError struct {
	error
	isOverload bool
}

func isRetryableCode(code string) bool {
	return code == "overloaded" || code == "unavailable" || code == "quorum_lost" || code == "timeout"
}

func classifyError(failure *serverError) error {
	if isRetryableCode(failure.Code) {
		return retryableError{error: failure, isOverload: failure.Code == "overloaded"}
	}
	return failure
}

// decodeOutcome decodes the response to a transaction, or one line of a stream.
func decodeOutcome(body []byte) (ledger.TransactionID, error) {
	// The usual encoding of a commit is recognized without encoding/json.
	if rest, found := bytes.CutPrefix(bytes.TrimSuffix(body, []byte("\n")), []byte(`{"transaction_id":"`)); found {
		if text, end, _ := bytes.Cut(rest, []byte(`","status":"committed"`)); string(end) == "}" || bytes.HasPrefix(end, []byte(`,"sums":`)) {
			if id, err := ledger.ParseTransactionID(string(text)); err == nil && id.Version != 0 {
				return id, nil
			}
		}
	}
	var response struct {
		TransactionID ledger.TransactionID `json:"transaction_id"`
		Status        string               `json:"status"`
		Error         *serverError         `json:"error"`
		Outcome       string               `json:"outcome"`
	}
	switch err := json.Unmarshal(body, &response); {
	case err != nil:
		return ledger.TransactionID{}, fmt.Errorf("decode response %.200q: %w", body, err)
	case response.Error != nil && response.Error.Code == "condition_failed" && response.Outcome == "refused":
		return ledger.TransactionID{}, nil
	case response.Error != nil:
		return ledger.TransactionID{}, classifyError(response.Error)
	case response.Status != "committed" || response.TransactionID.Version == 0:
		return ledger.TransactionID{}, fmt.Errorf("response %.200q is neither a commit nor an error", body)
	default:
		return response.TransactionID, nil
	}
}

type itemJSON struct {
	Key           string               `json:"key"`
	Value         string               `json:"value"`
	ValueBase64   []byte               `json:"value_base64"`
	TransactionID ledger.TransactionID `json:"transaction_id"`
}

// decodePage decodes the response to a get or a scan, reusing page.Items.
func decodePage(statusCode int, body []byte, page *Page) error {
	var response struct {
		itemJSON
		Items   []itemJSON           `json:"items"`
		HasMore bool                 `json:"has_more"`
		ReadAt  ledger.TransactionID `json:"read_at"`
		Error   *serverError         `json:"error"`
	}
	if err := json.Unmarshal(body, &response); err != nil {
		return fmt.Errorf("decode response %.200q with HTTP status %d: %w", body, statusCode, err)
	}
	if response.Error != nil && (statusCode != http.StatusNotFound || response.Error.Code != "not_found") {
		return classifyError(response.Error)
	}
	*page = Page{Items: page.Items[:0], HasMore: response.HasMore, ReadAt: response.ReadAt}
	addItem := func(item itemJSON) {
		page.Items = append(page.Items, Item{Key: []byte(item.Key), Value: append(item.ValueBase64, item.Value...), Version: item.TransactionID.Version})
	}
	if response.Key != "" && response.Error == nil {
		addItem(response.itemJSON)
	}
	for _, item := range response.Items {
		addItem(item)
	}
	return nil
}
