// Package consensus runs etcd's Raft state machine with asynchronous storage,
// and adds what that library leaves to its caller: election timing, the order of
// disk writes and messages, and rejoining without a current disk.
//
// A Node belongs to the replica's loop. It reads no clock and never blocks on a write.
package consensus

import (
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

const (
	maxAppendBytes      = 1 << 20
	maxInflightMessages = 1024
	maxInflightBytes    = 16 << 20
	maxApplyingBytes    = 4 << 20
	// A leader that hears from no majority for this many heartbeats steps down.
	checkQuorumHeartbeats = 30
)

var (
	// ErrSuperseded reports that peers know a later incarnation of this node.
	// The node must restart and query them.
	ErrSuperseded = errors.New("peers know a later incarnation of this node")
	// ErrNotLeader reports a proposal from a term in which this node does not lead.
	ErrNotLeader = errors.New("not the leader")
)

// Network sends messages without blocking. It may lose, delay, reorder or
// duplicate them. Any goroutine may call it.
type Network interface {
	Send(peer ledger.NodeID, streamType cluster.StreamType, message []byte) bool
}

// Options configures a Node.
type Options struct {
	NodeID ledger.NodeID
	// Membership is that of the committed store. It need not include NodeID.
	Membership *ledger.Membership
	// KnownMemberships are those that the node knows besides the one in its WAL.
	KnownMemberships []rejoin.KnownMembership
	// OnKnownMembership receives the known membership at the start, unless it is zero, and each
	// newer one once it is durable. An error stops the node.
	OnKnownMembership func(rejoin.KnownMembership) error

	Log        *wal.Log
	Recovery   wal.Recovery
	SyncMarker *rejoin.SyncMarker
	// HasJoined is set if this node has been a member before, on any disk.
	HasJoined bool
	// IsRestored is set if the ledger began with restored data, so that an empty log cannot continue it.
	IsRestored bool
	// OnJoined runs on the loop once the node may vote. An error stops it.
	OnJoined func() error
	// Applied is the position of the committed store.
	Applied cluster.LogPosition
	// Apply receives committed, locally durable entries in order. The caller
	// reports each call's completion, in order, with ConfirmApplied.
	Apply func(entries []*raftpb.Entry)
	// OnReadIndex receives the answers to RequestReadIndex.
	OnReadIndex func(context []byte, index cluster.LogIndex)

	Network   Network
	Scheduler stage.Scheduler
	Random    *rand.Rand
	Logger    *slog.Logger
}

// State is the part of a Node's state that its replica follows.
type State struct {
	Role        cluster.Role
	Term        ledger.Term
	LeaderID    ledger.NodeID
	CommitIndex cluster.LogIndex
	// Transferring is set while the leader hands over and accepts no proposal.
	Transferring bool
}

// Node is one member's consensus state.
type Node struct {
	options Options
	// membership is Raft's configuration.
	membership *ledger.Membership
	startID    uint64
	now        time.Time
	clock      *ledgerclock.Clock

	// Exactly one of raft and recovery query is set, except while the recovery query's result is being synced.
	raft          *raft.RawNode
	recoveryQuery *rejoin.RecoveryQuery
	// logPositionQuery starts when a node below its minimum vote position finds no leader.
	logPositionQuery *rejoin.LogPositionQuery

	metadata rejoin.Metadata
	// incarnationEncoding caches metadata.Incarnations; nil after a change.
	incarnationEncoding   []byte
	hardState             *raftpb.HardState
	nextProbeAt           time.Time
	nextKnownMembershipAt time.Time
	forceRejoin           bool

	state State
	// lastPosition is the end of the log, written or not, as of the last DrainReady.
	lastPosition   cluster.LogPosition
	appliedIndex   cluster.LogIndex
	pendingApplies []pendingApply
	applyLatency   time.Duration

	writer     logWriter
	election   electionTimer
	leadership leadership
	applyLag   applyLagMonitor
	// grantedCPUPercent is 0 if unknown.
	grantedCPUPercent int
	// nextStealHandoverAt outlasts a leadership.
	nextStealHandoverAt time.Time
	// lastAcknowledgement lets a follower omit repeats.
	lastAcknowledgement acknowledgement
	// replicatedIndex is the highest index that every member is known to hold.
	replicatedIndex cluster.LogIndex
}

// pendingApply is a call of Options.Apply that awaits ConfirmApplied.
type pendingApply struct {
	reply     *raftpb.Message
	startedAt time.Time
}

// NewNode starts as a follower if the sync marker proves the disk current, and
// queries its peers otherwise.
func NewNode(options Options, now time.Time) (*Node, error) {
	n, result, err := loadNode(options)
	if err != nil {
		return nil, err
	}
	n.now = now
	if err := n.publishKnownMembership(n.metadata.KnownMembership); err != nil {
		return nil, err
	}
	if err := n.alignLogWithStore(); err != nil {
		return nil, err
	}
	n.state = State{Role: cluster.RoleRecovering, Term: ledger.Term(n.hardState.GetTerm())}
	if result == rejoin.DiskIsCurrent {
		if err := n.persistWriterID(); err != nil {
			return nil, err
		}
		return n, n.startRaft()
	}
	peerIDs := slices.DeleteFunc(n.membership.GetVoterIDs(), func(id ledger.NodeID) bool { return id == options.NodeID })
	n.recoveryQuery = rejoin.NewRecoveryQuery(options.NodeID, peerIDs, &n.metadata, options.Random)
	return n, nil
}

func (n *Node) startRaft() (err error) {
	if err := n.recordIncarnation(); err != nil {
		return err
	}
	storage := &raftStorage{
		Log:          n.options.Log,
		hardState:    n.hardState,
		getConfState: n.getConfState,
		appliedIndex: &n.appliedIndex,
		pacer:        &n.leadership.backlogPacer,
		backlog:      backlogReader{log: n.options.Log, scheduler: n.options.Scheduler},
	}
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        uint64(n.options.NodeID),
		HeartbeatTick:             1,
		ElectionTick:              checkQuorumHeartbeats,
		Storage:                   storage,
		Applied:                   uint64(n.appliedIndex),
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		// Raft would silently replace a change that it takes for a second one by
		// an empty entry. ProposeHandover states the rule that holds instead.
		DisableConfChangeValidation: true,
		Logger:                      &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		return fmt.Errorf("start Raft: %w", err)
	}
	n.startElectionTimer()
	n.refreshState()
	return n.options.OnJoined()
}

