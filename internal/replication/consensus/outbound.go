package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/ledger"
)

// acknowledgementRepeatInterval is how long a follower omits an acknowledgement
// equal to its last. Raft answers every commit notice with one.
const acknowledgementRepeatInterval = 5 * time.Millisecond

type acknowledgement struct {
	position cluster.LogPosition
	sentAt   time.Time
}

// outbox distributes Raft's output.
type outbox struct {
	node *Node
	// lastAcknowledgement lets a follower omit repeats.
	lastAcknowledgement acknowledgement
	// heartbeatTime is the hint of the last heartbeat of this node's leader.
	heartbeatTime time.Duration
}

// DrainReady hands Raft's output to the network, the Log stage and the caller's
// Apply. It reports whether there was any.
func (n *Node) DrainReady() (hadOutput bool) {
	for n.raft != nil && n.raft.HasReady() {
		hadOutput = true
		n.outbox.processReady(n.raft.Ready())
	}
	// An acknowledgement or a failed relay can release entries without any output of Raft.
	n.flushAppends()
	return hadOutput
}

func (o *outbox) processReady(ready raft.Ready) {
	n := o.node
	n.applyOffers(&ready)
	write := &logWrite{}
	var snapshotRecipients []uint64
	for index, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			o.addStorageAppend(write, message)
		case raftpb.MsgStorageApply:
			n.applied.pendingReplies = append(n.applied.pendingReplies, message.Responses[0])
			n.options.Apply(message.Entries)
		case raftpb.MsgVote:
			// Raft releases this before the candidate's term is durable. Sent now,
			// it could elect this node twice in one term, across a crash.
			write.messages = o.appendOutbound(write.messages, message)
		case raftpb.MsgSnap:
			snapshotRecipients = append(snapshotRecipients, message.GetTo())
			o.sendRaftMessage(message)
		default:
			if !isSuperseded(message, ready.Messages[index+1:]) && !n.withholdMessage(message) {
				n.routeMessage(message)
			}
		}
	}
	n.flushAppends()
	for _, readState := range ready.ReadStates {
		n.detector.RecordReply()
		n.options.OnReadIndex(readState.RequestCtx, cluster.LogIndex(readState.Index))
	}

	if write.hasUpdate() || (n.disk.writer.pendingCount > 0 && len(write.messages)+len(write.responses) > 0) {
		n.submitWrite(write)
	} else {
		sendMessages(n.options.Network, write.messages)
		for _, response := range write.responses {
			n.stepRaft(response)
		}
	}
	// No snapshot is in transit. Raft goes back to probing the follower, which
	// answers when it has caught up.
	for _, recipient := range snapshotRecipients {
		n.raft.ReportSnapshot(recipient, raft.SnapshotFailure)
	}
}

// isSuperseded reports whether a later message makes this one redundant:
// heartbeats and their responses are cumulative, and so are commit notices.
func isSuperseded(message *raftpb.Message, later []*raftpb.Message) bool {
	isCumulative := message.GetType() == raftpb.MsgHeartbeat || message.GetType() == raftpb.MsgHeartbeatResp ||
		(message.GetType() == raftpb.MsgApp && len(message.Entries) == 0)
	if !isCumulative {
		return false
	}
	for _, other := range later {
		if other.GetType() == message.GetType() && other.GetTo() == message.GetTo() && other.GetTerm() == message.GetTerm() &&
			other.GetIndex() == message.GetIndex() && len(other.Context) >= len(message.Context) {
			return true
		}
	}
	return false
}

func (o *outbox) addStorageAppend(write *logWrite, message *raftpb.Message) {
	n := o.node
	write.update.Entries = message.Entries
	voteChanged := false
	if message.Term != nil {
		voteChanged = message.GetTerm() != n.disk.hardState.GetTerm() || message.GetVote() != n.disk.hardState.GetVote()
		n.disk.hardState = &raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit}
	}
	// The commit index needs no sync of its own; it is written along with other changes.
	if voteChanged || len(message.Entries) > 0 {
		write.update.HardState = n.disk.hardState
	}
	n.rejoiner.addKnownMembershipToWrite(write)
	if len(message.Entries) > 0 {
		n.disk.lastPosition = getEndPosition(message.Entries)
		n.detector.RecordAppend()
		n.relay.recordAppend(message.Entries)
	}
	for _, response := range message.Responses {
		if response.GetTo() == uint64(n.options.NodeID) {
			write.responses = append(write.responses, response)
		} else if o.observeResponse(response) {
			write.messages = o.appendOutbound(write.messages, response)
		}
	}
}

