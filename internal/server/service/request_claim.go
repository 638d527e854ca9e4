package service

import (
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// claimPrincipal is no valid name, so no caller shares its request IDs.
	claimPrincipal = "(claim)"
	// retiredClaimSuffix follows the principal's name in the claim of an entry whose batch precedes the restore.
	retiredClaimSuffix = "(retired)"
	// unclassifiedClaimSuffix marks a retired client ID without a batch tag, whose sender may or may not retry under the current tag.
	unclassifiedClaimSuffix = "(unclassified)"
	// claimGranted is the result of the first claim of an ID, and of each repetition by the same principal.
	claimGranted = transaction.ConditionFailed
)

// getClaimSuffix returns the part of a claim's content that distinguishes copies of an outbox with one principal.
func (s *Service) getClaimSuffix(matching RequestMatching, request *transaction.Request) string {
	tag := string(clientTagSuffixPattern.Find(request.ClientID))
	switch {
	// This sender will report ledger_restored, so its claim must conflict with that of a copy which would execute the entry.
	case matching.BatchTag != "" && !s.acceptsClient(request.Principal, []byte(matching.BatchTag)):
		return retiredClaimSuffix
	case matching.BatchTag == "" && !s.acceptsClient(request.Principal, request.ClientID):
		return unclassifiedClaimSuffix
	// listClientIDs omits the tag of a discarded ledger, so a copy with another tag would not find this outcome.
	case s.keepsClientIDs() && !slices.Contains(s.clientTags, tag):
		return tag
	}
	return ""
}

// newClaim returns a request that can only be refused, and so leaves no record. All principals share its ID, and its content
// names one of them. The request table therefore grants the ID to the first, and answers any other with RequestConflict.
func (s *Service) newClaim(request *transaction.Request, suffix string) transaction.Request {
	principal, key := claimPrincipal, slices.Concat([]byte(claimPrincipal), request.Principal, []byte(suffix))
	if s.isRestored() {
		principal += ledger.GetClientTag(s.genesis.LedgerID)
	}
	return transaction.Request{
		Principal: []byte(principal), ClientID: s.removeClientTag(request), Number: request.Number,
		Conditions: []transaction.Condition{{Kind: transaction.KeyExists, Key: key}, {Kind: transaction.KeyAbsent, Key: key}},
		Writes:     []transaction.Write{{Key: key}},
	}
}

func (s *Service) acceptsClient(principal, clientID []byte) bool {
	return !s.isRestored() || s.genesis.AcceptsClient(principal, clientID)
}

func (s *Service) keepsClientIDs() bool {
	return s.isRestored() && s.genesis.Parent.KeepsClientIDs
}

// usesClaims reports whether two copies of an outbox can differ in their principals, or in tags that the search cannot equate.
func (s *Service) usesClaims(matching RequestMatching) bool {
	return s.principals != nil || matching.BatchTag != "" && (s.keepsClientIDs() || !s.acceptsClient(nil, nil))
}

// precedesRestore reports whether request has the retired tag from the time of its append, while its batch has an accepted tag.
func (s *Service) precedesRestore(matching RequestMatching, request *transaction.Request) bool {
	return matching.BatchTag != "" && s.acceptsClient(request.Principal, []byte(matching.BatchTag)) && !s.acceptsClient(request.Principal, request.ClientID)
}

// claimRequests returns a result for each request. One that is not from an outbox needs no claim.
func (s *Service) claimRequests(call *Call, requests []transaction.Request) []transaction.ResultCode {
	var claims []transaction.Request
	for index := range requests {
		if hasOutboxID(&requests[index]) {
			claims = append(claims, s.newClaim(&requests[index], s.getClaimSuffix(call.Matching, &requests[index])))
		}
	}
	results, codes := make([]transaction.Result, len(claims)), make([]transaction.ResultCode, len(requests))
	call.detachTask()
	s.submitPermitted(call, claims, results, false)
	for index := range requests {
		if codes[index] = claimGranted; hasOutboxID(&requests[index]) {
			codes[index], results = results[0].Code, results[1:]
		}
	}
	if s.isRestored() && slices.Contains(codes, transaction.RequestConflict) {
		s.repeatUnclassifiedClaims(call, requests, codes)
	}
	return codes
}

