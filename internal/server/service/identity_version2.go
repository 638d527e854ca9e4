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

// serveAtVersion2 takes the results of ClassifyClientID. It reports whether it has adapted request to that version, and otherwise fails unless version 3 is active after all.
func (s *Service) serveAtVersion2(call *Call, request *transaction.Request, kind transaction.ClientKind, name []byte) (isAdapted bool, _ *Error) {
	subject := s.findVersion3Feature(request, kind)
	if subject == "" && kind == transaction.SessionClient && s.needsClientTag() {
		if isInherited, failure := s.isInheritedSession(call, name); failure != nil {
			return false, failure
		} else if isInherited {
			subject = "a session from before the restore"
		}
	}
	if subject == "" {
		s.adaptToVersion2(request, kind, name)
		return true, nil
	}
	failure := s.requireClusterVersion3(call, subject)
	if failure != nil && failure.Code == CodeUpgradeRequired && kind == transaction.IdempotencyKeyClient {
		failure = NewError(CodeUpgradeRequiredForKey, "%s needs cluster version %d. This attempt was not executed, but a node of release 0.2.0 ignores the header and leaves no trace of it, "+
			`so an earlier attempt may have executed. Check the keys before you send the request again, after "ledgerkv upgrade finalize"`, subject, ledger.ClusterVersion3)
	}
	return false, failure
}

// needsClientTag reports whether a leader at version 2 may retire a client ID without the tag of this ledger.
func (s *Service) needsClientTag() bool {
	return s.isRestored() && s.genesis.GetContinuedGenesis() != nil
}

// adaptToVersion2 removes what a leader of release 0.2.0 cannot decode.
func (s *Service) adaptToVersion2(request *transaction.Request, kind transaction.ClientKind, name []byte) {
	// An inactive client keeps one outcome, so each entry of an outbox's batch takes a client ID of its own. Only an outbox has no date.
	if _, isDated := ledger.ParseClientDate(name); kind == transaction.SessionClient && !isDated {
		request.ClientID = fmt.Appendf(slices.Clip(name), ".%d", request.Number%transaction.InactiveSessionOutcomeCount)
	}
	if _, tag, _ := transaction.SplitLegacyOutboxID(request.ClientID); request.IsLegacyOutboxEntry && len(tag) == 0 || kind == transaction.SessionClient && s.needsClientTag() {
		request.ClientID = slices.Concat(request.ClientID, []byte(ledger.GetClientTag(s.genesis.LedgerID)))
	}
	request.Origin = transaction.OriginUnstated
}

// findVersion3Feature returns what keeps version 2 from deciding request safely, or "".
func (s *Service) findVersion3Feature(request *transaction.Request, kind transaction.ClientKind) string {
	hasFirstLedger := len(request.FirstLedger) > 0
	switch {
	case kind == transaction.IdempotencyKeyClient:
		return "the header Idempotency-Key"
	// A leader of release 0.2.0 compares no request with a higher number.
	case request.Order.IsOrdered:
		return "the field after"
	case request.Origin == transaction.OriginEarlier && !s.isRestored():
		return "a first_ledger that names another ledger"
	case !s.isRestored():
		return ""
	case kind == transaction.ImportClient:
		return "an import into a restored ledger"
	case kind == transaction.SessionClient && s.needsClientTag() && len(request.ClientID)+len(ledger.GetClientTag(s.genesis.LedgerID)) > transaction.MaxClientIDBytes:
		return "a session with so long a client_id in a restored ledger"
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
		if claim.Principal, claim.ClientID, claim.Number = []byte(transaction.ClaimPrincipal), name, number; s.isRestored() && request.IsLegacyOutboxEntry || s.needsClientTag() {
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
