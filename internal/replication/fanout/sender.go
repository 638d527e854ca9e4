// Package fanout decides when, and on which route, a leader's entries go to each follower.
//
// Raft addresses a copy of every entry to every follower, as fast as its in-flight limit allows. A Sender queues
// those appends. It sends one copy into each other site, where that follower relays it to the rest. And it limits
// the old entries for a lagging follower to the bandwidth that the new ones leave.
//
// Invariant: each append that a Sender releases is a run of consecutive entries that Raft addressed to that
// follower in this term, with their true predecessor and a commit index that Raft sent. To Raft, all that a
// Sender does is therefore a delay, a loss or a duplication in the network, and no decision here affects safety.
//
// A Sender belongs to the replica's loop and reads no clock. journal/decisions/210-relay-within-a-site.md has the figures.
package fanout

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// maxAppendBytes is exceeded only by an append of one entry.
	maxAppendBytes = 1 << 20

	// A lagging follower gets as many old bytes as the log gains, and a pacing.DelayWindow of at least this size on top of that.
	minRemoteWindowBytes = 4 << 10
	// Inside a site, a smaller window would wait for the follower's syncs and spare no link.
	minLocalWindowBytes = 256 << 10
	// No old entry joins a queue in the transport that exceeds a round trip by maxQueueDelay.
	// Below minQueueBytes, that delay may only show a long round trip or a link that was idle.
	minQueueBytes = 64 << 10
	maxQueueDelay = 50 * time.Millisecond
	// While commits wait, the queue to another site may reach maxUrgentQueueDelay, which keeps the link full. A longer one would outlast
	// a brief stall by seconds, and the orders for the relay's site peers wait in it.
	maxUrgentQueueDelay = 200 * time.Millisecond
	// Under load, old entries cross a link once per backlogInterval. Larger appends compress better, and need fewer headers and relay orders.
	backlogInterval = 2 * time.Millisecond
)

// Options configures a Sender.
type Options struct {
	// Send transmits an append through relayID, or directly if that is 0.
	Send func(message *raftpb.Message, relayID ledger.NodeID)
	// GetLinkEstimate describes the link to a follower.
	GetLinkEstimate func(ledger.NodeID) linkmeter.Estimate
	// SharesLink reports whether two followers are in one site, and the leader in another.
	SharesLink func(first, second ledger.NodeID) bool
	// IsRemote reports whether a follower is in another site than the leader.
	IsRemote    func(ledger.NodeID) bool
	IsConnected func(ledger.NodeID) bool
	// SupportsRelay reports whether a follower is connected, and its binary knows the messages of a relay.
	SupportsRelay func(ledger.NodeID) bool
	// OnRelayFailure reports that relayID passes entries to followerID too slowly, or not at all.
	OnRelayFailure func(relayID, followerID ledger.NodeID)
}

// Round is the leader's state in one round of its loop.
type Round struct {
	Now time.Time
	// AppliedIndex ends the backlog. No commit waits for an entry through it, unless IsBacklogUrgent is set.
	AppliedIndex    cluster.LogIndex
	IsBacklogUrgent bool
	CommitIndex     cluster.LogIndex
	// CommitLatency and HeartbeatInterval are those of the failure detector.
	CommitLatency, HeartbeatInterval time.Duration
}

// Sender holds the streams of one leader in one term.
type Sender struct {
	options Options
	round   Round
	// streams is in the order of IDs, so that the order of messages is deterministic.
	streams []*stream
}

// NewSender returns a Sender without streams. The first message to or from a follower creates its stream.
func NewSender(options Options) *Sender {
	return &Sender{options: options}
}

// SetRound must precede the other calls of a round, and follow each change of its values.
func (s *Sender) SetRound(round Round) {
	s.round = round
}

func (s *Sender) findStream(followerID ledger.NodeID) *stream {
	if index := slices.IndexFunc(s.streams, func(follower *stream) bool { return follower.id == followerID }); index >= 0 {
		return s.streams[index]
	}
	return nil
}

func (s *Sender) getStream(followerID ledger.NodeID) *stream {
	follower := s.findStream(followerID)
	if follower == nil {
		follower = &stream{id: followerID}
		s.streams = append(s.streams, follower)
		slices.SortFunc(s.streams, func(a, b *stream) int { return cmp.Compare(a.id, b.id) })
		s.UpdateSites()
	}
	return follower
}

// UpdateSites must follow each change of the results of SharesLink or IsRemote.
func (s *Sender) UpdateSites() {
	for _, follower := range s.streams {
		follower.isRemote, follower.sitePeers = s.options.IsRemote(follower.id), follower.sitePeers[:0]
		for _, other := range s.streams {
			if other != follower && s.options.SharesLink(follower.id, other.id) {
				follower.sitePeers = append(follower.sitePeers, other)
			}
		}
	}
}

