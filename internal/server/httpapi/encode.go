package httpapi

import (
	"encoding/base64"
	"strconv"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

// encoder appends response bodies to Buf. Each body ends with a newline, so
// that it is also a line of a stream.
type encoder struct {
	jx.Writer
}

func (e *encoder) writeID(id ledger.TransactionID) {
	e.Buf, _ = id.AppendText(append(e.Buf, '"')) // AppendText never fails.
	e.RawStr(`"`)
}

func (e *encoder) writeStatus(id ledger.TransactionID, status transaction.Status) {
	e.writeStatusFields(id, status)
	e.RawStr("}\n")
}

// writeStatusFields starts a body.
func (e *encoder) writeStatusFields(id ledger.TransactionID, status transaction.Status) {
	e.RawStr(`{"transaction_id":`)
	e.writeID(id)
	e.RawStr(`,"status":`)
	e.Str(string(status))
}

// writeItemFields writes the fields of item, without the enclosing braces.
func (e *encoder) writeItemFields(item transaction.Item) {
	e.RawStr(`"key":`)
	e.ByteStr(item.Key)
	if utf8.Valid(item.Value) {
		e.RawStr(`,"value":`)
		e.ByteStr(item.Value)
	} else {
		e.RawStr(`,"value_base64":`)
		e.Base64(item.Value)
	}
	e.RawStr(`,"transaction_id":`)
	e.writeID(item.ID)
}

// measureEncoding bounds the size that writeItemFields gives a key or a value.
func measureEncoding(text []byte) int {
	const maxEscapeBytes, maxUnscannedBytes = 6, 1 << 10
	if len(text) <= maxUnscannedBytes {
		return maxEscapeBytes * len(text)
	}
	if !utf8.Valid(text) {
		return base64.StdEncoding.EncodedLen(len(text))
	}
	sizeBytes := len(text)
	for _, character := range text {
		if character < ' ' {
			sizeBytes += maxEscapeBytes - 1
		} else if character == '"' || character == '\\' {
			sizeBytes++
		}
	}
	return sizeBytes
}

// writeReadAt writes the last field of a read's body, and ends the body.
func (e *encoder) writeReadAt(readAt ledger.TransactionID) {
	e.RawStr(`,"read_at":`)
	e.writeID(readAt)
	e.RawStr("}\n")
}

func (e *encoder) writeError(failure *service.Error, hasOutcome bool) {
	e.RawStr(`{"error":{"code":`)
	e.Str(failure.Code.Name)
	e.RawStr(`,"message":`)
	e.StrEscape(failure.Message) // Unlike Str, it replaces invalid UTF-8.
	switch part := failure.GetPart(); {
	case failure.Code == service.CodeConditionFailed:
		e.RawStr(`,"condition_index":`)
		e.UInt32(failure.ConditionIndex)
	case failure.WriteIndex != nil:
		e.RawStr(`,"write_index":`)
		e.UInt32(*failure.WriteIndex)
	case part != "":
		e.RawStr(`,"part":`)
		e.Str(string(part))
	case failure.Statement != "":
		e.RawStr(`,"statement":`)
		e.Str(string(failure.Statement))
	case failure.Principal != nil:
		e.RawStr(`,"principal":`)
		e.Str(*failure.Principal)
	case !failure.CommittedID.IsZero():
		e.RawStr(`,"transaction_id":`)
		e.writeID(failure.CommittedID)
	case failure.RetryAfter > 0:
		e.RawStr(`,"retry_after_ms":`)
		e.Int64(failure.RetryAfter.Milliseconds() + 1)
	case failure.Code == service.CodeOutOfOrder:
		e.RawStr(`,"last_request_number":`)
		e.Str(strconv.FormatUint(failure.LastNumber, 10))
	}
	e.writeFailures(failure)
	e.RawStr("}")
	if hasOutcome {
		e.RawStr(`,"outcome":`)
		e.Str(string(failure.Code.Outcome))
	}
	if failure.ReadAt != nil {
		e.writeReadAt(*failure.ReadAt)
		return
	}
	e.RawStr("}\n")
}
