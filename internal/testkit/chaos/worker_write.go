package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/ledger"
)

const (
	maxCallsPerWrite   = 4
	maxStreamLength    = 8
	statusPollInterval = 5 * time.Millisecond
	maxResponseBytes   = 64 << 10
)

// beginWrite draws a transaction. Some have a condition that never holds.
func (w *worker) beginWrite(kind operationKind, group int) *operation {
	begun := w.history.beginOperation(&operation{Kind: kind, ClientIndex: w.index, Group: group})
	for _, keyIndex := range w.drawKeys(keysPerGroup - 1) {
		begun.Writes = append(begun.Writes, write{KeyIndex: keyIndex, Delete: w.random.IntN(5) == 0})
	}
	switch {
	case w.random.IntN(5) == 0:
		w.drawPrefixCondition(begun)
	case w.random.IntN(10) == 0:
		begun.Conditions = []condition{{Kind: conditionValue, Expected: entry{Writer: begun.Number}}}
	case w.random.IntN(3) > 0:
		for _, keyIndex := range w.drawKeys(2) {
			next := condition{KeyIndex: keyIndex, Kind: conditionAbsent, Expected: w.knownStates[group][keyIndex]}
			if next.Expected.Writer != 0 {
				next.Kind = []conditionKind{conditionValue, conditionID, conditionExists}[w.random.IntN(3)]
			}
			begun.Conditions = append(begun.Conditions, next)
		}
	}
	return begun
}

// drawPrefixCondition makes begun require an empty group or a used one. Some of the latter empty it, so that both results occur.
func (w *worker) drawPrefixCondition(begun *operation) {
	if begun.Conditions = []condition{{Kind: conditionPrefixAbsent}}; w.random.IntN(2) == 0 {
		return
	}
	if begun.Conditions[0].Kind = conditionPrefixExists; w.random.IntN(2) == 0 {
		begun.Writes = nil
		for keyIndex := range keysPerGroup {
			begun.Writes = append(begun.Writes, write{KeyIndex: keyIndex, Delete: true})
		}
	}
}

func (o *operation) buildTransaction() client.Transaction {
	built := client.Transaction{RequestID: client.RequestID{ClientID: fmt.Sprintf("chaos-%d", o.ClientIndex), Number: uint64(o.Number)}}
	for _, next := range o.Conditions {
		key := formatKey(o.Group, next.KeyIndex)
		built.Conditions = append(built.Conditions, map[conditionKind]client.Condition{
			conditionValue:        client.RequireValue(key, formatValue(next.Expected.Writer)),
			conditionID:           client.RequireTransactionID(key, next.Expected.ID),
			conditionExists:       client.RequireExists(key),
			conditionAbsent:       client.RequireAbsent(key),
			conditionPrefixExists: client.RequirePrefixExists(formatGroupPrefix(o.Group)),
			conditionPrefixAbsent: client.RequirePrefixAbsent(formatGroupPrefix(o.Group)),
		}[next.Kind])
	}
	for _, next := range o.Writes {
		converted := client.Write{Key: formatKey(o.Group, next.KeyIndex), Delete: next.Delete}
		if !next.Delete {
			converted.Value = formatValue(o.Number)
		}
		built.Writes = append(built.Writes, converted)
	}
	return built
}

// convertResult returns the answer of one call, and records an unexpected error.
func (o *operation) convertResult(result client.Result, err error) answer {
	o.recordError(err)
	failure, _ := errors.AsType[*client.Error](err)
	switch {
	case err == nil:
		return answer{Outcome: outcomeSuccess, ID: result.TransactionID}
	case failure == nil || failure.Outcome == client.OutcomeUnknown && !failure.DependsOnEarlierCall:
		return answer{Outcome: outcomeUnknown}
	case failure.Code == client.ErrConditionFailed:
		return answer{Outcome: outcomeConditionFailed, ConditionIndex: failure.ConditionIndex}
	default:
		return answer{Outcome: outcomeRejected}
	}
}

func (w *worker) commitOnNode(ctx context.Context, nodeID ledger.NodeID, sent *operation) answer {
	ctx, cancel := w.newCallContext(ctx)
	defer cancel()
	return sent.convertResult(w.clients[nodeID].Commit(ctx, sent.buildTransaction()))
}

// completeWrite sends a write until it has a final answer or callCount calls have
// failed. It then sometimes sends a copy, which must receive the same answer.
func (w *worker) completeWrite(ctx context.Context, sent *operation, callCount int) {
	for ; callCount > 0 && !sent.isFinal(); callCount-- {
		sent.NodeID = w.chooseNode()
		// A rejection says nothing about an earlier call whose outcome is unknown.
		if next := w.commitOnNode(ctx, sent.NodeID, sent); next.Outcome != outcomeRejected {
			sent.answer = next
		}
	}
	w.finishOperation(sent)
	if sent.isFinal() && w.random.IntN(8) == 0 {
		sent.RepeatedAnswer = w.commitOnNode(ctx, w.chooseNode(), sent)
	}
}

func (w *worker) sendWrite(ctx context.Context, group int) {
	sent := w.beginWrite(kindWrite, group)
	sent.Outcome = outcomeRejected
	w.completeWrite(ctx, sent, 1+w.random.IntN(maxCallsPerWrite))
}

