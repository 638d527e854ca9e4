package transaction

import (
	"encoding/binary"
	"slices"
	"strconv"

	"hubbard.example/ledgerkv/internal/base/codec"
)

// MaxIntegerBytes is the length of the longest decimal int64.
const MaxIntegerBytes = len("-9223372036854775808")

// Addition adds Delta to the decimal integer of a key, or to 0 if the key has no
// value. The sum must be from Min through Max. It needs cluster version 2.
type Addition struct {
	Delta, Min, Max int64
}

// WriteFailure is the reason why a write, such as an Addition, refuses its request. Zero is success.
type WriteFailure uint8

// The failures. Their numbers are stored in the request table.
const (
	NotAnInteger WriteFailure = iota + 1
	IntegerOverflow
	BelowMinimum
	AboveMaximum
	// AlreadyExists is a write of Request.CreateOnly whose key has a value.
	AlreadyExists
	// RuleViolated is a write that a ledger.Rule forbids.
	RuleViolated
)

// ParseInteger accepts only what strconv.FormatInt produces, so that equal integers are equal values.
func ParseInteger(text []byte) (_ int64, isInteger bool) {
	if len(text) > MaxIntegerBytes {
		return 0, false
	}
	var canonical [MaxIntegerBytes]byte
	integer, err := strconv.ParseInt(string(text), 10, 64)
	return integer, err == nil && string(strconv.AppendInt(canonical[:0], integer, 10)) == string(text)
}

// ComputeSum evaluates the addition on the key's entry.
func (a *Addition) ComputeSum(entry Entry) (int64, WriteFailure) {
	current, isInteger := int64(0), true
	if entry.HasValue() {
		current, isInteger = ParseInteger(entry.Value)
	}
	switch sum := current + a.Delta; {
	case !isInteger:
		return 0, NotAnInteger
	case (sum < current) != (a.Delta < 0):
		return 0, IntegerOverflow
	case sum < a.Min:
		return 0, BelowMinimum
	case sum > a.Max:
		return 0, AboveMaximum
	default:
		return sum, 0
	}
}

// additionBytes is the size of an encoded Addition.
const additionBytes = 3 * 8

func (a *Addition) appendEncoding(buffer []byte) []byte {
	for _, field := range [...]int64{a.Delta, a.Min, a.Max} {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(field))
	}
	return buffer
}

func readAddition(decoder *codec.Decoder) *Addition {
	return &Addition{Delta: int64(decoder.ReadUint64()), Min: int64(decoder.ReadUint64()), Max: int64(decoder.ReadUint64())}
}

// HasAddition reports whether any write is an Addition.
func (r *Request) HasAddition() bool {
	return slices.ContainsFunc(r.Writes, func(write Write) bool { return write.Add != nil })
}

// The check of a write is an implicit condition of its request. Its index has the
// failure above writeFailureShift, so it differs from that of every stated condition.
const writeFailureShift = 16

// GetConditionIndex returns the Outcome.ConditionIndex of this failure of a write.
func (f WriteFailure) GetConditionIndex(writeIndex int) int {
	return int(f)<<writeFailureShift | writeIndex
}

// SplitConditionIndex reverses GetConditionIndex. The failure is zero for a stated condition.
func SplitConditionIndex(conditionIndex uint32) (_ WriteFailure, writeIndex uint32) {
	return WriteFailure(conditionIndex >> writeFailureShift), conditionIndex & (1<<writeFailureShift - 1)
}

// Sums holds the result of each addition of a request, in the order of its
// writes. It is a string so that a Result is comparable and immutable.
type Sums string

const sumBytes = 8

// AppendSum appends one element of Sums.
func AppendSum(buffer []byte, sum int64) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(sum))
}

// VisitKeys passes each sum to visit, with the key of its addition in writes.
func (s Sums) VisitKeys(writes []Write, visit func(key []byte, sum int64)) {
	for index := 0; index < len(writes) && len(s) >= sumBytes; index++ {
		if writes[index].Add != nil {
			visit(writes[index].Key, int64(binary.LittleEndian.Uint64([]byte(s[:sumBytes]))))
			s = s[sumBytes:]
		}
	}
}
