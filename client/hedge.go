package client

import (
	"math"
	"slices"
	"sync"
	"time"
)

// latencyClass groups requests whose latencies are comparable.
type latencyClass int

const (
	classWrite latencyClass = iota
	classLinearizableRead
	classLocalRead
	classBulk // scans, stream batches and large bodies
	classCount
)

const (
	// The hedge delay is a multiple of the median of the latest samples. The
	// median ignores an election, but follows a lasting change within five calls.
	latencySampleCount = 9
	medianMultiplier   = 3
	// A slow final attempt shows that no node was faster, as in the backlog after
	// an election. It raises the next call's delay to a multiple of its latency.
	latestMultiplier = 2
	// Multiples of the minimum delay.
	maxRaiseMultiplier     = 10
	initialDelayMultiplier = 5
	bulkDelayMultiplier    = 20

	// A call earns one token and a hedge costs hedgeCostTokens, which limits
	// sustained hedging to a fifth of the calls.
	hedgeCostTokens = 5
	// The budget holds burstHedgeCount hedges plus one per call in flight.
	burstHedgeCount = 10
	// overloadInterval is the time after a 429 response without budgeted hedges.
	overloadInterval = time.Second

	// hedgingDisabled is a delay that no call reaches and whose multiples do not overflow.
	hedgingDisabled = time.Duration(math.MaxInt64 >> 8)
)

// latencyEstimator holds the latest latencies of one class.
type latencyEstimator struct {
	samples     [latencySampleCount]time.Duration
	sampleCount int
	minDelay    time.Duration
	hedgeDelay  time.Duration
}

func (e *latencyEstimator) addSample(latency time.Duration) {
	e.samples[e.sampleCount%latencySampleCount] = latency
	e.sampleCount++
	samples := e.samples
	sorted := samples[:min(e.sampleCount, latencySampleCount)]
	slices.Sort(sorted)
	raisedDelay := min(latestMultiplier*latency, maxRaiseMultiplier*e.minDelay)
	e.hedgeDelay = max(e.minDelay, raisedDelay, medianMultiplier*sorted[(len(sorted)-1)/2])
}

// hedgePolicy decides when an unanswered request is also sent to another node.
type hedgePolicy struct {
	mutex           sync.Mutex
	estimators      [classCount]latencyEstimator
	tokenCount      int
	callCount       int // in flight
	overloadedUntil time.Time
}

func (p *hedgePolicy) initialize(minDelay time.Duration) {
	p.tokenCount = burstHedgeCount * hedgeCostTokens
	for class := range classCount {
		estimator := &p.estimators[class]
		switch {
		case minDelay < 0:
			estimator.minDelay, estimator.hedgeDelay = hedgingDisabled, hedgingDisabled
		case class == classBulk:
			estimator.minDelay = bulkDelayMultiplier * minDelay
			estimator.hedgeDelay = initialDelayMultiplier * estimator.minDelay
		default:
			estimator.minDelay, estimator.hedgeDelay = minDelay, initialDelayMultiplier*minDelay
		}
	}
}

// beginCall returns the hedge delay of a new call.
func (p *hedgePolicy) beginCall(class latencyClass) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.callCount++
	if p.tokenCount < (burstHedgeCount+p.callCount)*hedgeCostTokens {
		p.tokenCount++
	}
	return p.estimators[class].hedgeDelay
}

// endCall records the latency of the attempt that ended the call; 0 means none.
func (p *hedgePolicy) endCall(class latencyClass, latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.callCount--
	if latency > 0 {
		p.estimators[class].addSample(latency)
	}
}

func (p *hedgePolicy) recordOverload(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.overloadedUntil = now.Add(overloadInterval)
}

// tryAcquireHedge takes one hedge from the budget.
func (p *hedgePolicy) tryAcquireHedge(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.tokenCount < hedgeCostTokens || now.Before(p.overloadedUntil) {
		return false
	}
	p.tokenCount -= hedgeCostTokens
	return true
}
