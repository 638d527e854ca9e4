package checker

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// Request is one request ID with one content, over all its attempts.
type Request struct {
	transaction.Request
	sessionAttempts
	// recordKey is the part of the request that its record repeats.
	recordKey string
	// client is nil for an anonymous request.
	client clientHistory
	// predecessor is the previous request of its ordered group.
	predecessor *Request

	// submittedAt and submittedAfter are the clock and the committed version at the first attempt.
	submittedAt    uint64
	submittedAfter ledger.Version
	// submissionTime is the true time of the first attempt.
	submissionTime ledger.Timestamp
	// effectiveAttemptCount excludes the attempts that were answered as not submitted.
	effectiveAttemptCount int

	// answer is the first final result, received at answeredAt.
	answer      transaction.Result
	answeredAt  uint64
	committedID ledger.TransactionID
	// answeredSums is empty unless the executed attempt was answered.
	answeredSums, committedSums transaction.Sums
}

// clientHistory holds the contents submitted under each request number.
type clientHistory map[uint64][]*Request

func (r *Request) String() string {
	description := fmt.Appendf(nil, "request{principal=%q client_id=%q number=%d", r.Principal, r.ClientID, r.Number)
	for _, write := range r.Writes {
		description = fmt.Appendf(description, " %q=%.24q", write.Key, write.Value)
	}
	return string(description) + "}"
}

// getVariants returns every request with this request ID.
func (r *Request) getVariants() []*Request {
	if r.client == nil {
		return []*Request{r}
	}
	return r.client[r.Number]
}

func getRecordKey(record *ledger.Record) string {
	key := codec.AppendUvarint(codec.AppendBytes(codec.AppendBytes(nil, getScope(record.Principal, record.ClientID)), record.ClientID), record.RequestNumber)
	for _, write := range record.Writes {
		if bytes.HasPrefix(write.Key, []byte(CounterPrefix)) {
			write.Value = nil
		}
		key = codec.AppendBytes(codec.AppendBytes(codec.AppendBool(key, write.Delete), write.Key), write.Value)
	}
	return string(key)
}

// RecordSubmission records one attempt of an ordered group. A record must
// identify its request, so two requests differ in more than their conditions,
// and no anonymous request is repeated.
func (c *Checker) RecordSubmission(group []transaction.Request) ([]*Request, error) {
	c.clock++
	requests := make([]*Request, len(group))
	var predecessor *Request
	for index, submitted := range group {
		record := ledger.Record{Principal: submitted.Principal, ClientID: submitted.ClientID, RequestNumber: submitted.Number}
		for _, write := range submitted.Writes {
			record.Writes = append(record.Writes, ledger.Write{Key: write.Key, Value: write.Value, Delete: write.Delete})
		}
		key := getRecordKey(&record)
		request := c.requestsByContent[key]
		if request == nil {
			request = &Request{Request: submitted, recordKey: key, predecessor: predecessor, submittedAt: c.clock, submittedAfter: c.GetCommittedVersion()}
			if c.GetTrueTime != nil {
				request.submissionTime = c.GetTrueTime()
			}
			c.addRequest(request)
		} else if request.client == nil || !bytes.Equal(request.AppendContent(nil), submitted.AppendContent(nil)) {
			return nil, fmt.Errorf("the ledger cannot tell two submissions of %v apart", request)
		}
		if request.predecessor != predecessor {
			// This attempt promises no order with the first attempt's group.
			request.predecessor = nil
		}
		request.effectiveAttemptCount++
		request.recordAttempt(&submitted)
		requests[index], predecessor = request, request
	}
	return requests, nil
}

func (c *Checker) addRequest(request *Request) {
	c.requestsByContent[request.recordKey] = request
	c.requests = append(c.requests, request)
	if len(request.ClientID) == 0 {
		return
	}
	name := getClientName(request.Principal, request.ClientID)
	if c.clients[name] == nil {
		c.clients[name] = clientHistory{}
	}
	request.client = c.clients[name]
	request.client[request.Number] = append(request.client[request.Number], request)
}

// RecordResult checks the answer to one attempt.
func (c *Checker) RecordResult(request *Request, result transaction.Result) error {
	c.clock++
	switch result.Code {
	case transaction.Timeout, transaction.QuorumLost:
		return nil
	case transaction.Overloaded, transaction.Unavailable:
		request.effectiveAttemptCount--
		return request.checkOutcome()
	case transaction.RequestExpired:
		if !c.mayHaveExpired(request) {
			return fmt.Errorf("%v expired, but its client used too few higher request numbers", request)
		}
		return nil
	case transaction.Accepted:
		return c.recordDisclosure(request, result.ID)
	case transaction.Committed:
		c.acknowledgedVersion = max(c.acknowledgedVersion, result.ID.Version)
		if err := c.recordDisclosure(request, result.ID); err != nil {
			return err
		}
	case transaction.RequestConflict:
		if len(request.getVariants()) < 2 {
			return fmt.Errorf("%v received a conflict, but nothing else has its request ID", request)
		}
	case transaction.OutOfOrder:
		return request.checkOutOfOrder(result)
	case transaction.ConditionFailed, transaction.RequestVoid:
	default:
		return fmt.Errorf("%v received the unknown result code %d", request, result.Code)
	}
	request.answeredSums, result.Sums = cmp.Or(result.Sums, request.answeredSums), ""
	if request.answer.Code == 0 {
		request.answer, request.answeredAt = result, c.clock
	} else if request.answer != result {
		return fmt.Errorf("P1: final answer to %v changed from %+v to %+v", request, request.answer, result)
	}
	return request.checkOutcome()
}

