package consensus

import (
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/cluster"
	"hubbard.example/ledgerkv/internal/rejoin"
	"hubbard.example/ledgerkv/internal/transport"
	"hubbard.example/ledgerkv/internal/wal"
	"hubbard.example/ledgerkv/ledger"
)

const (
	probeInterval = 50 * time.Millisecond
	// placeholderVoterID is a voter that never answers; see discountPromises.
	placeholderVoterID = math.MaxInt64
	// maxPendingWrites stops a stalled disk from accumulating reports.
	maxPendingWrites = 4096
)

// inspectDisk loads the metadata and decides whether the disk is current.
func (n *Node) inspectDisk() (verdict rejoin.Verdict, err error) {
	recovery := n.options.Recovery
	if n.metadata, err = rejoin.DecodeMetadata(recovery.Metadata); err != nil {
		return rejoin.NoProof, err
	}
	verdict, err = n.options.Witness.CheckDisk(n.metadata.WriterID, recovery.Sequence)
	if err != nil {
		return rejoin.NoProof, err
	}
	if verdict == rejoin.DiskIsCurrent && recovery.Damage == nil && n.metadata.Disk == rejoin.DiskIntact {
		return verdict, nil
	}
	if recovery.Damage != nil || verdict == rejoin.DiskIsOutdated || (n.metadata.Disk == rejoin.DiskNew && n.options.HasJoined) {
		n.options.Logger.Warn("disk is empty, outdated or damaged; rejoining through peers", "wal_damage", recovery.Damage)
		n.metadata.Disk = rejoin.DiskLost
	}
	// Revoke first: later writes raise the WAL sequence, which would make an
	// outdated disk look current.
	if err := n.options.Witness.Revoke(); err != nil {
		return rejoin.NoProof, err
	}
	if n.metadata.Disk == rejoin.DiskLost {
		if _, err := n.options.Log.Append([]wal.Update{{Metadata: n.metadata.Encode()}}); err != nil {
			return rejoin.NoProof, fmt.Errorf("record the loss of disk contents: %w", err)
		}
	}
	return rejoin.NoProof, nil
}

// claimDisk stores this start's WriterID on a current disk, which makes every
// other copy of it outdated. The witness then also covers a write that preceded
// a crash, whose promises Raft repeats without a new sync.
func (n *Node) claimDisk() error {
	writerID := rejoin.WriterID(n.startID)
	if err := n.options.Witness.RecordClaim(n.metadata.WriterID, writerID, n.options.Recovery.Sequence); err != nil {
		return err
	}
	n.metadata.WriterID = writerID
	return n.writer.syncUpdates([]*logWrite{{update: wal.Update{Metadata: n.metadata.Encode()}, certifies: writerID}})
}

// alignLogWithStore makes the WAL continue from the committed store.
func (n *Node) alignLogWithStore() error {
	log, applied, stored := n.options.Log, n.options.Applied, n.options.Recovery.HardState
	firstIndex, _ := log.FirstIndex()
	if start := cluster.LogIndex(firstIndex - 1); applied.Index < start {
		return &BehindError{RequiredIndex: start}
	}
	commitIndex := stored.GetCommit()
	if term, err := log.Term(uint64(applied.Index)); err != nil || ledger.Term(term) != applied.Term {
		// The store came from a peer, or outlived the WAL. Entries that
		// conflict with its committed position can never commit.
		if n.options.Recovery.Sequence, err = log.Reset(applied); err != nil {
			return fmt.Errorf("restart the write-ahead log at %v: %w", applied, err)
		}
	}
	lastIndex, _ := log.LastIndex()
	lastTerm, err := log.Term(lastIndex)
	if err != nil {
		return fmt.Errorf("read the term of log index %d: %w", lastIndex, err)
	}
	n.lastPosition = cluster.LogPosition{Term: ledger.Term(lastTerm), Index: cluster.LogIndex(lastIndex)}
	n.hardState = &raftpb.HardState{Term: stored.Term, Vote: stored.Vote, Commit: new(max(min(commitIndex, lastIndex), uint64(applied.Index)))}
	if stored.GetTerm() < lastTerm {
		n.hardState.Term, n.hardState.Vote = &lastTerm, new(uint64(n.options.NodeID))
	}
	return nil
}

