package simulation

import (
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/ledger"
)

// meteredLink gives a process's linkmeter.Meter the acknowledgements that the transport would receive.
// The simulated streams have no window, so every message counts as sent at once.
type meteredLink struct {
	meter linkmeter.Meter
	// A delivered message acknowledges the earlier ones of its stream, also if a fault has dropped them.
	sentBytes, deliveredBytes [cluster.StreamTypeCount]uint64
}

func (p *process) getMeteredLink(peerID ledger.NodeID) *meteredLink {
	if p.links[peerID] == nil {
		if p.links == nil {
			p.links = map[ledger.NodeID]*meteredLink{}
		}
		p.links[peerID] = &meteredLink{}
	}
	return p.links[peerID]
}

// GetLinkEstimate implements consensus.Network.
func (p *process) GetLinkEstimate(peerID ledger.NodeID, now time.Time) linkmeter.Estimate {
	c, meter := p.cluster, &p.getMeteredLink(peerID).meter
	estimate := meter.GetEstimate(now)
	if peer := c.GetNode(peerID); estimate.RoundTrip == 0 && peer.IsRunning() && c.network.isReachable(p.node, peer) && c.network.isReachable(peer, p.node) {
		meter.RecordHandshake(now.Add(-c.network.getBaseDelay(p.node.ID, peerID)-c.network.getBaseDelay(peerID, p.node.ID)), now)
		return meter.GetEstimate(now)
	}
	return estimate
}

// getBaseDelay returns the one-way delay without queues, jitter and losses.
func (n *network) getBaseDelay(from, to ledger.NodeID) time.Duration {
	delay := n.cluster.config.NetworkLatency
	if containsID(n.distantNodes, from) || containsID(n.distantNodes, to) {
		delay += n.linkDelay
	}
	for _, path := range n.getSiteRoute(from, to) {
		delay += path.GetConditions().RoundTrip / 2
	}
	return delay
}

// meterMessage counts message as sent, and sets its acknowledge.
func (p *process) meterMessage(message *Message) {
	c, link, streamType := p.cluster, p.getMeteredLink(message.To), message.StreamType
	channel, sizeBytes := linkmeter.SelectChannel(streamType), len(message.payload)
	link.meter.RecordQueued(channel, sizeBytes, c.GetTime())
	requestsAcknowledgement := link.meter.RecordSent(channel, sizeBytes, c.GetTime())
	link.sentBytes[streamType] += uint64(sizeBytes)
	endOffset := link.sentBytes[streamType]
	message.acknowledge = func(missingBytes int) {
		recipient := c.GetNode(message.To)
		if !recipient.IsRunning() {
			return
		}
		link.deliveredBytes[streamType] = max(link.deliveredBytes[streamType], endOffset-uint64(missingBytes))
		if (channel == linkmeter.Data || requestsAcknowledgement) && !recipient.process.paused && c.network.isReachable(recipient, p.node) {
			offsets := link.getDeliveredOffsets()
			c.timeline.scheduleStep(c.network.getBaseDelay(message.To, message.From), func() {
				// This also replaces an acknowledgement of data that a pause or a cut has withheld.
				link.meter.RecordAcknowledgement(linkmeter.Data, offsets[linkmeter.Data], true, c.GetTime())
				link.meter.RecordAcknowledgement(channel, offsets[channel], true, c.GetTime())
			})
		}
	}
}

// acknowledgeLoss treats the loss of a single message as its recipient's, since a session that works loses none.
func (n *network) acknowledgeLoss(message *Message) {
	if n.isReachable(n.cluster.GetNode(message.From), n.cluster.GetNode(message.To)) {
		message.acknowledge(0)
	}
}

// acknowledgeFragments acknowledges the first parts of a message whose last byte crosses a slow link at endAt.
func (n *network) acknowledgeFragments(message *Message, endAt time.Duration) {
	const fragmentBytes = 4 << 10
	for missingBytes := len(message.payload) - fragmentBytes; missingBytes > 0; missingBytes -= fragmentBytes {
		arrivalAt := endAt - time.Duration(missingBytes)*time.Second/time.Duration(n.linkBytesPerSecond)
		n.cluster.timeline.scheduleStep(arrivalAt-n.cluster.timeline.now, func() { message.acknowledge(missingBytes) })
	}
}

func (l *meteredLink) getDeliveredOffsets() (offsets [linkmeter.ChannelCount]uint64) {
	for streamType, deliveredBytes := range l.deliveredBytes {
		offsets[linkmeter.SelectChannel(cluster.StreamType(streamType))] += deliveredBytes
	}
	return offsets
}

// restartSession forgets the messages to peerID that have not been acknowledged.
func (p *process) restartSession(peerID ledger.NodeID) {
	link := p.getMeteredLink(peerID)
	link.deliveredBytes = link.sentBytes
	for channel := range linkmeter.ChannelCount {
		link.meter.DiscardPending(channel)
	}
}
