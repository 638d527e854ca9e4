package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/ledger"
)

// While the pacing interval is not 0, a leader sends fewer messages. A commit notice waits for the next entry,
// which replaces it, and entries replace heartbeats. To Raft, both are a delay or a loss in the network.

// maxHeartbeatOmission keeps the clock readings of release 0.2.0 recent, which only heartbeats carry.
const maxHeartbeatOmission = 500 * time.Millisecond

// pacedFollower holds the last messages to one follower.
type pacedFollower struct {
	id                            ledger.NodeID
	appendSentAt, heartbeatSentAt time.Time
	heartbeatFlags                detector.Flags
	// sentPeakBytesPerSecond is the last hints.peakBytesPerSecond that was not 0.
	sentPeakBytesPerSecond uint64
	// notice is nil unless a commit notice is deferred until noticeDueAt.
	notice      *raftpb.Message
	noticeDueAt time.Time
	// The follower was sent notifiedIndex as the commit index, and its clients know of answeredIndex.
	notifiedIndex, answeredIndex uint64
	// offeredIndex is that of the last CommitOffer, which replaces the notices through it.
	offeredIndex uint64
	// firstSentIndex is that of the first entry in the last append with entries.
	firstSentIndex uint64
}

func (l *leadership) getPacedFollower(id ledger.NodeID) *pacedFollower {
	for _, follower := range l.pacedFollowers {
		if follower.id == id {
			return follower
		}
	}
	l.pacedFollowers = append(l.pacedFollowers, &pacedFollower{id: id})
	return l.pacedFollowers[len(l.pacedFollowers)-1]
}

// takePeakThroughput returns hints.peakBytesPerSecond for a heartbeat. The value changes once per sample, so most heartbeats omit it.
func (l *leadership) takePeakThroughput(followerID ledger.NodeID) uint64 {
	follower, peak := l.getPacedFollower(followerID), l.succession.saturation.GetProvenThroughput()+1
	if peak == follower.sentPeakBytesPerSecond {
		return 0
	}
	follower.sentPeakBytesPerSecond = peak
	return peak
}

// withholdMessage reports whether it has dropped or deferred message.
func (n *Node) withholdMessage(message *raftpb.Message) bool {
	if n.state.Role != cluster.RoleLeader {
		return false
	}
	follower, pacingInterval := n.leadership.getPacedFollower(ledger.NodeID(message.GetTo())), n.detector.GetPacingInterval()
	switch message.GetType() {
	case raftpb.MsgApp:
		isNotice := len(message.Entries) == 0 && message.GetCommit() > follower.notifiedIndex
		if isNotice && message.GetCommit() <= follower.offeredIndex {
			follower.notice, follower.notifiedIndex = nil, message.GetCommit()
			return true
		}
		if pacingInterval > 0 && isNotice && follower.answeredIndex <= follower.notifiedIndex {
			if follower.notice == nil {
				follower.noticeDueAt = n.now.Add(pacingInterval)
			}
			follower.notice = message
			return true
		}
		n.omitRepeatedEntries(follower, message)
		follower.notice, follower.notifiedIndex = nil, message.GetCommit()
	case raftpb.MsgHeartbeat:
		// A slow link gets few, and a heartbeat that announces a change is never dropped.
		if flags := n.detector.GetReport().Flags; flags != follower.heartbeatFlags {
			follower.heartbeatFlags = flags
		} else if len(message.Context) == 0 && !n.state.Transferring && n.now.Sub(follower.heartbeatSentAt) < n.detector.GetMinHeartbeatSpacing(follower.id) {
			return true
		}
		recentAt := n.now.Add(-n.detector.GetHeartbeatInterval())
		// A heartbeat with a context confirms a read.
		if pacingInterval > 0 && len(message.Context) == 0 && !n.state.Transferring && n.now.Sub(follower.heartbeatSentAt) < maxHeartbeatOmission &&
			follower.appendSentAt.After(recentAt) && n.leadership.followers[follower.id].at.After(recentAt) && !n.leadership.sender.IsPaced(follower.id) {
			return true
		}
		follower.heartbeatSentAt = n.now
	default:
		// A read index or a transfer may depend on the notice.
		n.sendDeferredNotice(follower)
	}
	return false
}

// omitRepeatedEntries empties a repeated probe. Raft repeats one with the whole backlog after each response to a heartbeat, and
// the copies would fill a slow link. If the first copy is lost, the response to an empty one ends the probing, and Raft sends the entries.
func (n *Node) omitRepeatedEntries(follower *pacedFollower, message *raftpb.Message) {
	if len(message.Entries) == 0 {
		return
	}
	if firstIndex := message.Entries[0].GetIndex(); firstIndex != follower.firstSentIndex {
		follower.firstSentIndex = firstIndex
		return
	}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == message.GetTo() && progress.State == tracker.StateProbe {
			message.Entries = nil
		}
	})
}

func (n *Node) sendDeferredNotice(follower *pacedFollower) {
	if notice := follower.notice; notice != nil {
		follower.notice, follower.notifiedIndex = nil, notice.GetCommit()
		n.routeMessage(notice)
		n.flushAppends()
	}
}

// RecordAnswers notes that the leader answers the writes or reads of a follower. Reads may wait for those commits, so its commit notice is not deferred.
func (n *Node) RecordAnswers(followerID ledger.NodeID) {
	n.leadership.getPacedFollower(followerID).answeredIndex = uint64(n.state.CommitIndex)
}

// SendDueNotices follows the last DrainReady of a round. It returns when the next commit notice is due, or the zero time.
func (n *Node) SendDueNotices() (dueAt time.Time) {
	for _, follower := range n.leadership.pacedFollowers {
		if follower.notice == nil {
			continue
		}
		if follower.answeredIndex > follower.notifiedIndex || !n.now.Before(follower.noticeDueAt) {
			n.sendDeferredNotice(follower)
		} else {
			dueAt = detector.SelectEarlier(dueAt, follower.noticeDueAt)
		}
	}
	return dueAt
}
