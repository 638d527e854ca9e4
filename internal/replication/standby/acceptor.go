package standby

import (
	"fmt"

	"hubbard.example/ledgerkv/internal/model/succession"
)

// voteFileName holds a voteFile. It lies beside config.toml, so that a node whose data directory was emptied keeps its promises, and it outlasts the promotion.
const voteFileName = "standby-vote.json"

type voteFile struct {
	// SuccessorID distinguishes the file of an earlier node in the same directory.
	SuccessorID string          `json:"successor_id"`
	Vote        succession.Vote `json:"vote"`
	// Promotion is that of Vote.Statement, or nil. PublicKey has signed it.
	Promotion *Promotion           `json:"promotion,omitempty"`
	PublicKey succession.PublicKey `json:"succession_key,omitempty"`
	Summary   string               `json:"summary,omitempty"`
}

// Acceptor is one node's part in the decision of a promotion. The caller runs one step at a time.
type Acceptor struct {
	NodeDirectory, DataDirectory Directory
	SuccessorID                  string
}

func (a Acceptor) readVote() (file voteFile, err error) {
	if _, err = a.NodeDirectory.readFile(voteFileName, &file); err != nil || file.SuccessorID != a.SuccessorID {
		file = voteFile{SuccessorID: a.SuccessorID}
	}
	return file, err
}

// ReadDecision returns the Promotion that the node has decided, or nil. Either of its two copies suffices.
func (a Acceptor) ReadDecision() (*Promotion, error) {
	if file, _ := a.readVote(); file.Vote.IsDecided { // Each step reports a damaged file, which need not stop the node from following.
		return file.Promotion, nil
	}
	promotion := new(Promotion)
	if exists, err := a.DataDirectory.readFile(promotionFileName, promotion); !exists {
		return nil, err
	}
	return promotion, nil
}

// DescribeDecision returns a member's answer to StepQuery, and the key whose proof may have it. The answer is nil unless a promotion made the node a member.
func (a Acceptor) DescribeDecision() (*Report, succession.PublicKey) {
	if file, _ := a.readVote(); file.Vote.IsDecided { // The other members have the same decision.
		return &Report{Vote: file.Vote, Promotion: file.Promotion, PublicKey: file.PublicKey, Summary: file.Summary}, file.PublicKey
	}
	return nil, ""
}

// RecordStep makes the vote of step durable, and returns it. key has verified request.Promotion.
// A refusal is succession.ErrPreempted, ErrNotHeld or ErrRefused, and changes nothing.
func (a Acceptor) RecordStep(step Step, request *StepRequest, key succession.PublicKey) (*Report, error) {
	isDecision := step == StepCommit && request.HasMajority
	isDelivery := isDecision && request.Ballot == 0
	file, err := a.readVote()
	if err != nil && !isDelivery {
		return nil, err
	}
	var prepared Report
	if _, err := a.DataDirectory.readFile(holdFileName, &prepared); err != nil && step == StepCommit {
		return nil, err
	}
	vote := file.Vote
	switch {
	case step == StepResume && request.Protocol == 0:
		vote, err = vote.CloseBallot(vote.Promised, false)
	case request.Protocol != Protocol && !isDelivery:
		err = fmt.Errorf("%w: protocol is %d, expected %d; run the command with the ledgerkv of the standby's nodes", ErrRefused, request.Protocol, Protocol)
	case step == StepQuery, step == StepInspect:
	case request.Ballot == 0 && !isDelivery, step == StepCommit && request.Promotion == nil:
		err = fmt.Errorf("%w: step %.40q lacks its ballot or its promotion", ErrRefused, step)
	case step == StepPromise:
		vote, err = vote.PromiseBallot(request.Ballot)
	case step == StepHold, step == StepPrepare:
		vote, err = vote.AcceptStatement(request.Ballot, "")
	case step == StepResume:
		vote, err = vote.CloseBallot(request.Ballot, request.Withdraws)
	case isDecision:
		vote, err = vote.DecideStatement(request.Ballot, request.Promotion.Statement)
	case step == StepCommit:
		// A node whose data directory was emptied after its acceptance counts as it did before.
		vote, err = vote.AcceptStatement(request.Ballot, request.Promotion.Statement)
		if err == nil && prepared.StateID != request.Promotion.StateID && vote.Statement != file.Vote.Statement {
			err = ErrNotHeld
		}
	default:
		err = fmt.Errorf("%w: step is %.40q, expected query, inspect, promise, hold, prepare, commit or resume", ErrRefused, step)
	}
	if err == nil && vote != file.Vote {
		if vote.Statement != file.Vote.Statement {
			file.Promotion, file.PublicKey, file.Summary = nil, "", ""
			if vote.Statement != "" {
				file.Promotion, file.PublicKey, file.Summary = request.Promotion, key, request.Summary
			}
		}
		file.Vote = vote
		if err = a.NodeDirectory.writeFile(voteFileName, file); err != nil {
			err = fmt.Errorf("a promotion must write to the configuration directory: %w", err)
		}
	}
	if err == nil && isDecision {
		err = a.DataDirectory.writeFile(promotionFileName, file.Promotion)
	}
	if err != nil {
		return nil, err
	}
	return &Report{Vote: file.Vote, Promotion: file.Promotion, PublicKey: file.PublicKey, Summary: file.Summary, StateID: prepared.StateID}, nil
}
