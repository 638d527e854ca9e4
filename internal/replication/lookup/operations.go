package lookup

import (
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// ConditionResult is that of a condition on one stored entry.
type ConditionResult struct {
	Holds bool
	// Version is that of the entry, or 0. A later cut may remove it.
	Version ledger.Version
}

// TestCondition evaluates condition on the stored entry of its key. It reads a large value only to compare it with one of the same size.
func (r *Reader) TestCondition(condition *transaction.Condition) (ConditionResult, error) {
	entry, omittedBytes, err := r.GetSmallEntry(condition.Key)
	if err != nil || omittedBytes == 0 || condition.Kind != transaction.ValueEquals {
		return testEntry(condition, entry), err
	}
	if omittedBytes != len(condition.Value) {
		return ConditionResult{Version: entry.ID.Version}, nil
	}
	return useLargeEntry(r.job, condition.Key, func(entry transaction.Entry) ConditionResult { return testEntry(condition, entry) })
}

func testEntry(condition *transaction.Condition, entry transaction.Entry) ConditionResult {
	return ConditionResult{Holds: condition.IsSatisfiedBy(entry), Version: entry.ID.Version}
}

// LinkWrite relates write to the stored entry of its key.
func (r *Reader) LinkWrite(write *transaction.Write) (ledger.Write, error) {
	entry, omittedBytes, err := r.GetSmallEntry(write.Key)
	if err != nil || omittedBytes == 0 {
		return linkWrite(write, entry), err
	}
	return useLargeEntry(r.job, write.Key, func(entry transaction.Entry) ledger.Write { return linkWrite(write, entry) })
}

func linkWrite(write *transaction.Write, previous transaction.Entry) ledger.Write {
	linked := ledger.Write{Key: write.Key, Value: write.Value, Delete: write.Delete, PreviousVersion: previous.ID.Version}
	if previous.HasValue() {
		linked.Replaces, linked.ReplacedHash = true, ledger.HashEntry(write.Key, previous.ID.Version, previous.Value)
	}
	return linked
}

// useLargeEntry returns the result of use, whose entry may be newer than that of GetSmallEntry.
func useLargeEntry[Result any](job Job, key []byte, use func(transaction.Entry) Result) (result Result, err error) {
	err = job.UseLargeEntry(key, func(entry transaction.Entry) { result = use(entry) })
	return result, err
}
