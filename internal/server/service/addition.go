package service

import (
	"bytes"
	"errors"
	"slices"
	"strconv"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// writeRefusals has the error of each failure. The request table holds no value, so no message names one.
var writeRefusals = map[transaction.WriteFailure]Error{
	transaction.NotAnInteger:    {Code: CodeNotAnInteger, Message: ".add: the key's value is not a decimal 64-bit integer, such as 17 or -4"},
	transaction.IntegerOverflow: {Code: CodeIntegerOverflow, Message: ".add: the sum is outside the range -2^63 to 2^63-1"},
	transaction.BelowMinimum:    {Code: CodeOutOfBounds, Message: ".add: the sum is below min"},
	transaction.AboveMaximum:    {Code: CodeOutOfBounds, Message: ".add: the sum is above max"},
	transaction.AlreadyExists:   {Code: CodeAlreadyExists, Message: ": the key exists, and the right create allows no overwrite"},
	transaction.RuleViolated:    {Code: CodeRuleViolated, Message: ": a rule forbids this write while a key exists under a related prefix"},
}

// newRefusal returns the error of a result with the code ConditionFailed.
func newRefusal(conditionIndex uint32) *Error {
	writeFailure, writeIndex := transaction.SplitConditionIndex(conditionIndex)
	if refusal, isWrite := writeRefusals[writeFailure]; isWrite {
		failure := NewError(refusal.Code, "writes[%d]%s", writeIndex, refusal.Message)
		failure.WriteIndex = &writeIndex
		return failure
	}
	failure := NewError(CodeConditionFailed, "condition %d does not hold", conditionIndex)
	failure.ConditionIndex = conditionIndex
	return failure
}

// checkAdditionSupport keeps an addition from a leader that cannot decode it.
func (s *Service) checkAdditionSupport(call *Call, request *transaction.Request) *Error {
	if s.supportsAdditions.Load() || !request.HasAddition() {
		return nil
	}
	version, err := s.ledger.ConfirmClusterVersion(call, ledger.ClusterVersion2)
	if err != nil {
		return NewError(CodeUnavailable, "this node could not confirm that the cluster version supports add: %s", s.ConvertError(err).Message)
	}
	if version < ledger.ClusterVersion2 {
		return NewError(CodeUpgradeRequired, `add needs cluster version %d, and the cluster version is %d; upgrade every node, then run "ledgerkv upgrade finalize"`, ledger.ClusterVersion2, version)
	}
	s.supportsAdditions.Store(true)
	return nil
}

// completeResult returns the answer to a submitted request. Only the attempt that the
// leader executed carries sums. A retry takes them from the committed record,
// with which it is also compared if that record precedes a restore.
func (s *Service) completeResult(call *Call, request *transaction.Request, result transaction.Result) (transaction.Result, *Error) {
	if result.Code == transaction.ConditionFailed && result.RefusedAt != 0 {
		refusal := newRefusal(result.ConditionIndex)
		s.explainRefusal(call, request, result, refusal)
		return result, refusal
	} else if result.Code == transaction.ConditionFailed {
		refusal := newRefusal(result.ConditionIndex)
		refusal.ReadAt = s.fetchReadAt(call)
		return result, refusal
	}
	mayBeReplayed := result.Code == transaction.RequestConflict && !result.ID.IsZero()
	checksConditions := len(request.Conditions) > 0 && s.genesis != nil && result.ID.Version < s.genesis.GetID().Version
	if result.Sums != "" || result.Code != transaction.Committed && !mayBeReplayed || !request.HasAddition() && (mayBeReplayed || !checksConditions) {
		return result, s.convertResult(call, request, result)
	}
	var record ledger.Record
	body, err := s.ledger.ReadRecord(call, result.ID)
	if errors.Is(err, cluster.ErrRelayOnly) {
		body, err = s.ledger.ReadRelayedRecord(call, result.ID)
	}
	if err == nil {
		err = record.DecodeBody(body)
	}
	switch isLost := errors.Is(err, cluster.ErrHistoryUnavailable) || errors.Is(err, cluster.ErrTransactionInvalid); {
	case isLost && mayBeReplayed:
		// A restore rebuilt the fingerprint from the sums, so only the record could tell a retry from a conflict.
		failure := NewError(CodeRequestExpired, "this client_id and request_number committed as transaction %s, whose record a restore lacked, "+
			"so it cannot be compared with this request; the request was not executed again", result.ID)
		failure.CommittedID = result.ID
		return result, failure
	case isLost:
		return result, s.convertResult(call, request, result)
	case err != nil:
		return result, NewError(CodeTimeout, "the record of transaction %s could not be read; send the same request again: %s", result.ID, s.ConvertError(err).Message)
	case !slices.EqualFunc(request.Writes, record.Writes, isRecordedAs):
		// This also covers a collision of fingerprints, which must not disclose the value of another key.
		return result, s.convertResult(call, request, transaction.Result{Code: transaction.RequestConflict})
	}
	if checksConditions {
		if failure := s.checkRestoredConditions(call, request, &record); failure != nil {
			return result, failure
		}
	}
	var sums []byte
	for index := range request.Writes {
		if request.Writes[index].Add != nil {
			sum, _ := transaction.ParseInteger(record.Writes[index].Value)
			sums = transaction.AppendSum(sums, sum)
		}
	}
	return transaction.Result{Code: transaction.Committed, ID: result.ID, Sums: transaction.Sums(sums)}, nil
}

// isRecordedAs reports whether executing write gives recorded. The hash of the replaced value proves the delta of an addition.
func isRecordedAs(write transaction.Write, recorded ledger.Write) bool {
	if !bytes.Equal(write.Key, recorded.Key) || write.Delete != recorded.Delete {
		return false
	}
	if write.Add == nil {
		return bytes.Equal(write.Value, recorded.Value)
	}
	sum, isInteger := transaction.ParseInteger(recorded.Value)
	if !isInteger || sum < write.Add.Min || sum > write.Add.Max {
		return false
	}
	if !recorded.Replaces {
		return sum == write.Add.Delta
	}
	return recorded.ReplacedHash == ledger.HashEntry(write.Key, recorded.PreviousVersion, strconv.AppendInt(nil, sum-write.Add.Delta, 10))
}
