package client

import (
	"bytes"
	"context"
	"fmt"
	"strconv"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

// Addition adds Delta to the decimal integer that a key holds, or to 0 if the key does
// not exist. Concurrent additions never conflict. It needs the rights read and write.
type Addition struct {
	Delta int64
	// Min and Max, unless nil, are inclusive bounds of the sum.
	Min, Max *int64
}

// Add applies addition to key if every condition holds. The new value is Result.Sums[key].
// ErrNotAnInteger, ErrIntegerOverflow and ErrOutOfBounds are final refusals.
func (c *Client) Add(ctx context.Context, key string, addition Addition, conditions ...Condition) (Result, error) {
	return c.Commit(ctx, Transaction{Conditions: conditions, Writes: []Write{{Key: key, Add: &addition}}})
}

func (a *Addition) appendJSONFields(buffer []byte) []byte {
	buffer = strconv.AppendInt(append(buffer, `"add":`...), a.Delta, 10)
	if a.Min != nil {
		buffer = strconv.AppendInt(append(buffer, `,"min":`...), *a.Min, 10)
	}
	if a.Max != nil {
		buffer = strconv.AppendInt(append(buffer, `,"max":`...), *a.Max, 10)
	}
	return buffer
}

// jsonInteger is a JSON number or a string that holds one.
type jsonInteger int64

func (i *jsonInteger) UnmarshalJSON(text []byte) error {
	integer, isInteger := transaction.ParseInteger(bytes.Trim(text, `"`))
	if *i = jsonInteger(integer); !isInteger {
		return fmt.Errorf("%.40q is not a decimal integer from -2^63 to 2^63-1", text)
	}
	return nil
}

// additionBody is the JSON form of an Addition.
type additionBody struct {
	Add *jsonInteger `json:"add"`
	Min *jsonInteger `json:"min"`
	Max *jsonInteger `json:"max"`
}

func (b *resultBody) convertToResult(requestID RequestID) Result {
	result := Result{TransactionID: b.TransactionID, RequestID: requestID}
	if len(b.Sums) > 0 {
		result.Sums = make(map[string]int64, len(b.Sums))
	}
	for key, sum := range b.Sums {
		result.Sums[key] = int64(sum)
	}
	return result
}
