package service

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// An Idempotency-Key is scoped to its principal, but a retry only has the same credentials, which an admin can move.
//
// Rule: an outcome under another principal is the caller's exactly if it was decided before a version at which the caller's credentials
// ceased to resolve to that principal. Both facts follow from the order of the ledger, and no wall clock is read. If the node can neither
// prove nor exclude that for an outcome of the same content, it neither returns that outcome nor executes the request.

const (
	// maxChangesPerRead bounds the work that a timeout discards.
	maxChangesPerRead = 64
	// A request that is no retry waits maxChangeReadDelay for those changes at most, and not at all for changeReadBackoff after a failure.
	maxChangeReadDelay, changeReadBackoff = 250 * time.Millisecond, 2 * time.Second
)

// credentialChange is a version at which a principal gained or lost a credential.
type credentialChange struct {
	id   ledger.TransactionID
	time time.Time
	// previousHolder is empty for a gain.
	previousHolder string
}

// formerHolder is a principal to which the caller's credentials ceased to resolve with lostID.
type formerHolder struct {
	name   string
	lostID ledger.TransactionID
	// lostAt is the batch time of lostID.
	lostAt time.Time
	// isAssumed is set if the ledger lacks a record that would show whether the credentials resolved to that principal.
	isAssumed bool
	// isCurrent is set for the caller's principal, all of whose outcomes count.
	isCurrent bool
}

// anyCredential is lost in each change whose previous record the ledger lacks. No request presents it.
var anyCredential = access.Credential{CertificateSHA256: "*"}

// formerHolders is read from the ledger on demand.
type formerHolders struct {
	mutex sync.RWMutex
	// byCredential covers every change through completeVersion that a retained outcome of an idempotency key can precede.
	byCredential    map[access.Credential][]credentialChange
	completeVersion ledger.Version
	warnings        rate.Sometimes
	// failedAt is nil until a read has failed.
	failedAt atomic.Pointer[time.Time]

	// reading admits one reader, which owns the fields below.
	reading chan struct{}
	// Unless resumeBefore is nil, an interrupted read has covered the changes from that ID through targetVersion.
	resumeBefore  *ledger.TransactionID
	targetVersion ledger.Version
}

func newFormerHolders() *formerHolders {
	return &formerHolders{byCredential: map[access.Credential][]credentialChange{}, warnings: rate.Sometimes{Interval: time.Minute}, reading: make(chan struct{}, 1)}
}

func (h *formerHolders) getCompleteVersion() ledger.Version {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.completeVersion
}

// submitAfterFormerHolders is submitWithinBudget, except that a request keeps an outcome that it has under a former holder of its credential.
func (s *Service) submitAfterFormerHolders(call *Call, requests []transaction.Request, results []transaction.Result, waitAccepted bool) {
	holders, err := s.listFormerHolders(call, requests)
	if err == nil && len(holders) == 0 {
		s.submitWithinBudget(call, requests, results, waitAccepted)
		return
	}
	clear(results)
	if err == nil {
		err = s.readFormerResults(call, holders, requests, results)
	}
	if err != nil {
		s.formerHolders.warnings.Do(func() {
			s.logger.Warn("a request with an Idempotency-Key may be a retry under another principal, and that cannot be decided", "error", err)
		})
	}
	// No line passes an undecided one.
	var indexes []int
	isBlocked := false
	for index := range results {
		switch code := results[index].Code; {
		case code != 0:
			isBlocked = isBlocked || code.IsUndecided()
		case isBlocked || err != nil:
			results[index].Code = transaction.Unavailable
		default:
			indexes = append(indexes, index)
		}
	}
	for position, answer := range s.submitCopies(call, requests, indexes, waitAccepted, func(*transaction.Request) {}) {
		results[indexes[position]] = answer
	}
}

