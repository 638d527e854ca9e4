// Package consensus runs etcd's Raft state machine with asynchronous storage,
// and adds what that library leaves to its caller: the order of campaigns, the order of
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
	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/replication/sites"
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
	GetLinkEstimate(peer ledger.NodeID, now time.Time) linkmeter.Estimate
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
	// IsLedgerIncomplete, unless nil, reports whether this node still copies old chunks. It must not block.
	IsLedgerIncomplete func() bool
	// HasUnreadableSegment, unless nil, is that of Log.
	HasUnreadableSegment func() bool
	// Applied is the position of the committed store.
	Applied cluster.LogPosition
	// Apply receives committed, locally durable entries in order. The caller
	// reports each call's completion, in order, with ConfirmApplied.
	Apply func(entries []*raftpb.Entry)
	// OnReadIndex receives the answers to RequestReadIndex.
	OnReadIndex func(context []byte, index cluster.LogIndex)

	// Clock supplies and receives the times that travel with Raft's messages.
	Clock *ledgerclock.Clock
	// Detector is told of the rounds, the members, the leader and the Raft messages.
	Detector  *detector.Detector
	Placement cluster.Placement
	// GetPeerBuild returns the zero Build for a peer that is not connected.
	GetPeerBuild func(ledger.NodeID) cluster.Build
	Network      Network
	Scheduler    stage.Scheduler
	Random       *rand.Rand
	Logger       *slog.Logger
}

// State is the part of a Node's state that its replica follows.
type State struct {
	Role        cluster.Role
	Term        ledger.Term
	LeaderID    ledger.NodeID
	CommitIndex cluster.LogIndex
	// Transferring is set while the leader transfers its leadership and accepts no proposal.
	Transferring bool
}

// Node is one member's consensus state. It owns Raft, and passes each event to the part that it concerns.
type Node struct {
	options *Options
	// membership is Raft's configuration.
	membership *ledger.Membership
	now        time.Time
	// raft is nil until the node has rejoined.
	raft  *raft.RawNode
	state State
	// replicatedIndex is the highest index that every member is known to hold.
	replicatedIndex cluster.LogIndex
	// offeredIndex is the highest of the commit offers of the present leadership, or 0.
	offeredIndex    cluster.LogIndex
	isResigning     bool
	requestProgress detector.RequestProgress
	readErrors      readErrorSeries

	detector   *detector.Detector
	disk       *diskState
	applied    applyTracker
	outbox     outbox
	rejoiner   Rejoiner
	election   election
	leadership leadership
	reads      readQuorum
	relay      relay
	deferred   deferredAppends
	sites      *sites.Map
	// probedIndex was the end of the log at the last site report.
	probedIndex cluster.LogIndex
	planner     *sites.Planner
	exclusions  sites.Exclusions
	// placementTarget is set from the start of a transfer for reasonPlacement until its outcome is known.
	placementTarget placementTarget
}

// NewNode starts as a follower if the sync marker proves the disk current, and
// queries its peers otherwise.
func NewNode(options Options, now time.Time) (*Node, error) {
	disk, result, err := loadDiskState(&options)
	if err != nil {
		return nil, err
	}
	n := &Node{options: &options, membership: options.Membership, now: now, detector: options.Detector, disk: disk}
	n.outbox, n.rejoiner, n.election = outbox{node: n}, Rejoiner{node: n, disk: disk}, election{node: n}
	n.sites = sites.NewMap(sites.Options{NodeID: options.NodeID, Placement: options.Placement, GetLinkEstimate: n.detector.GetLinkEstimate, IsConnected: n.detector.IsConnected})
	n.planner = sites.NewPlanner(n.sites)
	n.applied.index, disk.writer.onWritten = options.Applied.Index, n.completeWrites
	n.detector.SetMembership(n.membership)
	if err := n.rejoiner.publishKnownMembership(n.disk.metadata.KnownMembership); err != nil {
		return nil, err
	}
	if err := n.disk.alignLogWithStore(); err != nil {
		return nil, err
	}
	n.state = State{Role: cluster.RoleRecovering, Term: ledger.Term(n.disk.hardState.GetTerm())}
	if result == rejoin.DiskIsCurrent {
		if err := n.disk.persistWriterID(); err != nil {
			return nil, err
		}
		return n, n.startRaft()
	}
	peerIDs := slices.DeleteFunc(n.membership.GetVoterIDs(), func(id ledger.NodeID) bool { return id == options.NodeID })
	n.rejoiner.recoveryQuery = rejoin.NewRecoveryQuery(options.NodeID, peerIDs, &n.disk.metadata, options.Random)
	return n, nil
}