// observeResponse notes a vote or an acknowledgement for a peer, and reports
// whether it is worth sending.
func (o *outbox) observeResponse(response *raftpb.Message) bool {
	n := o.node
	if response.GetReject() {
		return true
	}
	if response.GetType() != raftpb.MsgAppResp {
		// Let the candidate that this node supports finish.
		n.election.deferCampaign()
		return true
	}
	position := cluster.LogPosition{Term: ledger.Term(response.GetTerm()), Index: cluster.LogIndex(response.GetIndex())}
	repeatInterval := acknowledgementRepeatInterval + 2*n.detector.GetPacingInterval()
	if position == o.lastAcknowledgement.position && n.now.Sub(o.lastAcknowledgement.sentAt) < repeatInterval {
		return false
	}
	o.lastAcknowledgement = acknowledgement{position: position, sentAt: n.now}
	return true
}

func (o *outbox) sendEmptyResponse(peerID ledger.NodeID, term ledger.Term) {
	o.sendRaftMessage(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(o.node.options.NodeID)), To: new(uint64(peerID)), Term: new(uint64(term))})
}

func (o *outbox) sendRaftMessage(message *raftpb.Message) {
	o.node.detector.RecordSend(ledger.NodeID(message.GetTo()))
	var buffer [1]outboundMessage
	sendMessages(o.node.options.Network, o.appendOutbound(buffer[:0], message))
}

func (o *outbox) appendOutbound(messages []outboundMessage, message *raftpb.Message) []outboundMessage {
	if message.GetTo() == placeholderVoterID {
		return messages
	}
	streamType := cluster.ControlStream
	// MsgTimeoutNow follows the entries that the successor needs.
	if message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgTimeoutNow {
		streamType = cluster.DataStream
	}
	envelope := o.newEnvelope(message)
	head, tail := envelope.encode()
	return append(messages, outboundMessage{peerID: ledger.NodeID(message.GetTo()), streamType: streamType, payload: head, tail: tail})
}

func (o *outbox) newEnvelope(message *raftpb.Message) Envelope {
	n := o.node
	envelope := Envelope{
		incarnations: n.disk.getIncarnationEncoding(),
		hints: hints{
			appliedIndex:      n.applied.index,
			replicatedIndex:   n.replicatedIndex,
			heartbeatInterval: n.detector.GetHeartbeatInterval(),
			report:            n.detector.GetReportFor(ledger.NodeID(message.GetTo())),
			successorID:       n.leadership.succession.successorID,
		},
		message:            message,
		isLedgerIncomplete: n.isLedgerIncomplete(),
		clockReading:       n.getClockReading(message),
		siteReport:         n.takeSiteReport(message),
	}
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		envelope.hints.heartbeatTime = n.now.Sub(n.leadership.startedAt)
		envelope.hints.peakBytesPerSecond = n.leadership.takePeakThroughput(ledger.NodeID(message.GetTo()))
	case raftpb.MsgHeartbeatResp:
		envelope.hints.receivedIndex, envelope.hints.heartbeatTime = n.disk.lastPosition.Index, o.heartbeatTime
		envelope.hints.requestBytesPerSecond = n.detector.SampleQueuedRequestRate()
	case raftpb.MsgTimeoutNow:
		envelope.hints.isRequestedTransfer = n.leadership.succession.lastTransferReason == reasonRequest
	default:
	}
	// Any message with FlagResigned may start the election, whose order depends on the exclusions.
	if message.GetType() == raftpb.MsgHeartbeat || envelope.siteReport != nil || envelope.hints.report.Flags&detector.FlagResigned != 0 {
		envelope.exclusions = n.exclusions.Encode(n.state.Role == cluster.RoleLeader, n.now)
	}
	return envelope
}
