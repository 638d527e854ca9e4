package service

import (
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/usage"
	"hubbard.example/ledgerkv/ledger"
)

// maxStreamDelay is the longest that a stream waits for its principal's rate limit. A refusal would make its client send the lines again.
const maxStreamDelay = time.Second

// OperationInspectUsage is open to every principal with a right, which sees at least its own row.
var OperationInspectUsage = &Operation{Scope: ScopeAnyPrefix, Rights: access.AnyRight}

// UsageReport is the busiest principals and keys of one node.
type UsageReport struct {
	NodeID       ledger.NodeID `json:"node_id"`
	usage.Report `json:",inline"`
}

func (s *Service) getAccount(call *Call) *usage.Account {
	cache := call.getCache()
	if cache.accountOwner != call.principal {
		cache.account, cache.accountOwner = s.usage.GetAccount(call.principal.Name), call.principal
	}
	return cache.account
}

// ApplyRateLimit follows Authorize for a request that is no stream. It exempts the operations
// without keys, so that a principal over its limit can still be monitored and managed.
func (s *Service) ApplyRateLimit(call *Call, declaredBytes int) *Error {
	if call.operation.Scope != ScopeKeys {
		return nil
	}
	if delay := s.getAccount(call).AdmitRequests(call.Trace.GetTime(), call.principal.RateLimit, 1, declaredBytes); delay > 0 {
		return newRateLimitError(call.principal, delay)
	}
	call.isCharged, call.chargedBytes = true, declaredBytes
	return nil
}

// ApplyStreamRateLimit is ApplyRateLimit for a group of lines, each of which is a request.
func (s *Service) ApplyStreamRateLimit(call *Call, lineCount, sizeBytes int) *Error {
	for waited := time.Duration(0); ; {
		delay := s.getAccount(call).AdmitRequests(time.Now(), call.principal.RateLimit, lineCount, sizeBytes)
		if delay == 0 {
			return nil
		}
		if waited += delay; waited > maxStreamDelay || !timing.SleepContext(call, delay) {
			return newRateLimitError(call.principal, delay)
		}
	}
}

func newRateLimitError(principal *access.Principal, delay time.Duration) *Error {
	failure := NewError(CodeOverloaded, "principal %q exceeds its rate limit on this node (requests_per_second=%d bytes_per_second=%d; 0 is unlimited); send the same request again in %v",
		principal.Name, principal.RateLimit.RequestsPerSecond, principal.RateLimit.BytesPerSecond, delay.Truncate(time.Millisecond)+time.Millisecond)
	failure.RetryAfter = delay
	return failure
}

// RecordUsage counts answered requests for the principal of call, if it has one. sizeBytes covers the bodies in both directions.
func (s *Service) RecordUsage(call *Call, requestCount, refusalCount, sizeBytes int) {
	if call.principal == nil {
		return
	}
	unchargedBytes := 0
	if call.isCharged {
		unchargedBytes = max(sizeBytes-call.chargedBytes, 0)
	}
	s.getAccount(call).RecordRequests(call.Trace.GetTime(), call.principal.RateLimit, usage.Counts{int64(requestCount), int64(refusalCount), int64(sizeBytes)}, unchargedBytes)
}

func (s *Service) recordReadKeys(call *Call, keys [][]byte) {
	for _, key := range keys {
		s.usage.RecordKey(call.Trace.GetTime(), key, usage.Counts{usage.Requests: 1})
	}
}

// recordWrittenKeys counts a refusal for the key of the condition that failed or, if there is none, for each written key.
func (s *Service) recordWrittenKeys(call *Call, request *transaction.Request, result transaction.Result) {
	now, counts := call.Trace.GetTime(), usage.Counts{usage.Requests: 1}
	if result.Code == transaction.ConditionFailed {
		if counts[usage.Refusals] = 1; result.ConditionIndex < uint32(len(request.Conditions)) {
			s.usage.RecordKey(now, request.Conditions[result.ConditionIndex].Key, counts)
			return
		}
	}
	for index := range request.Writes {
		if write := &request.Writes[index]; result.Code == transaction.Committed || result.Code == transaction.Accepted {
			counts[usage.Bytes] = int64(len(write.Key) + len(write.Value))
		}
		s.usage.RecordKey(now, request.Writes[index].Key, counts)
	}
}

// LogSlowRequest adds the principal and the request ID of call to request, and logs it.
func (s *Service) LogSlowRequest(call *Call, request usage.SlowRequest) {
	request.Principal, request.ClientID, request.RequestNumber = call.principal.Name, call.clientID, call.requestNumber
	s.slowLog.LogRequest(request, &call.Trace)
}

// GetUsage reports the caller itself, the principals that it manages, and the keys on which it has audit
// or admin. The right to read a key does not disclose who else uses it. Audit on every key discloses every principal.
func (s *Service) GetUsage(call *Call, metric usage.Metric, rowLimit int) (UsageReport, *Error) {
	if failure := call.AcquireWorker(MaxPageBytes); failure != nil {
		return UsageReport{}, failure
	}
	caller := call.principal
	report := s.usage.BuildReport(time.Now(), usage.Selection{
		Metric: metric, RowLimit: rowLimit,
		AllowsPrincipal: func(name string) bool {
			if name == caller.Name || caller.Allows(access.Audit, nil) {
				return true
			}
			other := s.principals.GetPrincipal(name)
			return other != nil && caller.CanManage(&other.Record)
		},
		AllowsKey: func(key string) bool {
			return !transaction.IsSystemKey([]byte(key)) && caller.Allows(access.Audit|access.Admin, []byte(key))
		},
	})
	return UsageReport{NodeID: s.backend.GetStatus().NodeID, Report: report}, nil
}
