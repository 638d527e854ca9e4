package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/ledger"
)

// clockExchange carries the readings of a Clock in Raft's messages.
type clockExchange struct{ *ledgerclock.Clock }

// carriesClockReading is true of votes, so a new leader knows a majority's clocks
// without another round trip, and of the messages that keep those readings recent.
func carriesClockReading(message *raftpb.Message) bool {
	messageType := message.GetType()
	return messageType == raftpb.MsgVoteResp || messageType == raftpb.MsgHeartbeat || messageType == raftpb.MsgHeartbeatResp
}

// getReading returns what message carries: the majority's time from a leader, otherwise the local time.
func (c clockExchange) getReading(message *raftpb.Message, membership *ledger.Membership) ledger.Timestamp {
	switch {
	case !carriesClockReading(message):
		return 0
	case message.GetType() == raftpb.MsgHeartbeat:
		majorityTime, _ := c.GetMajorityTime(membership)
		return majorityTime
	}
	return c.GetLocalTime()
}

// recordReading takes a message of the current term.
func (c clockExchange) recordReading(peerID ledger.NodeID, envelope *Envelope) {
	switch {
	case envelope.clockReading != 0 && envelope.message.GetType() == raftpb.MsgHeartbeat:
		c.AddLeaderReading(peerID, envelope.clockReading)
	case envelope.clockReading != 0:
		c.AddReading(peerID, envelope.clockReading)
	case carriesClockReading(envelope.message) && envelope.message.GetType() != raftpb.MsgHeartbeat:
		c.AddBoundedReading(peerID)
	}
}

// SetRecordTime is that of ledgerclock.Clock.
func (n *Node) SetRecordTime(recordTime ledger.Timestamp) {
	n.clock.SetRecordTime(recordTime)
}

// SetClockBounds is that of ledgerclock.Clock, for a peer of release 0.1.0.
func (n *Node) SetClockBounds(peerID ledger.NodeID, bounds ledgerclock.Bounds) {
	n.clock.SetBounds(peerID, bounds)
}

// GetMajorityTime returns the time of the voters' majority, which a follower knows from its leader.
func (n *Node) GetMajorityTime() (_ ledger.Timestamp, isKnown bool) {
	if n.state.Role == cluster.RoleLeader {
		return n.clock.GetMajorityTime(n.membership)
	}
	return n.clock.GetPeerTime(n.state.LeaderID)
}

// CompareClocks returns how far the local clock and ledgerTime are ahead of the majority's time; zero if that is unknown.
func (n *Node) CompareClocks(ledgerTime ledger.Timestamp) (clockOffset, ledgerTimeLead time.Duration) {
	majorityTime, isKnown := n.GetMajorityTime()
	if !isKnown {
		return 0, 0
	}
	return n.clock.GetLocalTime().Subtract(majorityTime), max(ledgerTime.Subtract(majorityTime), 0)
}
