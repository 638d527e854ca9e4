package fanout

import (
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/ledger"
)

// A route through a relay is judged whenever its follower answers, which proves that the direct route is an alternative.
// A stall of the link between the sites silences both nodes, and so proves nothing.
const (
	// A route has stalled if its follower answers minSuspectingCount times without progress, over the commit latency and at least minRelayTimeout.
	minSuspectingCount = 3
	minRelayTimeout    = 15 * time.Millisecond
	// lenientRelayTimeout applies while no commit waits, if the relay answers or the follower is catching up. The relay may be reading its disk.
	lenientRelayTimeout = 500 * time.Millisecond
	// A route has also stalled if Raft goes back maxLostRunCount times while the follower gains no entry.
	maxLostRunCount = 3

	// A route is slow if one of its two links adds maxHopDelay to the direct route, at every answer for slowRouteTimeout.
	// Their sum is below the silence after which a link has no budget for proposals.
	maxHopDelay      = 250 * time.Millisecond
	slowRouteTimeout = 200 * time.Millisecond
	// minPrivateQueueDelay is above the jitter of a round trip, and below the queue that the window of a saturated link forms.
	minPrivateQueueDelay = 10 * time.Millisecond
	// privateQueueTimeout lets the queue of a burst drain. Commits continue meanwhile.
	privateQueueTimeout = 2 * time.Second

	// Behind fair queueing, no round trip shows whether a bottleneck is the relay's or the site's. The direct route is therefore
	// probed if the relay lags by a deficitPeriod on a saturated link, whose queue grows beyond maxHopDelay or which delivers less
	// than minDeliveredShare of the committed entries. On a link of the whole site, a probe wastes bandwidth,
	// so it is repeated only after probeInterval, or after the other route has kept up.
	deficitPeriod     = 1500 * time.Millisecond
	minDeliveredShare = 0.9
	probeInterval     = 30 * time.Second

	// A failed relay is not used for the same follower for a time, which doubles while its route is slow or stalls within minWorkingDuration.
	minRelayBackoff    = time.Second
	maxRelayBackoff    = 30 * time.Second
	minWorkingDuration = 250 * time.Millisecond
)

// relayCheck collects the evidence that a follower's route has failed.
type relayCheck struct {
	// startedAt and progressAt are the follower's first answer on this route, and its last one with progress.
	startedAt, progressAt time.Time
	// suspectedAt is the first of suspectingCount answers without progress, or zero.
	suspectedAt     time.Time
	suspectingCount int
	lostRunCount    int
	// Each of these is the first of the consecutive answers at which its condition held, or zero.
	slowSince, queuedSince time.Time
	sample                 lagSample
}

// deficitSample holds the commit index, the end of the relay's log and the queue of its link at the start of a deficitPeriod.
type deficitSample struct {
	startedAt                  time.Time
	commitIndex, receivedIndex cluster.LogIndex
	pendingBytes               int
}

// lagSample times one part at a time on its way from the relay to the follower.
type lagSample struct {
	part
	// The relay has had the order since startedAt, when the follower lacked lagCount committed entries.
	startedAt time.Time
	lagCount  cluster.LogIndex
}

type relayFailure struct {
	retryAt time.Time
	backoff time.Duration
}

func (s *Sender) recordContact(follower *stream, receivedIndex cluster.LogIndex) {
	now, check := s.round.Now, &follower.check
	hasProgressed := receivedIndex > follower.receivedIndex
	follower.contactAt, follower.receivedIndex = now, max(follower.receivedIndex, receivedIndex)
	if follower.relay == nil {
		return
	}
	if check.startedAt.IsZero() {
		check.startedAt = now
	}
	if hasProgressed {
		check.progressAt = now
	}
	switch {
	case s.checkStall(follower, hasProgressed):
		s.failRelay(follower, check.progressAt.Sub(check.startedAt) < minWorkingDuration+s.round.CommitLatency)
	case s.checkDelay(follower):
		s.failRelay(follower, true)
	case s.checkDeficit(follower):
		follower.relay.probedAt = now
		s.failRelay(follower, true)
	}
}

// checkDeficit reports whether a probe of the direct route is due, because the relay falls behind the commits on a saturated link.
func (s *Sender) checkDeficit(follower *stream) bool {
	now, relay := s.round.Now, follower.relay
	previous := relay.deficit
	if now.Sub(previous.startedAt) < deficitPeriod {
		return false
	}
	link := s.options.GetLinkEstimate(relay.id)
	relay.deficit = deficitSample{startedAt: now, commitIndex: s.round.CommitIndex, receivedIndex: relay.receivedIndex, pendingBytes: link.PendingBytes}
	if now.Sub(previous.startedAt) > 2*deficitPeriod {
		return false
	}
	if relay.receivedIndex >= previous.commitIndex {
		follower.probedAt = time.Time{}
		if isLinkNarrower(s.options.GetLinkEstimate(follower.id), link) {
			follower.narrowUntil, relay.narrowUntil = now.Add(probeInterval), time.Time{}
		}
		return false
	}
	deliveredCount := max(relay.receivedIndex, previous.receivedIndex) - previous.receivedIndex
	hasDeficit := link.QueueDelay > maxHopDelay && link.PendingBytes > previous.pendingBytes ||
		float64(deliveredCount) < minDeliveredShare*float64(s.round.CommitIndex-previous.commitIndex)
	return hasDeficit && link.MaxPendingBytes > 0 && now.Sub(relay.probedAt) >= probeInterval
}

// isLinkNarrower reports whether link was recently saturated at less than half of a rate that did not saturate other.
func isLinkNarrower(link, other linkmeter.Estimate) bool {
	return link.MaxPendingBytes > 0 && other.MaxPendingBytes == 0 && 2*link.BytesPerSecond < other.BytesPerSecond
}