// readFormerResults sets the result of each request that must not execute. The oldest of holders with an outcome of the same content
// answers, and then the caller's principal. No former holder can gain an outcome that counts, so every retry gets the same answer.
func (s *Service) readFormerResults(call *Call, holders []formerHolder, requests []transaction.Request, results []transaction.Result) error {
	call.detachTask()
	// fallbacks apply unless the caller's principal has an outcome of the same content.
	fallbacks := make([]transaction.Result, len(requests))
	for _, holder := range holders {
		indexes, isUnproven, err := s.selectDecidedRequests(call, holder, requests, func(index int) bool { return results[index].Code == 0 })
		if err != nil {
			return err
		}
		for position, answer := range s.lookUpResults(call, holder.name, requests, indexes) {
			switch index := indexes[position]; {
			case answer.Code == transaction.PrincipalChanged:
			case answer.Code == transaction.RequestConflict && answer.ID.IsZero():
				if !isUnproven[position] && fallbacks[index].Code == 0 {
					fallbacks[index] = answer
				}
			case isUnproven[position] && !answer.Code.IsUndecided():
				// The request is either a retry or another client's first attempt, so neither that outcome nor an execution is safe.
				fallbacks[index] = transaction.Result{Code: transaction.Timeout, HasUnprovenOwner: true}
				s.formerHolders.warnings.Do(func() {
					s.logger.Warn("a request with an Idempotency-Key equals one of a principal that may have held its credential then, so its outcome is unknown",
						"principal", call.principal.Name, "former_principal", holder.name)
				})
			default:
				results[index] = answer
			}
		}
	}
	current := formerHolder{name: call.principal.Name, lostID: holders[0].lostID, isCurrent: true}
	indexes, _, err := s.selectDecidedRequests(call, current, requests, func(index int) bool { return results[index].Code == 0 && fallbacks[index].Code != 0 })
	if err != nil {
		return err
	}
	for position, answer := range s.lookUpResults(call, current.name, requests, indexes) {
		if answer.Code != transaction.PrincipalChanged && answer.Code != transaction.RequestConflict {
			results[indexes[position]] = answer
		}
	}
	for index := range results {
		if results[index].Code == 0 {
			results[index] = fallbacks[index]
		}
	}
	return nil
}

// selectDecidedRequests returns the indexes of the candidates among requests that may have been decided under holder before it lost
// the credential. isUnproven has one element per index, which is set unless the rule proves that the outcome is the caller's.
func (s *Service) selectDecidedRequests(call *Call, holder formerHolder, requests []transaction.Request, isCandidate func(index int) bool) (indexes []int, isUnproven []bool, _ error) {
	var candidates []int
	var clientKeys [][]byte
	for index := range requests {
		if isCandidate(index) {
			candidates = append(candidates, index)
			clientKeys = append(clientKeys, transaction.AppendClientKey(nil, ledger.ClusterVersion3, []byte(holder.name), requests[index].ClientID))
		}
	}
	if len(candidates) == 0 {
		return nil, nil, nil
	}
	err := s.ledger.VisitKeyDecisions(call, holder.lostID, clientKeys, func(position int, id ledger.TransactionID, decidedAt time.Time) {
		order := cmp.Compare(id.Version, holder.lostID.Version)
		if id.IsZero() {
			// A refusal has no version. Batch times never decrease, so unequal ones prove an order, whatever the clocks showed. Equal ones do not.
			order = decidedAt.Compare(holder.lostAt)
		}
		if holder.isCurrent || order <= 0 {
			indexes, isUnproven = append(indexes, candidates[position]), append(isUnproven, holder.isAssumed || order == 0)
		}
	})
	return indexes, isUnproven, err
}

// lookUpResults executes nothing. The leader returns a known outcome first. Any other request gets PrincipalChanged, since every principal is newer than the genesis record.
func (s *Service) lookUpResults(call *Call, name string, requests []transaction.Request, indexes []int) []transaction.Result {
	return s.submitCopies(call, requests, indexes, false, func(lookup *transaction.Request) {
		lookup.Principal, lookup.AuthorizedAt = []byte(name), ledger.GenesisID.Version
	})
}

// submitCopies submits a copy of the request at each of indexes, after adapt has changed it.
func (s *Service) submitCopies(call *Call, requests []transaction.Request, indexes []int, waitAccepted bool, adapt func(*transaction.Request)) []transaction.Result {
	copies, answers := make([]transaction.Request, len(indexes)), make([]transaction.Result, len(indexes))
	for position, index := range indexes {
		copies[position] = requests[index]
		adapt(&copies[position])
	}
	s.submitWithinBudget(call, copies, answers, waitAccepted)
	return answers
}

// getCredentialHolders returns the name of the holder of each credential of call, or "", and a version at which that was so.
func (s *Service) getCredentialHolders(call *Call) (names [2]string, version ledger.Version) {
	if call.Credentials[1].CommonName == "" {
		return [2]string{call.principal.Name}, call.principal.ID.Version
	}
	for {
		names, version = [2]string{}, s.principals.GetRevision()
		for index, credential := range call.Credentials {
			// A first admin without a record has held its credential during no change.
			if holder := s.principals.FindPrincipal(credential); holder != nil && (!holder.ID.IsZero() || holder == call.principal) {
				names[index] = holder.Name
			}
		}
		if version == s.principals.GetRevision() {
			return names, version
		}
	}
}