// repeatUnclassifiedClaims replaces each RequestConflict in codes with the result of an unclassified claim, or of an ordinary one if the first was unclassified.
// The ID already has a claim, so that is granted only if it repeats one of the same principal.
func (s *Service) repeatUnclassifiedClaims(call *Call, requests []transaction.Request, codes []transaction.ResultCode) {
	var claims []transaction.Request
	for index, code := range codes {
		if code == transaction.RequestConflict {
			suffix := unclassifiedClaimSuffix
			if s.getClaimSuffix(call.Matching, &requests[index]) == suffix && s.lacksRetiredOutcome(call, &requests[index]) {
				suffix = ""
			}
			claims = append(claims, s.newClaim(&requests[index], suffix))
		}
	}
	results := make([]transaction.Result, len(claims))
	s.submitPermitted(call, claims, results, false)
	for index, code := range codes {
		if code == transaction.RequestConflict {
			// A claim that has expired since the first result still conflicted.
			if results[0].Code != transaction.RequestExpired {
				codes[index] = results[0].Code
			}
			results = results[1:]
		}
	}
}

// lacksRetiredOutcome reports whether request is known to have no outcome under a retired tag.
// A client of release 0.2.0-dev would miss such an outcome, and execute the entry again under the current tag.
func (s *Service) lacksRetiredOutcome(call *Call, request *transaction.Request) bool {
	var keys []RequestKey
	for _, clientID := range s.listClientIDs(RequestMatching{IncludesTags: true}, request) {
		if !s.acceptsClient(request.Principal, clientID) {
			keys = append(keys, RequestKey{request.Principal, clientID, request.Number})
		}
	}
	states, err := s.ledger.GetRequestStates(call, keys)
	return err == nil && findRecordedState(states) < 0
}

// countPermittedRequests applies call.Matching. It returns how many of requests may be submitted, and the result of the next one.
func (s *Service) countPermittedRequests(call *Call, requests []transaction.Request) (int, transaction.ResultCode) {
	// The search comes first, so that a copy which it stops claims nothing that the original has yet to send.
	count, err := s.matchRequests(call, requests, nil)
	if err != nil {
		return 0, transaction.Unavailable
	} else if !s.usesClaims(call.Matching) || !needsClaims(call.Matching, requests) {
		return count, transaction.RequestConflict
	}
	// For the same reason, a first request that has a claim learns its holder before the others are claimed.
	if count > 1 && hasOutboxID(&requests[0]) {
		claim := s.newClaim(&requests[0], "")
		call.detachTask()
		if states, err := s.ledger.GetRequestStates(call, []RequestKey{{claim.Principal, claim.ClientID, claim.Number}}); err != nil {
			return 0, transaction.Unavailable
		} else if findRecordedState(states) >= 0 {
			if firstCount, code := s.countClaimedRequests(call, requests[:1]); firstCount == 0 {
				return 0, code
			}
		}
	}
	return s.countClaimedRequests(call, requests[:count])
}

// countClaimedRequests claims requests, and has the results of countPermittedRequests.
func (s *Service) countClaimedRequests(call *Call, requests []transaction.Request) (int, transaction.ResultCode) {
	claims, needsSearch := s.claimRequests(call, requests), false
	for index, code := range claims {
		// The images of an earlier outbox share a client ID, so another principal's expired numbers include entries that nobody has sent.
		if code == transaction.RequestExpired && !call.Matching.ClaimsIDs {
			claims[index] = claimGranted
		} else if code == transaction.RequestExpired && s.precedesRestore(call.Matching, &requests[index]) {
			// The expired claim may be the only record that another copy has reported ledger_restored.
			claims[index] = transaction.RequestConflict
		}
		switch claims[index] {
		case claimGranted:
		case transaction.RequestConflict, transaction.RequestExpired:
			// A retry keeps its outcome. Any writer can expire claims, so expiry alone must not stop a request.
			needsSearch = true
		case transaction.Overloaded:
			return 0, code
		default:
			return 0, transaction.Unavailable
		}
	}
	if !needsSearch {
		return len(requests), transaction.RequestConflict
	}
	count, err := s.matchRequests(call, requests, claims)
	if err != nil {
		return 0, transaction.Unavailable
	}
	return count, transaction.RequestConflict
}
