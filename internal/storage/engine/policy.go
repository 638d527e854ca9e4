package engine

import (
	"cmp"
	"math"
	"time"
)

// Shape decides how often a row is rewritten, how many runs a read visits, and the space of
// superseded rows. It affects no result, so replicas need not agree on it.
type Shape struct {
	// RunsPerTier is the most runs that a step should merge. A key is in half of a tier's runs on average.
	RunsPerTier int
	// WideRunsPerTier, unless 0, is the most to which RunsPerTier rises while writes far outweigh scans; see widthSelector.
	WideRunsPerTier int
	// StepBytes is about the size of a step's input, and so of a table, in a store of up to MaxStepCount steps.
	StepBytes int64
	// MaxStepCount bounds the tables, each of which takes a descriptor and a link per checkpoint. 0 selects 2,048.
	MaxStepCount int64
	// BottomRatio is the size of the bottom run over what one sweep merges into it. A sweep writes
	// that many bytes per merged byte, and superseded rows take 1/(2*BottomRatio) of the bottom run.
	BottomRatio float64

	// selectedWidth, unless 0, is at most WideRunsPerTier.
	selectedWidth int
}

// getWidth returns the most runs that a step should merge now.
func (s Shape) getWidth() int {
	return max(s.selectedWidth, s.RunsPerTier)
}

// DefaultShape is that of a node.
var DefaultShape = Shape{RunsPerTier: 32, WideRunsPerTier: 128, StepBytes: 16 << 20, BottomRatio: 1}

const (
	defaultMaxStepCount = 2048
	// Until a tier is behind, it is compacted at most this much faster than rows arrive, plus the spare rate.
	maxCatchUpFactor = 1.15
	// A tier with this many times its planned runs is behind. Each further run
	// of the first tier lengthens the least interval between ingests by intervalPerRun.
	behindFactor   = 1.5
	intervalPerRun = 50 * time.Millisecond
	// A tier with this many times its planned runs is compacted without pause.
	urgentFactor = 2.5
)

// sweep is the part of a tier's state that a restart may forget.
type sweep struct {
	// creditBytes is the input that steps may read. Arriving rows earn it, so compaction
	// runs at the steady rate that the writes need, and an idle store does nothing.
	creditBytes float64
	isBusy      bool
}

// tierPlan is what one sweep of a tier would do in the steady state.
type tierPlan struct {
	meanRunBytes, runCount float64
	mergesIntoBottom       bool
	// inputPerByte is what the sweep reads for each byte of this tier.
	inputPerByte float64
}

// getMinRunCount returns the runs at which a sweep starts. A late start overshoots runCount, unless one step takes the whole tier.
func (p tierPlan) getMinRunCount(shape Shape) float64 {
	return min(max(p.runCount/6, float64(shape.StepBytes)/p.meanRunBytes), p.runCount/2)
}

// weighSize counts a delete like the row that it frees, unless puts outweigh that.
func (l *layout) weighSize(weighed size) float64 {
	bottom := l.bottom.sumSizes()
	return float64(max(weighed.rowBytes, weighed.deleteCount*(bottom.rowBytes/max(bottom.rowCount, 1))))
}

func (l *layout) sumRowBytesFrom(tierIndex int) (rowBytes int64) {
	for _, spans := range l.listRunsFrom(tierIndex) {
		rowBytes += spans.sumSizes().rowBytes
	}
	return rowBytes
}

// getStepBytes grows with a wide first tier, so that each run's part stays large beside the readahead that a step wastes.
func (l *layout) getStepBytes(shape Shape) int64 {
	widthFactor := max(min(l.countFirstTierRuns(), shape.WideRunsPerTier)/shape.RunsPerTier, 1)
	return max(int64(widthFactor)*shape.StepBytes, l.sumRowBytesFrom(0)/cmp.Or(shape.MaxStepCount, defaultMaxStepCount))
}

func (l *layout) planTier(shape Shape, tierIndex int) tierPlan {
	var total size
	runs := l.tiers[tierIndex].runs
	for _, complete := range runs {
		total = total.addSize(complete.size)
	}
	plan := tierPlan{meanRunBytes: max(l.weighSize(total)/float64(max(len(runs), 1)), 1), runCount: float64(shape.getWidth()), inputPerByte: 1}
	// Another tier writes each byte once more, so it pays only if it saves more than that.
	lowerBytes := float64(l.sumRowBytesFrom(tierIndex + 1))
	if plan.mergesIntoBottom = lowerBytes <= (1+shape.BottomRatio)*plan.runCount*plan.meanRunBytes || tierIndex == maxTierCount-1; plan.mergesIntoBottom {
		// The space that a small store could save is not worth more than one sweep per this volume.
		minSweepBytes := float64(shape.StepBytes) * float64(shape.RunsPerTier) / 2
		plan.runCount = min(plan.runCount, max(max(lowerBytes/shape.BottomRatio, minSweepBytes)/plan.meanRunBytes, 1))
		plan.inputPerByte += lowerBytes / (plan.runCount * plan.meanRunBytes)
	} else {
		// Equal tiers need the fewest runs for the same number of merges.
		growth := lowerBytes / shape.BottomRatio / plan.meanRunBytes
		mergeCount := math.Ceil(math.Log(growth*shape.BottomRatio/(1+shape.BottomRatio)) / math.Log(plan.runCount))
		plan.runCount = min(plan.runCount, math.Ceil(math.Pow(growth, 1/mergeCount)))
	}
	return plan
}

