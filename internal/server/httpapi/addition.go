package httpapi

import (
	"math"
	"strconv"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
)

// maxAdditionBodyBytes bounds the body of POST /v1/kv/{key}.
const maxAdditionBodyBytes = 1 << 10

// The fields of an addition.
const (
	fieldDelta = iota
	fieldMin
	fieldMax
)

var additionFields = []string{fieldDelta: "add", fieldMin: "min", fieldMax: "max"}

// additionBuilder collects the fields of an addition.
type additionBuilder struct {
	fields fieldSet
	values [fieldMax + 1]int64
}

func (b *additionBuilder) readField(input *scanner, fieldIndex int) *service.Error {
	text, failure := input.readIntegerText()
	if failure != nil {
		return failure
	}
	integer, isInteger := transaction.ParseInteger(text)
	if !isInteger {
		return service.NewError(service.CodeInvalidRequest, ": is %.40q, expected a decimal integer from -2^63 to 2^63-1", text)
	}
	b.fields, b.values[fieldIndex] = b.fields|1<<fieldIndex, integer
	return nil
}

func (b *additionBuilder) buildAddition() (*transaction.Addition, *service.Error) {
	addition := &transaction.Addition{Delta: b.values[fieldDelta], Min: math.MinInt64, Max: math.MaxInt64}
	if b.fields.hasField(fieldMin) {
		addition.Min = b.values[fieldMin]
	}
	if b.fields.hasField(fieldMax) {
		addition.Max = b.values[fieldMax]
	}
	switch {
	case !b.fields.hasField(fieldDelta):
		return nil, service.NewError(service.CodeInvalidRequest, ": lacks the field add, to which min and max apply")
	case addition.Min > addition.Max:
		return nil, service.NewError(service.CodeInvalidRequest, ": min is %d, expected at most max, which is %d", addition.Min, addition.Max)
	}
	return addition, nil
}

// readAddition decodes the body of POST /v1/kv/{key}.
func (e *exchange) readAddition() (*transaction.Addition, *service.Error) {
	if failure := checkContentType(&e.request.Header); failure != nil {
		return nil, failure.AddPrefix("POST adds to an integer, and PUT stores a value: ")
	}
	var builder additionBuilder
	if failure := e.decodeBody(func() *service.Error {
		return e.decoder.readDocument(e.body, additionFields, func(fieldIndex int) *service.Error { return builder.readField(&e.decoder.scanner, fieldIndex) })
	}); failure != nil {
		return nil, failure
	}
	addition, failure := builder.buildAddition()
	return addition, failure.AddPrefix("body")
}

// writeResult writes the answer to a request that is Committed or Accepted.
func (e *encoder) writeResult(writes []transaction.Write, result transaction.Result) {
	status := transaction.StatusCommitted
	if result.Code == transaction.Accepted {
		status = transaction.StatusPending
	}
	e.writeStatusFields(result.ID, status)
	if result.Sums != "" {
		separator := `,"sums":{`
		result.Sums.VisitKeys(writes, func(key []byte, sum int64) {
			e.RawStr(separator)
			e.ByteStr(key)
			e.Buf, separator = append(strconv.AppendInt(append(e.Buf, `:"`...), sum, 10), '"'), ","
		})
		e.RawStr("}")
	}
	e.RawStr("}\n")
}
