package cosign

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// extraSignatureTimeout is the wait for each signature beyond a majority's. With
// more signatures, a statement stays valid through more replacements of members.
const extraSignatureTimeout = 250 * time.Millisecond

var (
	// ErrNoMajority reports that too few voters computed the same hash.
	ErrNoMajority = errors.New("no majority of the voters has the same state hash")
	// ErrOutvoted reports that a majority derived another state than this node from the same records.
	ErrOutvoted = fmt.Errorf("%w: a majority of the voters has another state hash", store.ErrDamaged)
)

// CollectStatement returns the signed statement of the state at index, once a
// majority has computed the same hash as node holderID, whose files are exported.
// The voters continue for jobIdleTimeout after ctx ends, so another call, on any node, resumes the work.
func (s *Service) CollectStatement(ctx context.Context, index cluster.LogIndex, holderID ledger.NodeID) ([]byte, error) {
	request := Request{Index: index, Priority: PriorityExport}
	for ctx.Err() == nil {
		verifier, counted, err := s.pollSignatures(ctx, request, extraSignatureTimeout)
		if err != nil {
			return nil, err
		}
		// The holder may be a learner, or slower than a majority.
		held, err := s.askNode(ctx, holderID, request)
		switch {
		case err != nil:
			return nil, cmp.Or(ctx.Err(), fmt.Errorf("%w at log index %d: node %d, which holds the files: %s", ErrNoMajority, index, holderID, err.Error()))
		case held.IsPending:
		case counted.hasMajority(held.Statement):
			return verifier.EncodeStateStatement(held.Statement, counted.getSignatures(held.Statement)), nil
		case !counted.hasPendingVote():
			return nil, cmp.Or(ctx.Err(), fmt.Errorf("%w as node %d at log index %d: %s", ErrNoMajority, holderID, index, counted))
		}
	}
	return nil, ctx.Err()
}

// HashOwnState returns this node's statement, and keeps the voters reading the same state meanwhile.
func (s *Service) HashOwnState(ctx context.Context, request Request) (ledger.StateStatement, error) {
	for ctx.Err() == nil {
		if _, _, err := s.pollSignatures(ctx, request, 0); err != nil {
			return ledger.StateStatement{}, err
		}
		if own, err := s.AnswerRequest(ctx, request); err != nil || !own.IsPending {
			return own.Statement, err
		}
	}
	return ledger.StateStatement{}, ctx.Err()
}

// CompareState compares own, which this node computed, with the voters' statements.
// It returns nil after OnAgreement, ErrOutvoted after OnFailure, or another error without a result.
func (s *Service) CompareState(ctx context.Context, request Request, own ledger.StateStatement) error {
	for ctx.Err() == nil {
		_, counted, err := s.pollSignatures(ctx, request, 0)
		if err != nil {
			return err
		}
		if counted.hasMajority(own) {
			s.options.OnAgreement()
			return s.acceptSharedMismatch(request.Index)
		}
		for _, other := range counted.listOtherStatements(own) {
			// Another root means another ledger, which a rebuilt store would not correct.
			if other.Root == own.Root && counted.hasMajority(other) {
				err := fmt.Errorf("%w at log index %d: this node has %s; %s", ErrOutvoted, request.Index, own, counted)
				s.options.OnFailure(err)
				return err
			}
		}
		if !counted.hasPendingVote() {
			return fmt.Errorf("%w at log index %d: %s", ErrNoMajority, request.Index, counted)
		}
	}
	return ctx.Err()
}

// pollSignatures polls the current voters. An invalid signature counts as a failure.
func (s *Service) pollSignatures(ctx context.Context, request Request, graceDuration time.Duration) (*ledger.Verifier, tally, error) {
	verifier, err := s.options.GetVerifier()
	if err != nil {
		return nil, tally{}, err
	}
	ask := func(ctx context.Context, id ledger.NodeID, request Request) (Answer, error) {
		answer, err := s.askNode(ctx, id, request)
		if err == nil && !answer.IsPending && !verifier.VerifyStateSignature(id, answer.Statement, answer.Signature) {
			return Answer{}, errors.New("the signature is invalid")
		}
		return answer, err
	}
	return verifier, pollVoters(ctx, verifier.GetMembership().GetVoterIDs(), ask, request, graceDuration), nil
}

func (s *Service) askNode(ctx context.Context, id ledger.NodeID, request Request) (Answer, error) {
	if id == s.options.Signer.GetNodeID() {
		return s.AnswerRequest(ctx, request)
	}
	return s.options.AskPeer(ctx, id, request)
}