// GetState returns the state as of the last call that could change it.
func (n *Node) GetState() State {
	return n.state
}

// GetLastPosition returns the end of the log as of the last DrainReady or Propose.
func (n *Node) GetLastPosition() cluster.LogPosition {
	return n.lastPosition
}

// GetReplicatedIndex returns the highest index that every member is known to hold.
func (n *Node) GetReplicatedIndex() cluster.LogIndex {
	return n.replicatedIndex
}

// refreshState must follow every call that can change Raft's term, role or commit index.
func (n *Node) refreshState() {
	status := n.raft.BasicStatus()
	previous := n.state
	n.state = State{
		Role:         cluster.RoleFollower,
		Term:         ledger.Term(status.GetTerm()),
		LeaderID:     ledger.NodeID(status.Lead),
		CommitIndex:  cluster.LogIndex(status.GetCommit()),
		Transferring: status.LeadTransferee != raft.None,
	}
	if n.state.Term != previous.Term {
		n.clock.DiscardReadings()
	}
	switch {
	case status.RaftState == raft.StateLeader:
		n.state.Role = cluster.RoleLeader
	case status.RaftState != raft.StateFollower:
		n.state.Role = cluster.RoleCandidate
	case n.isBelowMinVotePosition(), n.writer.syncedPosition.Compare(n.metadata.MinVoteLogPosition) < 0:
		// An operator may take the next disk once this one has caught up, so that must be durable.
		n.state.Role = cluster.RoleRecovering
	case !n.membership.IsVoter(n.options.NodeID):
		n.state.Role = cluster.RoleLearner
	}
	if isLeader, wasLeader := n.state.Role == cluster.RoleLeader, previous.Role == cluster.RoleLeader; isLeader && !wasLeader {
		n.startLeadership()
	} else if wasLeader && !isLeader {
		n.leadership.backlogPacer = backlogPacer{}
		n.deferCampaign()
	}
}

