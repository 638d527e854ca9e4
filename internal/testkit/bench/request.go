package bench

import (
	"strconv"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// expectation is the outcome that a workload knows a transaction must have.
type expectation uint8

const (
	expectEither expectation = iota
	expectCommit
	expectRefusal
)

// request is a Transaction and what is needed to check its outcome. It is
// reused, so that building a transaction allocates nothing.
type request struct {
	Transaction
	keys        *keyspace
	writer      writerID
	mutations   []mutation
	expectation expectation
	// scheduledTime is relative to the start of the run.
	scheduledTime time.Duration
	// precedingVersion is the highest version that any terminal had seen before the first attempt.
	precedingVersion ledger.Version
	// buffer backs the keys and values.
	buffer []byte
}

func (r *request) resetContent(writer writerID) {
	r.writer, r.RequestNumber, r.expectation = writer, writer.getRequestNumber(), expectEither
	r.Conditions, r.Writes, r.mutations, r.buffer = r.Conditions[:0], r.Writes[:0], r.mutations[:0], r.buffer[:0]
}

// takeAppended adopts extended, the result of appending to r.buffer, and returns the new bytes.
func (r *request) takeAppended(extended []byte) []byte {
	appended := extended[len(r.buffer):]
	r.buffer = extended
	return appended
}

// addWrite puts key with amount, or deletes it if amount is deletedAmount.
func (r *request) addWrite(key keyIndex, amount int32) {
	write := Write{Key: r.takeAppended(r.keys.appendKey(r.buffer, key))}
	if amount != deletedAmount {
		write.Value = r.takeAppended(r.keys.appendValue(r.buffer, key, content{writer: r.writer, amount: amount}))
	}
	r.Writes = append(r.Writes, write)
	r.mutations = append(r.mutations, mutation{expectedWriter: anyWriter, key: key, amount: amount})
}

// addConditionalWrite is addWrite on condition that key holds expected.
func (r *request) addConditionalWrite(key keyIndex, expected content, amount int32) {
	r.addWrite(key, amount)
	r.mutations[len(r.mutations)-1].expectedWriter = expected.writer
	condition := Condition{Key: r.Writes[len(r.Writes)-1].Key}
	if expected.writer != 0 {
		condition.Value = r.takeAppended(r.keys.appendValue(r.buffer, key, expected))
	}
	r.Conditions = append(r.Conditions, condition)
}

// addUniqueEvent adds the event key of the container that the first mutation writes.
func (r *request) addUniqueEvent() {
	container := r.mutations[0].key
	key := r.takeAppended(r.keys.appendEventKey(r.buffer, container, r.writer))
	r.Writes = append(r.Writes, Write{Key: key, Value: r.takeAppended(r.keys.appendEventValue(r.buffer, container, r.writer))})
}

// rebuildWrites derives the writes of a recorded transaction again.
func (r *request) rebuildWrites(recorded recordedTransaction) []Write {
	r.resetContent(recorded.writer)
	for _, change := range recorded.mutations {
		r.addWrite(change.key, change.amount)
	}
	if recorded.addsEvent {
		r.addUniqueEvent()
	}
	if recorded.isAddition {
		r.Writes = append(r.Writes, Write{Key: []byte(r.keys.getCounterKey()), Value: strconv.AppendInt(nil, recorded.sum, 10)})
	}
	return r.Writes
}
