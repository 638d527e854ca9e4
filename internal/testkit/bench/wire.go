package bench

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"

	"github.com/go-faster/jx"

	"hubbard.example/ledgerkv/ledger"
)

// appendTransactionJSON appends the body of POST /v1/transactions.
func appendTransactionJSON(buffer []byte, transaction *Transaction) []byte {
	buffer = append(append(buffer, `{"client_id":"`...), transaction.ClientID...)
	if transaction.Session != "" {
		buffer = append(append(buffer[:len(buffer)-sessionSuffixBytes], `","session":"`...), transaction.Session...)
	}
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

// decodePage decodes the response to a get or a scan, reusing page.Items.
func decodePage(statusCode int, body []byte, page *Page) error {
	*page = Page{Items: page.Items[:0]}
	// No key or value is longer decoded than encoded.
	decoder := pageDecoder{arena: make([]byte, 0, len(body))}
	decoder.ResetBytes(body)
	var single Item
	var failure *serverError
	err := decoder.ObjBytes(func(tokens *jx.Decoder, name []byte) (err error) {
		switch string(name) {
		case "items":
			if tokens.Next() == jx.Null {
				return tokens.Null()
			}
			return tokens.Arr(func(tokens *jx.Decoder) error {
				page.Items = append(page.Items, Item{})
				return tokens.ObjBytes(func(_ *jx.Decoder, name []byte) error {
					return decoder.readItemField(name, &page.Items[len(page.Items)-1])
				})
			})
		case "has_more":
			page.HasMore, err = tokens.Bool()
		case "read_at":
			page.ReadAt, err = decoder.readID()
		case "error":
			var encoding jx.Raw
			if encoding, err = tokens.Raw(); err == nil {
				err = json.Unmarshal(encoding, &failure)
			}
		default:
			err = decoder.readItemField(name, &single)
		}
		return err
	})
	switch {
	case err != nil:
		return fmt.Errorf("decode response %.200q with HTTP status %d: %w", body, statusCode, err)
	case !errors.Is(decoder.Skip(), io.EOF):
		return fmt.Errorf("decode response %.200q with HTTP status %d: data follows the JSON object", body, statusCode)
	case failure != nil && (statusCode != http.StatusNotFound || failure.Code != "not_found"):
		return classifyError(failure)
	case failure == nil && len(single.Key) > 0:
		page.Items = append(page.Items, single)
	}
	return nil
}

// pageDecoder copies the keys and values of one response into arena.
type pageDecoder struct {
	jx.Decoder
	arena []byte
}

// readItemField skips an unknown field.
func (d *pageDecoder) readItemField(name []byte, item *Item) (err error) {
	switch string(name) {
	case "key":
		item.Key, err = d.readIntoArena(d.StrAppend)
	case "value":
		item.Value, err = d.readIntoArena(d.StrAppend)
	case "value_base64":
		item.Value, err = d.readIntoArena(d.Base64Append)
	case "transaction_id":
		var id ledger.TransactionID
		id, err = d.readID()
		item.Version = id.Version
	default:
		err = d.Skip()
	}
	return err
}

// readIntoArena returns nil for an empty string.
func (d *pageDecoder) readIntoArena(appendString func([]byte) ([]byte, error)) (text []byte, err error) {
	if d.arena, err = appendString(d.arena[len(d.arena):]); len(d.arena) > 0 {
		text = slices.Clip(d.arena)
	}
	return text, err
}

func (d *pageDecoder) readID() (id ledger.TransactionID, err error) {
	text, err := d.StrBytes()
	if err == nil {
		err = id.UnmarshalText(text)
	}
	return id, err
}
