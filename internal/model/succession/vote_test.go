package succession

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

const modelNodeCount = 3

// A modelPhase is the step that a command is sending.
type modelPhase uint8

const (
	phasePromise modelPhase = iota
	phaseHold
	phaseAccept
	phaseDecide
	phaseClose
	// phaseCloseOnly is the end of a cancellation that a majority has not promised.
	phaseCloseOnly
	modelPhaseCount
)

// The statements, by the index of the command that drew them plus 1. Index 3 is that of the repetition.
var modelStatements = []SignedStatement{"", "first", "second", "repeated"}

// modelVote is a Vote in a few bytes.
type modelVote struct {
	promised, accepted, statement uint8
	isClosed, isDecided           bool
}

func (v modelVote) decodeVote() Vote {
	return Vote{Promised: Ballot(v.promised), Accepted: Ballot(v.accepted), Statement: modelStatements[v.statement], IsClosed: v.isClosed, IsDecided: v.isDecided}
}

func encodeModelVote(vote Vote) modelVote {
	encoded := modelVote{promised: uint8(vote.Promised), accepted: uint8(vote.Accepted), isClosed: vote.IsClosed, isDecided: vote.IsDecided}
	for modelStatements[encoded.statement] != vote.Statement {
		encoded.statement++
	}
	return encoded
}

type modelCommand struct {
	phase modelPhase
	// sentPhases has a bit for each phase whose requests are in the network. They stay there, so any may arrive at any time, and any number of times.
	sentPhases uint8
	// answered has a bit for each node that has completed phase, and promises has the answers to phasePromise.
	answered  uint8
	promises  [modelNodeCount]modelVote
	statement uint8
}

// modelState has no volatile state of a node, since each vote is durable before its answer. A restart is therefore the loss of a request or an answer.
type modelState struct {
	votes [modelNodeCount]modelVote
	// prepared is the ballot of the command whose state a node holds in its data directory, or 0.
	prepared [modelNodeCount]uint8
	// closed is the highest ballot whose end a node has executed.
	closed   [modelNodeCount]uint8
	commands [2]modelCommand
	hasWiped bool
	// withdrawnBallot is the highest under which a majority has completed a withdrawal.
	withdrawnBallot uint8
}

type promotionModel struct {
	// cancels is set for each command that is a cancellation. The ballot of a command is its index plus 1.
	cancels [2]bool
	// losesVote extends the wipe from the data directory to the vote.
	losesVote bool
}

func countNodes(mask uint8) int {
	return int(mask&1 + mask>>1&1 + mask>>2&1)
}

func (s *modelState) executeStep(node int, phase modelPhase, ballot, statement uint8) (err error) {
	former := s.votes[node].decodeVote()
	var vote Vote
	switch phase {
	case phasePromise:
		vote, err = former.PromiseBallot(Ballot(ballot))
	case phaseHold:
		if vote, err = former.AcceptStatement(Ballot(ballot), ""); err == nil {
			s.prepared[node] = ballot
		}
	case phaseAccept:
		if vote, err = former.AcceptStatement(Ballot(ballot), modelStatements[statement]); s.prepared[node] != statement && vote.Statement != former.Statement {
			err = ErrPreempted
		}
	case phaseDecide:
		vote, err = former.DecideStatement(Ballot(ballot), modelStatements[statement])
	default:
		if vote, err = former.CloseBallot(Ballot(ballot), phase == phaseClose); err == nil {
			s.prepared[node], s.closed[node] = 0, ballot
		}
	}
	if err == nil {
		s.votes[node] = encodeModelVote(vote)
	}
	return err
}

func (c *modelCommand) startPhase(phase modelPhase) {
	c.phase, c.sentPhases, c.answered, c.promises = phase, c.sentPhases|1<<phase, 0, [modelNodeCount]modelVote{}
}

func (c *modelCommand) findStatement() (index uint8, isBinding bool) {
	var votes []Vote
	for node, vote := range c.promises {
		if c.answered>>node&1 == 1 {
			votes = append(votes, vote.decodeVote())
		}
	}
	statement, isBinding := FindStatement(votes, modelNodeCount)
	return encodeModelVote(Vote{Statement: statement}).statement, isBinding
}