// exceedsRunCount reports whether a tier has more than runCount runs, and one for rounding.
func (l *layout) exceedsRunCount(tierIndex int, runCount float64) bool {
	return float64(len(l.tiers[tierIndex].runs)) > runCount+1
}

func (l *layout) getPlannedRunCount(shape Shape, tierIndex int) float64 {
	plan := l.planTier(shape, tierIndex)
	if plan.mergesIntoBottom {
		return plan.runCount
	}
	return max(plan.runCount, float64(shape.RunsPerTier)) // Fewer runs are not worth a burst.
}

// getToleratedRunCount returns the planned runs of a tier, or those that remain from a wider plan. Only a multiple of it slows commits.
func (e *Engine) getToleratedRunCount(current *layout, tierIndex int) float64 {
	return max(current.getPlannedRunCount(e.getShape(), tierIndex), float64(e.width.toleratedRunCounts[tierIndex].Load()))
}

// grantCredit follows the arrival of rows in a tier. completed is nil unless they complete a run.
func (e *Engine) grantCredit(tierIndex int, arrived size, completed *run) {
	current := &e.current.Load().layout
	plan := current.planTier(e.getShape(), tierIndex)
	arrivedBytes := current.weighSize(arrived)
	runCount := float64(len(current.tiers[tierIndex].runs))
	pressure := runCount / plan.runCount
	urgency := max(runCount/max(plan.runCount, float64(e.width.toleratedRunCounts[tierIndex].Load()))-behindFactor, 0) / (urgentFactor - behindFactor)
	if completed != nil {
		// A small run costs a lookup as much as a large one.
		arrivedBytes += min(urgency, 1) * max(plan.meanRunBytes-current.weighSize(completed.size), 0)
	}
	// The rows ahead of the cursor are as dense as the runs are many. So this moves it by
	// the same share of the keys for each run, and a sweep ends at the planned number of runs.
	grantedBytes := arrivedBytes * plan.inputPerByte * min(pressure, maxCatchUpFactor+urgency)
	// Credit that a bulk load left unused must not become a burst afterwards.
	state := &e.sweeps[tierIndex]
	state.creditBytes = min(state.creditBytes, grantedBytes+float64(current.getStepBytes(e.options.Shape))) + grantedBytes
}

// computeSteadyBytes returns what the tier of plan reads per ingest in the steady state.
func (l *layout) computeSteadyBytes(shape Shape, plan tierPlan) float64 {
	return plan.inputPerByte * l.planTier(shape, 0).meanRunBytes
}

// computePacedBytes returns what a step should read until the next ingest: its tier's credit, and a default step more.
//
// The steps of a large store exceed a delta many times, and so does the credit that one of them grants to the next
// tier. Spent by the next ingest, it would be a burst. The credit beyond one ingest's is therefore spread over as many ingests.
func (l *layout) computePacedBytes(shape Shape, plan tierPlan, creditBytes float64) float64 {
	stepScale := float64(l.getStepBytes(shape)) / float64(shape.StepBytes)
	steadyBytes := min(creditBytes, l.computeSteadyBytes(shape, plan))
	return steadyBytes + (creditBytes-steadyBytes)/stepScale + float64(DefaultShape.StepBytes)
}

// countExcessRuns returns how far the first tier is beyond factor times its runs. It never blocks.
func (e *Engine) countExcessRuns(factor float64) int {
	return max(e.current.Load().layout.countFirstTierRuns()-int(factor*float64(e.getNormalFirstTierRunCount())), 0)
}

func (e *Engine) getNormalFirstTierRunCount() int {
	return max(e.options.Shape.RunsPerTier, int(e.width.toleratedRunCounts[0].Load()))
}

func (l *layout) countFirstTierRuns() int {
	return len(l.tiers[0].runs)
}

// countExcessLowerRuns converts the backlog of the worst lower tier to runs of the first. The result ends at that of
// urgentFactor, because a plan can shrink at once, as after many deletes, and a sweep of a lower tier can take an hour.
func (e *Engine) countExcessLowerRuns() int {
	current := &e.current.Load().layout
	var excessFactor float64
	for tierIndex := 1; tierIndex < maxTierCount; tierIndex++ {
		if runCount := len(current.tiers[tierIndex].runs); runCount > 1 {
			excessFactor = max(excessFactor, float64(runCount-1)/e.getToleratedRunCount(current, tierIndex)-behindFactor)
		}
	}
	return int(min(excessFactor, urgentFactor-behindFactor) * float64(e.options.Shape.RunsPerTier))
}

// GetIngestDelay returns the least time between two ingests. It grows with the backlog, so it slows bulk
// writes to the rate that compactions sustain long before it affects slower ones.
func (e *Engine) GetIngestDelay() time.Duration {
	if e.options.Deterministic {
		return 0
	}
	return time.Duration(max(e.countExcessRuns(behindFactor), e.countExcessLowerRuns())) * intervalPerRun
}
