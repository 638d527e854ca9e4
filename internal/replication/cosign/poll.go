package cosign

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// pollTimeout ends the wait for a voter that is paused or cut off.
const pollTimeout = answerTimeout + 4*time.Second

var (
	// errNoHash reports a voter that was reached, and has no hash of the flush point.
	errNoHash = errors.New("no hash")
	// errNoWitness reports one whose later answers cannot confirm a copy either: the receiver,
	// or one whose own store is an unconfirmed copy.
	errNoWitness = fmt.Errorf("%w", errNoHash)
	// errUnconfirmedCopy is the errNoWitness of a voter that answers RefusalUnconfirmedCopy.
	errUnconfirmedCopy = fmt.Errorf("%w", errNoWitness)
	// errReplicaClosed reports a voter that answers RefusalReplicaClosed. It counts as absent.
	errReplicaClosed = errors.New("replica is closed until a repair")
)

// vote is the result of asking one voter.
type vote struct {
	Answer
	err error
}

// tally holds the votes of one poll.
type tally struct {
	votes    map[ledger.NodeID]vote
	majority int
}

// pollVoters asks the voters concurrently. Once a majority agrees, it waits
// for the others for graceDuration at most.
func pollVoters(ctx context.Context, voterIDs []ledger.NodeID, ask AskFunc, request Request, graceDuration time.Duration) tally {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	type result struct {
		id ledger.NodeID
		vote
	}
	results := make(chan result)
	for _, id := range voterIDs {
		go func() {
			answer, err := ask(ctx, id, request)
			results <- result{id, vote{answer, err}}
		}()
	}
	counted := tally{votes: map[ledger.NodeID]vote{}, majority: cluster.GetMajority(len(voterIDs))}
	graceTimer := time.AfterFunc(pollTimeout, cancel)
	defer graceTimer.Stop()
	for range voterIDs {
		received := <-results
		if counted.votes[received.id] = received.vote; counted.hasMajority(received.Statement) {
			graceTimer.Reset(graceDuration)
		}
	}
	return counted
}

// getStatement returns the statement of a voter, if it has computed one.
func (t tally) getStatement(id ledger.NodeID) (ledger.StateStatement, bool) {
	received, found := t.votes[id]
	return received.Statement, found && received.err == nil && !received.IsPending
}

// getSignatures returns an element for each voter that computed statement.
func (t tally) getSignatures(statement ledger.StateStatement) map[ledger.NodeID][]byte {
	signatures := map[ledger.NodeID][]byte{}
	for id, received := range t.votes {
		if actual, found := t.getStatement(id); found && actual == statement {
			signatures[id] = received.Signature
		}
	}
	return signatures
}

func (t tally) hasMajority(statement ledger.StateStatement) bool {
	return len(t.getSignatures(statement)) >= t.majority
}

// listOtherStatements returns the computed statements that differ from statement.
func (t tally) listOtherStatements(statement ledger.StateStatement) (others []ledger.StateStatement) {
	for id := range t.votes {
		if actual, found := t.getStatement(id); found && actual != statement {
			others = append(others, actual)
		}
	}
	return others
}

func (t tally) hasPendingVote() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(t.votes)), func(received vote) bool { return received.IsPending })
}

// hasAbsentVoter ignores a silent voter, which has already been awaited for pollTimeout.
func (t tally) hasAbsentVoter() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(t.votes)), func(received vote) bool {
		return received.err != nil && !errors.Is(received.err, errNoHash) && !errors.Is(received.err, errSilentVoter)
	})
}

func (t tally) hasMissingWitness() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(t.votes)), func(received vote) bool { return received.err != nil && !errors.Is(received.err, errNoWitness) })
}

func (t tally) String() string {
	var descriptions []string
	for _, id := range slices.Sorted(maps.Keys(t.votes)) {
		switch received := t.votes[id]; {
		case received.err != nil:
			descriptions = append(descriptions, fmt.Sprintf("node %d: %v", id, received.err))
		case received.IsPending:
			descriptions = append(descriptions, fmt.Sprintf("node %d: pending", id))
		default:
			descriptions = append(descriptions, fmt.Sprintf("node %d: hash %.16s", id, received.Statement.StateHash))
		}
	}
	return strings.Join(descriptions, "; ")
}
