package detector

import (
	"math"
	"time"
)

// A process is starved if its loop keeps running late although it uses little CPU time. That distinguishes
// a CPU quota, a busy neighbour or a hypervisor from an overload, which would follow the clients to any node.
const (
	// A shorter delay of a round is within the precision of timers.
	minStallDuration = 2 * time.Millisecond
	// A window ends with the first round after stallWindow, so one long stall is one window.
	stallWindow = 10 * time.Millisecond
	// A window is stalled if its rounds were late for minStalledShare of it.
	minStalledShare = 0.4

	// A run of stalled windows shows starvation once it has this length, at a CPU usage below this number of cores.
	shortRunWindowCount, shortRunMaxCores = 3, 0.6
	longRunWindowCount, longRunMaxCores   = 25, 1.1
	// On a busy host such runs occur by chance. So each earlier run with such a low usage raises the required length
	// by noisePerRun windows, which halves per noiseHalfLife. initialNoise stands for the time before the first sample.
	noisePerRun, initialNoise = 2, 12
	noiseHalfLife             = 3 * time.Second
	// maxRunCredit lets a run span the part of each period in which a process with a CPU quota runs freely.
	maxRunCredit = 20 * time.Millisecond
	// A process counts as starved for as long again as the run has lasted, and at most for maxStarvationHold.
	maxStarvationHold = time.Second

	// Late rounds harm no client of an idle node. So starvation also needs new log entries in minLoadedShare
	// of about the last loadWindowCount windows.
	loadWindowCount = 8
	minLoadedShare  = 0.4

	// A node is delayed if the mean over about meanWindowCount windows exceeds maxHealthyShare.
	meanWindowCount = 32
	maxHealthyShare = 0.1
)

// stallMeter measures the share of time for which the loop runs late.
type stallMeter struct {
	windowStartAt                   time.Time
	windowStartCPUTime, windowStall time.Duration
	meanShare                       float64
	noise                           float64
	// isWindowLoaded is set if the log has grown in the current window, and loadedShare is its mean.
	isWindowLoaded bool
	loadedShare    float64

	// runStartAt and runStartCPUTime were taken at the end of the run's first window, which may be a pause.
	runWindowCount  int
	runStartAt      time.Time
	runStartCPUTime time.Duration
	// runLacksCPU is set once a window of the run has used less than shortRunMaxCores.
	runLacksCPU bool
	// runCredit is the stalled time beyond minStalledShare. The run ends when other windows have used it up.
	runCredit    time.Duration
	starvedUntil time.Time
}

func newStallMeter(now time.Time) stallMeter {
	return stallMeter{windowStartAt: now, noise: initialNoise}
}

// RecordAppend notes that this node's log has new entries.
func (d *Detector) RecordAppend() {
	d.stalls.isWindowLoaded = true
}

func (m *stallMeter) recordRound(now time.Time, delay time.Duration, getCPUTime func() time.Duration) {
	if delay >= minStallDuration {
		m.windowStall += delay
	}
	elapsed := now.Sub(m.windowStartAt)
	if elapsed < stallWindow {
		return
	}
	share := min(float64(m.windowStall)/float64(elapsed), 1)
	cpuTime := getCPUTime()
	windowCores := float64(cpuTime-m.windowStartCPUTime) / float64(elapsed)
	m.windowStartAt, m.windowStartCPUTime, m.windowStall = now, cpuTime, 0
	m.runCredit = min(max(m.runCredit+time.Duration((share-minStalledShare)*float64(elapsed)), 0), maxRunCredit)
	m.noise *= math.Exp2(-float64(elapsed) / float64(noiseHalfLife))
	m.meanShare += (share - m.meanShare) / meanWindowCount
	m.updateLoad(elapsed)
	if share < minStalledShare {
		if m.runCredit == 0 && m.runWindowCount > 0 {
			if m.runWindowCount = 0; m.runLacksCPU {
				m.runLacksCPU, m.noise = false, m.noise+noisePerRun
			}
		}
		return
	}
	m.runLacksCPU = m.runLacksCPU || windowCores < shortRunMaxCores
	if m.runWindowCount++; m.runWindowCount == 1 {
		m.runStartAt, m.runStartCPUTime = now, cpuTime
		return
	}
	runDuration := now.Sub(m.runStartAt)
	cores := float64(cpuTime-m.runStartCPUTime) / float64(runDuration)
	windowCount := m.runWindowCount - int(m.noise)
	lacksCPU := windowCount >= shortRunWindowCount && cores < shortRunMaxCores || windowCount >= longRunWindowCount && cores < longRunMaxCores
	if lacksCPU && m.loadedShare >= minLoadedShare {
		m.starvedUntil = now.Add(min(runDuration+elapsed, maxStarvationHold))
	}
}

// updateLoad ends a starvation together with its load.
func (m *stallMeter) updateLoad(elapsed time.Duration) {
	if m.isWindowLoaded {
		m.isWindowLoaded, m.loadedShare = false, m.loadedShare+(1-m.loadedShare)/loadWindowCount
	} else if m.loadedShare *= math.Pow(1-1.0/loadWindowCount, float64(elapsed)/float64(stallWindow)); m.loadedShare < minLoadedShare {
		m.starvedUntil = time.Time{}
	}
}

// isDelayed holds from the first stalled window, so that the peers of a busy host know of it before any is starved.
func (m *stallMeter) isDelayed(now time.Time) bool {
	return m.runWindowCount > 0 || m.meanShare > maxHealthyShare || now.Before(m.starvedUntil)
}

// IsStarved reports whether this process lacks CPU time while a majority does not. Its clients
// are then served sooner by another node. No majority is starved at once, however busy the hosts are.
func (d *Detector) IsStarved() bool {
	if !d.round.now.Before(d.stalls.starvedUntil) {
		return false
	}
	if d.isLeading() {
		return d.quorum.isHealthy
	}
	return d.leader.report.Flags&FlagHealthyMajority != 0
}
