package service

import (
	"crypto/sha256"
	"errors"
	"slices"
	"sync"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// maxUnsharedClientCount covers the cluster's 200,000 active clients, in under 10 MiB.
const maxUnsharedClientCount = 200_000

// clientDigest identifies a principal together with its equivalent client IDs.
type clientDigest [16]byte

// unsharedClientSet holds client IDs that no other principal had used when this node searched.
// Any later use leaves a claim, so the search needs no repetition for each entry of a backlog.
type unsharedClientSet struct {
	mutex   sync.Mutex
	digests map[clientDigest]bool
}

func computeClientDigest(principal []byte, clientIDs [][]byte) clientDigest {
	encoding := codec.AppendBytes(nil, principal)
	for _, clientID := range clientIDs {
		encoding = codec.AppendBytes(encoding, clientID)
	}
	sum := sha256.Sum256(encoding)
	return clientDigest(sum[:len(clientDigest{})])
}

func (s *unsharedClientSet) containsClient(digest clientDigest) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.digests[digest]
}

func (s *unsharedClientSet) addClient(digest clientDigest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.digests == nil || len(s.digests) >= maxUnsharedClientCount {
		s.digests = map[clientDigest]bool{}
	}
	s.digests[digest] = true
}

// isUsedByAnotherPrincipal ignores those that could never write the key of request, who must not be able to block it.
// If the claim of request has expired, it cannot show a use since an earlier search.
func (s *Service) isUsedByAnotherPrincipal(call *Call, request *transaction.Request, isClaimExpired bool) (bool, error) {
	clientIDs := s.listClientIDs(call.Matching, request)
	digest := computeClientDigest(request.Principal, clientIDs)
	if !isClaimExpired && s.unsharedClients.containsClient(digest) {
		return false, nil
	}
	var keys []RequestKey
	others := slices.DeleteFunc(s.principals.ListPrincipals(), func(other *access.Principal) bool { return other.Name == call.principal.Name })
	for _, other := range others {
		for _, clientID := range clientIDs {
			keys = append(keys, RequestKey{other.GetNameBytes(), clientID, request.Number})
		}
	}
	if hasRows, err := s.ledger.HasClients(call, keys); err != nil {
		return false, err
	} else if !slices.Contains(hasRows, true) {
		s.unsharedClients.addClient(digest)
		return false, nil
	}
	states, err := s.ledger.GetRequestStates(call, keys)
	if err != nil {
		return false, err
	}
	for index, other := range others {
		if findRecordedState(states[index*len(clientIDs):][:len(clientIDs)]) >= 0 {
			if wasWriter, err := s.wasEverWriter(call, other, request.Writes[0].Key); wasWriter || err != nil {
				return wasWriter, err
			}
		}
	}
	return false, nil
}

// wasEverWriter reports false only if the whole history of principal's grants shows no right to write key.
func (s *Service) wasEverWriter(call *Call, principal *access.Principal, key []byte) (wasWriter bool, err error) {
	if principal.Allows(access.Write, key) {
		return true, nil
	}
	query := HistoryQuery{Key: transaction.GetPrincipalKey(principal.Name)}
	_, err = s.ledger.VisitHistory(call, query, func(record *ledger.Record, write *ledger.Write, _ bool) bool {
		earlier, err := access.DecodeRecord(write.Value)
		wasWriter = err != nil || s.isRestoredRecord(record.ID) || access.NewPrincipal(earlier, record.ID).Allows(access.Write, key)
		return !wasWriter
	})
	if errors.Is(err, cluster.ErrHistoryUnavailable) {
		return true, nil
	}
	return wasWriter, err
}
