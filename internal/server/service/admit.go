package service

import (
	"context"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/usage"
	"hubbard.example/ledgerkv/ledger"
)

// maxInlineBytes is the largest body that is decoded or encoded without a worker.
const maxInlineBytes = 16 << 10

// convertRefusal maps an error of package admission, or nil.
func convertRefusal(err error) *Error {
	if err == nil {
		return nil
	}
	return NewError(CodeOverloaded, "%v", err)
}

// ReserveMemory accounts for extraBytes besides the buffered ones, and waits for them if necessary.
func (c *Call) ReserveMemory(extraBytes int) *Error {
	if c.tryReserveMemory(extraBytes) {
		return nil
	}
	c.worker.Release()
	return convertRefusal(c.memory.Grow(c, c.GetBufferedBytes()+extraBytes))
}

func (c *Call) tryReserveMemory(extraBytes int) bool {
	return c.memory.TryGrow(c.GetBufferedBytes() + extraBytes)
}

// waitForMemory is ReserveMemory for a caller that has dropped all that it had read. The size
// of a value is known only after its read, and holding it during the wait would evade the limit.
func (c *Call) waitForMemory(extraBytes int) *Error {
	c.memory.Resize(c.GetBufferedBytes())
	return c.ReserveMemory(extraBytes)
}

// AcquireLease holds a unit of resource until Finish. A call has at most one.
func (c *Call) AcquireLease(resource admission.Resource) *Error {
	var err error
	c.lease, err = c.client.AcquireLease(c, resource)
	return convertRefusal(err)
}

// GetPreemption returns a context that ends when another principal needs the call's lease.
func (c *Call) GetPreemption() context.Context {
	return c.lease.GetPreemption()
}

// AcquireWorker precedes decoding or encoding sizeBytes. The call holds the worker until
// ReleaseWorker or RetainResponse, and meanwhile must not wait for a leader or read the ledger.
func (c *Call) AcquireWorker(sizeBytes int) *Error {
	if sizeBytes <= maxInlineBytes {
		return nil
	}
	c.detachTask()
	return convertRefusal(c.worker.Acquire(c, admission.Workers, func() {}))
}

// detachTask keeps the rest of a heavy request off the threads that serve small ones. A wait for the loop would return it to them.
func (c *Call) detachTask() {
	c.GetTask().Detach()
	c.SetTask(nil)
}

// ReleaseWorker does nothing unless the call holds a worker.
func (c *Call) ReleaseWorker() {
	c.worker.Release()
}

// RetainResponse releases all but the memory of the encoded response.
func (c *Call) RetainResponse(sizeBytes int) {
	c.worker.Release()
	c.memory.Resize(sizeBytes)
}

// submitAdmitted submits requests in order, and gives each one a result.
func (s *Service) submitAdmitted(call *Call, requests []transaction.Request, results []transaction.Result, waitAccepted bool) {
	claimedCount, remainderCode := s.claimRequests(call, requests)
	for index := claimedCount; index < len(results); index++ {
		results[index] = transaction.Result{Code: remainderCode}
	}
	if len(call.Scope.IdempotencyKey) > 0 && s.principals != nil {
		s.submitAfterFormerHolders(call, requests[:claimedCount], results[:claimedCount], waitAccepted)
	} else {
		s.submitWithinBudget(call, requests[:claimedCount], results[:claimedCount], waitAccepted)
	}
}

// estimateCost counts the checks of prefixes for a bulk submission. The leader paces by them, and its queue has no shares.
func (s *Service) estimateCost(requests []transaction.Request) (_ admission.Resource, cost transaction.Cost) {
	for index := range requests {
		cost += requests[index].EstimateCost()
	}
	if !cost.IsBulk() {
		return admission.SmallWrites, cost
	}
	var rules []ledger.Rule
	if s.getRules != nil {
		if value := s.getRules(); len(value) > 0 {
			rules, _ = ledger.DecodeRules(value) // An invalid value refuses every write without a lookup.
		}
	}
	for index := range requests {
		cost += requests[index].EstimatePrefixCost(rules)
	}
	return admission.BulkWrites, cost
}

// submitWithinBudget waits until the node has room for the cost of requests, and then submits them.
func (s *Service) submitWithinBudget(call *Call, requests []transaction.Request, results []transaction.Result, waitAccepted bool) {
	if len(requests) == 0 {
		return
	}
	call.clientID, call.requestNumber = requests[0].ClientID, requests[0].Number
	resource, cost := s.estimateCost(requests)
	isSmallWrite := resource == admission.SmallWrites && !call.isStream
	if isSmallWrite && call.client.ShouldShedWrite() {
		for index := range results {
			results[index] = transaction.Result{Code: transaction.Unavailable}
		}
		return
	}
	err := call.client.Acquire(call, resource, int(cost))
	if call.Trace.EndStage(usage.StageAdmit); err != nil {
		for index := range results {
			results[index] = transaction.Result{Code: transaction.Overloaded}
		}
		return
	}
	defer call.client.Release(resource, int(cost))
	if isSmallWrite {
		call.client.StartSmallWrite()
	}
	submittedAt := call.Trace.GetTime()
	s.backend.SubmitRequests(call, requests, results, waitAccepted)
	call.Trace.EndStage(usage.StageCommit)
	for index := range requests {
		s.recordWrittenKeys(call, &requests[index], results[index])
	}
	if isSmallWrite && results[0].Code == transaction.Committed {
		call.client.RecordSmallCommit(submittedAt)
	} else if isSmallWrite && (results[0].Code == transaction.Unavailable || results[0].Code == transaction.QuorumLost) {
		call.client.RecordSmallRefusal(call.clientID, call.requestNumber)
	}
}
