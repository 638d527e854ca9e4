package host

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A lightly loaded node runs on one processor and without huge pages: goroutines
// then hand work to each other without waking a thread, and the heap is not
// rounded up to 2 MiB. CPU shares are fractions of one core.
const (
	// sampleInterval outlasts a collection or a flush under light load.
	sampleInterval = 60 * time.Millisecond
	// One sample above busyCPUShare selects the busy mode.
	busyCPUShare = 0.7
	// A mean below lightCPUShare over lightDelay selects the light mode.
	lightCPUShare = 0.3
	lightDelay    = 5 * time.Second
	// One sample above heavyCPUShare adds heavyProcessorCount, until a mean over lightDelay is below half of it.
	heavyCPUShare       = 0.8 * serverProcessorCount
	heavyProcessorCount = 4
)

// cpuSample is the CPU time that the process had used at an instant.
type cpuSample struct {
	at      time.Time
	cpuTime time.Duration
}

func (s cpuSample) getShareSince(earlier cpuSample) float64 {
	return float64(s.cpuTime-earlier.cpuTime) / float64(s.at.Sub(earlier.at))
}

// loadClassifier decides between the modes. It starts in the light one.
type loadClassifier struct {
	isBusy, isHeavy   bool
	last, windowStart cpuSample
}

// addSample reports whether the mode changed.
func (c *loadClassifier) addSample(sample cpuSample) bool {
	wasBusy, wasHeavy := c.isBusy, c.isHeavy
	switch {
	case !c.isBusy:
		c.isBusy, c.windowStart = sample.getShareSince(c.last) > busyCPUShare, sample
	case sample.at.Sub(c.windowStart.at) >= lightDelay:
		share := sample.getShareSince(c.windowStart)
		c.isBusy, c.isHeavy, c.windowStart = share >= lightCPUShare, c.isHeavy && share >= heavyCPUShare/2, sample
	case sample.getShareSince(c.last) > heavyCPUShare:
		c.isHeavy = true
	}
	c.last = sample
	return c.isBusy != wasBusy || c.isHeavy != wasHeavy
}

// governor applies the mode to the process.
type governor struct {
	// busyProcessorCount is 0 if the environment sets GOMAXPROCS.
	busyProcessorCount int

	mutex      sync.Mutex
	classifier loadClassifier
	slack      slackSelector
}

// serverGovernor is nil before TuneServer.
var serverGovernor atomic.Pointer[governor]

// GetBusyProcessorCount returns how many cores the process uses under load.
func GetBusyProcessorCount() int {
	if g := serverGovernor.Load(); g != nil && g.busyProcessorCount > 0 {
		return g.busyProcessorCount
	}
	return runtime.GOMAXPROCS(0)
}

// ObserveLoad lets the process react to a burst within sampleInterval, without
// a timer that would run while it is idle. Nearly all calls return at once.
func ObserveLoad(now time.Time) {
	g := serverGovernor.Load()
	if g == nil || !g.mutex.TryLock() {
		return
	}
	defer g.mutex.Unlock()
	if now.Sub(g.classifier.last.at) >= sampleInterval && g.classifier.addSample(takeCPUSample()) {
		go g.applyMode()
	}
}

func takeCPUSample() cpuSample {
	return cpuSample{at: time.Now(), cpuTime: GetCPUTime()}
}

// addWaitingProcessors returns GOMAXPROCS for coreCount cores. A thread keeps its processor while it waits
// for a sync or a socket, and the runtime lets a flush or a collection keep one for 10 ms.
func addWaitingProcessors(coreCount int) int {
	if coreCount < 2 {
		return coreCount
	}
	return max(coreCount, minBusyProcessorCount)
}

// applyMode may wait for a garbage collection to end.
func (g *governor) applyMode() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	allowHugePages(g.classifier.isBusy)
	g.applyTimerSlackLocked()
	if g.classifier.isBusy {
		count := addWaitingProcessors(g.busyProcessorCount)
		if g.classifier.isHeavy {
			count = max(count, min(count+heavyProcessorCount, runtime.NumCPU()))
		}
		runtime.GOMAXPROCS(count)
		startMemoryHolder()
	} else {
		runtime.GOMAXPROCS(min(g.busyProcessorCount, 1))
	}
}

func (g *governor) applyTimerSlackLocked() {
	if slack, isChanged := g.slack.selectSlack(g.classifier.isBusy, GetContention()); isChanged {
		setTimerSlack(slack)
	}
}

// watchProcess never returns. It also covers work that does not call ObserveLoad.
func watchProcess() {
	var releaser memoryReleaser
	var contention contentionMeter
	contention.sampleHost()
	for now := range time.Tick(watchInterval) {
		ObserveLoad(now)
		contention.sampleHost()
		g := serverGovernor.Load()
		g.mutex.Lock()
		g.applyTimerSlackLocked()
		g.mutex.Unlock()
		limitResidentMemory()
		limitHeapGoal()
		releaser.releaseIfIdle()
	}
}