// RemoveFollower discards the appends and the acknowledgements of a follower that has left, or that has a new incarnation.
func (s *Sender) RemoveFollower(followerID ledger.NodeID) {
	removed := s.findStream(followerID)
	if removed == nil {
		return
	}
	s.streams = slices.DeleteFunc(s.streams, func(follower *stream) bool { return follower == removed })
	s.UpdateSites()
	for _, follower := range s.streams {
		if follower.relay == removed {
			follower.abandonRelay()
		}
	}
}

// Enqueue takes a MsgApp of this term. Flush sends it.
func (s *Sender) Enqueue(message *raftpb.Message) {
	follower := s.getStream(ledger.NodeID(message.GetTo()))
	if follower.lastAppend == nil || cluster.LogIndex(message.GetIndex()) != follower.getEndIndex() {
		if follower.relay != nil && follower.hasRelayedParts() && !follower.isOrderInTransit() {
			s.recordLostRun(follower)
		}
		follower.restartAt(cluster.LogPosition{Term: ledger.Term(message.GetLogTerm()), Index: cluster.LogIndex(message.GetIndex())})
	}
	follower.entries = append(follower.entries, message.Entries...)
	follower.lastAppend, follower.needsAppend = message, true
}

// RecordProposal lets each lagging follower have as many old bytes as the log has gained, so that its lag does not grow.
func (s *Sender) RecordProposal(payloadBytes int) {
	for _, follower := range s.streams {
		if !follower.isCollecting {
			follower.creditBytes = min(follower.creditBytes, 0)
		}
		follower.creditBytes += payloadBytes
	}
}

// RecordAcknowledgement takes a follower's statement that its log durably matches through index.
func (s *Sender) RecordAcknowledgement(followerID ledger.NodeID, index cluster.LogIndex) {
	follower := s.getStream(followerID)
	follower.acknowledge(index)
	s.recordContact(follower, index)
}

// RecordHeartbeatResponse takes the end of a follower's log, synced or not, and the time of the heartbeat. Both are zero from release 0.2.0.
func (s *Sender) RecordHeartbeatResponse(followerID ledger.NodeID, receivedIndex cluster.LogIndex, sentAt time.Time) {
	follower := s.getStream(followerID)
	if follower.isTimed = !sentAt.IsZero(); follower.isTimed {
		follower.window.RecordLatency(sentAt, s.round.Now)
	}
	s.recordContact(follower, receivedIndex)
}

// IsPaced reports whether entries wait for a follower's window, which then needs every heartbeat.
func (s *Sender) IsPaced(followerID ledger.NodeID) bool {
	follower := s.findStream(followerID)
	return follower != nil && follower.isPaced
}

// HasSent reports whether the entries through index have left for a follower.
func (s *Sender) HasSent(followerID ledger.NodeID, index cluster.LogIndex) bool {
	follower := s.findStream(followerID)
	return follower != nil && follower.getSentIndex() >= index
}

// Flush sends what may be sent now.
func (s *Sender) Flush() {
	for _, follower := range s.streams {
		if follower.relay != nil && !s.options.SupportsRelay(follower.relay.id) {
			follower.abandonRelay()
		}
	}
	// An entry must be on its way to a relay before the order to pass it on.
	for _, isRelayed := range [...]bool{false, true} {
		for _, follower := range s.streams {
			if (follower.relay != nil) == isRelayed {
				s.flushStream(follower)
			}
		}
	}
	// A follower may have waited for a site peer that came later in the first pass.
	for _, follower := range s.streams {
		if len(follower.sitePeers) > 0 {
			s.flushStream(follower)
		}
	}
}

