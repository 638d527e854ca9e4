package service

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// Until an upgrade is finalized, the leader may run release 0.2.0, which scopes every ID to its principal and to a
// ledger's tag. This file lets terminals write meanwhile. It serves what one principal sends to the current ledger,
// and answers upgrade_required to the rest, which loses nothing. Nothing here runs from cluster version 3 on.

const (
	finalizeRemedy = `upgrade every node, run "ledgerkv upgrade finalize", and send the request again`
	// outboxNumberTimeShift is the position of the Unix time in milliseconds in the request number of an outbox entry.
	outboxNumberTimeShift = 20
	// maxOutboxClockLead is the error of a terminal's clock that cannot hide a restore.
	maxOutboxClockLead   = 5 * time.Minute
	maxSessionOwnerCount = 100_000
)

// hasClusterVersion3 does not wait, so it can report false shortly after the upgrade. The leader then still derives the right key.
func (s *Service) hasClusterVersion3(call *Call) bool {
	if s.supportsSessions.Load() {
		return true
	}
	version, _ := s.ledger.ConfirmClusterVersion(call, ledger.ClusterVersion1) // It fails only if it waits.
	s.supportsSessions.CompareAndSwap(false, version >= ledger.ClusterVersion3)
	return version >= ledger.ClusterVersion3
}

// requireClusterVersion3 returns nil if that version is active after all.
func (s *Service) requireClusterVersion3(call *Call, subject string) *Error {
	call.detachTask()
	version, err := s.ledger.ConfirmClusterVersion(call, ledger.ClusterVersion3)
	if err != nil {
		return NewError(CodeUnavailable, "this node could not confirm that the cluster version supports %s: %s", subject, s.ConvertError(err).Message)
	} else if version < ledger.ClusterVersion3 {
		return NewError(CodeUpgradeRequired, "%s needs cluster version %d, and the cluster version is %d; %s", subject, ledger.ClusterVersion3, version, finalizeRemedy)
	}
	s.supportsSessions.Store(true)
	return nil
}

// adaptToVersion2 takes the results of ClassifyClientID, and removes what a leader of release 0.2.0 cannot decode.
func (s *Service) adaptToVersion2(call *Call, request *transaction.Request, kind transaction.ClientKind, name []byte) {
	if request.Order.IsOrdered {
		call.lines.lastClientID, call.lines.lastNumber = string(name), request.Number
	}
	// An inactive client keeps one outcome, so each entry of an outbox's batch takes a client ID of its own. Only an outbox has no date.
	if _, isDated := ledger.ParseClientDate(name); kind == transaction.SessionClient && !isDated {
		request.ClientID = fmt.Appendf(slices.Clip(name), ".%d", request.Number%transaction.InactiveSessionOutcomeCount)
	}
	if _, tag, _ := transaction.SplitLegacyOutboxID(request.ClientID); request.IsLegacyOutboxEntry && len(tag) == 0 {
		request.ClientID = slices.Concat(request.ClientID, []byte(ledger.GetClientTag(s.genesis.LedgerID)))
	}
	request.Order, request.Origin = transaction.Order{}, transaction.OriginUnstated
}

// findVersion3Feature returns what keeps version 2 from deciding request safely, or "".
func (s *Service) findVersion3Feature(call *Call, request *transaction.Request, kind transaction.ClientKind, name []byte) string {
	hasFirstLedger := len(request.FirstLedger) > 0
	switch {
	case kind == transaction.IdempotencyKeyClient:
		return "the header Idempotency-Key"
	// The lines of one stream execute in order at any cluster version.
	case request.Order.After != 0 && (request.Order.After != call.lines.lastNumber || string(name) != call.lines.lastClientID):
		return "a value of after that is not the request_number of the stream's previous line"
	case !s.isRestored():
		return ""
	case kind == transaction.ImportClient:
		return "an import into a restored ledger"
	// It would need the ledger's tag, under which its outcomes from before the restore are not found.
	case kind == transaction.SessionClient && s.genesis.GetContinuedGenesis() != nil:
		return "a session in a restored ledger"
	case kind == transaction.ChosenClient && hasFirstLedger && !request.IsLegacyOutboxEntry:
		return "first_ledger without a session"
	case !bytes.HasPrefix([]byte(s.genesis.LedgerID), request.FirstLedger), request.IsLegacyOutboxEntry && s.mayPrecedeRestore(request):
		return "a request from before the restore"
	}
	return ""
}

