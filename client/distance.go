package client

import (
	"cmp"
	"slices"
	"time"
)

// A client measures its endpoints with probes, and uses the nearest ones that work. A request to another site
// costs a further round trip, and more of the link between the sites than a node needs to forward it.
const (
	// An endpoint below nearRoundTrip is in the client's site. Up to maxProbeCount probes look for such a round trip,
	// since the first includes the handshakes, and a busy process delays some.
	nearRoundTrip = 2 * time.Millisecond
	maxProbeCount = 3
	// Besides the two endpoints in use, one is measured per surveyInterval, and none again within measurementLifetime.
	surveyInterval      = 5 * time.Second
	measurementLifetime = 10 * time.Minute

	// siteFailoverMultiplier replaces failoverMultiplier if both attempts went to a site that may have failed as a whole.
	siteFailoverMultiplier = 3
)

// distance ranks an endpoint. Those of one rank share the client's calls.
type distance int64

const (
	// distanceNear includes the preferred endpoint, and those that are not measured yet.
	distanceNear distance = iota
	// distanceNearest is within twice the shortest round trip, for a client in a site without nodes.
	distanceNearest
	distanceFar
)

// recordRoundTrip takes the result of a probe, and ranks all endpoints anew.
func (b *balancer) recordRoundTrip(target *endpoint, roundTrip time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	target.roundTrip, target.isSilent = roundTrip, false
	for _, other := range b.endpoints {
		roundTrip = min(roundTrip, cmp.Or(other.roundTrip, roundTrip))
	}
	for _, other := range b.endpoints {
		switch {
		case other.roundTrip < nearRoundTrip || other == b.preferred:
			other.distance = distanceNear
		case other.roundTrip <= 2*roundTrip:
			other.distance = distanceNearest
		default:
			other.distance = distanceFar
		}
	}
}

// hasFartherEndpoint reports whether any endpoint is in another site than target.
func (b *balancer) hasFartherEndpoint(target *endpoint) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.ContainsFunc(b.endpoints, func(other *endpoint) bool { return other.distance == distanceFar && target.distance != distanceFar })
}

// listDueProbes returns the silent endpoints whose penalty has ended, and those whose measurement is due.
func (b *balancer) listDueProbes(now time.Time) (targets []*endpoint) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	first := b.selectEndpointLocked(now, nil)
	if b.nextSurveyAt.IsZero() {
		b.nextSurveyAt = now.Add(surveyInterval)
	}
	for _, target := range b.endpoints {
		isOutdated := target != b.preferred && now.Sub(target.probedAt) >= measurementLifetime && len(b.endpoints) > 1
		switch {
		case now.Before(target.penalizedUntil):
		case target.isSilent, isOutdated && target == first:
			targets = append(targets, target)
		case isOutdated && !now.Before(b.nextSurveyAt):
			targets, b.nextSurveyAt = append(targets, target), now.Add(surveyInterval)
		}
	}
	return targets
}

// setProbing reports whether it has changed target.isProbing.
func (b *balancer) setProbing(target *endpoint, isProbing bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	wasProbing := target.isProbing
	target.isProbing, target.probedAt = isProbing, time.Now()
	return wasProbing != isProbing
}

// probeEndpoint measures target in the background, unless that is in progress.
func (c *Client) probeEndpoint(target *endpoint) {
	if !c.balancer.setProbing(target, true) {
		return
	}
	go func() {
		defer c.balancer.setProbing(target, false)
		var roundTrip time.Duration
		for count := 0; count < maxProbeCount && (count == 0 || roundTrip >= nearRoundTrip); count++ {
			probe := attempt{endpoint: target, startTime: time.Now()}
			if c.runAttempt(c.lifetime, &probe, &request{target: target.getProbeTarget(), ledgerID: c.getLedgerID()}); !probe.isFinal() {
				c.recordFailure(target, probe.failure)
				return
			}
			roundTrip = min(cmp.Or(roundTrip, probe.latency), probe.latency)
		}
		c.balancer.recordRoundTrip(target, roundTrip)
		// The pool keeps the latest connections, which would displace that of the standby.
		if first, standby := c.balancer.selectFirstAndStandby(time.Now()); target != first && target != standby {
			c.pool.closeConnections(target)
		}
	}()
}
