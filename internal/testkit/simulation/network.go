package simulation

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/testkit/sitenet"
	"hubbard.example/ledgerkv/ledger"
)

// Message is a message between nodes, as a Filter sees it.
type Message struct {
	From, To   ledger.NodeID
	StreamType cluster.StreamType
	// Kind is zero when the network asks whether the link as a whole works.
	Kind cluster.MessageKind
	// Raft is nil unless Kind is cluster.RaftMessage or cluster.RelayedAppendMessage.
	Raft *raftpb.Message

	payload []byte
	// minVersion is the sender's minimum cluster version, which a handshake carries.
	minVersion ledger.ClusterVersion
	// acknowledge is called when all but missingBytes of the message have arrived.
	acknowledge func(missingBytes int)
}

func (m *Message) String() string {
	if m.Raft == nil {
		return fmt.Sprintf("%d->%d kind=%d bytes=%d", m.From, m.To, m.Kind, len(m.payload))
	}
	return fmt.Sprintf("%d->%d %v term=%d log_term=%d index=%d entries=%d commit=%d reject=%t", m.From, m.To,
		m.Raft.GetType(), m.Raft.GetTerm(), m.Raft.GetLogTerm(), m.Raft.GetIndex(), len(m.Raft.Entries), m.Raft.GetCommit(), m.Raft.GetReject())
}

// NetworkFaults holds the probabilities, per message, of random faults.
type NetworkFaults struct {
	Loss, Duplication, Delay float64
	// MaxDelay bounds the delay of a duplicate or a delayed message, which later messages pass.
	MaxDelay time.Duration
}

// network delivers the messages of each stream in order, unless a fault or a Rule
// applies. A message reaches whichever process runs when it arrives.
type network struct {
	cluster    *Cluster
	faults     NetworkFaults
	rules      []*Rule
	deliveryAt map[streamKey]time.Duration
	// Each stream from or to one of slowNodes carries linkBytesPerSecond.
	slowNodes          []*Node
	linkBytesPerSecond int
	// Each message from or to one of distantNodes takes linkDelay longer.
	distantNodes []*Node
	linkDelay    time.Duration
	// sites is nil without Config.Sites.
	sites       *sitenet.Network
	siteStreams map[streamKey]*siteStream
	// resetCounts counts the calls of resetDataStream.
	resetCounts     map[streamKey]int
	changesByLogEnd map[cluster.LogPosition]changeIndexes
}

type streamKey struct {
	from, to   ledger.NodeID
	streamType cluster.StreamType
}

// SetNetworkFaults replaces the random faults of all links.
func (c *Cluster) SetNetworkFaults(faults NetworkFaults) {
	c.network.faults = faults
}

// LimitLinkRate gives each stream from or to one of nodes a rate of bytesPerSecond.
func (c *Cluster) LimitLinkRate(bytesPerSecond int, nodes ...*Node) {
	c.network.slowNodes, c.network.linkBytesPerSecond = nodes, bytesPerSecond
}

// DelayLinks adds delay to each message from or to one of nodes.
func (c *Cluster) DelayLinks(delay time.Duration, nodes ...*Node) {
	c.network.distantNodes, c.network.linkDelay = nodes, delay
}

func (p *process) resetDataStream(peerID ledger.NodeID) {
	c := p.node.cluster
	if c.network.resetCounts == nil {
		c.network.resetCounts = map[streamKey]int{}
	}
	for streamType := cluster.DataStream; streamType < cluster.StreamTypeCount; streamType++ {
		link := streamKey{p.node.ID, peerID, streamType}
		c.network.resetCounts[link]++
		c.network.discardUnsentMessages(link)
		c.network.deliveryAt[link] = c.timeline.now
	}
	c.network.reportConnect(p.node, c.GetNode(peerID))
}

func (n *network) sendMessage(message *Message) {
	c := n.cluster
	_, _ = c.traceHash.Write(message.payload)
	if c.Coverage["message"]++; c.Coverage["message"] == c.config.MaxMessageCount {
		c.check(fmt.Errorf("nodes have sent max_message_count=%d messages; the last is from node %d to node %d", c.config.MaxMessageCount, message.From, message.To))
	}
	c.check(n.inspectMessage(message))
	if n.applyRules(message) {
		return
	}
	if c.random.Float64() < n.faults.Duplication {
		c.recordEvent("message duplication", message)
		c.timeline.scheduleStep(c.drawDuration(n.faults.MaxDelay), func() { n.deliverMessage(message) })
	}
	switch draw := c.random.Float64(); {
	case draw < n.faults.Loss:
		c.recordEvent("message loss", message)
		n.acknowledgeLoss(message)
	case draw < n.faults.Loss+n.faults.Delay:
		c.recordEvent("message delay", message)
		c.timeline.scheduleStep(c.drawDuration(n.faults.MaxDelay), func() { n.deliverMessage(message) })
	default:
		n.transmitMessage(message)
	}
}