func (n *Node) startRaft() (err error) {
	if err := n.disk.recordIncarnation(); err != nil {
		return err
	}
	storage := &raftStorage{
		Log:          n.options.Log,
		hardState:    n.disk.hardState,
		getConfState: n.getConfState,
		appliedIndex: &n.applied.index,
		backlog:      backlogReader{log: n.options.Log, scheduler: n.options.Scheduler},
	}
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        uint64(n.options.NodeID),
		HeartbeatTick:             1,
		ElectionTick:              checkQuorumHeartbeats,
		Storage:                   storage,
		Applied:                   uint64(n.applied.index),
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
		// an empty entry. ProposeConfigurationChange states the rule that holds instead.
		DisableConfChangeValidation: true,
		Logger:                      &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		return fmt.Errorf("start Raft: %w", err)
	}
	n.election.startTimer()
	n.refreshState()
	return n.options.OnJoined()
}

// GetState returns the state as of the last call that could change it.
func (n *Node) GetState() State {
	return n.state
}

// GetRejoiner returns the part that handles rejoin messages and the operator's overrides.
func (n *Node) GetRejoiner() *Rejoiner {
	return &n.rejoiner
}

// GetLastPosition returns the end of the log as of the last DrainReady or Propose.
func (n *Node) GetLastPosition() cluster.LogPosition {
	return n.disk.lastPosition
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
	switch {
	case status.RaftState == raft.StateLeader:
		n.state.Role = cluster.RoleLeader
	case status.RaftState != raft.StateFollower:
		n.state.Role = cluster.RoleCandidate
	case n.disk.isBelowMinVotePosition(), n.disk.writer.syncedPosition.Compare(n.disk.metadata.MinVoteLogPosition) < 0:
		// An operator may take the next disk once this one has caught up, so that must be durable.
		n.state.Role = cluster.RoleRecovering
	case !n.membership.IsVoter(n.options.NodeID):
		n.state.Role = cluster.RoleLearner
	}
	n.detector.SetLeader(n.state.Term, n.state.LeaderID)
	n.planner.SetLeader(n.state.LeaderID, n.now)
	n.reviewPlacement()
	if isLeader, wasLeader := n.state.Role == cluster.RoleLeader, previous.Role == cluster.RoleLeader; isLeader && !wasLeader {
		n.leadership = newLeadership(n)
		n.options.Clock.RequestRound()
	} else if wasLeader && !isLeader {
		// The queued entries are released. The round that has ended the leadership may still use the Sender.
		n.leadership.sender = n.newSender()
		if n.leadership.succession.saturation.WasRecentlySaturated() {
			n.excludeSlowLeader(detector.SaturatedLinks)
		}
		n.election.deferCampaign()
	}
}

// stepRaft ignores Raft's errors: they reject a message, which equals its loss.
func (n *Node) stepRaft(message *raftpb.Message) {
	_ = n.raft.Step(message)
	n.refreshState()
}

// Propose appends a copy of payload to the log and returns its index. It fails unless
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
	n.leadership.sender.RecordProposal(payloadBytes)
	// Sending now lets followers work on this batch while the next is evaluated.
	n.DrainReady()
	n.leadership.recordProposal(payloadBytes)
	return n.disk.lastPosition.Index, nil
}

// ConfirmApplied reports that the oldest outstanding call of Apply has completed.
func (n *Node) ConfirmApplied() {
	_ = n.raft.Step(n.applied.confirmOldest())
}

// CountLaggingEntries returns the number of known, unapplied entries if this node
// applies them too late to be of use to clients, and otherwise 0.
func (n *Node) CountLaggingEntries() cluster.LogIndex {
	return n.applied.countLaggingEntries(n.disk.lastPosition.Index, n.now)
}

// SetTime starts a round of the loop, which was due delay before now.
func (n *Node) SetTime(now time.Time, wallTime ledger.Timestamp, delay time.Duration) {
	n.now = now
	n.options.Clock.SetLocalTime(now, wallTime)
	n.detector.StartRound(now, delay)
}

// CheckTimers acts on the timers that are due and returns when the next one is.
func (n *Node) CheckTimers() time.Time {
	n.rejoiner.announceKnownMembership()
	if n.state.LeaderID != 0 {
		n.applied.advanceTarget(n.disk.lastPosition.Index, n.now, n.detector.GetCommitLatency())
	}
	switch {
	case n.raft == nil:
		return n.rejoiner.advanceRecoveryQuery()
	case n.state.Role == cluster.RoleLeader:
		return n.leadership.checkTimers()
	default:
		return n.election.checkTimers()
	}
}