func (n *Node) isBelowFloor() bool {
	return n.lastPosition.Compare(n.metadata.Floor) < 0
}

// getReport describes this node as of the last Flush.
func (n *Node) getReport(nonce uint64) rejoin.Report {
	report := rejoin.Report{Nonce: nonce, Polling: n.raft == nil, StartID: n.startID, Term: ledger.Term(n.hardState.GetTerm()), LogEnd: n.lastPosition, Metadata: n.metadata}
	if !n.isBelowFloor() {
		report.Floor = n.lastPosition
	}
	return report
}

// HandleProbe registers a polling peer's incarnation and reports to it.
func (n *Node) HandleProbe(peerID ledger.NodeID, probe rejoin.Probe) error {
	if n.poll == nil && probe.RecipientIncarnation > n.metadata.Incarnations[n.options.NodeID] {
		return ErrSuperseded
	}
	if n.writer.pendingCount > maxPendingWrites {
		return nil
	}
	if err := n.learnIncarnations(rejoin.Incarnations{peerID: probe.Incarnation}); err != nil {
		return err
	}
	n.Flush()
	report := n.getReport(probe.Nonce)
	write := &logWrite{messages: []outboundMessage{{peerID: peerID, lane: transport.ControlLane, payload: report.Encode()}}}
	if n.poll != nil && probe.Incarnation != 0 {
		// The poll may have merged this incarnation without storing it.
		write.update.Metadata = n.metadata.Encode()
	}
	n.submitWrite(write)
	return nil
}

// learnIncarnations merges and stores incarnations, and stops counting what the
// earlier incarnations promised.
func (n *Node) learnIncarnations(incarnations rejoin.Incarnations) error {
	if !n.metadata.Incarnations.IsRaisedBy(incarnations) {
		return nil
	}
	// What Raft has produced so far is addressed to the earlier incarnations.
	n.Flush()
	raised := n.metadata.Incarnations.Merge(incarnations)
	n.incarnationEncoding = nil
	if slices.Contains(raised, n.options.NodeID) {
		return ErrSuperseded
	}
	n.submitWrite(&logWrite{update: wal.Update{Metadata: n.metadata.Encode()}})
	n.election.heldVoteRequests = nil
	for _, peerID := range raised {
		n.discountPromises(peerID)
	}
	return nil
}

// discountPromises forgets a peer's acknowledgements and votes.
func (n *Node) discountPromises(peerID ledger.NodeID) {
	switch n.state.Role {
	case cluster.RoleCandidate:
		// A new campaign starts with an empty tally.
		_ = n.raft.Campaign()
	case cluster.RoleLeader:
		peer, isMember := n.membership.GetNode(peerID)
		if !isMember {
			return
		}
		// Raft resets a follower's progress only when it leaves and rejoins the
		// configuration. These changes are local and never logged, and the
		// placeholder keeps the majority from shrinking in between.
		n.changeMember(raftpb.ConfChangeAddNode, placeholderVoterID)
		n.changeMember(raftpb.ConfChangeRemoveNode, uint64(peerID))
		n.changeMember(getAddition(peer), uint64(peerID))
		n.changeMember(raftpb.ConfChangeRemoveNode, placeholderVoterID)
	default:
		return
	}
	n.refreshState()
}

// HandleReport passes a peer's report to the poll or the floor review.
func (n *Node) HandleReport(peerID ledger.NodeID, report rejoin.Report) {
	n.LearnRoster(report.Roster)
	if n.poll != nil {
		n.poll.AddReport(peerID, report)
	}
	if n.floorReview != nil && n.floorReview.AddReport(peerID, report) {
		n.endReviewRound()
	}
}

