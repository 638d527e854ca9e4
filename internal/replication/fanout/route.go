package fanout

import (
	"cmp"
	"math"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
)

// No follower is appointed as a relay. The one that is sent an entry first gets it directly, and its site peers
// get it from there. So the follower with the longest log relays, and a slow one loses the role by falling behind.
// Among followers with equal logs, one that has failed as a relay comes last, so the roles swap after a failure.

// route is the way of a follower's next entries.
type route struct {
	// relay is nil for the direct way.
	relay *stream
	// lastIndex is the last entry that may take this route now.
	lastIndex cluster.LogIndex
	// isSecondCopy is set if the entries have already crossed the link, to a site peer that cannot relay them.
	isSecondCopy bool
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
		// Nor does a follower wait for entries on a narrower link, to which a brief pause would otherwise return the route.
		isDirect := peer.relay == nil && !peer.hasRelayedParts() && peer.isConfirmed() && (!s.hasNarrowLink(peer) || s.hasNarrowLink(follower))
		if isDirect {
			lastIndex = max(lastIndex, peer.getSentIndex())
		}
		// Of two followers that lack the same entry, one waits. The other must not wait in turn.
		isNextInLine := isDirect && lastIndex == sentIndex && peer.hasUnsentEntries() && (follower.relay != nil || s.isPreferred(peer, follower)) && s.isReachable(peer, follower)
		switch {
		case lastIndex <= sentIndex && !isNextInLine:
		case !s.mayRelay(peer, follower):
			direct.isSecondCopy = direct.isSecondCopy || isDirect && lastIndex > sentIndex && s.isReachable(peer, follower)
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

// isPreferred is a total order, so followers cannot wait for each other in a cycle.
func (s *Sender) isPreferred(peer, other *stream) bool {
	if s.hasNarrowLink(peer) != s.hasNarrowLink(other) {
		return s.hasNarrowLink(other)
	}
	return peer.isPreferredTo(other)
}

func (s *stream) isPreferredTo(other *stream) bool {
	return cmp.Or(s.barredUntil.Compare(other.barredUntil), cmp.Compare(s.id, other.id)) < 0
}

func (s *Sender) hasNarrowLink(follower *stream) bool {
	return s.round.Now.Before(follower.narrowUntil)
}

// isReachable reports whether the leader reaches peer about as well as follower. The link of the present relay is judged by checkDelay.
func (s *Sender) isReachable(peer, follower *stream) bool {
	return s.isAnswering(peer, follower) && (peer == follower.relay || !isLinkSlower(s.options.GetLinkEstimate(peer.id), s.options.GetLinkEstimate(follower.id)) && !s.isProbeAhead(peer, follower))
}

// isProbeAhead reports whether the probed direct route has overtaken the saturated link to peer without becoming saturated itself.
// It then continues beyond the backoff, since the queue of that link may hold seconds of the log.
func (s *Sender) isProbeAhead(peer, follower *stream) bool {
	return s.round.Now.Sub(peer.probedAt) < probeInterval && follower.receivedIndex > peer.receivedIndex &&
		s.options.GetLinkEstimate(peer.id).MaxPendingBytes > 0 && s.options.GetLinkEstimate(follower.id).MaxPendingBytes == 0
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
	return !s.round.Now.Before(follower.failures[peer.id].retryAt) && s.isReachable(peer, follower) && s.options.SupportsRelay(peer.id) && s.options.SupportsRelay(follower.id)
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