// listFormerHolders returns the principals to which the credentials of call have resolved, oldest first. It may omit those without an outcome of requests.
func (s *Service) listFormerHolders(call *Call, requests []transaction.Request) ([]formerHolder, error) {
	names, requiredVersion := s.getCredentialHolders(call)
	if s.formerHolders.getCompleteVersion() < requiredVersion && len(requests) > 0 && !s.tryReadFormerHolders(call, requiredVersion) {
		// No commit waits for an archive, unless it may be a retry.
		if mayBeRetry, err := s.hasOutcomeUnderAnyPrincipal(call, requests, requiredVersion); err != nil || !mayBeRetry {
			return nil, err
		} else if err := s.readFormerHolders(call, requiredVersion); err != nil {
			return nil, err
		}
	}
	holders := slices.DeleteFunc(s.formerHolders.traceCredentials(call.Credentials, names, requiredVersion), func(holder formerHolder) bool {
		return holder.isAssumed && holder.name == call.principal.Name
	})
	if !slices.ContainsFunc(holders, func(holder formerHolder) bool { return holder.name != call.principal.Name }) {
		return nil, nil
	}
	slices.SortStableFunc(holders, func(left, right formerHolder) int { return cmp.Compare(left.lostID.Version, right.lostID.Version) })
	return holders, nil
}

// traceCredentials undoes the changes of credentials, whose holders at version are names, from the newest to the oldest.
// It returns a holder for each change after which they resolved to another principal or to none.
func (h *formerHolders) traceCredentials(credentials [2]access.Credential, names [2]string, version ledger.Version) (holders []formerHolder) {
	type indexedChange struct {
		credentialChange
		credentialIndex int
	}
	var changes []indexedChange
	// Before this version, a certificate may have had a pin that the ledger does not show.
	var unknownPinVersion ledger.Version
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, change := range h.byCredential[anyCredential] {
		if change.id.Version <= version {
			unknownPinVersion = max(unknownPinVersion, change.id.Version)
			holders = append(holders, formerHolder{name: change.previousHolder, lostID: change.id, lostAt: change.time, isAssumed: true})
		}
	}
	for index, credential := range credentials {
		for _, change := range h.byCredential[credential] {
			if change.id.Version <= version {
				changes = append(changes, indexedChange{change, index})
			}
		}
	}
	// Within one record, a gain is undone before a loss.
	slices.SortFunc(changes, func(left, right indexedChange) int {
		return cmp.Or(cmp.Compare(right.id.Version, left.id.Version), cmp.Compare(left.previousHolder, right.previousHolder))
	})
	for len(changes) > 0 {
		change, nextHolder := changes[0], cmp.Or(names[0], names[1])
		for ; len(changes) > 0 && changes[0].id == change.id; changes = changes[1:] {
			names[changes[0].credentialIndex] = changes[0].previousHolder
		}
		if name := cmp.Or(names[0], names[1]); name != "" && name != nextHolder {
			holders = append(holders, formerHolder{name: name, lostID: change.id, lostAt: change.time, isAssumed: names[0] == "" && change.id.Version <= unknownPinVersion})
		}
	}
	return holders
}

// tryReadFormerHolders reports whether readFormerHolders has succeeded without much delay.
func (s *Service) tryReadFormerHolders(call *Call, requiredVersion ledger.Version) bool {
	call.detachTask()
	if failedAt := s.formerHolders.failedAt.Load(); failedAt != nil && time.Since(*failedAt) < changeReadBackoff {
		return false
	}
	ctx, cancel := context.WithTimeout(call, maxChangeReadDelay)
	defer cancel()
	err := s.readFormerHolders(ctx, requiredVersion)
	if err != nil {
		s.formerHolders.failedAt.Store(new(time.Now()))
	}
	return err == nil
}

// hasOutcomeUnderAnyPrincipal reports whether one of requests may have been decided under another principal before version. It
// looks up the first one only, since lines are decided in order. The caller's own outcome of that one may precede a later line's.
func (s *Service) hasOutcomeUnderAnyPrincipal(call *Call, requests []transaction.Request, version ledger.Version) (bool, error) {
	var clientKeys [][]byte
	for _, principal := range s.principals.ListPrincipals() {
		if principal.Name != call.principal.Name || len(requests) > 1 {
			clientKeys = append(clientKeys, transaction.AppendClientKey(nil, ledger.ClusterVersion3, principal.GetNameBytes(), requests[0].ClientID))
		}
	}
	return s.ledger.HasOutcomeBefore(call, clientKeys, requests[0].Number, version)
}

