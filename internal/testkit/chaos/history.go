package chaos

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

const (
	keyPrefix = "chaos/"
	// An operation accesses one group of keys, so groups are checked independently.
	keysPerGroup = 4
	// Every value is valueMarker and its writer's ID in valueDigitCount digits,
	// which identifies it in any read or file.
	valueMarker     = "chaos-value:"
	valueDigitCount = 10
)

// operationID numbers operations from 1. A write uses it as its request number.
type operationID int

// invalidWriter stands for a value that no client generates.
const invalidWriter operationID = -1

func formatValue(writer operationID) []byte {
	return fmt.Appendf(nil, "%s%0*d", valueMarker, valueDigitCount, writer)
}

func parseValue(value []byte) operationID {
	digits, hasMarker := strings.CutPrefix(string(value), valueMarker)
	writer, err := strconv.ParseUint(digits, 10, 31)
	if !hasMarker || err != nil || writer == 0 || len(digits) != valueDigitCount {
		return invalidWriter
	}
	return operationID(writer)
}

func formatGroupPrefix(group int) string {
	return fmt.Sprintf("%s%06d/", keyPrefix, group)
}

func formatKey(group, keyIndex int) string {
	return formatGroupPrefix(group) + strconv.Itoa(keyIndex)
}

// entry is the content of one key. The zero value is an absent key.
type entry struct {
	Writer operationID          `json:"writer"`
	ID     ledger.TransactionID `json:"transaction_id"`
}

type groupState [keysPerGroup]entry

type conditionKind string

const (
	conditionValue  conditionKind = "value"
	conditionID     conditionKind = "transaction_id"
	conditionExists conditionKind = "exists"
	conditionAbsent conditionKind = "absent"
	// These concern all keys of the group.
	conditionPrefixExists conditionKind = "prefix_exists"
	conditionPrefixAbsent conditionKind = "prefix_absent"
)

type condition struct {
	KeyIndex int           `json:"key_index"`
	Kind     conditionKind `json:"kind"`
	Expected entry         `json:"expected"`
}

type write struct {
	KeyIndex int  `json:"key_index"`
	Delete   bool `json:"delete,omitempty"`
}

type operationKind string

const (
	kindWrite          operationKind = "write"
	kindAcceptedWrite  operationKind = "accepted-write"
	kindAnonymousWrite operationKind = "anonymous-write"
	kindMalformedWrite operationKind = "malformed-write"
	kindStreamWrite    operationKind = "stream-write"
	kindGet            operationKind = "get"
	kindMultiGet       operationKind = "multi-get"
	kindScan           operationKind = "scan"
)

type outcome string

const (
	// outcomeSuccess is a committed write or an answered read.
	outcomeSuccess         outcome = "success"
	outcomeConditionFailed outcome = "condition_failed"
	// outcomeRejected is a write that entered no log: malformed, or not submitted.
	outcomeRejected outcome = "rejected"
	outcomeUnknown  outcome = "unknown"
)

// answer is the result of all attempts of one request.
type answer struct {
	Outcome outcome `json:"outcome"`
	// ID is a committed write's ID, or a read's read_at.
	ID             ledger.TransactionID `json:"transaction_id,omitzero"`
	ConditionIndex int                  `json:"condition_index,omitempty"`
}

func (a answer) isFinal() bool {
	return a.Outcome == outcomeSuccess || a.Outcome == outcomeConditionFailed
}

// operation is one request and what its client learned. Times are relative to history.startTime.
type operation struct {
	Number      operationID   `json:"number"`
	Kind        operationKind `json:"kind"`
	ClientIndex int           `json:"client_index"`
	Group       int           `json:"group"`
	// NodeID is the node of the last attempt, or 0 if the Go client chose the nodes.
	NodeID     ledger.NodeID `json:"node_id"`
	CallTime   time.Duration `json:"call_ns"`
	ReturnTime time.Duration `json:"return_ns"`
	answer
	// UnexpectedError is a response that no fault permits.
	UnexpectedError string `json:"unexpected_error,omitempty"`

	Conditions []condition `json:"conditions,omitempty"`
	Writes     []write     `json:"writes,omitempty"`
	// AcceptedID is the provisional ID that wait=accepted returned.
	AcceptedID ledger.TransactionID `json:"accepted_id,omitzero"`
	// RepeatedAnswer is the answer to a copy that was sent after the final answer.
	RepeatedAnswer answer `json:"repeated_answer,omitzero"`
	// Stream is the first operation of the stream that carried this write.
	Stream operationID `json:"stream,omitempty"`

	ReadKeys []int      `json:"read_keys,omitempty"`
	Entries  groupState `json:"entries,omitzero"`
	// IsSession marks a session read, as opposed to a linearizable one.
	IsSession bool `json:"session,omitempty"`
}

func (o *operation) isWrite() bool {
	return len(o.Writes) > 0
}

func (o *operation) String() string {
	return fmt.Sprintf("operation %d (%s of %s by client %d on node %d, %.3fs to %.3fs: %s %s)", o.Number, o.Kind,
		formatGroupPrefix(o.Group), o.ClientIndex, o.NodeID, o.CallTime.Seconds(), o.ReturnTime.Seconds(), o.Outcome, o.ID)
}

// statusObservation is one node's answer to a transaction status request.
type statusObservation struct {
	ID         ledger.TransactionID     `json:"transaction_id"`
	Status     client.TransactionStatus `json:"status"`
	NodeID     ledger.NodeID            `json:"node_id"`
	CallTime   time.Duration            `json:"call_ns"`
	ReturnTime time.Duration            `json:"return_ns"`
}

func isFinalStatus(status client.TransactionStatus) bool {
	return status == client.StatusCommitted || status == client.StatusInvalid
}

// outage is an interval in which NodeIDs certainly could not reach a majority.
type outage struct {
	NodeIDs   []ledger.NodeID `json:"node_ids"`
	StartTime time.Duration   `json:"start_ns"`
	EndTime   time.Duration   `json:"end_ns"`
}

// history is everything that the clients sent and received. Its methods are safe
// for concurrent use; its fields may be read once the clients have stopped.
type history struct {
	startTime time.Time
	mutex     sync.Mutex
	// Operations[n-1] has number n.
	Operations []*operation        `json:"operations"`
	Statuses   []statusObservation `json:"statuses"`
	Outages    []outage            `json:"outages"`
}

func (h *history) getElapsed() time.Duration {
	return time.Since(h.startTime)
}

func (h *history) getOperationCount() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.Operations)
}

// beginOperation assigns the number and the call time. Only the caller modifies begun afterwards.
func (h *history) beginOperation(begun *operation) *operation {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Operations = append(h.Operations, begun)
	begun.Number, begun.CallTime, begun.Outcome = operationID(len(h.Operations)), h.getElapsed(), outcomeUnknown
	return begun
}

func (h *history) recordStatus(observation statusObservation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Statuses = append(h.Statuses, observation)
}

func (h *history) recordOutage(ended outage) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Outages = append(h.Outages, ended)
}

// findOperation returns nil if number names no operation.
func (h *history) findOperation(number operationID) *operation {
	if number < 1 || int(number) > len(h.Operations) {
		return nil
	}
	return h.Operations[number-1]
}

func (h *history) describeWriter(writer operationID) string {
	if source := h.findOperation(writer); source != nil {
		return "the value of " + source.String()
	} else if writer == 0 {
		return "no value"
	}
	return "a value that no client sent"
}
