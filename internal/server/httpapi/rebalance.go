package httpapi

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	memberPollInterval = 100 * time.Millisecond
	// rebalanceDelay is the time that a ready member may still need to apply its entries.
	rebalanceDelay = 100 * time.Millisecond
	// The closes are spread over rebalanceDuration, so that they cause no burst of handshakes.
	rebalanceDuration  = time.Second
	rebalanceStepCount = 64
	// A paused, cut-off or starved member stays connected. This many requests on new connections between two polls
	// suggest that its clients are moving here, so every member is asked.
	minArrivalBurst = 16
	// A member that has never been connected is in an outage after firstConnectionTimeout.
	firstConnectionTimeout = time.Second
)

// rebalancer selects the connections that were accepted during a member's outage, once that member is
// ready. Their next response has "Connection: close", so the client or its load balancer selects a node
// again. Otherwise keep-alive connections accumulate on the nodes with the longest uptime.
type rebalancer struct {
	getStatus     func() cluster.Status
	isMemberReady func(ledger.NodeID) bool
	// state is immutable. Requests start the polls that replace it, so an idle node runs no timer.
	state        atomic.Pointer[rebalanceState]
	isPolling    atomic.Bool
	arrivalCount atomic.Int64
}

type rebalanceState struct {
	polledAt time.Time
	members  map[ledger.NodeID]memberAvailability
	// outages holds the last outage of each available member that had one.
	outages []memberOutage
}

type memberAvailability struct {
	// lastAvailableAt is zero if no poll has found the member connected.
	lastAvailableAt time.Time
	// unknownAt is the poll before firstPolledAt. It is zero for the members at the start of the process.
	firstPolledAt, unknownAt time.Time
	lastOutage               memberOutage
}

// memberOutage runs from the poll before a member disconnected to the first that found it ready.
type memberOutage struct{ startTime, endTime time.Time }

func newRebalancer(getStatus func() cluster.Status, isMemberReady func(ledger.NodeID) bool) *rebalancer {
	r := &rebalancer{getStatus: getStatus, isMemberReady: isMemberReady}
	r.state.Store(&rebalanceState{})
	return r
}

// shouldCloseConnection never blocks.
func (r *rebalancer) shouldCloseConnection(connectionID uint64, acceptedAt, now time.Time) bool {
	state := r.state.Load()
	if acceptedAt.After(state.polledAt) {
		r.arrivalCount.Add(1)
	}
	if now.Sub(state.polledAt) >= memberPollInterval && r.isMemberReady != nil && r.isPolling.CompareAndSwap(false, true) {
		go r.pollMembers(now)
	}
	return state.shouldCloseConnection(connectionID, acceptedAt, now)
}

func (s *rebalanceState) shouldCloseConnection(connectionID uint64, acceptedAt, now time.Time) bool {
	delay := rebalanceDelay + time.Duration(connectionID%rebalanceStepCount)*(rebalanceDuration/rebalanceStepCount)
	for _, outage := range s.outages {
		if acceptedAt.After(outage.startTime) && acceptedAt.Before(outage.endTime) && now.Sub(outage.endTime) >= delay {
			return true
		}
	}
	return false
}

func (r *rebalancer) pollMembers(now time.Time) {
	defer r.isPolling.Store(false)
	previous, next := r.state.Load(), &rebalanceState{polledAt: now, members: map[ledger.NodeID]memberAvailability{}}
	status, hasArrivals := r.getStatus(), r.arrivalCount.Swap(0) >= minArrivalBurst
	for _, member := range status.Members {
		availability, isKnown := previous.members[member.ID]
		if !isKnown {
			availability.firstPolledAt, availability.unknownAt = now, previous.polledAt
		}
		isInOutage := availability.lastAvailableAt.Before(previous.polledAt)
		if availability.lastAvailableAt.IsZero() {
			isInOutage = previous.polledAt.Sub(availability.firstPolledAt) >= firstConnectionTimeout
		}
		isSuspected := isInOutage || hasArrivals && member.ID != status.NodeID
		if member.Connected && !slices.Contains(status.SlowMemberIDs, member.ID) && (!isSuspected || r.isMemberReady(member.ID)) {
			if isInOutage {
				availability.lastOutage = memberOutage{startTime: cmp.Or(availability.lastAvailableAt, availability.unknownAt), endTime: now}
			}
			if !availability.lastOutage.endTime.IsZero() {
				next.outages = append(next.outages, availability.lastOutage)
			}
			availability.lastAvailableAt = now
		}
		next.members[member.ID] = availability
	}
	r.state.Store(next)
}