func (m promotionModel) listNextStates(state modelState) (states []modelState) {
	for index, command := range state.commands {
		ballot := uint8(index + 1)
		startPhase := func(phase modelPhase, statement uint8) {
			next := state
			next.commands[index].startPhase(phase)
			next.commands[index].statement = statement
			states = append(states, next)
		}
		for node := range modelNodeCount {
			for phase := range modelPhaseCount {
				next := state
				if command.sentPhases>>phase&1 == 0 || next.executeStep(node, phase, ballot, command.statement) != nil {
					continue
				}
				// A command acts at any time on any majority of the answers, which covers the lost ones.
				if receiver := &next.commands[index]; phase == command.phase && phase != phaseDecide && phase != phaseCloseOnly && receiver.answered>>node&1 == 0 {
					if receiver.answered |= 1 << node; phase == phasePromise {
						states = append(states, next)
						states[len(states)-1].commands[index] = command
						receiver.promises[node] = modelVote{accepted: next.votes[node].accepted, statement: next.votes[node].statement}
					} else if phase == phaseClose && countNodes(receiver.answered) >= 2 {
						next.withdrawnBallot = max(next.withdrawnBallot, ballot)
					}
				}
				states = append(states, next)
			}
		}
		switch hasMajority := countNodes(command.answered) >= 2; {
		case command.phase == phasePromise && hasMajority:
			statement, isBinding := command.findStatement()
			if statement != 0 && !m.cancels[index] {
				startPhase(phaseAccept, statement)
			}
			if !isBinding && m.cancels[index] {
				startPhase(phaseClose, 0)
			} else if !isBinding {
				startPhase(phaseHold, ballot)
			}
		case command.phase == phasePromise && m.cancels[index]:
			startPhase(phaseCloseOnly, 0)
		case command.phase == phaseHold:
			if startPhase(phaseClose, command.statement); hasMajority {
				startPhase(phaseAccept, command.statement)
			}
		case command.phase == phaseAccept && hasMajority:
			startPhase(phaseDecide, command.statement)
		}
	}
	for _, vote := range state.votes {
		for receiver := range state.votes {
			if next := state; vote.isDecided && next.executeStep(receiver, phaseDecide, 0, vote.statement) == nil {
				states = append(states, next)
			}
		}
	}
	// The nodes are alike, so one of them stands for all.
	if next := state; !state.hasWiped && !state.votes[0].isDecided {
		if next.hasWiped, next.prepared[0] = true, 0; m.losesVote {
			next.votes[0], next.closed[0] = modelVote{}, 0
		}
		states = append(states, next)
	}
	return states
}

// repeatCommand runs one more promotion alone, on the nodes in mask, and returns the statement that it decides, or 0.
func (s modelState) repeatCommand(mask uint8) uint8 {
	const ballot = 3
	command := modelCommand{statement: ballot}
	sendPhase := func(phase modelPhase) (hasMajority bool) {
		command.startPhase(phase)
		for node := range modelNodeCount {
			if mask>>node&1 == 1 && s.executeStep(node, phase, ballot, command.statement) == nil {
				command.answered, command.promises[node] = command.answered|1<<node, s.votes[node]
			}
		}
		return countNodes(command.answered) >= 2
	}
	for node, vote := range s.votes {
		if mask>>node&1 == 1 && vote.isDecided {
			return vote.statement
		}
	}
	if !sendPhase(phasePromise) {
		return 0
	}
	if statement, isBinding := command.findStatement(); isBinding {
		command.statement = statement
	} else if !sendPhase(phaseHold) {
		return 0
	}
	if !sendPhase(phaseAccept) || !sendPhase(phaseDecide) {
		return 0
	}
	return command.statement
}

func (m promotionModel) checkState(state modelState) error {
	var decided uint8
	for node, vote := range state.votes {
		if held := state.prepared[node]; held != 0 && held <= state.closed[node] {
			return fmt.Errorf("node %d is held after its command has ended", node)
		} else if !vote.isDecided {
			continue
		}
		if decided != 0 && decided != vote.statement && !m.losesVote {
			return errors.New("two statements are decided")
		}
		if decided = vote.statement; decided <= state.withdrawnBallot && !m.losesVote {
			return errors.New("a withdrawn statement is decided")
		}
	}
	for _, mask := range []uint8{0b111, 0b110, 0b101, 0b011} {
		switch repeated := state.repeatCommand(mask); {
		case repeated == 0 && mask == 0b111:
			return errors.New("a repeated command does not complete")
		case repeated == 0 || m.losesVote:
		case decided != 0 && repeated != decided:
			return fmt.Errorf("two statements are decided after a repetition on nodes %03b", mask)
		case repeated <= state.withdrawnBallot:
			return fmt.Errorf("a withdrawn statement is decided by a repetition on nodes %03b", mask)
		}
	}
	return nil
}

// Every interleaving of two commands on three nodes, in which each request may be lost, delayed or duplicated, and one node is wiped.
func TestEveryInterleavingDecidesOnePromotion(t *testing.T) {
	for name, model := range map[string]promotionModel{
		"two promotions":       {},
		"later cancellation":   {cancels: [2]bool{false, true}},
		"earlier cancellation": {cancels: [2]bool{true, false}},
		"lost vote":            {losesVote: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var initial modelState
			for index := range initial.commands {
				initial.commands[index].startPhase(phasePromise)
			}
			isVisited, decidedCount := map[modelState]bool{initial: true}, 0
			for pending := []modelState{initial}; len(pending) > 0; {
				state := pending[len(pending)-1]
				pending = pending[:len(pending)-1]
				if err := model.checkState(state); err != nil {
					t.Fatalf("%v: %+v", err, state)
				}
				if state.votes[0].isDecided {
					decidedCount++
				}
				for _, next := range model.listNextStates(state) {
					if !isVisited[next] {
						isVisited[next], pending = true, append(pending, next)
					}
				}
			}
			t.Logf("%d states", len(isVisited))
			require.NotZero(t, decidedCount)
		})
	}
}

func TestNextBallotExceedsEveryBallotOfTheRound(t *testing.T) {
	require.Greater(t, Ballot(0).GetNextBallot(1<<32-1).GetNextBallot(0), Ballot(0).GetNextBallot(1<<32-1))
	require.NotZero(t, Ballot(0).GetNextBallot(0))
}