// stepRaft ignores Raft's errors: they reject a message, which equals its loss.
func (n *Node) stepRaft(message *raftpb.Message) {
	_ = n.raft.Step(message)
	n.refreshState()
}

// Propose appends payload to the log and returns its index. It fails unless
// this node leads in term, the term in which payload was evaluated. A failure
// is definite: nothing was appended.
func (n *Node) Propose(term ledger.Term, payload []byte) (cluster.LogIndex, error) {
	return n.appendProposal(term, len(payload), func() error { return n.raft.Propose(payload) })
}

func (n *Node) appendProposal(term ledger.Term, payloadBytes int, propose func() error) (cluster.LogIndex, error) {
	if n.state.Role != cluster.RoleLeader || n.state.Term != term {
		return 0, fmt.Errorf("%w: role=%s term=%d, expected leader in term=%d", ErrNotLeader, n.state.Role, n.state.Term, term)
	}
	if err := propose(); err != nil {
		return 0, fmt.Errorf("append to the Raft log: %w", err)
	}
	// Sending now lets followers work on this batch while the next is evaluated.
	n.DrainReady()
	n.recordProposal(payloadBytes)
	return n.lastPosition.Index, nil
}

// RequestReadIndex asks for an index that covers every write committed before
// the call. The answer may never come. context must be unique.
func (n *Node) RequestReadIndex(context []byte) {
	n.raft.ReadIndex(context)
}

// ConfirmApplied reports that the oldest outstanding call of Apply has completed.
func (n *Node) ConfirmApplied() {
	reply := n.pendingApplies[0].reply
	n.applyLatency = smoothLatency(n.applyLatency, n.now.Sub(n.pendingApplies[0].startedAt))
	n.pendingApplies[0], n.pendingApplies = pendingApply{}, n.pendingApplies[1:]
	n.appliedIndex = cluster.LogIndex(reply.Entries[len(reply.Entries)-1].GetIndex())
	n.leadership.recordApplyProgress(n.now)
	_ = n.raft.Step(reply)
}

// SetTime starts a round of the loop. pause is how long this process did not
// run when it should have; that time does not count as silence of the leader.
func (n *Node) SetTime(now time.Time, wallTime ledger.Timestamp, pause time.Duration) {
	n.now = now
	n.clock.SetLocalTime(now, wallTime)
	n.election.excludePause(pause)
	n.leadership.applyProgressAt = n.leadership.applyProgressAt.Add(n.leadership.applyExtension.limitPause(pause))
}

// CheckTimers acts on the timers that are due and returns when the next one is.
func (n *Node) CheckTimers() time.Time {
	n.announceKnownMembership()
	n.advanceApplyLag()
	switch {
	case n.raft == nil:
		return n.advanceRecoveryQuery()
	case n.state.Role == cluster.RoleLeader:
		return n.advanceLeadership()
	default:
		return n.advanceElection()
	}
}

// DescribeRecovery says what a recovering node waits for.
func (n *Node) DescribeRecovery() string {
	switch {
	case !n.isAdded():
		return fmt.Sprintf("waiting to hear from a member that node %d has been added to the cluster", n.options.NodeID)
	case n.recoveryQuery != nil && n.LacksRestoredData():
		return n.recoveryQuery.DescribeWait(n.getReport(0)) +
			". A rejoin cannot be forced, because neither this node nor a reachable peer has the restored data with which the ledger begins. If every disk is lost, run `ledgerkv restore` again"
	case n.recoveryQuery != nil:
		return n.recoveryQuery.DescribeWait(n.getReport(0))
	case n.raft == nil:
		return "recording the result of its rejoin"
	default:
		return fmt.Sprintf("catching up: its log ends at %v and must reach %v", n.writer.syncedPosition, n.metadata.MinVoteLogPosition)
	}
}
