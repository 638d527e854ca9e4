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
	// placeholderVoterID is a voter that never answers; see discountPromises.
	placeholderVoterID = math.MaxInt64
	// maxPendingWrites stops a stalled disk from accumulating reports.
	maxPendingWrites = 4096
)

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
	write := &logWrite{messages: []outboundMessage{{peerID: peerID, streamType: cluster.ControlStream, payload: report.Encode()}}}
	if n.poll != nil && probe.Incarnation != 0 {
		// The poll may have merged this incarnation without storing it.
		write.update.Metadata = n.metadata.Encode()
	}
	n.submitWrite(write)
	return nil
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
		n.options.Network.Send(peerID, cluster.ControlStream, probe.Encode())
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
