package consensus

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/ledger"
)

// clockContextBytes distinguishes the context of a clock request from that of a read, which has 8 bytes.
const clockContextBytes = 4

// getClockReading returns the time that travels with message, or 0. A leader of release 0.2.0 needs the local time in votes and heartbeat responses.
func (n *Node) getClockReading(message *raftpb.Message) ledger.Timestamp {
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		if recordTime, _, isReady := n.options.Clock.GetRecordTime(); isReady {
			return recordTime
		}
	case raftpb.MsgVoteResp, raftpb.MsgHeartbeatResp:
		return n.options.Clock.GetLocalTime()
	default:
	}
	return 0
}

// RequestClockInHeartbeat asks a peer of release 0.2.0 for its clock, which only a leader can.
// That release knows no rounds, but its response to a heartbeat has the heartbeat's context and its clock.
func (n *Node) RequestClockInHeartbeat(peerID ledger.NodeID, number ledgerclock.RoundNumber) {
	if n.state.Role == cluster.RoleLeader {
		n.outbox.sendRaftMessage(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(n.options.NodeID)), To: new(uint64(peerID)), Term: new(uint64(n.state.Term)),
			Context: binary.LittleEndian.AppendUint32(nil, uint32(number)),
		})
	}
}

// takeClockReading passes the time in envelope to the clock. It removes the context of a clock request, which Raft must not see.
func (n *Node) takeClockReading(peerID ledger.NodeID, envelope *Envelope) {
	switch message := envelope.message; {
	case message.GetType() == raftpb.MsgHeartbeatResp && len(message.Context) == clockContextBytes:
		n.options.Clock.AddAnswer(peerID, ledgerclock.RoundNumber(binary.LittleEndian.Uint32(message.Context)), envelope.clockReading)
		message.Context = nil
	case message.GetType() == raftpb.MsgHeartbeat && envelope.clockReading != 0 && ledger.Term(message.GetTerm()) >= n.state.Term:
		n.options.Clock.AddLeaderTime(envelope.clockReading)
	}
}