// sendAcceptedWrite uses wait=accepted and polls the provisional ID. If that ID
// does not commit, half of the writes are sent again and half are abandoned.
func (w *worker) sendAcceptedWrite(ctx context.Context, group int) {
	sent := w.beginWrite(kindAcceptedWrite, group)
	sent.NodeID = w.chooseNode()
	callContext, cancel := w.newCallContext(ctx)
	defer cancel()
	if submission, err := w.clients[sent.NodeID].Submit(callContext, sent.buildTransaction()); err != nil {
		sent.answer = sent.convertResult(client.Result{}, err)
	} else {
		sent.AcceptedID, sent.NodeID = submission.TransactionID, w.chooseSingleNode()
		w.acceptedIDs = append(w.acceptedIDs, sent.AcceptedID)
		if w.pollStatus(callContext, sent.NodeID, sent.AcceptedID) == client.StatusCommitted {
			sent.answer = answer{Outcome: outcomeSuccess, ID: sent.AcceptedID}
		}
	}
	w.completeWrite(ctx, sent, w.random.IntN(2))
}

// pollStatus returns the first final status, or the last one when ctx ends.
func (w *worker) pollStatus(ctx context.Context, nodeID ledger.NodeID, id ledger.TransactionID) client.TransactionStatus {
	for {
		if status, _ := w.requestStatus(ctx, nodeID, id); isFinalStatus(status) || !timing.SleepContext(ctx, statusPollInterval) {
			return status
		}
	}
}

func (w *worker) sendStream(ctx context.Context, group int) {
	ctx, cancel := w.newCallContext(ctx)
	defer cancel()
	nodeID := w.chooseNode()
	writes := make([]*operation, 2+w.random.IntN(maxStreamLength-1))
	for index := range writes {
		writes[index] = w.beginWrite(kindStreamWrite, group)
		writes[index].NodeID, writes[index].Stream = nodeID, writes[0].Number
	}
	unanswered := writes
	handleResult := func(result client.Result, err error) {
		unanswered[0].answer = unanswered[0].convertResult(result, err)
		w.finishOperation(unanswered[0])
		unanswered = unanswered[1:]
	}
	stream := w.clients[nodeID].NewStream(ctx, handleResult)
	var sendErr error
	for index := 0; index < len(writes) && sendErr == nil; index++ {
		sendErr = stream.Send(writes[index].buildTransaction())
	}
	_ = stream.Close() // handleResult has received the failure.
	for len(unanswered) > 0 {
		handleResult(client.Result{}, sendErr)
	}
}

// sendAnonymousWrite puts one key without a request ID, in a single attempt.
func (w *worker) sendAnonymousWrite(ctx context.Context, group int) {
	w.postPut(ctx, kindAnonymousWrite, group, `{"writes":[{"key":%q,"value":%q}]}`)
}

// sendMalformedWrite misspells the conditions, which must not yield an unconditional write.
func (w *worker) sendMalformedWrite(ctx context.Context, group int) {
	sent := w.postPut(ctx, kindMalformedWrite, group, `{"writes":[{"key":%q,"value":%q}],"condition":[]}`)
	if sent.isFinal() {
		sent.UnexpectedError = "a request with an unknown field was evaluated"
	}
	sent.answer = answer{Outcome: outcomeRejected}
}

// postPut sends what the Go client cannot. bodyFormat receives the key and the value.
func (w *worker) postPut(ctx context.Context, kind operationKind, group int, bodyFormat string) *operation {
	ctx, cancel := w.newCallContext(ctx)
	defer cancel()
	keyIndex := w.random.IntN(keysPerGroup)
	sent := w.history.beginOperation(&operation{
		Kind: kind, ClientIndex: w.index, Group: group, NodeID: w.chooseSingleNode(), Writes: []write{{KeyIndex: keyIndex}},
	})
	defer w.finishOperation(sent)
	body := fmt.Appendf(nil, bodyFormat, formatKey(group, keyIndex), formatValue(sent.Number))
	switch response, err := w.postTransaction(ctx, sent.NodeID, body); {
	case err != nil || response.Outcome == client.OutcomeUnknown:
	case response.Status == client.StatusCommitted:
		sent.answer = answer{Outcome: outcomeSuccess, ID: response.ID}
	case response.Outcome == client.OutcomeNotSubmitted, response.Outcome == client.OutcomeRefused && kind == kindMalformedWrite:
		sent.Outcome = outcomeRejected
	default:
		sent.UnexpectedError = fmt.Sprintf("response has status=%.32q outcome=%.32q", response.Status, response.Outcome)
	}
	return sent
}

type writeResponse struct {
	ID      ledger.TransactionID     `json:"transaction_id"`
	Status  client.TransactionStatus `json:"status"`
	Outcome client.Outcome           `json:"outcome"`
}

func (w *worker) postTransaction(ctx context.Context, nodeID ledger.NodeID, body []byte) (decoded writeResponse, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.endpoints[nodeID-1]+"/v1/transactions", bytes.NewReader(body))
	if err != nil {
		return decoded, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := w.httpClient.Do(request)
	if err != nil {
		return decoded, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(io.LimitReader(response.Body, maxResponseBytes)).Decode(&decoded)
	return decoded, err
}