// readFormerHolders returns once the changes through requiredVersion are known.
func (s *Service) readFormerHolders(ctx context.Context, requiredVersion ledger.Version) error {
	h := s.formerHolders
	select {
	case h.reading <- struct{}{}:
		defer func() { <-h.reading }()
	case <-ctx.Done():
		return cluster.ErrTimeout
	}
	for h.getCompleteVersion() < requiredVersion {
		if err := s.readPrincipalChanges(ctx); err != nil {
			return err
		}
	}
	return nil
}

// principalChange is the write of one principal's record.
type principalChange struct {
	id              ledger.TransactionID
	time            time.Time
	key, value      []byte
	previousVersion ledger.Version
}

// readPrincipalChanges reads the next changes, newest first. It reads none that precedes every retained outcome of an idempotency key,
// which may be in an archive, unless a later change replaces its record.
func (s *Service) readPrincipalChanges(ctx context.Context) error {
	h := s.formerHolders
	horizon, err := s.ledger.FindKeyHorizon(ctx)
	if err != nil {
		return err
	}
	knownVersion, revision := max(h.getCompleteVersion(), horizon), s.principals.GetRevision()
	var changes []principalChange
	isComplete := true
	if h.resumeBefore == nil {
		h.targetVersion = revision
	}
	if h.targetVersion > knownVersion {
		// A node that has the changes needs no leader, which it may reach only through a relay.
		query := HistoryQuery{Key: []byte(transaction.PrincipalRevisionKey), Bound: h.resumeBefore}
		if committed := s.backend.GetStatus().Committed; committed.Version >= h.targetVersion {
			query.Consistency = Consistency{Session: true, MinID: committed}
		}
		_, err := s.ledger.VisitHistory(ctx, query, func(record *ledger.Record, revisionWrite *ledger.Write, _ bool) bool {
			for index := range record.Writes {
				if write := &record.Writes[index]; bytes.HasPrefix(write.Key, []byte(transaction.PrincipalKeyPrefix)) && record.ID.Version > knownVersion {
					changes = append(changes, principalChange{record.ID, record.Time.GetTime(), bytes.Clone(write.Key), bytes.Clone(write.Value), write.PreviousVersion})
				}
			}
			hasMore := revisionWrite.PreviousVersion > knownVersion
			isComplete = !hasMore || len(changes) < maxChangesPerRead
			return hasMore && isComplete
		})
		if err != nil && !errors.Is(err, cluster.ErrHistoryUnavailable) {
			return err
		}
	}
	for index := range changes {
		if err := s.recordCredentialChanges(ctx, &changes[index]); err != nil {
			return err
		}
	}
	if !isComplete {
		h.resumeBefore = &changes[len(changes)-1].id
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.completeVersion, h.resumeBefore = max(knownVersion, h.targetVersion), nil
	for credential, knownChanges := range h.byCredential {
		if h.byCredential[credential] = slices.DeleteFunc(knownChanges, func(change credentialChange) bool { return change.id.Version <= horizon }); len(h.byCredential[credential]) == 0 {
			delete(h.byCredential, credential)
		}
	}
	return nil
}

// recordCredentialChanges takes a record that cannot be decoded for one without credentials, as access.Table does.
func (s *Service) recordCredentialChanges(ctx context.Context, change *principalChange) error {
	var previous access.Record
	isUnknown := false
	if change.previousVersion != 0 {
		err := s.ledger.VisitRecords(ctx, change.previousVersion, change.previousVersion, func(record *ledger.Record) bool {
			if index := slices.IndexFunc(record.Writes, func(write ledger.Write) bool { return bytes.Equal(write.Key, change.key) }); index >= 0 {
				previous, _ = access.DecodeRecord(record.Writes[index].Value)
			}
			return true
		})
		if isUnknown = errors.Is(err, cluster.ErrHistoryUnavailable); err != nil && !isUnknown {
			return err
		}
	}
	current, _ := access.DecodeRecord(change.value)
	h := s.formerHolders
	h.mutex.Lock()
	defer h.mutex.Unlock()
	addChange := func(credential access.Credential, previousHolder string) {
		if added := (credentialChange{change.id, change.time, previousHolder}); !slices.Contains(h.byCredential[credential], added) {
			h.byCredential[credential] = append(h.byCredential[credential], added)
		}
	}
	if isUnknown {
		addChange(anyCredential, string(change.key[len(transaction.PrincipalKeyPrefix):]))
	}
	for _, credential := range previous.Credentials {
		if !slices.Contains(current.Credentials, credential) {
			addChange(credential, previous.Name)
		}
	}
	for _, credential := range current.Credentials {
		if !slices.Contains(previous.Credentials, credential) {
			addChange(credential, "")
		}
	}
	return nil
}
