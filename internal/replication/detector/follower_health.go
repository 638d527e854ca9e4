package detector

import "time"

// A slow disk, a pause or a lack of CPU time on the followers delays commits as saturated links do.
// Both limits are below minQueueDelay, so a follower within them cannot cause that delay.
const (
	maxFastLogLatency = minQueueDelay / 2
	// maxHealthyMessageGap exceeds the contact interval of an idle cluster.
	maxHealthyMessageGap = minQueueDelay * 3 / 4
)

// logLatencyMeter times this node's log writes.
type logLatencyMeter struct {
	lastLatency time.Duration
	// pendingSince is the start of the current write, or zero.
	pendingSince time.Time
}

// RecordLogSubmission notes that a log write is queued.
func (d *Detector) RecordLogSubmission() {
	trackCondition(&d.logLatency.pendingSince, true, d.round.now)
}

// RecordLogCompletion takes the time from the submission of a log write to the end of its sync.
func (d *Detector) RecordLogCompletion(latency time.Duration, hasPendingWrites bool) {
	d.logLatency = logLatencyMeter{lastLatency: latency}
	trackCondition(&d.logLatency.pendingSince, hasPendingWrites, d.round.now)
}

func (m *logLatencyMeter) isFast(now time.Time) bool {
	return m.lastLatency <= maxFastLogLatency && (m.pendingSince.IsZero() || now.Sub(m.pendingSince) <= maxFastLogLatency)
}

// updateHealth runs for each message of a follower, before its link records the contact.
func (p *peer) updateHealth(now time.Time) {
	trackCondition(&p.healthySince, p.flags&(FlagFastLog|FlagDelayed) == FlagFastLog && p.hasRecentMessage(now), now)
}

func (p *peer) hasRecentMessage(now time.Time) bool {
	return now.Sub(p.link.messageAt) <= maxHealthyMessageGap
}

// hasHealthyFollowerMajority reports whether a majority without this leader has been healthy from startAt until now.
func (d *Detector) hasHealthyFollowerMajority(startAt time.Time) bool {
	return d.isMajority(false, func(member *peer) bool {
		return !member.healthySince.IsZero() && !member.healthySince.After(startAt) && member.hasRecentMessage(d.round.now)
	})
}