// mayPrecedeRestore reports whether a copy of the outbox can have sent its entry under another tag.
func (s *Service) mayPrecedeRestore(request *transaction.Request) bool {
	if _, tag, _ := transaction.SplitLegacyOutboxID(request.ClientID); len(tag) > 0 && string(tag) != ledger.GetClientTag(s.genesis.LedgerID) {
		return true
	}
	appendTime := time.UnixMilli(int64(request.Number >> outboxNumberTimeShift))
	return appendTime.Before(time.UnixMicro(int64(s.genesis.CreatedAt)).Add(maxOutboxClockLead))
}

// sessionOwners caches the granted claims of sessions, which never change.
type sessionOwners struct {
	mutex      sync.RWMutex
	principals map[string]string
}

func (o *sessionOwners) isOwner(sessionID, principal []byte) bool {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	return o.principals[string(sessionID)] == string(principal)
}

func (o *sessionOwners) addOwner(sessionID, principal []byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.principals == nil || len(o.principals) == maxSessionOwnerCount {
		o.principals = map[string]string{}
	}
	o.principals[string(sessionID)] = string(principal)
}

// listClaims returns the claims that requests need, and the index of the request of each. A session
// has one claim. An entry of a 0.2.0 outbox has its own, which equals the one that a node of that release makes.
func (s *Service) listClaims(requests []transaction.Request) (claims []transaction.Request, indexes []int) {
	for index := range requests {
		request := &requests[index]
		kind, name := transaction.ClassifyClientID(request.ClientID)
		number := request.Number
		if kind == transaction.SessionClient {
			if number = 1; s.sessionOwners.isOwner(name, request.Principal) || len(claims) > 0 && bytes.Equal(claims[len(claims)-1].ClientID, name) {
				continue
			}
		} else if _, tag, _ := transaction.SplitLegacyOutboxID(name); request.IsLegacyOutboxEntry {
			name = name[:len(name)-len(tag)]
		} else {
			continue
		}
		claim := transaction.NewClaimContent(request.Principal)
		if claim.Principal, claim.ClientID, claim.Number = []byte(transaction.ClaimPrincipal), name, number; s.isRestored() && request.IsLegacyOutboxEntry {
			claim.Principal = append(claim.Principal, ledger.GetClientTag(s.genesis.LedgerID)...)
		}
		claims, indexes = append(claims, claim), append(indexes, index)
	}
	return claims, indexes
}

// claimRequests keeps a second principal from repeating requests. It returns how many of them may be submitted, and the result of the others.
func (s *Service) claimRequests(call *Call, requests []transaction.Request) (int, transaction.ResultCode) {
	if s.principals == nil || s.supportsSessions.Load() {
		return len(requests), 0
	}
	claims, indexes := s.listClaims(requests)
	if len(claims) == 0 {
		return len(requests), 0
	}
	call.detachTask()
	results := make([]transaction.Result, len(claims))
	s.submitWithinBudget(call, claims, results, false)
	for claimIndex, index := range indexes {
		switch results[claimIndex].Code {
		case transaction.ConditionFailed:
			if !requests[index].IsLegacyOutboxEntry {
				s.sessionOwners.addOwner(claims[claimIndex].ClientID, requests[index].Principal)
			}
		case transaction.RequestConflict, transaction.RequestExpired:
			if failure := s.requireClusterVersion3(call, "sessions"); failure == nil {
				return len(requests), 0
			} else if failure.Code == CodeUpgradeRequired {
				return index, transaction.UpgradeRequired
			}
			return index, transaction.Unavailable
		case transaction.Overloaded:
			return index, transaction.Overloaded
		default:
			return index, transaction.Unavailable
		}
	}
	return len(requests), 0
}
