package cluster

import "hubbard.example/ledgerkv/ledger"

// RejoinState says whether a node may vote with its disk.
type RejoinState string

// The rejoin states.
const (
	// RejoinUnreachable is the state of a node that reported none.
	RejoinUnreachable RejoinState = "unreachable"
	// RejoinWaiting means that the disk shows no loss, but may be an old copy. The node waits for its peers or, in a RejoinPlan, for a log that none of them has.
	RejoinWaiting RejoinState = "waiting"
	// RejoinConfirmed means that an operator has confirmed the disk, and the node has yet to rejoin.
	RejoinConfirmed RejoinState = "confirmed"
	// RejoinUnconfirmable is RejoinWaiting on a node for which a confirmation would be unsafe. RejoinNode.Error says why.
	RejoinUnconfirmable RejoinState = "unconfirmable"
	// RejoinDiskLost means that the disk is known to be empty, outdated or damaged.
	RejoinDiskLost RejoinState = "disk_lost"
	// RejoinJoined means that the node takes part in Raft.
	RejoinJoined RejoinState = "joined"
)

// RejoinPosition is the JSON form of a LogPosition.
type RejoinPosition struct {
	Term  ledger.Term `json:"term"`
	Index LogIndex    `json:"index"`
}

// RejoinNode is one voter in a RejoinPlan. An unreachable one has only ID, State, Error and IsReplicaClosed.
type RejoinNode struct {
	ID    ledger.NodeID `json:"id"`
	State RejoinState   `json:"state"`
	Error string        `json:"error,omitempty"`
	// IsReplicaClosed is set for an unreachable node that has answered, and that reopens its replica after a repair.
	IsReplicaClosed bool `json:"replica_closed,omitempty"`
	// StartID is random for each start of the node. A confirmation is valid for one start.
	StartID   uint64         `json:"start_id,string,omitempty"`
	Term      ledger.Term    `json:"term,omitempty"`
	LogEnd    RejoinPosition `json:"log_end,omitzero"`
	Committed RejoinPosition `json:"committed,omitzero"`
	// MinVote is the lowest log end for which the node votes.
	MinVote RejoinPosition `json:"min_vote,omitzero"`
	// IsMinVoteWaivable is set if the disk has shown no loss that MinVote, or one that the node is about to adopt, may stand for.
	IsMinVoteWaivable bool `json:"min_vote_waivable,omitempty"`
}

// RejoinPlan is the response of /v1/rejoin.
type RejoinPlan struct {
	LedgerID string       `json:"ledger_id"`
	Nodes    []RejoinNode `json:"nodes"`
	// Refusal, unless empty, says why the disks cannot be confirmed.
	Refusal string `json:"refusal,omitempty"`
}

// ListNodeIDs returns the nodes that have state.
func (p RejoinPlan) ListNodeIDs(state RejoinState) (ids []ledger.NodeID) {
	for _, node := range p.Nodes {
		if node.State == state {
			ids = append(ids, node.ID)
		}
	}
	return ids
}
