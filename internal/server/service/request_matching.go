package service

import (
	"bytes"
	"errors"
	"regexp"
	"slices"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// RequestMatching widens the search for earlier attempts of a request. An import, or a copy of an outbox, cannot
// know under which tag or principal those ran. The entry node does the search, so replicas need no rule for it.
type RequestMatching struct {
	// IncludesTags equates the client IDs that start with ClientPrefix and differ only in a ledger's tag.
	IncludesTags bool
	ClientPrefix string
	// IncludesPrincipals makes an outbox's request ID a conflict if another principal has a retained or expired outcome for it.
	// One process appends all entries of a client ID, so only a copy that has passed an entry can expire its number.
	IncludesPrincipals bool
	// ClaimsIDs reserves an outbox's request ID for its principal before the request is submitted.
	ClaimsIDs bool
	// BatchTag, unless empty, is the last tag under which the outbox will try the request.
	BatchTag string
}

// minOutboxRequestNumber is below the time-based number of every outbox entry.
const minOutboxRequestNumber = 1 << 32

// outboxClientIDPattern matches a client ID that ends in a client index and an optional tag.
var outboxClientIDPattern = regexp.MustCompile(`\.[0-9]{1,2}(@[^.@]+)?$`)

// clientTagSuffixPattern matches the tag of any ledger at the end of a client ID.
var clientTagSuffixPattern = regexp.MustCompile(`@[0-9a-f]{8}$`)

// hasOutboxID reports whether the ID of request has an outbox's form, which is random. Any other ID may
// depend on data, as an import's hash does, so its use by one principal is never disclosed to another.
func hasOutboxID(request *transaction.Request) bool {
	return request.Number >= minOutboxRequestNumber && outboxClientIDPattern.Match(request.ClientID)
}

// minEarlierOutboxRequestNumber is the number of an entry that was appended in 2004.
const minEarlierOutboxRequestNumber = 1 << 60

// earlierOutboxClientIDPattern also matches the random part that the Go or the Python client of release 0.2.0-dev generates.
var earlierOutboxClientIDPattern = regexp.MustCompile(`(^|\.)([a-z2-7]{16}|[0-9a-f]{20})\.[0-9]{1,2}(@[^.@]+)?$`)

// needsClaims includes the outboxes of release 0.2.0-dev, which ask for no matching. Their IDs
// are recognized more strictly than by hasOutboxID, because principals may share any other ID.
func needsClaims(matching RequestMatching, requests []transaction.Request) bool {
	if matching != (RequestMatching{}) {
		return matching.ClaimsIDs
	}
	for index := range requests {
		if requests[index].Number < minEarlierOutboxRequestNumber || !earlierOutboxClientIDPattern.Match(requests[index].ClientID) {
			return false
		}
	}
	return len(requests) > 0
}

// listClientTags returns the empty tag, and the tags of the ledger of genesis and of its ancestors.
func listClientTags(genesis *ledger.Genesis) []string {
	tags := []string{""}
	if genesis != nil {
		tags = append(tags, ledger.GetClientTag(genesis.LedgerID))
	}
	for ; genesis != nil && genesis.Parent != nil; genesis = genesis.Parent.Genesis {
		tags = append(tags, ledger.GetClientTag(genesis.Parent.LedgerID))
	}
	return tags
}

// listClientIDs returns the client ID of request, and then the others that matching equates with it.
func (s *Service) listClientIDs(matching RequestMatching, request *transaction.Request) [][]byte {
	clientIDs := [][]byte{request.ClientID}
	if !matching.IncludesTags || !s.isRestored() || !bytes.HasPrefix(request.ClientID, []byte(matching.ClientPrefix)) {
		return clientIDs
	}
	untagged := s.removeClientTag(request)
	for _, tag := range s.clientTags {
		if clientID := slices.Concat(untagged, []byte(tag)); !bytes.Equal(clientID, request.ClientID) {
			clientIDs = append(clientIDs, clientID)
		}
	}
	return clientIDs
}

// removeClientTag returns the client ID of request without its tag. That of an outbox entry may belong to a ledger that is no ancestor.
func (s *Service) removeClientTag(request *transaction.Request) []byte {
	clientID := request.ClientID
	if hasOutboxID(request) {
		return clientTagSuffixPattern.ReplaceAll(clientID, nil)
	}
	for _, tag := range s.clientTags[1:] {
		if prefix, hasTag := bytes.CutSuffix(clientID, []byte(tag)); hasTag {
			return prefix
		}
	}
	return clientID
}

func (s *Service) isRestored() bool {
	return s.genesis != nil && s.genesis.Parent != nil
}

// matchRequests gives each request the client ID under which its principal has already run it, so that the leader answers
// a retry. It returns how many requests may be submitted: those before the first new one that another principal has run.
// claims is nil, or has the result of each request's claim.
func (s *Service) matchRequests(call *Call, requests []transaction.Request, claims []transaction.ResultCode) (permittedCount int, err error) {
	matching := call.Matching
	if s.keepsClientIDs() && matching == (RequestMatching{}) && needsClaims(matching, requests) {
		// An outbox of release 0.2.0-dev starts with its oldest tag, which this ledger accepts although a later one may have run.
		matching = RequestMatching{IncludesTags: true, ClaimsIDs: true}
	}
	checksPrincipals := matching.IncludesPrincipals && s.principals != nil || claims != nil
	if !checksPrincipals && (!matching.IncludesTags || !s.isRestored()) {
		return len(requests), nil
	}
	call.detachTask()
	// A relaying node cannot catch up, but must accept writes. It searches the outcomes that it has.
	getStates := LedgerBackend.GetRequestStates
	if _, err := s.backend.GetItems(call, nil, 0, Consistency{}); err != nil && !errors.Is(err, cluster.ErrRelayOnly) {
		return 0, err
	} else if err != nil && matching.ClaimsIDs && s.keepsClientIDs() {
		// This ledger accepts every tag, so a copy of the outbox may have used another one since the link to the leader failed.
		getStates = LedgerBackend.GetRelayedRequestStates
	}
	var keys []RequestKey
	endIndexes := make([]int, len(requests))
	for index := range requests {
		if request := &requests[index]; request.Number != 0 {
			for _, clientID := range s.listClientIDs(matching, request) {
				keys = append(keys, RequestKey{request.Principal, clientID, request.Number})
			}
		}
		endIndexes[index] = len(keys)
	}
	states, err := getStates(s.ledger, call, keys)
	if err != nil {
		return 0, err
	}
	startIndex := 0
	for index, endIndex := range endIndexes {
		if match := findRecordedState(states[startIndex:endIndex]); match >= 0 {
			requests[index].ClientID = keys[startIndex+match].ClientID
		} else if claims != nil && claims[index] == transaction.RequestConflict {
			return index, nil
		} else if checksPrincipals && s.principals != nil && hasOutboxID(&requests[index]) && (claims == nil || claims[index] != claimGranted) {
			// Each request needs its own search, since the other sender may have abandoned the earlier ones.
			if isUsed, err := s.isUsedByAnotherPrincipal(call, &requests[index], claims != nil); isUsed || err != nil {
				return index, err
			}
		}
		startIndex = endIndex
	}
	return len(requests), nil
}

// HasExecutedRequest reports whether this node has a retained or expired outcome of the caller's request.
func (s *Service) HasExecutedRequest(call *Call, clientID string, number uint64) (bool, *Error) {
	requests := []transaction.Request{{ClientID: []byte(clientID)}}
	s.attributeRequests(call.principal, requests)
	var keys []RequestKey
	for _, matchingID := range s.listClientIDs(call.Matching, &requests[0]) {
		keys = append(keys, RequestKey{requests[0].Principal, matchingID, number})
	}
	call.detachTask()
	states, err := s.ledger.GetRequestStates(call, keys)
	return findRecordedState(states) >= 0, s.ConvertError(err)
}

// GetLastAppliedID returns the position of this node's store, which is at least minID.
func (s *Service) GetLastAppliedID(call *Call, minID ledger.TransactionID) (ledger.TransactionID, *Error) {
	page, err := s.backend.GetItems(call, nil, 0, Consistency{Session: true, MinID: minID})
	return page.ReadAt, s.ConvertError(err)
}

// findRecordedState returns the index of the first retained outcome, or else of the first expired one, or else -1.
func findRecordedState(states []transaction.RequestState) int {
	if index := slices.Index(states, transaction.RequestDecided); index >= 0 {
		return index
	}
	return slices.Index(states, transaction.RequestEvicted)
}
