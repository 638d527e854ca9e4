package host

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

// A host is crowded to the degree that other processes keep its cores from being idle. Time that a
// hypervisor takes, and waits for the disk, count too. journal/decisions/135-pacing-on-a-crowded-host.md has the figures.
const (
	minCrowdedShare = 0.35
	maxCrowdedShare = 0.65
	// Each sample has this weight. All nodes of a host react to it, so a weight of 1 would oscillate.
	crowdingSampleWeight = 0.5
	// A smaller value is reported as 0.
	minCrowding = 0.05
)

// crowdingBits holds a float64.
var crowdingBits atomic.Uint64

// GetContention returns 0 on a host with spare cores, and up to 1 on a crowded one. It is 0 without TuneServer or without Linux.
func GetContention() float64 {
	return math.Float64frombits(crowdingBits.Load())
}

type crowdingMeter struct {
	last cpuSample
	// lastIdleSeconds is the sum over all cores of the host.
	lastIdleSeconds float64
	mean            float64
}

func (m *crowdingMeter) sampleHost() {
	var uptimeSeconds, idleSeconds float64
	if content, err := os.ReadFile("/proc/uptime"); err != nil {
		return
	} else if _, err := fmt.Sscan(string(content), &uptimeSeconds, &idleSeconds); err != nil || idleSeconds == 0 {
		return // Some sandboxes always report 0.
	}
	crowding := m.addSample(takeCPUSample(), idleSeconds, runtime.NumCPU())
	crowdingBits.Store(math.Float64bits(crowding))
}

// addSample returns the crowding. Idle cores outside the process's coreCount can only lower it.
func (m *crowdingMeter) addSample(sample cpuSample, idleSeconds float64, coreCount int) float64 {
	if !m.last.at.IsZero() {
		idleCores := (idleSeconds - m.lastIdleSeconds) / sample.at.Sub(m.last.at).Seconds()
		otherShare := 1 - (idleCores+sample.getShareSince(m.last))/float64(coreCount)
		m.mean += crowdingSampleWeight * (min(max((otherShare-minCrowdedShare)/(maxCrowdedShare-minCrowdedShare), 0), 1) - m.mean)
	}
	m.last, m.lastIdleSeconds = sample, idleSeconds
	if m.mean < minCrowding {
		return 0
	}
	return m.mean
}

// After each system call that may block, the runtime's monitor thread polls every 20 µs, and it moves the
// processor to another thread during each sync. A timer slack prevents most of that, and delays Go's timers.
const (
	crowdedTimerSlack = time.Millisecond
	// The slack applies from minSlackCrowding until the crowding is 0 or the process is busy.
	minSlackCrowding = 0.5
)

var inheritedTimerSlack = getTimerSlack()

type slackSelector struct {
	isRaised bool
}

func (s *slackSelector) selectSlack(isBusy bool, crowding float64) (slack time.Duration, isChanged bool) {
	wasRaised := s.isRaised
	if s.isRaised = !isBusy && (crowding >= minSlackCrowding || wasRaised && crowding > 0); s.isRaised {
		return max(crowdedTimerSlack, inheritedTimerSlack), !wasRaised
	}
	return inheritedTimerSlack, wasRaised
}
