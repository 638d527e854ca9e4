package succession

import "errors"

// The nodes of a standby decide its promotion by single-decree Paxos. Each command is a proposer with one Ballot, and each node an acceptor with one Vote.
//
// Invariants:
//  1. A node becomes a member only with Vote.IsDecided, and all such votes of a standby have one statement.
//  2. The first node decides only under the ballot that it has promised, and only after a majority has accepted the statement under it.
//     No statement takes effect earlier, so a command that all undecided nodes have promised may withdraw any.
//  3. Once a majority has accepted a withdrawal, no statement of a lower ballot is decided.

// ErrPreempted is the refusal of a step whose command has ended, or has been overtaken by another.
var ErrPreempted = errors.New("a later `ledgerkv standby promote` or `cancel` has taken over")

// Ballot orders the commands. Its upper half is a round, and its lower half distinguishes the commands of one round.
type Ballot uint64

// GetNextBallot returns a ballot of the round after that of b.
func (b Ballot) GetNextBallot(commandID uint32) Ballot {
	return (b>>32+1)<<32 | Ballot(commandID)
}

// Vote is the durable state of one acceptor. Each method returns the state to store before the node acts or answers.
type Vote struct {
	// Promised is the highest ballot that the node has seen. IsClosed is set once that command has undone its steps.
	Promised Ballot `json:"promised_ballot"`
	IsClosed bool   `json:"closed,omitempty"`
	// Statement names the promotion of ballot Accepted. If it is empty, that ballot has withdrawn those of all lower ones.
	Accepted  Ballot          `json:"accepted_ballot"`
	Statement SignedStatement `json:"statement,omitempty"`
	IsDecided bool            `json:"decided,omitempty"`
}

// PromiseBallot makes the node refuse every step of a lower ballot.
func (v Vote) PromiseBallot(ballot Ballot) (Vote, error) {
	if v.IsDecided || ballot < v.Promised || ballot == v.Promised && v.IsClosed {
		return v, ErrPreempted
	}
	v.Promised, v.IsClosed = ballot, false
	return v, nil
}

// AcceptStatement stores the proposal of ballot. The empty one precedes each step that changes the node's prepared state.
func (v Vote) AcceptStatement(ballot Ballot, statement SignedStatement) (Vote, error) {
	if _, err := v.PromiseBallot(ballot); err != nil || ballot == v.Accepted && v.Statement != "" && v.Statement != statement {
		return v, ErrPreempted
	}
	return Vote{Promised: ballot, Accepted: ballot, Statement: statement}, nil
}

// DecideStatement follows the acceptance by a majority under ballot. The ballot 0 says that another node has already decided.
func (v Vote) DecideStatement(ballot Ballot, statement SignedStatement) (Vote, error) {
	if v.IsDecided && v.Statement != statement || !v.IsDecided && ballot != 0 && v != (Vote{Promised: ballot, Accepted: ballot, Statement: statement}) {
		return v, ErrPreempted
	}
	v.Statement, v.IsDecided = statement, true
	return v, nil
}

// CloseBallot precedes the end of the node's hold. withdraws requires that FindStatement found nothing binding among the promises
// of a majority. Without that, a node that has accepted a statement keeps it, and its prepared state.
func (v Vote) CloseBallot(ballot Ballot, withdraws bool) (Vote, error) {
	if v.IsDecided || ballot < v.Promised || !withdraws && v.Statement != "" {
		return v, ErrPreempted
	}
	if v.Promised, v.IsClosed = ballot, true; withdraws {
		v.Accepted, v.Statement = ballot, ""
	}
	return v, nil
}

// FindStatement takes the undecided votes with which a majority of nodeCount nodes has promised one ballot. It returns the statement that a majority
// may have accepted, or "". isBinding is set if a node that has not answered may have decided it, so that the ballot must propose no other.
func FindStatement(votes []Vote, nodeCount int) (statement SignedStatement, isBinding bool) {
	var latest Vote
	for _, vote := range votes {
		if vote.Accepted > latest.Accepted || vote.Accepted == latest.Accepted && vote.Statement != "" {
			latest = vote
		}
	}
	possibleCount := nodeCount - len(votes)
	for _, vote := range votes {
		if vote.Statement == latest.Statement {
			possibleCount++
		}
	}
	if latest.Statement == "" || 2*possibleCount <= nodeCount {
		return "", false
	}
	return latest.Statement, len(votes) < nodeCount
}