// inspectMessage decodes message for the filters, and shows its log entries to the checker.
func (n *network) inspectMessage(message *Message) error {
	var envelope *consensus.Envelope
	var err error
	switch message.Kind = cluster.MessageKind(message.payload[0]); message.Kind {
	case cluster.RaftMessage:
		envelope, err = consensus.DecodeEnvelope(message.payload[1:])
	case cluster.RelayedAppendMessage:
		n.cluster.Coverage["relayed append"]++
		_, envelope, err = consensus.DecodeRelayedAppend(message.payload[1:])
	default:
		return nil
	}
	if err != nil {
		return err
	}
	message.Raft = envelope.GetMessage()
	err = n.checkCandidateMembership(message)
	for _, entry := range message.Raft.Entries {
		if message.Raft.GetType() == raftpb.MsgApp && err == nil {
			payload, decodeErr := consensus.GetPayload(entry)
			position := cluster.LogPosition{Term: ledger.Term(entry.GetTerm()), Index: cluster.LogIndex(entry.GetIndex())}
			err = errors.Join(decodeErr, n.cluster.Checker.RecordProposal(position, payload))
		}
	}
	return err
}

func (n *network) transmitMessage(message *Message) {
	link := streamKey{message.From, message.To, message.StreamType}
	if len(n.slowNodes) > 0 && (From(n.slowNodes...)(message) || To(n.slowNodes...)(message)) {
		n.deliveryAt[link] = max(n.deliveryAt[link], n.cluster.timeline.now) + time.Duration(len(message.payload))*time.Second/time.Duration(n.linkBytesPerSecond)
		n.acknowledgeFragments(message, n.deliveryAt[link])
	}
	resetCount := n.resetCounts[link]
	n.sendWithProgress(link, len(message.payload), message.acknowledge, func() {
		if n.resetCounts[link] == resetCount {
			n.deliverMessage(message)
		}
	})
}

func (n *network) scheduleInOrder(link streamKey, siteDelay time.Duration, deliver func()) {
	c := n.cluster
	delay := siteDelay + c.drawLatency(c.config.NetworkLatency) + c.drawRetransmissionDelay(link)
	if containsID(n.distantNodes, link.from) || containsID(n.distantNodes, link.to) {
		delay += n.linkDelay
	}
	n.deliveryAt[link] = max(n.deliveryAt[link], c.timeline.now+delay)
	c.timeline.scheduleStep(n.deliveryAt[link]-c.timeline.now, deliver)
}

func (n *network) deliverMessage(message *Message) {
	recipient := n.cluster.GetNode(message.To)
	message.acknowledge(0)
	if !recipient.IsRunning() || recipient.GetReplica() == nil && !replica.IsResponderMessage(message.payload) || recipient.refusesPeer(n.cluster.GetNode(message.From)) {
		return
	}
	if message.Kind != cluster.KnownMembershipMessage && !recipient.knowsAddress(message.From) {
		return
	}
	if !recipient.process.negotiateVersion(n.cluster.GetNode(message.From), message.minVersion) {
		return
	}
	recipient.checkMessageSupported(message)
	n.cluster.trace("deliver %v", message)
	if message.Kind == cluster.RelayMessage {
		n.cluster.Coverage["relayed message"]++
	}
	if message.Kind == cluster.LogEntriesMessage {
		n.cluster.Coverage["copied log entries"]++
	}
	if recipient.GetReplica() == nil {
		recipient.process.answerProbe(message)
		return
	}
	event, err := recipient.GetReplica().DecodeMessage(message.From, message.payload)
	if err != nil {
		n.cluster.check(fmt.Errorf("decode message %v: %w", message, err))
		return
	}
	recipient.process.postEvent(event)
}

// isReachable reports whether no Rule stops all traffic from one node to another.
func (n *network) isReachable(from, to *Node) bool {
	for _, rule := range n.rules {
		if rule.action != watchAction && rule.matchesLink(from, to) {
			return false
		}
	}
	return true
}

// reportConnect tells both ends of a new connection, if one is possible.
func (n *network) reportConnect(from, to *Node) {
	n.sendInOrder(streamKey{from.ID, to.ID, cluster.DataStream}, 0, func() {
		if from.IsRunning() && to.IsRunning() && n.isReachable(from, to) && (!from.knowsAddress(to.ID) || !to.refusesPeer(from)) {
			from.process.restartSession(to.ID)
			from.postAction(func(open *replica.Replica) { open.HandleConnect(to.ID) })
			to.postAction(func(open *replica.Replica) { open.HandleConnect(from.ID) })
		}
	})
}

func (n *network) reportDisconnect(from, to *Node) {
	if n.isReachable(from, to) {
		n.sendInOrder(streamKey{from.ID, to.ID, cluster.ControlStream}, 0, func() {
			to.postAction(func(open *replica.Replica) { open.HandleDisconnect(from.ID) })
		})
	}
}

func (n *network) reportExit(exited *Node) {
	for _, peer := range n.cluster.GetOtherNodes(exited) {
		n.reportDisconnect(exited, peer)
	}
}

// ResetConnection closes the connections from one node to another, and loses
// their messages until they are established again after downtime.
func (c *Cluster) ResetConnection(from, to *Node, downtime time.Duration) {
	c.recordEvent("connection reset", fmt.Sprintf("%d->%d", from.ID, to.ID))
	c.network.reportDisconnect(from, to)
	c.timeline.scheduleStep(downtime, c.DropMessages(From(from), To(to)).Remove)
}
