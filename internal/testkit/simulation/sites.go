package simulation

import (
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/testkit/sitenet"
	"hubbard.example/ledgerkv/ledger"
)

// siteStream is a stream between two sites. Its messages wait at the sender while the queue of their route is full.
type siteStream struct {
	route   sitenet.Route
	waiting []siteMessage
	// isBlocked is set while a step is scheduled that sends the next segment.
	isBlocked bool
}

type siteMessage struct {
	// sender is nil for the report of a connection's start or end, which outlives the process.
	sender      *process
	unsentBytes int
	onSegment   func(missingBytes int)
	deliver     func()
}

// getSiteRoute returns nil without Config.Sites, and inside a site.
func (n *network) getSiteRoute(from, to ledger.NodeID) sitenet.Route {
	if n.sites == nil {
		return nil
	}
	return n.sites.GetRoute(n.sites.Topology.GetSite(from), n.sites.Topology.GetSite(to))
}

// sendInOrder calls deliver once sizeBytes have crossed link, after everything that was sent on it before.
func (n *network) sendInOrder(link streamKey, sizeBytes int, deliver func()) {
	n.sendWithProgress(link, sizeBytes, func(int) {}, deliver)
}

// sendWithProgress is sendInOrder, and calls onSegment with the missing bytes after each segment between sites but the last.
func (n *network) sendWithProgress(link streamKey, sizeBytes int, onSegment func(int), deliver func()) {
	route := n.getSiteRoute(link.from, link.to)
	if route == nil {
		n.scheduleInOrder(link, 0, deliver)
		return
	}
	if n.siteStreams[link] == nil {
		n.siteStreams[link] = &siteStream{route: route}
	}
	stream, message := n.siteStreams[link], siteMessage{unsentBytes: sizeBytes, onSegment: onSegment, deliver: deliver}
	if sizeBytes > 0 {
		message.sender = n.cluster.GetNode(link.from).process
	}
	if stream.waiting = append(stream.waiting, message); !stream.isBlocked {
		n.sendSegments(link, stream)
	}
}

func (n *network) sendSegments(link streamKey, stream *siteStream) {
	c := n.cluster
	now := c.timeline.now
	for stream.isBlocked = false; len(stream.waiting) > 0 && !stream.isBlocked; {
		message := &stream.waiting[0]
		if message.sender != nil && message.sender.ended {
			stream.waiting = stream.waiting[1:]
			continue
		}
		segmentBytes := min(message.unsentBytes, stream.route.GetSegmentBytes())
		arrivalAt, resumeAt := stream.route.SendSegment(now, segmentBytes)
		n.deliveryAt[link] = max(n.deliveryAt[link], arrivalAt)
		if message.unsentBytes -= segmentBytes; message.unsentBytes == 0 {
			n.scheduleInOrder(link, arrivalAt-now, message.deliver)
			stream.waiting = stream.waiting[1:]
		} else {
			onSegment, missingBytes := message.onSegment, message.unsentBytes
			c.timeline.scheduleStep(n.deliveryAt[link]-now, func() { onSegment(missingBytes) })
		}
		if stream.isBlocked = resumeAt > now; stream.isBlocked {
			c.Coverage["wait for a link between sites"]++
			c.timeline.scheduleStep(resumeAt-now, func() { n.sendSegments(link, stream) })
		}
	}
}

// discardUnsentMessages leaves the segments that already occupy the route's queue.
func (n *network) discardUnsentMessages(link streamKey) {
	if stream := n.siteStreams[link]; stream != nil {
		stream.waiting = slices.DeleteFunc(stream.waiting, func(message siteMessage) bool { return message.unsentBytes > 0 })
	}
}

// exchangeBytes queues a request of a catch-up and a response of responseBytes, and returns the time that sites add to them.
func (n *network) exchangeBytes(receiverID, peerID ledger.NodeID, responseBytes int) time.Duration {
	now, route := n.cluster.timeline.now, n.getSiteRoute(peerID, receiverID)
	if route == nil {
		return 0
	}
	requestArrivalAt, _ := n.getSiteRoute(receiverID, peerID).SendSegment(now, 0)
	// A path takes segments in the order of time, so the response is queued now too.
	responseArrivalAt, _ := route.SendSegment(now, responseBytes)
	return requestArrivalAt - now + responseArrivalAt - now
}

func (n *Node) getPlacement() (placement cluster.Placement) {
	config := &n.cluster.config
	if config.LabelsSites {
		placement.Site = config.Sites.GetSite(n.ID).String()
	}
	if n.ID == config.PreferredLeaderID {
		placement.LeaderPriority = 1
	}
	return placement
}

// GetSiteNodes returns the nodes of Nodes that are in the same site as node. It needs Config.Sites.
func (c *Cluster) GetSiteNodes(node *Node) []*Node {
	return c.selectNodes(func(other *Node) bool { return c.network.getSiteRoute(node.ID, other.ID) == nil })
}

// StallSites makes every link between sites send nothing for duration. It needs Config.Sites.
func (c *Cluster) StallSites(duration time.Duration) {
	c.recordEvent("stall between sites", duration)
	c.network.sites.AddStall(c.timeline.now, duration)
}