func (n *Node) endReviewRound() {
	// A handover among the entries that this appends ends the review.
	if n.Flush(); n.floorReview == nil {
		return
	}
	floor, complete := n.floorReview.EndRound(n.getReport(0))
	if !complete {
		n.sendProbes(n.floorReview.GetProbe())
		return
	}
	n.floorReview = nil
	if floor.Compare(n.metadata.Floor) < 0 {
		n.options.Logger.Warn("lowering a floor that no disk holds", "floor", n.metadata.Floor.String(), "highest_log_end", floor.String())
		n.lowerFloor(floor)
	}
}

// reviewFloor replaces a campaign on a node below its floor.
func (n *Node) reviewFloor() {
	if n.floorReview == nil {
		voterIDs := n.membership.GetVoterIDs()
		if sets := n.metadata.Roster.GetVoterSets(); len(sets) > 0 {
			voterIDs = sets[0]
		}
		n.floorReview = rejoin.NewVoterReview(n.options.NodeID, voterIDs, n.metadata.Certified, n.options.Random)
	}
	if probe, recipients := n.floorReview.GetProbe(); len(recipients) > 0 {
		n.sendProbes(probe, recipients)
	} else {
		n.endReviewRound()
	}
}

func (n *Node) lowerFloor(floor cluster.LogPosition) {
	n.metadata.Floor = floor
	n.submitWrite(&logWrite{update: wal.Update{Metadata: n.metadata.Encode()}})
	n.refreshState()
}

// ForceRejoin is the operator's override: it completes the poll with the
// reports that arrive soon, and drops a floor that the log has not reached.
// Committed writes may be lost.
func (n *Node) ForceRejoin() {
	n.options.Logger.Warn("rejoin forced by the operator")
	if n.raft == nil {
		n.forceRejoin = true
	} else if n.isBelowFloor() {
		n.lowerFloor(n.lastPosition)
	}
}

func (n *Node) advancePoll() time.Time {
	if n.poll == nil {
		return n.now.Add(probeInterval)
	}
	previousProbe, _ := n.poll.GetProbe()
	probeIsDue := !n.now.Before(n.nextProbeAt)
	if own := n.getReport(0); n.isAdded() && n.poll.Advance(own, n.forceRejoin && probeIsDue) {
		n.metadata.FloorCoversLoss = own.IsKnownIncomplete()
		n.completePoll(n.poll.GetResult(own))
		return n.now.Add(probeInterval)
	}
	if probe, recipients := n.poll.GetProbe(); probeIsDue || probe != previousProbe {
		n.nextProbeAt = n.now.Add(probeInterval)
		n.sendProbes(probe, recipients)
	}
	return n.nextProbeAt
}

func (n *Node) sendProbes(probe rejoin.Probe, recipients []ledger.NodeID) {
	for _, peerID := range recipients {
		probe.RecipientIncarnation = n.metadata.Incarnations[peerID]
		n.options.Network.Send(peerID, transport.ControlLane, probe.Encode())
	}
}

// completePoll stores the poll's result, and starts Raft once that is durable.
func (n *Node) completePoll(term ledger.Term, floor cluster.LogPosition) {
	n.poll, n.incarnationEncoding = nil, nil
	incarnation := n.metadata.Incarnations[n.options.NodeID]
	n.metadata.Disk, n.metadata.Certified, n.metadata.Floor = rejoin.DiskIntact, incarnation, floor
	n.metadata.WriterID = rejoin.WriterID(n.startID)
	// A vote for itself, without a campaign, is a vote that nobody can count.
	n.hardState = &raftpb.HardState{Term: new(uint64(term)), Vote: new(uint64(n.options.NodeID)), Commit: n.hardState.Commit}
	n.options.Logger.Info("rejoined", "incarnation", incarnation, "term", term, "floor", floor.String())
	n.submitWrite(&logWrite{
		update:    wal.Update{HardState: n.hardState, Metadata: n.metadata.Encode()},
		certifies: n.metadata.WriterID,
		onDurable: n.startRaft,
	})
}
