package consensus

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

const (
	probeInterval = 50 * time.Millisecond
	// placeholderVoterID is a voter that never answers; see resetPeerVotesAndProgress.
	placeholderVoterID = math.MaxInt64
	// maxPendingWrites stops a stalled disk from accumulating reports.
	maxPendingWrites = 4096
)

// Rejoiner applies the rules of package rejoin: it decides when a node without a current
// disk may vote again, and answers the queries of such peers.
type Rejoiner struct {
	node *Node
	disk *diskState
	// Exactly one of Node.raft and recoveryQuery is set, except while the query's result is being synced.
	recoveryQuery *rejoin.RecoveryQuery
	// logPositionQuery starts when a node below its minimum vote position finds no leader.
	logPositionQuery *rejoin.LogPositionQuery
	logCopy          logCopyProgress

	nextProbeAt           time.Time
	nextKnownMembershipAt time.Time
	// loggedKnownMembership is the newest in the entries that this Node has written.
	loggedKnownMembership rejoin.KnownMembership
	forceRejoin           bool
}

func (r *Rejoiner) getReport(nonce uint64) rejoin.Report {
	return r.disk.getReport(nonce, r.node.raft == nil && r.GetRejoinState() != cluster.RejoinConfirmed)
}

// HandleProbe registers a recovering peer's incarnation and reports to it.
func (r *Rejoiner) HandleProbe(peerID ledger.NodeID, probe rejoin.Probe) error {
	n := r.node
	if r.recoveryQuery == nil && probe.RecipientIncarnation > r.disk.metadata.Incarnations[n.options.NodeID] {
		return ErrSuperseded
	}
	if r.disk.writer.pendingCount > maxPendingWrites {
		return nil
	}
	if err := r.learnIncarnations(rejoin.Incarnations{peerID: probe.Incarnation}); err != nil {
		return err
	}
	n.DrainReady()
	report := r.getReport(probe.Nonce)
	write := &logWrite{messages: []outboundMessage{{peerID: peerID, streamType: cluster.ControlStream, payload: report.Encode()}}}
	if r.recoveryQuery != nil && probe.Incarnation != 0 {
		// The recovery query may have merged this incarnation without storing it.
		write.update.Metadata = r.disk.metadata.Encode()
	}
	n.submitWrite(write)
	return nil
}

// HandleReport passes a peer's report to the recovery query or the log position query.
func (r *Rejoiner) HandleReport(peerID ledger.NodeID, report rejoin.Report) {
	r.LearnKnownMembership(report.KnownMembership)
	if r.recoveryQuery != nil {
		r.recoveryQuery.AddReport(peerID, report)
	}
	if r.logPositionQuery != nil && r.logPositionQuery.AddReport(peerID, report) {
		r.endLogPositionRound()
	}
}

// ForceRejoin is the operator's override: it completes the recovery query with the
// reports that arrive soon, and drops a minimum vote position that the log has not reached.
// Committed writes may be lost.
func (r *Rejoiner) ForceRejoin() {
	n := r.node
	if r.LacksRestoredData() {
		n.options.Logger.Error("refused to force a rejoin without the restored data")
		return
	}
	n.options.Logger.Warn("rejoin forced by the operator")
	if n.raft == nil {
		r.forceRejoin = true
	} else if r.disk.isBelowMinVotePosition() {
		r.lowerMinVotePosition(r.disk.lastPosition)
	}
}

// LacksRestoredData reports whether a forced rejoin would let an empty log lead a restored ledger.
func (r *Rejoiner) LacksRestoredData() bool {
	position := r.disk.lastPosition
	if r.recoveryQuery != nil {
		_, position = r.recoveryQuery.GetResult(r.getReport(0))
	}
	return r.node.options.IsRestored && position == cluster.GenesisPosition
}

func (r *Rejoiner) advanceRecoveryQuery() time.Time {
	n := r.node
	if r.recoveryQuery == nil {
		return n.now.Add(probeInterval)
	}
	previousProbe, _ := r.recoveryQuery.GetProbe()
	probeIsDue := !n.now.Before(r.nextProbeAt)
	if own := r.getReport(0); r.isAdded() && r.recoveryQuery.Advance(own, r.forceRejoin && probeIsDue) {
		r.disk.metadata.MinVoteCoversLoss = own.IsKnownIncomplete()
		r.completeRecoveryQuery(r.recoveryQuery.GetResult(own))
		return n.now.Add(probeInterval)
	}
	if probe, recipients := r.recoveryQuery.GetProbe(); probeIsDue || probe != previousProbe {
		r.nextProbeAt = n.now.Add(probeInterval)
		r.sendProbes(probe, recipients)
	}
	return r.nextProbeAt
}

func (r *Rejoiner) sendProbes(probe rejoin.Probe, recipients []ledger.NodeID) {
	for _, peerID := range recipients {
		probe.RecipientIncarnation = r.disk.metadata.Incarnations[peerID]
		r.node.options.Network.Send(peerID, cluster.ControlStream, probe.Encode())
	}
}

// completeRecoveryQuery stores the recovery query's result, and starts Raft once that is durable.
func (r *Rejoiner) completeRecoveryQuery(term ledger.Term, minVotePosition cluster.LogPosition) {
	n := r.node
	r.recoveryQuery, r.disk.incarnationEncoding = nil, nil
	incarnation, isWaivable := r.disk.metadata.Incarnations[n.options.NodeID], r.disk.isMinVoteWaivable()
	r.disk.metadata.Disk, r.disk.metadata.Certified, r.disk.metadata.MinVoteLogPosition = rejoin.DiskIntact, incarnation, minVotePosition
	r.disk.metadata.WriterID = rejoin.NewWriterID(r.disk.startID, isWaivable && r.disk.isBelowMinVotePosition())
	// A vote for itself, without a campaign, is a vote that nobody can count.
	r.disk.hardState = &raftpb.HardState{Term: new(uint64(term)), Vote: new(uint64(n.options.NodeID)), Commit: r.disk.hardState.Commit}
	n.options.Logger.Info("rejoined", "incarnation", incarnation, "term", term, "min_vote_position", minVotePosition.String())
	n.submitWrite(&logWrite{
		update:    wal.Update{HardState: r.disk.hardState, Metadata: r.disk.metadata.Encode()},
		certifies: r.disk.metadata.WriterID,
		onDurable: n.startRaft,
	})
}
