package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// clockField is the Protocol Buffers field, unknown to Raft, that holds a clock reading.
// A peer of cluster version 1 ignores it, and sends none.
const clockField protowire.Number = 1000

// carriesClockReading is true of votes, so a new leader knows a majority's clocks
// without another round trip, and of the messages that keep those readings recent.
func carriesClockReading(message *raftpb.Message) bool {
	messageType := message.GetType()
	return messageType == raftpb.MsgVoteResp || messageType == raftpb.MsgHeartbeat || messageType == raftpb.MsgHeartbeatResp
}

func appendClockReading(encodedMessage []byte, reading ledger.Timestamp) []byte {
	if reading == 0 {
		return encodedMessage
	}
	return protowire.AppendVarint(protowire.AppendTag(encodedMessage, clockField, protowire.VarintType), uint64(reading))
}

// findClockReading returns 0 if message has none.
func findClockReading(message *raftpb.Message) ledger.Timestamp {
	if !carriesClockReading(message) {
		return 0
	}
	unknownFields := message.ProtoReflect().GetUnknown()
	number, wireType, tagBytes := protowire.ConsumeTag(unknownFields)
	if number != clockField || wireType != protowire.VarintType {
		return 0
	}
	reading, _ := protowire.ConsumeVarint(unknownFields[tagBytes:]) // proto.Unmarshal has checked the field.
	return ledger.Timestamp(reading)
}

// getClockReading returns what message carries: the majority's time from a leader, otherwise the local time.
func (n *Node) getClockReading(message *raftpb.Message) ledger.Timestamp {
	switch {
	case !carriesClockReading(message):
		return 0
	case message.GetType() == raftpb.MsgHeartbeat:
		majorityTime, _ := n.clock.GetMajorityTime(n.membership)
		return majorityTime
	}
	return n.clock.GetLocalTime()
}

// recordClockReading takes a message of the current term.
func (n *Node) recordClockReading(peerID ledger.NodeID, envelope *Envelope) {
	switch {
	case envelope.clockReading != 0:
		n.clock.AddReading(peerID, envelope.clockReading)
	case carriesClockReading(envelope.message) && envelope.message.GetType() != raftpb.MsgHeartbeat:
		// A follower of cluster version 1 accepts any time from its leader.
		n.clock.AddReading(peerID, n.clock.GetLocalTime())
	}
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
