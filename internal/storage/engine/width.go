package engine

import (
	"math"
	"sync/atomic"
	"time"
)

// Wide tiers save one rewrite of each row in most stores above 0.5 GB, and cost each scan a block of up to
// four times as many runs. A node therefore plans them only while it ingests bytesPerScan for each scan.
const (
	// bytesPerScan takes about as much CPU time to rewrite as one scan of the further runs, and a sixth of their disk time if none is cached.
	bytesPerScan = 64 << 10
	// Time counts as this many scans a second. Below 2 MiB/s of ingests, a rewrite costs too little to justify slower scans.
	idleScansPerSecond = 32
	initialStepCount   = 8
	// The selector forgets half of its history whenever that exceeds maxHistoryBytes.
	maxHistoryBytes = 2 << 30
	// A wide first tier may always take this part of the memory. It takes more only if that displaces nothing, since a missing fingerprint costs a read.
	minMemoryDivisor = 16
	// Without ingests, the width is selected again after this many scans.
	scansPerSelection = 1024
)

// widthSelector chooses between Shape.RunsPerTier and Shape.WideRunsPerTier.
type widthSelector struct {
	// scanCount counts the iterators of all views since the last selection. requests has an element after each scansPerSelection.
	scanCount atomic.Int64
	requests  chan struct{}
	isWide    atomic.Bool
	// fittingRunCount is the most runs, up to Shape.WideRunsPerTier, for whose tails and fingerprints the memory has room.
	fittingRunCount atomic.Int64
	// toleratedRunCounts has the runs of a wide plan, and after it has narrowed the fewest that the tier has had since. A node
	// then merges the excess with its spare bandwidth, where it would otherwise delay its ingests and compact without pause.
	toleratedRunCounts [maxTierCount]atomic.Int64

	// Engine.mutex guards the history. scanBytes is bytesPerScan for each scan.
	ingestedBytes, scanBytes float64
	selectedAt               time.Time
}

// initialize starts narrow, until the ingests exceed the scans by initialStepCount steps.
func (w *widthSelector) initialize(shape Shape) {
	w.requests, w.selectedAt = make(chan struct{}, 1), time.Now()
	w.scanBytes = initialStepCount * float64(shape.StepBytes)
	w.fittingRunCount.Store(int64(shape.WideRunsPerTier))
}

// resumeLayout keeps the wide tiers of an earlier process, so that a restart starts no compaction that it did not need.
func (w *widthSelector) resumeLayout(shape Shape, stored *layout) {
	for tierIndex, level := range stored.tiers {
		if shape.WideRunsPerTier > 0 && len(level.runs) > shape.RunsPerTier {
			w.ingestedBytes = 3 * w.scanBytes
			w.isWide.Store(true)
			w.toleratedRunCounts[tierIndex].Store(int64(shape.WideRunsPerTier))
		}
	}
}

func (w *widthSelector) countScan() {
	if w.scanCount.Add(1)%scansPerSelection == 0 {
		select {
		case w.requests <- struct{}{}:
		default:
		}
	}
}

func (w *widthSelector) recordLoad(ingestedBytes int64, elapsed time.Duration) {
	w.ingestedBytes += float64(ingestedBytes)
	w.scanBytes += (float64(w.scanCount.Swap(0)) + idleScansPerSecond*elapsed.Seconds()) * bytesPerScan
	for w.ingestedBytes+w.scanBytes > maxHistoryBytes {
		w.ingestedBytes, w.scanBytes = w.ingestedBytes/2, w.scanBytes/2
	}
	w.isWide.Store(w.ingestedBytes > w.scanBytes)
}

func (e *Engine) getShape() Shape {
	shape := e.options.Shape
	if e.width.isWide.Load() {
		shape.selectedWidth = int(e.width.fittingRunCount.Load())
	}
	return shape
}

// selectWidth follows an ingest of ingestedBytes, or none. The caller holds e.mutex.
func (e *Engine) selectWidth(ingestedBytes int64) {
	var elapsed time.Duration
	if !e.options.Deterministic {
		elapsed, e.width.selectedAt = time.Since(e.width.selectedAt), time.Now()
	}
	e.width.recordLoad(ingestedBytes, elapsed)
}

// memoryUse is the size of the tails and the fingerprints of a view.
type memoryUse struct {
	firstTierBytes, otherBytes int64
	// bytesPerPlannedRun is that of a run of the first tier, with a margin for the runs beyond the plan. It is 0 if there is none.
	bytesPerPlannedRun int64
}

func (v *View) measureMemory() (use memoryUse) {
	for _, listed := range v.tables {
		use.otherBytes += listed.getMemoryBytes()
	}
	if runs := v.layout.tiers[0].runs; len(runs) > 0 {
		for _, listed := range (&layout{tiers: [maxTierCount]tier{{runs: runs}}}).listTables() {
			use.firstTierBytes += listed.getMemoryBytes()
		}
		use.otherBytes -= use.firstTierBytes
		use.bytesPerPlannedRun = int64(maxCatchUpFactor*float64(use.firstTierBytes)/float64(len(runs))) + 1
	}
	return use
}

// getNeededBytes includes the room to widen the first tier, if the load calls for that.
func (e *Engine) getNeededBytes(use memoryUse) int64 {
	if e.width.isWide.Load() {
		return use.otherBytes + max(use.firstTierBytes, int64(e.options.Shape.WideRunsPerTier)*use.bytesPerPlannedRun)
	}
	return use.otherBytes + use.firstTierBytes
}

// fitWidth takes the bound on the tails and the fingerprints.
func (e *Engine) fitWidth(use memoryUse, memoryBytes int64) {
	if use.bytesPerPlannedRun > 0 {
		availableBytes := max(memoryBytes-use.otherBytes, memoryBytes/minMemoryDivisor)
		e.width.fittingRunCount.Store(min(availableBytes/use.bytesPerPlannedRun, int64(e.options.Shape.WideRunsPerTier)))
	}
}

// updateToleratedRunCounts follows each change of the layout. The caller holds e.mutex.
func (e *Engine) updateToleratedRunCounts(current *layout) {
	for tierIndex := range maxTierCount {
		tolerated, runCount := &e.width.toleratedRunCounts[tierIndex], int64(len(current.tiers[tierIndex].runs))
		count := min(tolerated.Load(), runCount)
		if runCount > 0 {
			count = max(count, int64(math.Ceil(current.planTier(e.getShape(), tierIndex).runCount)))
		}
		if count <= int64(e.options.Shape.RunsPerTier) {
			count = 0
		}
		tolerated.Store(count)
	}
}

// serveWidthRequests returns at Close. It narrows the tiers of a store that is only scanned.
func (e *Engine) serveWidthRequests() {
	for e.waitForTailGate(); e.background.Err() == nil; {
		select {
		case <-e.width.requests:
			e.mutex.Lock()
			e.selectWidth(0)
			e.startSteps()
			e.mutex.Unlock()
		case <-e.background.Done():
		}
	}
}