// checkStall counts an answer of follower, and reports whether its route has stalled.
func (s *Sender) checkStall(follower *stream, hasProgressed bool) bool {
	now, check, relay := s.round.Now, &follower.check, follower.relay
	isRelayHeard := relay.contactAt.After(check.suspectedAt)
	switch {
	case hasProgressed || follower.receivedIndex >= follower.getSentIndex():
		check.suspectedAt = time.Time{}
	case check.suspectedAt.IsZero(), isRelayHeard && follower.isOrderInTransit():
		check.suspectedAt, check.suspectingCount = now, 1
	default:
		timeout := max(s.round.CommitLatency, minRelayTimeout)
		isRelayActive := isRelayHeard && s.isAnswering(relay, follower)
		if (isRelayActive || follower.getNextPart().isBacklog) && follower.receivedIndex < s.round.CommitIndex && !s.round.IsBacklogUrgent {
			timeout += lenientRelayTimeout
		}
		check.suspectingCount++
		return check.suspectingCount >= minSuspectingCount && now.Sub(check.suspectedAt) >= timeout
	}
	return false
}

// checkDelay reports whether either link of the route has stayed much slower than the follower's own link to the leader.
func (s *Sender) checkDelay(follower *stream) bool {
	check, relayLink, ownLink := &follower.check, s.options.GetLinkEstimate(follower.relay.id), s.options.GetLinkEstimate(follower.id)
	isSlow := s.measureRelayDelay(follower) > maxHopDelay+ownLink.ResponseDelay || isLinkSlower(relayLink, ownLink)
	slowDuration := measureDuration(&check.slowSince, isSlow, s.round.Now)
	queuedDuration := measureDuration(&check.queuedSince, hasPrivateQueue(relayLink, ownLink), s.round.Now)
	return slowDuration >= slowRouteTimeout || queuedDuration >= privateQueueTimeout
}

// measureDuration returns for how long a condition has held, and keeps its start in since.
func measureDuration(since *time.Time, holds bool, now time.Time) time.Duration {
	if !holds {
		*since = time.Time{}
		return 0
	}
	if since.IsZero() {
		*since = now
	}
	return now.Sub(*since)
}

// isLinkSlower compares the leader's links to two nodes of one site. A delay between the sites shows in both.
func isLinkSlower(link, other linkmeter.Estimate) bool {
	return link.ResponseDelay > 2*other.ResponseDelay+maxHopDelay
}

// hasPrivateQueue reports whether data waits for link, at a bottleneck that does not lengthen the round trip of other.
func hasPrivateQueue(link, other linkmeter.Estimate) bool {
	return link.QueueDelay > maxHopDelay && link.RoundTrip > 2*other.RoundTrip+minPrivateQueueDelay
}

// measureRelayDelay returns for how long the follower has lacked a part that its relay could pass on.
// The window of a catch-up may fill that link, so its delay counts only while the follower loses ground.
func (s *Sender) measureRelayDelay(follower *stream) time.Duration {
	sample := &follower.check.sample
	lagCount := max(s.round.CommitIndex, follower.receivedIndex) - follower.receivedIndex
	if follower.receivedIndex >= sample.lastIndex {
		if *sample = (lagSample{}); len(follower.parts) > 0 {
			sample.part = follower.parts[len(follower.parts)-1]
		}
	}
	if sample.startedAt.IsZero() || sample.isInTransitTo(follower.relay) {
		sample.startedAt, sample.lagCount = s.round.Now, lagCount
	}
	if sample.isBacklog && lagCount <= sample.lagCount && !s.round.IsBacklogUrgent {
		return 0
	}
	return s.round.Now.Sub(sample.startedAt)
}

// getNextPart returns the first part that the follower has not received, or the zero value.
func (s *stream) getNextPart() part {
	for _, sent := range s.parts {
		if sent.lastIndex > s.receivedIndex {
			return sent
		}
	}
	return part{}
}

// isInTransitTo reports whether relay still waits for the entries that precede the order for this part.
func (p part) isInTransitTo(relay *stream) bool {
	return relay.receivedIndex < max(p.precedingIndex, p.lastIndex)
}

func (s *stream) isOrderInTransit() bool {
	return s.getNextPart().isInTransitTo(s.relay)
}

func (s *Sender) recordLostRun(follower *stream) {
	if follower.check.lostRunCount++; follower.check.lostRunCount >= maxLostRunCount {
		s.failRelay(follower, true)
	}
}

// failRelay ends the follower's route. isPersistent is unset if a brief pause explains the failure.
func (s *Sender) failRelay(follower *stream, isPersistent bool) {
	relay, now := follower.relay, s.round.Now
	previous, backoff := follower.failures[relay.id], minRelayBackoff
	switch {
	case !s.isAnswering(relay, follower):
		// mayRelay excludes it for as long as it is silent.
		backoff = 0
	case isPersistent && now.Sub(previous.retryAt) < maxRelayBackoff:
		backoff = min(2*max(previous.backoff, minRelayBackoff), maxRelayBackoff)
	case isPersistent:
		// The follower needs this time to reach its relay's log, since only then can the roles swap.
		backoff = 2 * minRelayBackoff
	}
	if follower.failures == nil {
		follower.failures = map[ledger.NodeID]relayFailure{}
	}
	retryAt := now.Add(backoff)
	if follower.failures[relay.id] = (relayFailure{retryAt: retryAt, backoff: backoff}); retryAt.After(relay.barredUntil) {
		relay.barredUntil = retryAt
	}
	follower.abandonRelay()
	s.options.OnRelayFailure(relay.id, follower.id)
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
