package sites

import (
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// A write waits for the round trip from its entry node to the leader, and for that from the leader to a majority.
// A commit offer saves a remote entry node the second. The leadership moves to the voter with the highest priority and, among
// those, the lowest mean of that wait. If offers make two voters equal, it moves to the clients, whose requests then cross no link.
// journal/decisions/212-leader-placement.md has the figures.
const (
	// A sample lasts for sampleInterval. One with fewer than minSampleWriteCount writes does not show where the clients are.
	sampleInterval      = time.Second
	minSampleWriteCount = 5
	// A transfer delays writes by a few round trips. It must save the share 1/gainDivisor of the wait, and at least minGain.
	gainDivisor = 4
	minGain     = 2 * time.Millisecond
	// The same voter must be current, and better than the leader, in winningSampleCount samples in a row.
	winningSampleCount = 3

	// A voter that has lost the leadership repeatedly has a flaky link, is slow, or has clients that come and go. It waits
	// for minLossBackoff after the second loss, and for twice as long after each further one, until lossMemory passes without any.
	minLossBackoff   = 10 * time.Second
	maxDoublingCount = 5
	lossMemory       = 10 * time.Minute

	// RequestedLeaderHold is how long the leadership stays where a request has put it.
	RequestedLeaderHold = 10 * time.Minute
)

// Voter is a member that answers the leader, or the leader itself.
type Voter struct {
	ID ledger.NodeID
	// MayLead is set if it is current, not short of CPU time and not excluded.
	MayLead bool
}

// Planner decides where the leadership should be. It outlasts a term.
type Planner struct {
	sites    *Map
	leaderID ledger.NodeID
	losses   map[ledger.NodeID]lossHistory
	// The leader of heldTerm keeps the leadership until heldUntil.
	heldTerm  ledger.Term
	heldUntil time.Time

	// The remaining fields describe this node's present leadership.
	sampleStartAt time.Time
	writeCounts   map[ledger.NodeID]int
	// predictions describes each voter as leader, as of the last sample with enough writes. successorPredictions omits this node's vote.
	predictions, successorPredictions map[ledger.NodeID]prediction
	targetID                          ledger.NodeID
	winCount                          int
}

// waitRange is a mean wait by the minimum round trips, and by the current ones. One voter is better than another only
// if it is by both, so that neither the present leader's own queues nor an outdated minimum causes a transfer.
type waitRange struct{ low, high time.Duration }

func (w *waitRange) addShare(other waitRange, count, totalCount int) {
	w.low += other.low * time.Duration(count) / time.Duration(totalCount)
	w.high += other.high * time.Duration(count) / time.Duration(totalCount)
}

func (w waitRange) isClearlyBelow(other waitRange) bool {
	return other.low-w.high >= max(other.low/gainDivisor, minGain)
}

type prediction struct{ wait, withoutOffers waitRange }

type lossHistory struct {
	count  int
	lastAt time.Time
}

// NewPlanner returns the Planner of the node that owns sites.
func NewPlanner(sites *Map) *Planner {
	return &Planner{sites: sites, losses: map[ledger.NodeID]lossHistory{}, writeCounts: map[ledger.NodeID]int{}}
}

// SetLeader must follow each change of the leader, in any role. It ignores 0.
func (p *Planner) SetLeader(leaderID ledger.NodeID, now time.Time) {
	if leaderID == 0 || leaderID == p.leaderID {
		return
	}
	p.recordLoss(p.leaderID, now)
	p.leaderID, p.sampleStartAt, p.targetID, p.winCount = leaderID, now, 0, 0
	clear(p.writeCounts)
	p.predictions, p.successorPredictions = nil, nil
}

func (p *Planner) recordLoss(id ledger.NodeID, now time.Time) {
	history := p.losses[id]
	if now.Sub(history.lastAt) > lossMemory {
		history.count = 0
	}
	p.losses[id] = lossHistory{count: history.count + 1, lastAt: now}
}

func (p *Planner) isBackingOff(id ledger.NodeID, now time.Time) bool {
	history := p.losses[id]
	return history.count > 1 && now.Sub(history.lastAt) < minLossBackoff<<min(history.count-2, maxDoublingCount)
}

// HoldLeadership keeps the leadership on this node for RequestedLeaderHold, if it leads in term.
func (p *Planner) HoldLeadership(term ledger.Term, now time.Time) {
	p.heldTerm, p.heldUntil = term, now.Add(RequestedLeaderHold)
}

// RecordWrites counts the writes that this leader has answered for an entry node.
func (p *Planner) RecordWrites(entryID ledger.NodeID, count int) {
	p.writeCounts[entryID] += count
}

// IsSampleDue reports whether the leader should call EndSample.
func (p *Planner) IsSampleDue(now time.Time) bool {
	return now.Sub(p.sampleStartAt) >= sampleInterval
}

// EndSample returns the voter to which this leader of term should transfer the leadership now, or 0.
// voters omits the silent ones of all voterCount.
func (p *Planner) EndSample(voters []Voter, voterCount int, term ledger.Term, now time.Time) ledger.NodeID {
	hasWrites := p.updatePredictions(voters, cluster.GetMajority(voterCount))
	p.sampleStartAt = now
	var bestID ledger.NodeID
	for _, voter := range voters {
		isAllowed := voter.MayLead && !p.isBackingOff(voter.ID, now) && (hasWrites || p.getPriority(voter.ID) > p.getPriority(p.leaderID))
		if isAllowed && p.justifiesTransfer(voter.ID, p.leaderID) && (bestID == 0 || p.justifiesTransfer(voter.ID, bestID)) {
			bestID = voter.ID
		}
	}
	if bestID != p.targetID {
		p.targetID, p.winCount = bestID, 0
	}
	if p.winCount++; bestID == 0 || p.winCount < winningSampleCount || term == p.heldTerm && now.Before(p.heldUntil) {
		return 0
	}
	p.winCount = 0
	return bestID
}

// updatePredictions reports whether the sample had enough writes. Otherwise they count towards the next one.
func (p *Planner) updatePredictions(voters []Voter, majority int) bool {
	totalCount := 0
	for _, count := range p.writeCounts {
		totalCount += count
	}
	if totalCount < minSampleWriteCount {
		return false
	}
	predictWaits := func(voters []Voter) map[ledger.NodeID]prediction {
		predictions := map[ledger.NodeID]prediction{}
		for _, voter := range voters {
			if predicted, isKnown := p.predictWait(voter.ID, voters, majority, totalCount); isKnown {
				predictions[voter.ID] = predicted
			}
		}
		return predictions
	}
	p.predictions = predictWaits(voters)
	p.successorPredictions = predictWaits(slices.DeleteFunc(slices.Clone(voters), func(voter Voter) bool { return voter.ID == p.leaderID }))
	clear(p.writeCounts)
	return true
}

func (p *Planner) predictWait(leaderID ledger.NodeID, voters []Voter, majority, totalCount int) (result prediction, isKnown bool) {
	var minimums, currents []time.Duration
	for _, voter := range voters {
		if roundTrip, isKnown := p.sites.getRoundTrip(leaderID, voter.ID); isKnown {
			minimums, currents = append(minimums, roundTrip.Minimum), append(currents, roundTrip.Current)
		}
	}
	if len(minimums) < majority {
		return prediction{}, false
	}
	slices.Sort(minimums)
	slices.Sort(currents)
	commit := waitRange{minimums[majority-1], currents[majority-1]}
	makesOffers := majority > 1 && minimums[majority-2] < cluster.MinRemoteRoundTrip && commit.low >= cluster.MinRemoteRoundTrip
	for entryID, count := range p.writeCounts {
		roundTrip, isKnown := p.sites.getRoundTrip(leaderID, entryID)
		if !isKnown {
			return prediction{}, false
		}
		forward := waitRange{roundTrip.Minimum, roundTrip.Current}
		result.wait.addShare(forward, count, totalCount)
		if !makesOffers || forward.low < cluster.MinRemoteRoundTrip {
			result.wait.addShare(commit, count, totalCount)
		}
		result.withoutOffers.addShare(forward, count, totalCount)
		result.withoutOffers.addShare(commit, count, totalCount)
	}
	return result, true
}

func (p *Planner) getPriority(id ledger.NodeID) uint8 {
	return p.sites.GetReport(id).LeaderPriority
}

// IsBetterSuccessor reports whether first would be a better leader than second after the present one has failed.
// That choice costs no transfer, so it needs no margin beyond minGain.
func (p *Planner) IsBetterSuccessor(first, second ledger.NodeID) bool {
	return p.isBetter(p.successorPredictions, first, second, func(w, other waitRange) bool { return other.low-w.low >= minGain })
}

// justifiesTransfer reports whether first is so much better a leader than second that a transfer is worth its cost.
func (p *Planner) justifiesTransfer(first, second ledger.NodeID) bool {
	return p.isBetter(p.predictions, first, second, waitRange.isClearlyBelow)
}

func (p *Planner) isBetter(predictions map[ledger.NodeID]prediction, firstID, secondID ledger.NodeID, isBelow func(w, other waitRange) bool) bool {
	if firstPriority, secondPriority := p.getPriority(firstID), p.getPriority(secondID); firstPriority != secondPriority {
		return firstPriority > secondPriority
	}
	first, hasFirst := predictions[firstID]
	second, hasSecond := predictions[secondID]
	return hasFirst && hasSecond && (isBelow(first.wait, second.wait) ||
		isBelow(first.withoutOffers, second.withoutOffers) && first.wait.low < second.wait.low+minGain)
}
