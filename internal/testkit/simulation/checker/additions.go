package checker

import (
	"bytes"
	"fmt"
	"math/big"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// CounterPrefix begins the key of every addition. The value of such a key does not identify a request.
const CounterPrefix = "sum/"

// computeSum evaluates an addition at version, with other arithmetic than the sequencer's.
func (s state) computeSum(write transaction.Write, version ledger.Version) (int64, transaction.WriteFailure) {
	sum := new(big.Int)
	if entry := s.getEntry(write.Key, version); hasValue(entry) {
		if _, isValid := sum.SetString(string(entry.Value), 10); !isValid || !sum.IsInt64() || sum.String() != string(entry.Value) {
			return 0, transaction.NotAnInteger
		}
	}
	switch sum.Add(sum, big.NewInt(write.Add.Delta)); {
	case !sum.IsInt64():
		return 0, transaction.IntegerOverflow
	case sum.Int64() < write.Add.Min:
		return 0, transaction.BelowMinimum
	case sum.Int64() > write.Add.Max:
		return 0, transaction.AboveMaximum
	}
	return sum.Int64(), 0
}

// findRefusal returns the condition index with which version refuses request, or -1.
func (s state) findRefusal(request *Request, version ledger.Version) int {
	if index := s.findFailedCondition(request.Conditions, version); index >= 0 {
		return index
	}
	if index := s.findRefusedWrite(request, version); index >= 0 {
		return index
	}
	for index, write := range request.Writes {
		if write.Add == nil {
			continue
		}
		if _, failure := s.computeSum(write, version); failure != 0 {
			return failure.GetConditionIndex(index)
		}
	}
	return -1
}

// checkRecordedValues compares the values of record with those that request gives, and keeps its sums.
func (s state) checkRecordedValues(request *Request, record *ledger.Record) error {
	var sums []byte
	for index, write := range request.Writes {
		if write.Add != nil {
			sum, _ := s.computeSum(write, record.ID.Version-1)
			write.Value, sums = fmt.Append(nil, sum), transaction.AppendSum(sums, sum)
		}
		if actual := record.Writes[index].Value; !bytes.Equal(actual, write.Value) {
			return fmt.Errorf("P1: counter %q is %q, expected %q", write.Key, actual, write.Value)
		}
	}
	request.committedSums = transaction.Sums(sums)
	return nil
}