func (c *Checker) recordDisclosure(request *Request, id ledger.TransactionID) error {
	if other := c.disclosures[id]; other != nil && other != request {
		return fmt.Errorf("P1: ID %v was disclosed for %v and for %v", id, other, request)
	}
	c.disclosures[id] = request
	if c.IsCommitted(id) && request.committedID != id {
		return fmt.Errorf("P1: ID %v was disclosed for %v, but names another record", id, request)
	}
	return nil
}

// GetDisclosedIDs returns every transaction ID that a client received, in order.
func (c *Checker) GetDisclosedIDs() []ledger.TransactionID {
	return slices.SortedFunc(maps.Keys(c.disclosures), func(left, right ledger.TransactionID) int {
		return cmp.Or(cmp.Compare(left.Version, right.Version), cmp.Compare(left.Term, right.Term))
	})
}

// checkOutcome compares the answers so far with the ledger so far.
func (r *Request) checkOutcome() error {
	decidedCount := 0
	for _, variant := range r.getVariants() {
		if !variant.committedID.IsZero() || variant.answer.Code == transaction.Committed || variant.answer.Code == transaction.ConditionFailed {
			decidedCount++
		}
	}
	switch {
	case decidedCount > 1:
		return fmt.Errorf("P1: the request ID of %v was executed with %d contents", r, decidedCount)
	case r.committedID.IsZero():
		return nil
	case r.answeredSums != "" && r.answeredSums != r.committedSums:
		return fmt.Errorf("P1: %v was answered with the sums %x, expected %x", r, r.answeredSums, r.committedSums)
	case r.effectiveAttemptCount == 0:
		return fmt.Errorf("P2: %v committed as %v, but every attempt was answered as not submitted", r, r.committedID)
	case r.answer.Code == transaction.Committed && r.answer.ID != r.committedID:
		return fmt.Errorf("P1: %v was acknowledged as %v, but committed as %v", r, r.answer.ID, r.committedID)
	case r.answer.Code != transaction.Committed && r.answer.Code != 0:
		return fmt.Errorf("P2: %v was refused with %+v, but committed as %v", r, r.answer, r.committedID)
	}
	return nil
}

func (c *Checker) mayHaveExpired(request *Request) bool {
	higherCount := 0
	for number := range request.client {
		if number > request.Number {
			higherCount++
		}
	}
	date, isDated := ledger.ParseClientDate(request.ClientID)
	mayBeForgotten := isDated && date < c.GetMinRetainedDate()
	// The reserved client of an anonymous request is unknown here.
	return higherCount >= transaction.RetainedOutcomeCount || c.DeactivatesClients && (higherCount > 0 || request.client == nil || mayBeForgotten)
}

// CheckAnswers checks every answer against the ledger, which must by now hold all that has committed.
func (c *Checker) CheckAnswers() error {
	for _, request := range c.requests {
		if request.answer.Code == transaction.Committed && request.committedID.IsZero() {
			return fmt.Errorf("P1: %v was acknowledged as %v, but is not in the ledger, which ends at %v", request, request.answer.ID, c.GetLastID())
		}
		if request.answer.Code != 0 && request.isVoid != (request.answer.Code == transaction.RequestVoid) {
			return fmt.Errorf("P1: %v was answered with %+v, and the existence of its void record is %t", request, request.answer, request.isVoid)
		}
		if err := cmp.Or(c.checkRefusal(request), c.checkOrder(request)); err != nil {
			return err
		}
	}
	return nil
}

// checkRefusal requires a committed state, current at some moment between the
// first attempt and the answer, in which the named condition is the first to fail.
func (c *Checker) checkRefusal(request *Request) error {
	if request.answer.Code != transaction.ConditionFailed {
		return nil
	}
	if version := request.answer.RefusedAt; version != 0 && (int(version) > len(c.records) || c.state.findRefusal(request, version) != int(request.answer.ConditionIndex)) {
		return fmt.Errorf("P2: %v was refused for condition %d, which is not the first to fail at its version %d", request, request.answer.ConditionIndex, version)
	}
	first := request.submittedAfter
	if request.predecessor != nil {
		first = max(first, request.predecessor.committedID.Version)
	}
	version := first
	for ; int(version) <= len(c.records); version++ {
		if writer := c.records[version-1].request; writer != nil && writer.submittedAt > request.answeredAt {
			break
		}
		if c.state.findRefusal(request, version) == int(request.answer.ConditionIndex) && c.state.hasSameConditionKeys(request, version) {
			return nil
		}
	}
	return fmt.Errorf("P2: %v was refused for condition %d, which is the first to fail in none of the versions %d to %d",
		request, request.answer.ConditionIndex, first, version-1)
}

// checkOrder requires that the earlier requests of the group took effect first.
func (c *Checker) checkOrder(request *Request) error {
	if request.committedID.IsZero() {
		return nil
	}
	for earlier := request.predecessor; earlier != nil; earlier = earlier.predecessor {
		switch {
		case earlier.committedID.Version > request.committedID.Version:
			return fmt.Errorf("%v committed as %v, before its predecessor %v", request, request.committedID, earlier.committedID)
		case !earlier.committedID.IsZero():
			return nil
		case !earlier.mayBeVoid && c.state.isUnconditional(earlier) && len(earlier.getVariants()) == 1 && !c.mayHaveExpired(earlier):
			return fmt.Errorf("%v committed as %v without its unconditional predecessor %v", request, request.committedID, earlier)
		}
	}
	return nil
}