func (s *Sender) flushStream(follower *stream) {
	follower.isPaced = false
	isBacklog := follower.isRemote && follower.relay == nil && follower.hasUnsentEntries() && follower.getSentIndex() < s.round.AppliedIndex && !s.round.IsBacklogUrgent
	if follower.isCollecting = isBacklog && follower.creditBytes > 0 && s.round.Now.Sub(follower.sentAt) < backlogInterval; follower.isCollecting {
		follower.isPaced = true
		return
	}
	// Entries that queue for an absent follower would cross the link in one burst at its return, beside its site peer's copy.
	if follower.isRemote && (follower.needsAppend || follower.hasUnsentEntries()) && !s.options.IsConnected(follower.id) {
		follower.markUnsent()
		return
	}
	for follower.hasUnsentEntries() && (follower.isConfirmed() || follower.sentCount == 0) {
		route := s.selectRoute(follower)
		if route.lastIndex <= follower.getSentIndex() {
			break
		}
		if route.relay != nil && route.relay != follower.relay && follower.getNextPart().isOvertakenBy(route.relay) {
			// The follower would reject the relayed entries, and the repeat of those in flight crosses no link between sites.
			follower.markUnsent()
		}
		count, windowBytes := s.takeAllowance(follower, route)
		if count == 0 {
			break
		}
		follower.setRelay(route.relay)
		s.sendAppend(follower, count)
		follower.recordPart(count, windowBytes, s.round)
	}
	// An append without entries carries the commit index, and makes a follower that has missed entries reject it.
	// While entries wait, the next of them do both, unless the wait is for the acknowledgement of lost ones.
	if follower.needsAppend && (!follower.hasUnsentEntries() || s.round.Now.Sub(follower.sentAt) >= s.round.HeartbeatInterval) {
		s.sendAppend(follower, 0)
	}
}

// takeAllowance returns how many entries the next append may have, and how many of their bytes count towards the window.
func (s *Sender) takeAllowance(follower *stream, route route) (count, windowBytes int) {
	floorBytes := minLocalWindowBytes
	if follower.isRemote && follower.isTimed && route.relay == nil {
		floorBytes = minRemoteWindowBytes
	}
	limitBytes := follower.window.GetLimitBytes(floorBytes)
	freeBytes, totalBytes, maxBytes := limitBytes-follower.windowBytes, 0, maxAppendBytes
	if floorBytes == minRemoteWindowBytes && follower.window.IsDraining(s.round.Now) {
		freeBytes = 0
	}
	if follower.isRemote && !follower.isRestarted {
		// An append is acknowledged as a whole, so on a narrow link a long one delays the commit of its first entry.
		maxBytes = min(maxBytes, limitBytes)
	}
	link := s.options.GetLinkEstimate(follower.id)
	if route.relay == nil && follower.failures != nil && link.GetBudgetBytes() == 0 {
		// Each failure of a relay repeats the unacknowledged entries, and a full link would accumulate the copies.
		follower.isPaced = true
		return 0, 0
	}
	if link.MaxPendingBytes > 0 {
		maxBytes = min(maxBytes, link.MaxPendingBytes)
	}
	hasQueue := func(maxDelay time.Duration) bool {
		return route.relay == nil && link.PendingBytes >= minQueueBytes && link.QueueDelay > maxDelay+link.MinRoundTrip
	}
	for _, entry := range follower.entries[follower.sentCount:] {
		index, sizeBytes := cluster.LogIndex(entry.GetIndex()), len(entry.Data)
		if totalBytes += sizeBytes; index > route.lastIndex || count > 0 && totalBytes > maxBytes {
			break
		}
		switch {
		case index > s.round.AppliedIndex:
		case s.round.IsBacklogUrgent && (!follower.isRemote || !hasQueue(maxUrgentQueueDelay)):
		case hasQueue(maxQueueDelay):
			// A restart forgets the appends in flight, but the transport still has them.
			follower.isPaced = true
			return count, windowBytes
		case follower.creditBytes > 0 && !route.isSecondCopy:
			follower.creditBytes -= sizeBytes
		case windowBytes < freeBytes:
			windowBytes += sizeBytes
		default:
			follower.isPaced = true
			follower.window.RecordWait()
			return count, windowBytes
		}
		count++
	}
	return count, windowBytes
}

// sendAppend sends the next count entries. Without any, it takes the route of those in flight, which it must not overtake.
func (s *Sender) sendAppend(follower *stream, count int) {
	relayID := ledger.NodeID(0)
	if follower.relay != nil && (count > 0 || len(follower.parts) > 0) {
		relayID = follower.relay.id
	}
	follower.needsAppend, follower.sentAt = false, s.round.Now
	s.options.Send(follower.buildAppend(count), relayID)
}

// GetFirstHopID returns the follower whose link limits the entries that followerID acknowledges. That is its relay, unless it is silent itself.
func (s *Sender) GetFirstHopID(followerID ledger.NodeID) ledger.NodeID {
	if follower := s.findStream(followerID); follower != nil && follower.relay != nil && follower.relay.contactAt.Sub(follower.contactAt) <= lenientRelayTimeout+s.round.HeartbeatInterval {
		return follower.relay.id
	}
	return followerID
}

// GetRelayID returns the follower through which the last entries went to followerID, or 0.
func (s *Sender) GetRelayID(followerID ledger.NodeID) ledger.NodeID {
	if follower := s.findStream(followerID); follower != nil && follower.relay != nil {
		return follower.relay.id
	}
	return 0
}
