package host

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

// The contention of a host is the degree to which other processes keep its cores from being idle. Time that a
// hypervisor takes, and waits for the disk, count too. journal/decisions/135-pacing-on-a-crowded-host.md has the figures.
const (
	minContendedShare = 0.35
	maxContendedShare = 0.65
	// Each sample has this weight. All nodes of a host react to it, so a weight of 1 would oscillate.
	contentionSampleWeight = 0.5
	// A smaller value is reported as 0.
	minContention = 0.05
)

// contentionBits holds a float64.
var contentionBits atomic.Uint64

// GetContention returns 0 on a host with spare cores, and up to 1 on one without. It is 0 without TuneServer or without Linux.
func GetContention() float64 {
	return math.Float64frombits(contentionBits.Load())
}

type contentionMeter struct {
	last cpuSample
	// lastIdleSeconds is the sum over all cores of the host.
	lastIdleSeconds float64
	mean            float64
}

func (m *contentionMeter) sampleHost() {
	var uptimeSeconds, idleSeconds float64
	if content, err := os.ReadFile("/proc/uptime"); err != nil {
		return
	} else if _, err := fmt.Sscan(string(content), &uptimeSeconds, &idleSeconds); err != nil || idleSeconds == 0 {
		return // Some sandboxes always report 0.
	}
	contention := m.addSample(takeCPUSample(), idleSeconds, runtime.NumCPU())
	contentionBits.Store(math.Float64bits(contention))
}

// addSample returns the contention. Idle cores outside the process's coreCount can only lower it.
func (m *contentionMeter) addSample(sample cpuSample, idleSeconds float64, coreCount int) float64 {
	if !m.last.at.IsZero() {
		idleCores := (idleSeconds - m.lastIdleSeconds) / sample.at.Sub(m.last.at).Seconds()
		otherShare := 1 - (idleCores+sample.getShareSince(m.last))/float64(coreCount)
		m.mean += contentionSampleWeight * (min(max((otherShare-minContendedShare)/(maxContendedShare-minContendedShare), 0), 1) - m.mean)
	}
	m.last, m.lastIdleSeconds = sample, idleSeconds
	if m.mean < minContention {
		return 0
	}
	return m.mean
}

// After each system call that may block, the runtime's monitor thread polls every 20 µs, and it moves the
// processor to another thread during each sync. A timer slack prevents most of that, and delays Go's timers.
const (
	contendedTimerSlack = time.Millisecond
	// The slack applies from minSlackContention until the contention is 0 or the process is busy.
	minSlackContention = 0.5
)

var inheritedTimerSlack = getTimerSlack()

type slackSelector struct {
	isRaised bool
}

func (s *slackSelector) selectSlack(isBusy bool, contention float64) (slack time.Duration, isChanged bool) {
	wasRaised := s.isRaised
	if s.isRaised = !isBusy && (contention >= minSlackContention || wasRaised && contention > 0); s.isRaised {
		return max(contendedTimerSlack, inheritedTimerSlack), !wasRaised
	}
	return inheritedTimerSlack, wasRaised
}
