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

// getReport describes this node as of the last DrainReady.
func (n *Node) getReport(nonce uint64) rejoin.Report {
	report := rejoin.Report{Nonce: nonce, Recovering: n.raft == nil && n.GetRejoinState() != cluster.RejoinConfirmed, StartID: n.startID, Term: ledger.Term(n.hardState.GetTerm()), LogEnd: n.lastPosition, Metadata: n.metadata}
	if !n.isBelowMinVotePosition() {
		report.MinVoteLogPosition = n.lastPosition
	}
	return report
}

// HandleProbe registers a recovering peer's incarnation and reports to it.
func (n *Node) HandleProbe(peerID ledger.NodeID, probe rejoin.Probe) error {
	if n.recoveryQuery == nil && probe.RecipientIncarnation > n.metadata.Incarnations[n.options.NodeID] {
		return ErrSuperseded
	}
	if n.writer.pendingCount > maxPendingWrites {
		return nil
	}
	if err := n.learnIncarnations(rejoin.Incarnations{peerID: probe.Incarnation}); err != nil {
		return err
	}
	n.DrainReady()
	report := n.getReport(probe.Nonce)
	write := &logWrite{messages: []outboundMessage{{peerID: peerID, streamType: cluster.ControlStream, payload: report.Encode()}}}
	if n.recoveryQuery != nil && probe.Incarnation != 0 {
		// The recovery query may have merged this incarnation without storing it.
		write.update.Metadata = n.metadata.Encode()
	}
	n.submitWrite(write)
	return nil
}

// HandleReport passes a peer's report to the recovery query or the log position query.
func (n *Node) HandleReport(peerID ledger.NodeID, report rejoin.Report) {
	n.LearnKnownMembership(report.KnownMembership)
	if n.recoveryQuery != nil {
		n.recoveryQuery.AddReport(peerID, report)
	}
	if n.logPositionQuery != nil && n.logPositionQuery.AddReport(peerID, report) {
		n.endLogPositionRound()
	}
}

// ForceRejoin is the operator's override: it completes the recovery query with the
// reports that arrive soon, and drops a minimum vote position that the log has not reached.
// Committed writes may be lost.
func (n *Node) ForceRejoin() {
	if n.LacksRestoredData() {
		n.options.Logger.Error("refused to force a rejoin without the restored data")
		return
	}
	n.options.Logger.Warn("rejoin forced by the operator")
	if n.raft == nil {
		n.forceRejoin = true
	} else if n.isBelowMinVotePosition() {
		n.lowerMinVotePosition(n.lastPosition)
	}
}

// LacksRestoredData reports whether a forced rejoin would let an empty log lead a restored ledger.
func (n *Node) LacksRestoredData() bool {
	position := n.lastPosition
	if n.recoveryQuery != nil {
		_, position = n.recoveryQuery.GetResult(n.getReport(0))
	}
	return n.options.IsRestored && position == cluster.GenesisPosition
}

func (n *Node) advanceRecoveryQuery() time.Time {
	if n.recoveryQuery == nil {
		return n.now.Add(probeInterval)
	}
	previousProbe, _ := n.recoveryQuery.GetProbe()
	probeIsDue := !n.now.Before(n.nextProbeAt)
	if own := n.getReport(0); n.isAdded() && n.recoveryQuery.Advance(own, n.forceRejoin && probeIsDue) {
		n.metadata.MinVoteCoversLoss = own.IsKnownIncomplete()
		n.completeRecoveryQuery(n.recoveryQuery.GetResult(own))
		return n.now.Add(probeInterval)
	}
	if probe, recipients := n.recoveryQuery.GetProbe(); probeIsDue || probe != previousProbe {
		n.nextProbeAt = n.now.Add(probeInterval)
		n.sendProbes(probe, recipients)
	}
	return n.nextProbeAt
}

func (n *Node) sendProbes(probe rejoin.Probe, recipients []ledger.NodeID) {
	for _, peerID := range recipients {
		probe.RecipientIncarnation = n.metadata.Incarnations[peerID]
		n.options.Network.Send(peerID, cluster.ControlStream, probe.Encode())
	}
}

// completeRecoveryQuery stores the recovery query's result, and starts Raft once that is durable.
func (n *Node) completeRecoveryQuery(term ledger.Term, minVotePosition cluster.LogPosition) {
	n.recoveryQuery, n.incarnationEncoding = nil, nil
	incarnation := n.metadata.Incarnations[n.options.NodeID]
	n.metadata.Disk, n.metadata.Certified, n.metadata.MinVoteLogPosition = rejoin.DiskIntact, incarnation, minVotePosition
	n.metadata.WriterID = rejoin.WriterID(n.startID)
	// A vote for itself, without a campaign, is a vote that nobody can count.
	n.hardState = &raftpb.HardState{Term: new(uint64(term)), Vote: new(uint64(n.options.NodeID)), Commit: n.hardState.Commit}
	n.options.Logger.Info("rejoined", "incarnation", incarnation, "term", term, "floor", minVotePosition.String())
	n.submitWrite(&logWrite{
		update:    wal.Update{HardState: n.hardState, Metadata: n.metadata.Encode()},
		certifies: n.metadata.WriterID,
		onDurable: n.startRaft,
	})
}
