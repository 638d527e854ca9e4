package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// Addition adds Delta to the decimal integer that a key holds, or to 0 if the key does
// not exist. Concurrent additions never conflict. It needs the rights read and write.
type Addition struct {
	Delta int64
	// Min and Max, unless nil, are inclusive bounds of the sum.
	Min, Max *int64
}

// Add applies addition to key if every condition holds. The new value is Result.GetSums()[key].
// ErrNotAnInteger, ErrIntegerOverflow and ErrOutOfBounds are final refusals.
func (c *Client) Add(ctx context.Context, key string, addition Addition, conditions ...Condition) (Result, error) {
	return c.Commit(ctx, Transaction{Conditions: conditions, Writes: []Write{{Key: key, Add: &addition}}})
}

func (t *Transaction) hasAddition() bool {
	return slices.ContainsFunc(t.Writes, func(write Write) bool { return write.Add != nil })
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
	result := newResult(b.TransactionID, requestID)
	if len(b.Sums) > 0 {
		var sums []byte
		for _, key := range slices.Sorted(maps.Keys(b.Sums)) {
			sums = binary.LittleEndian.AppendUint64(codec.AppendBytes(sums, key), uint64(b.Sums[key]))
		}
		result.sums = string(sums)
	}
	return result
}

// GetSums returns the new value of each key with Write.Add. It is nil for a retry whose record or outcome the cluster no longer has.
func (r Result) GetSums() map[string]int64 {
	if r.sums == "" {
		return nil
	}
	sums, decoder := map[string]int64{}, codec.NewDecoder([]byte(r.sums))
	for decoder.GetRemainingBytes() > 0 {
		key := string(decoder.ReadBytes())
		sums[key] = int64(decoder.ReadUint64())
	}
	return sums
}
