package fanout

import (
	"math"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// No follower is appointed as a relay. The one that is sent an entry first gets it directly, and its site peers
// get it from there. So the follower with the longest log relays, and a slow one loses the role by falling behind.
const (
	// A relay has failed if its follower answers minSuspectingCount times without progress, over the commit latency
	// and at least minRelayTimeout. A stall of the link silences both, and so proves nothing.
	minSuspectingCount = 3
	minRelayTimeout    = 15 * time.Millisecond
	// lenientRelayTimeout applies while the relay answers and no commit waits. It may be reading its disk.
	lenientRelayTimeout = 500 * time.Millisecond
	// A relay has also failed if Raft goes back maxLostRunCount times while the follower gains no entry.
	maxLostRunCount = 3

	// A failed relay is not used for the same follower for a time, which doubles until it has worked for maxRelayBackoff.
	minRelayBackoff = time.Second
	maxRelayBackoff = 30 * time.Second
)

// route is the way of a follower's next entries.
type route struct {
	// relay is nil for the direct way.
	relay *stream
	// lastIndex is the last entry that may take this route now.
	lastIndex cluster.LogIndex
	// isSecondCopy is set if the entries have already crossed the link, to a site peer that cannot relay them.
	isSecondCopy bool
}

// relayCheck collects the evidence that a follower's relay has failed.
type relayCheck struct {
	// suspectedAt is the first of suspectingCount answers without progress, or zero.
	suspectedAt     time.Time
	suspectingCount int
	lostRunCount    int
}

type relayFailure struct {
	retryAt time.Time
	backoff time.Duration
}

func (s *Sender) selectRoute(follower *stream) route {
	direct := route{lastIndex: math.MaxUint64}
	if len(follower.sitePeers) == 0 || !follower.isConfirmed() {
		return direct
	}
	best, sentIndex := direct, follower.getSentIndex()
	for _, peer := range follower.sitePeers {
		// What a peer gets through a relay of its own may arrive after the order, or never. If two
		// followers relied on each other for such entries, each would restart without end.
		lastIndex := peer.matchIndex
		isDirect := peer.relay == nil && !peer.hasRelayedParts() && peer.isConfirmed()
		if isDirect {
			lastIndex = max(lastIndex, peer.getSentIndex())
		}
		// Of two followers that lack the same entry, one waits. The other must not wait in turn.
		isNextInLine := isDirect && lastIndex == sentIndex && peer.hasUnsentEntries() && (follower.relay != nil || peer.id < follower.id) && s.isAnswering(peer, follower)
		switch {
		case lastIndex <= sentIndex && !isNextInLine:
		case !s.mayRelay(peer, follower):
			direct.isSecondCopy = direct.isSecondCopy || isDirect && lastIndex > sentIndex && s.isAnswering(peer, follower)
		case peer == follower.relay:
			return route{relay: peer, lastIndex: lastIndex}
		case best.relay == nil || lastIndex > best.lastIndex:
			best = route{relay: peer, lastIndex: lastIndex}
		}
	}
	if best.relay == nil {
		return direct
	}
	return best
}

// isAnswering reports whether peer has answered about as recently as follower.
func (s *Sender) isAnswering(peer, follower *stream) bool {
	return follower.contactAt.Sub(peer.contactAt) <= s.round.HeartbeatInterval+max(s.round.CommitLatency, minRelayTimeout)
}

// mayRelay keeps the present relay until it fails, since a direct append would overtake the relayed ones.
func (s *Sender) mayRelay(peer, follower *stream) bool {
	if peer == follower.relay {
		return true
	}
	return !s.round.Now.Before(follower.failures[peer.id].retryAt) && s.isAnswering(peer, follower) && s.options.SupportsRelay(peer.id) && s.options.SupportsRelay(follower.id)
}

func (s *stream) setRelay(relay *stream) {
	if relay != s.relay {
		s.relay, s.check, s.window = relay, relayCheck{}, pacing.DelayWindow{}
	}
}

func (s *stream) hasRelayedParts() bool {
	return s.relayedIndex > s.matchIndex
}

// abandonRelay sends the unacknowledged entries again, without the round trips that a rejection would take.
func (s *stream) abandonRelay() {
	if s.hasRelayedParts() {
		s.markUnsent()
	}
	s.setRelay(nil)
}

func (s *Sender) recordContact(follower *stream, receivedIndex cluster.LogIndex) {
	now, check, relay := s.round.Now, &follower.check, follower.relay
	hasProgressed := receivedIndex > follower.receivedIndex
	follower.contactAt, follower.receivedIndex = now, max(follower.receivedIndex, receivedIndex)
	if relay == nil {
		return
	}
	isRelayHeard := relay.contactAt.After(check.suspectedAt)
	switch {
	case hasProgressed || follower.receivedIndex >= follower.getSentIndex():
		check.suspectedAt = time.Time{}
	case check.suspectedAt.IsZero(), isRelayHeard && follower.isOrderInTransit():
		check.suspectedAt, check.suspectingCount = now, 1
	default:
		timeout := max(s.round.CommitLatency, minRelayTimeout)
		if isRelayHeard && s.isAnswering(relay, follower) && follower.receivedIndex < s.round.CommitIndex && !s.round.IsBacklogUrgent {
			timeout += lenientRelayTimeout
		}
		if check.suspectingCount++; check.suspectingCount >= minSuspectingCount && now.Sub(check.suspectedAt) >= timeout {
			s.failRelay(follower)
		}
	}
}

// isOrderInTransit reports whether the relay still waits for the entries that precede the order for the follower's next ones.
func (s *stream) isOrderInTransit() bool {
	for _, sent := range s.parts {
		if sent.lastIndex > s.receivedIndex {
			return s.relay.receivedIndex < max(sent.precedingIndex, sent.lastIndex)
		}
	}
	return false
}

func (s *Sender) recordLostRun(follower *stream) {
	if follower.check.lostRunCount++; follower.check.lostRunCount >= maxLostRunCount {
		s.failRelay(follower)
	}
}

func (s *Sender) failRelay(follower *stream) {
	relayID, now := follower.relay.id, s.round.Now
	previous, backoff := follower.failures[relayID], minRelayBackoff
	if now.Sub(previous.retryAt) < maxRelayBackoff {
		backoff = min(2*previous.backoff, maxRelayBackoff)
	}
	if follower.failures == nil {
		follower.failures = map[ledger.NodeID]relayFailure{}
	}
	follower.failures[relayID] = relayFailure{retryAt: now.Add(backoff), backoff: backoff}
	follower.abandonRelay()
	s.options.OnRelayFailure(relayID, follower.id)
}

// GetCheckTime returns when the leader should send a heartbeat, because a commit may wait for a failed relay and
// only the answers can show that, or because a window needs samples. Otherwise it is zero. heartbeatAt is the last one.
func (s *Sender) GetCheckTime(heartbeatAt time.Time) (dueAt time.Time) {
	for _, follower := range s.streams {
		if follower.isPaced && follower.contactAt.After(heartbeatAt) {
			return heartbeatAt.Add(minRelayTimeout)
		}
		if follower.relay == nil || len(follower.parts) == 0 || follower.getSentIndex() <= max(s.round.CommitIndex, follower.receivedIndex) {
			continue
		}
		if overdueAt := follower.parts[0].sentAt.Add(2 * s.round.CommitLatency); dueAt.IsZero() || overdueAt.Before(dueAt) {
			dueAt = overdueAt
		}
	}
	if earliestAt := heartbeatAt.Add(max(s.round.CommitLatency/2, minRelayTimeout)); !dueAt.IsZero() && dueAt.Before(earliestAt) {
		return earliestAt
	}
	return dueAt
}
