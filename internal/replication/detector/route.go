package detector

import (
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// A node that knows no leader, or whose requests get no replies, queries all of its peers. An answer
// shows that the link works in both directions, and names the leader to which the peer can relay.
const (
	// LeaderlessTimeout is how long a node holds requests while it has no route, although a majority
	// may be reachable. It outlasts an election.
	LeaderlessTimeout = 750 * time.Millisecond

	// A reply or an answer is overdue after missedIntervalCount contact intervals, or after maxOverdueDelay.
	// A false alarm costs a few messages.
	maxOverdueDelay = 50 * time.Millisecond
	// A false report of an unreachable peer makes clients reconnect. It needs unreachableIntervalCount contact
	// intervals without an answer under a load that has keep-alives, and lightUnreachableDelay otherwise or across sites.
	unreachableIntervalCount = 10
	lightUnreachableDelay    = maxPathStall
	// A query waits behind the requests that precede it, for at most maxSendBacklog at minSendBytesPerSecond.
	minSendBytesPerSecond = 20 << 20
	maxSendBacklog        = time.Second

	// The time between queries is the duration of the probe divided by queryBackoffDivisor, within these bounds.
	minQueryInterval    = 10 * time.Millisecond
	maxQueryInterval    = 100 * time.Millisecond
	queryBackoffDivisor = 16

	// A relay stays in use for relayHoldFactor times as long as it was needed, so a flapping link is avoided.
	relayHoldFactor = 10
	maxRelayHold    = 2 * time.Second
	// While the leader confirms reads, its data stream counts as slow, not as stalled, for maxDataStreamDelay.
	maxDataStreamDelay = 2 * time.Second
)

// Route is the way from this node to the leader.
type Route struct {
	Term ledger.Term
	// LeaderID is 0 if there is no route.
	LeaderID ledger.NodeID
	// RelayID is 0 if the route is direct.
	RelayID ledger.NodeID
}

// Reachability says which requests a node can expect to complete.
type Reachability uint8

// The values of Reachability.
const (
	// Reachable includes the time in which an election may still succeed.
	Reachable Reachability = iota
	// RelayOnly means that writes are relayed, and that reads cannot be confirmed.
	RelayOnly
	// Unreachable means that no request can complete.
	Unreachable
)

// pathProbe is the state of the queries to one peer.
type pathProbe struct {
	// queriedAt is when the oldest query after the last answer has left this node, or zero.
	queriedAt time.Time
	timeout   Timeout
	answer    Message
}

func (p *pathProbe) isUnreachable(current round) bool {
	return !p.queriedAt.IsZero() && p.timeout.checkExpiry(current)
}

// router selects the Route.
type router struct {
	detector *Detector
	route    Route
	// Each of these is zero while its condition does not hold.
	readsWaitingSince, writesWaitingSince       time.Time
	probingSince, relayingSince, routelessSince time.Time
	queryAt, relayUntil, backlogEndAt           time.Time
	// readConfirmedAt is zero once a later read has stayed unconfirmed. Unlike readsWaitingSince, unconfirmedSince ignores replies to writes.
	readConfirmedAt, unconfirmedSince time.Time
}

// RecordReply notes that the leader has confirmed a read. That uses the control stream, so it leaves the timer of the writes running.
func (d *Detector) RecordReply() {
	d.router.readsWaitingSince = time.Time{}
	d.router.readConfirmedAt, d.router.unconfirmedSince = d.round.now, time.Time{}
}

// RecordWriteReply notes that the leader has answered a write.
func (d *Detector) RecordWriteReply() {
	d.router.readsWaitingSince, d.router.writesWaitingSince = time.Time{}, time.Time{}
}

// SelectRoute returns the current route. hasWaitingWrites and hasWaitingReads are set while such
// requests wait for the leader. dueAt is when to call it again, or the zero time.
func (d *Detector) SelectRoute(hasWaitingWrites, hasWaitingReads bool) (_ Route, _ Reachability, dueAt time.Time) {
	r, now := &d.router, d.round.now
	trackCondition(&r.writesWaitingSince, hasWaitingWrites, now)
	trackCondition(&r.readsWaitingSince, hasWaitingReads, now)
	trackCondition(&r.unconfirmedSince, hasWaitingReads, now)
	if hasWaitingReads && now.Sub(r.unconfirmedSince) >= r.getUnreachableDelay() {
		r.readConfirmedAt = time.Time{}
	}
	if !r.needsProbe() {
		r.route, r.probingSince, r.routelessSince = Route{Term: d.term, LeaderID: d.leaderID}, time.Time{}, time.Time{}
		if waitingSince := r.getWaitingSince(); !waitingSince.IsZero() {
			dueAt = waitingSince.Add(r.getOverdueDelay())
		}
		return r.route, Reachable, dueAt
	}
	r.sendDueQueries()
	r.route = r.chooseRoute()
	trackCondition(&r.relayingSince, r.route.RelayID != 0, now)
	trackCondition(&r.routelessSince, r.route.LeaderID == 0, now)
	reachability := r.getReachability()
	return r.route, reachability, r.getNextCheckTime()
}

// trackCondition keeps in since the time from which a condition has held, or the zero time.
func trackCondition(since *time.Time, holds bool, now time.Time) {
	if !holds {
		*since = time.Time{}
	} else if since.IsZero() {
		*since = now
	}
}

// RecordRequests notes the size of a message to the leader. A change of route sends all held requests again,
// so a link that is merely busy must not count as cut.
func (d *Detector) RecordRequests(sizeBytes int) {
	backlog := max(d.router.backlogEndAt.Sub(d.round.now), 0) + time.Duration(sizeBytes)*time.Second/minSendBytesPerSecond
	d.router.backlogEndAt = d.round.now.Add(min(backlog, maxSendBacklog))
}

// getWaitingSince returns the start of the longer wait for the leader, or the zero time.
func (r *router) getWaitingSince() time.Time {
	return SelectEarlier(r.readsWaitingSince, r.writesWaitingSince)
}

func (r *router) getOverdueDelay() time.Duration {
	return max(min(missedIntervalCount*r.detector.pacer.interval, maxOverdueDelay), 2*r.detector.commitLatency)
}

func (r *router) getUnreachableDelay() time.Duration {
	d := r.detector
	if d.pacer.needsKeepAlives() && d.commitLatency > 0 && d.getPathStallAllowance() == 0 {
		return unreachableIntervalCount*d.pacer.interval + d.getJitter() + 2*d.getAnswerLatency()
	}
	return lightUnreachableDelay + jitterFactor*d.getJitter() + 2*d.getAnswerLatency()
}

func (r *router) isOverdue(since time.Time) bool {
	return !since.IsZero() && r.detector.round.now.Sub(since) >= r.getOverdueDelay()
}

// needsProbe keeps a probe running until the leader, or on the leader a majority, has answered.
func (r *router) needsProbe() bool {
	d := r.detector
	if d.leaderID == 0 || r.route.RelayID != 0 || r.isOverdue(r.getWaitingSince()) {
		return true
	}
	if r.probingSince.IsZero() {
		return false
	}
	hasAnswered := func(member *peer) bool { return member.probe.queriedAt.IsZero() }
	if leader := d.findPeer(d.leaderID); leader != nil {
		return !hasAnswered(leader)
	}
	return d.isLeading() && !d.isMajority(true, hasAnswered)
}

func (r *router) sendDueQueries() {
	d, now := r.detector, r.detector.round.now
	if r.probingSince.IsZero() {
		r.probingSince, r.queryAt = now, now
		for _, member := range d.peers {
			member.probe = pathProbe{}
		}
	}
	if now.Before(r.queryAt) {
		return
	}
	r.queryAt = now.Add(min(max(now.Sub(r.probingSince)/queryBackoffDivisor, minQueryInterval), maxQueryInterval))
	query := Message{Type: RouteQuery, Term: d.term, LeaderID: d.leaderID}.Encode()
	unreachableDelay := r.getUnreachableDelay()
	for _, member := range d.peers {
		// A session loses no query, so one per round trip suffices.
		if now.Sub(member.lastQueryAt) < member.getMinSpacing()*messagesPerRoundTrip {
			continue
		}
		member.lastQueryAt = now
		// The query to the leader may wait behind requests, and its answer behind log entries. If no peer offers a relay, only
		// the leader's reachability matters, which the control stream shows.
		if member.id == d.leaderID && now.After(r.probingSince) && !slices.ContainsFunc(d.peers, r.canRelay) {
			d.sendMessage(d.leaderID, cluster.ControlStream, Message{Type: RouteQuery}.Encode())
		}
		d.sendMessage(member.id, selectProbeStream(member.id == d.leaderID), query)
		if member.probe.queriedAt.IsZero() {
			if member.probe.queriedAt = now; member.id == d.leaderID && r.backlogEndAt.After(now) {
				member.probe.queriedAt = r.backlogEndAt
			}
			member.probe.timeout = NewTimeout(member.probe.queriedAt, unreachableDelay)
		}
	}
}

// selectProbeStream sends a query to the leader, and its answer, on the connections that carry
// requests and replies. Those may stall alone, for example until a retransmission.
func selectProbeStream(probesLeader bool) cluster.StreamType {
	if probesLeader {
		return cluster.RequestStream
	}
	return cluster.ControlStream
}

func (r *router) chooseRoute() Route {
	d, now := r.detector, r.detector.round.now
	direct := Route{Term: d.term, LeaderID: d.leaderID}
	leader := d.findPeer(d.leaderID)
	// If all links are slow, a relay only doubles the traffic.
	if d.leaderID == 0 || leader != nil && r.isOverdue(leader.probe.queriedAt) && now.Sub(leader.probe.queriedAt) >= 2*d.links.majorityRoundTrip {
		if !r.relayingSince.IsZero() {
			r.relayUntil = now.Add(min(relayHoldFactor*now.Sub(r.relayingSince), maxRelayHold))
		}
	} else if r.route.RelayID == 0 || r.route.Term != d.term || !now.Before(r.relayUntil) {
		return direct
	}
	chosen := direct
	for _, member := range d.peers {
		answer := member.probe.answer
		if r.canRelay(member) && (chosen.RelayID == 0 || answer.Term > chosen.Term || answer.Term == chosen.Term && member.id == r.route.RelayID) {
			chosen = Route{Term: answer.Term, LeaderID: answer.LeaderID, RelayID: member.id}
		}
	}
	return chosen
}

func (r *router) canRelay(member *peer) bool {
	d, answer := r.detector, member.probe.answer
	// A failed campaign raises this node's term above that of the leader, which only the leader's messages would correct.
	minTerm := d.term
	if d.leaderID == 0 {
		minTerm = d.leader.term
	}
	return answer.LeaderID != 0 && answer.LeaderID != d.options.NodeID && answer.Term >= minTerm && !r.isOverdue(member.probe.queriedAt)
}

func (r *router) getReachability() Reachability {
	d := r.detector
	isReachable := func(member *peer) bool { return member == nil || !member.probe.isUnreachable(d.round) }
	switch deposedAt := r.getDepositionTime(); {
	case !deposedAt.IsZero() && !d.round.now.Before(deposedAt) && r.route.RelayID == 0:
		return Unreachable
	case r.route.LeaderID != 0 && !d.isLeading() && isReachable(d.findPeer(r.route.LeaderID)):
		return Reachable
	case r.route.RelayID != 0 && d.leaderID != 0 && (d.round.now.Sub(r.relayingSince) < lightUnreachableDelay || r.isDataStreamSlow()):
		// The leader's messages still arrive, so it may only be slow to answer.
		return Reachable
	case r.route.RelayID != 0:
		return RelayOnly
	case !d.isMajority(true, isReachable), r.route.LeaderID == 0 && d.round.now.Sub(r.routelessSince) >= LeaderlessTimeout:
		return Unreachable
	}
	return Reachable
}

// isDataStreamSlow reports whether the leader confirms reads, and the query to it may still wait behind a large write.
func (r *router) isDataStreamSlow() bool {
	now, leader := r.detector.round.now, r.detector.findPeer(r.detector.leaderID)
	return leader != nil && now.Sub(r.readConfirmedAt) < maxDataStreamDelay && now.Sub(leader.probe.queriedAt) < maxDataStreamDelay
}

// getDepositionTime returns when a busy leader without a majority must assume that it has been replaced, or the zero time.
// It has seen its peers' keep-alives end, so it need not wait for the timeouts of its queries.
func (r *router) getDepositionTime() time.Time {
	d := r.detector
	if !d.quorum.isLost || !d.pacer.needsKeepAlives() {
		return time.Time{}
	}
	return d.quorum.lostSince.Add(r.getOverdueDelay() + jitterFactor*d.getJitter())
}

func (r *router) getNextCheckTime() time.Time {
	dueAt, overdueDelay := r.queryAt, r.getOverdueDelay()
	addTime := func(checkAt time.Time) {
		if checkAt.After(r.detector.round.now) {
			dueAt = SelectEarlier(dueAt, checkAt)
		}
	}
	addTime(r.routelessSince.Add(LeaderlessTimeout))
	addTime(r.getDepositionTime())
	for _, member := range r.detector.peers {
		addTime(member.probe.queriedAt.Add(overdueDelay))
		addTime(member.probe.timeout.DueAt)
	}
	return dueAt
}

// handleLeaderChange gives a leader that was unreachable a new timeout, because it has just sent a message.
func (r *router) handleLeaderChange() {
	d := r.detector
	if d.leaderID == 0 {
		return
	}
	r.queryAt = d.round.now
	for _, member := range d.peers {
		if (member.id == d.leaderID || d.isLeading()) && member.probe.isUnreachable(d.round) {
			member.probe.timeout = NewTimeout(d.round.now, r.getUnreachableDelay())
		}
	}
}

// getAnswer offers this node as a relay if it is a follower whose own direct route works.
func (r *router) getAnswer() Message {
	d := r.detector
	answer := Message{Type: RouteAnswer, Term: d.term}
	if d.leaderID != 0 && !d.isLeading() && !r.needsProbe() && !d.IsStarved() && d.IsConnected(d.leaderID) {
		answer.LeaderID = d.leaderID
	}
	return answer
}
