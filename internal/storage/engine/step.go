package engine

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/pacing"
)

const (
	// The time until the next ingest is assumed to lie within these bounds.
	minPacingWindow, maxPacingWindow = 50 * time.Millisecond, 2 * time.Second

	pacingUnitBytes = 128 << 10
)

// step is one compaction: the keys from a tier's cursor on, until it has read about limitBytes.
type step struct {
	engine           *Engine
	view             *View
	tierIndex        int
	mergesIntoBottom bool
	limitBytes       int64
	// limitKey, unless nil, also ends the step.
	limitKey     []byte
	outputNumber uint64
	rowFilter    *RowFilter
	// limiter is nil for a step that is not paced.
	limiter  *rate.Limiter
	mayYield bool

	// keys is what the step has consumed from the tiers, and bottomStart where it began to read the bottom run.
	keys        KeyRange
	bottomStart []byte
	inputBytes  int64
	// output is empty if the step has dropped every row.
	output spanList
}

// listSweeps returns the state of each tier that s reads.
func (s *step) listSweeps() []sweep {
	if s.mergesIntoBottom {
		return s.engine.sweeps[s.tierIndex:]
	}
	return s.engine.sweeps[s.tierIndex : s.tierIndex+1]
}

func (s *step) markBusy(isBusy bool) {
	sweeps := s.listSweeps()
	for index := range sweeps {
		sweeps[index].isBusy = isBusy
	}
}

// startSteps starts a step in each tier that needs one. The caller holds e.mutex.
func (e *Engine) startSteps() {
	for next := e.planStep(); next != nil; next = e.planStep() {
		if e.options.Deterministic {
			next.finishStep(next.mergeRows())
			continue
		}
		e.workers.Go(func() {
			err := next.mergeRows()
			e.mutex.Lock()
			defer e.mutex.Unlock()
			next.finishStep(err)
			e.startSteps()
		})
	}
}

// planStep returns nil if no step can start.
func (e *Engine) planStep() *step {
	if cmp.Or(e.background.Err(), e.GetDamage(), e.GetWriteFailure()) != nil {
		return nil
	}
	current, shape := &e.current.Load().layout, e.getShape()
	for tierIndex := range maxTierCount {
		state, plan := &e.sweeps[tierIndex], current.planTier(shape, tierIndex)
		if float64(len(current.tiers[tierIndex].runs)) < plan.getMinRunCount(shape) {
			state.creditBytes = min(state.creditBytes, 0)
			continue
		}
		next := &step{engine: e, tierIndex: tierIndex, mergesIntoBottom: plan.mergesIntoBottom, rowFilter: e.rowFilter.Load()}
		hasBacklog := current.exceedsRunCount(tierIndex, current.getPlannedRunCount(shape, tierIndex))
		if state.creditBytes <= 0 && !hasBacklog || state.isBusy {
			continue
		}
		if !plan.mergesIntoBottom && tierIndex == 0 && bytes.Compare(current.tiers[0].cursor, e.options.ShortLivedKeysEnd) < 0 {
			next.mergesIntoBottom, next.limitKey = true, e.options.ShortLivedKeysEnd
		}
		if slices.ContainsFunc(next.listSweeps(), func(other sweep) bool { return other.isBusy }) {
			// Overlapping steps of the lower tiers would otherwise starve this one.
			return nil
		}
		next.markBusy(true)
		next.view, next.limitBytes, next.outputNumber = e.AcquireView(), current.getStepBytes(shape), e.allocateNumber()
		var backlogBytesPerSecond float64
		if hasBacklog {
			state.creditBytes, backlogBytesPerSecond = max(state.creditBytes, 0), e.options.Governor.GetSpareRate()
			// The step starts without credit and keeps its rate for many ingests, so that rate must cover what they will grant.
			backlogBytesPerSecond += max(maxCatchUpFactor*current.computeSteadyBytes(shape, plan)-state.creditBytes-float64(DefaultShape.StepBytes), 0) / e.getPacingWindow().Seconds()
		}
		if toleratedCount := e.getToleratedRunCount(current, tierIndex); !e.options.Deterministic && !current.exceedsRunCount(tierIndex, urgentFactor*toleratedCount) {
			neededBytesPerSecond := current.computePacedBytes(shape, plan, state.creditBytes) / e.getPacingWindow().Seconds()
			next.limiter = rate.NewLimiter(rate.Limit(neededBytesPerSecond+backlogBytesPerSecond), pacing.BurstBytes)
			next.limiter.AllowN(time.Now(), pacing.BurstBytes)
			next.mayYield = !current.exceedsRunCount(tierIndex, behindFactor*toleratedCount)
		}
		return next
	}
	return nil
}

func (e *Engine) getPacingWindow() time.Duration {
	return min(max(e.ingestInterval, time.Since(e.ingestedAt), minPacingWindow), maxPacingWindow)
}

// openInput returns the rows to merge. It skips the bottom run's tables up to the first that a newer row overlaps, or whose rows can expire.
func (s *step) openInput() *Iterator {
	current := &s.view.layout
	level := &current.tiers[s.tierIndex]
	var runs []spanList
	for _, complete := range level.runs {
		runs = append(runs, complete.spans)
	}
	if s.mergesIntoBottom {
		runs = append(runs, (&layout{tiers: current.tiers}).listRunsFrom(s.tierIndex+1)...)
	}
	s.keys.Start = level.cursor
	input := newIterator(finalRead{&s.engine.counters.compactions}, runs, s.keys)
	firstKey := s.rowFilter.findFirstKey(current.bottom, s.keys.Start)
	if first := input.GetRow(); first != nil && (firstKey == nil || bytes.Compare(first.Key, firstKey) < 0) {
		firstKey = bytes.Clone(first.Key)
	}
	if firstKey != nil && s.mergesIntoBottom {
		s.bottomStart = firstKey
		if overlapped := current.bottom.skipBefore(firstKey); len(overlapped) > 0 && bytes.Compare(overlapped[0].Start, firstKey) < 0 {
			s.bottomStart = overlapped[0].Start
		}
		// A small predecessor is included, or appended keys would leave one table per sweep.
		if index := len(current.bottom) - len(current.bottom.skipBefore(firstKey)) - 1; index >= 0 && current.bottom[index].table.size.rowBytes < s.limitBytes/8 {
			s.bottomStart = current.bottom[index].Start
		}
		input.addRun(len(runs), current.bottom, KeyRange{Start: s.bottomStart})
	}
	return input
}

// isComplete reports whether the step ends before key. It prefers the start of a
// bottom table, since a partly consumed one keeps all of its space.
func (s *step) isComplete(inputBytes int64, previousKey, key []byte) bool {
	if s.limitKey != nil && bytes.Compare(key, s.limitKey) >= 0 {
		return true
	}
	if inputBytes < s.limitBytes || bytes.Compare(key, s.keys.Start) <= 0 {
		return false
	}
	remaining := s.view.layout.bottom.skipBefore(key)
	return !s.mergesIntoBottom || inputBytes >= 2*s.limitBytes || len(remaining) == 0 || bytes.Compare(remaining[0].Start, previousKey) > 0
}

// mergeRows writes the output table. It holds no lock.
func (s *step) mergeRows() (err error) {
	e, input := s.engine, s.openInput()
	var writer TableWriter
	for row := input.GetRow(); row != nil && err == nil; row = input.GetRow() {
		if s.isComplete(input.consumed.rowBytes, input.lastKey, row.Key) {
			s.keys.End = bytes.Clone(row.Key)
			break
		}
		// Nothing lies below the bottom run, so it needs no delete.
		if (row.Value != nil || !s.mergesIntoBottom) && !s.rowFilter.isRowExpired(row) {
			if writer == nil {
				writer, err = s.createOutput()
			}
			if err == nil {
				if err = writer.AddRow(row.Key, row.Value); errors.Is(err, errRowOrder) {
					err = MarkDamage(err) // The order is that of an input table.
				}
			}
		}
		input.Advance()
		for ; err == nil && input.consumed.rowBytes-s.inputBytes >= pacingUnitBytes; s.inputBytes += pacingUnitBytes {
			if e.background.Err() != nil || s.limiter != nil && s.limiter.WaitN(e.background, pacingUnitBytes) != nil {
				err = errCompactionAborted
			} else if s.mayYield {
				e.options.Governor.YieldToSyncs()
			}
		}
	}
	s.inputBytes = input.consumed.rowBytes
	if err == nil && input.GetError() == nil {
		// The next step reads every run of its own tier, so each of those holds at most one buffer. It may skip any other table.
		input.retainReadahead(len(s.view.layout.tiers[s.tierIndex].runs))
	}
	if err = cmp.Or(input.Close(), err); writer == nil {
		return err
	}
	if err = cmp.Or(err, writer.Close()); err != nil {
		return err
	}
	whole, err := e.openNewTable(s.outputNumber)
	if err == nil {
		s.output = spanList{whole}
		counter := &e.counters.tierBytes[s.tierIndex]
		if s.limitKey != nil {
			counter = &e.counters.shortLivedBytes
		}
		counter.Add(uint64(whole.table.fileBytes))
	}
	return err
}

func (s *step) createOutput() (TableWriter, error) {
	fs := s.engine.options.FS
	if s.engine.countExcessRuns(urgentFactor) > 0 {
		fs = s.engine.options.UnpacedFS
	}
	id := deriveTableID(FormatTableName(s.outputNumber))
	if !s.engine.options.Deterministic {
		// A crash or a rebuild repeats numbers, and the new table may overwrite the file of its namesake.
		id = tableID(rand.Uint64() | 1)
	}
	extraBitsPerKey := upperExtraBitsPerKey
	if s.mergesIntoBottom {
		extraBitsPerKey = 0
	}
	return createPagedTable(fs, s.engine.getTablePath(s.outputNumber), s.engine.newPagedWriter(id, false), extraBitsPerKey)
}

// finishStep commits the result of mergeRows, unless that is err. The caller holds the engine's mutex.
func (s *step) finishStep(err error) {
	e := s.engine
	if err = cmp.Or(err, e.GetWriteFailure()); err == nil {
		err = s.commitOutput()
	}
	e.RecordFailure(err)
	e.sweeps[s.tierIndex].creditBytes -= float64(s.inputBytes)
	s.markBusy(false)
	s.view.Release()
	for _, whole := range s.output {
		whole.table.releaseReference()
	}
}

func (s *step) commitOutput() error {
	e := s.engine
	next := e.current.Load().layout.cloneTiers()
	level := &next.tiers[s.tierIndex]
	// Runs that were completed during the step precede its inputs. No other step has changed those, or the lower tiers of a merge into the bottom run.
	level.removeRange(s.keys, len(level.runs)-len(s.view.layout.tiers[s.tierIndex].runs))
	level.cursor = s.keys.End
	if s.mergesIntoBottom {
		for index := s.tierIndex + 1; index < maxTierCount; index++ {
			lower := &next.tiers[index]
			lower.incoming.spans = lower.incoming.spans.replaceRange(s.keys)
			lower.removeRange(s.keys, 0)
		}
		if s.inputBytes > 0 {
			next.bottom = next.bottom.replaceRange(KeyRange{s.bottomStart, s.keys.End}, s.output...)
		}
	}
	if s.tierIndex == maxTierCount-1 {
		return e.commitLayout(next)
	}
	lower := &next.tiers[s.tierIndex+1]
	var arrived size
	if len(s.output) > 0 && !s.mergesIntoBottom {
		lower.incoming, arrived = lower.incoming.appendSpan(s.output[0]), s.output[0].table.size
	}
	var completed *run
	if len(s.keys.End) == 0 {
		if len(lower.incoming.spans) > 0 {
			completed = new(lower.incoming)
			lower.runs = slices.Insert(lower.runs, 0, lower.incoming)
		}
		lower.incoming = run{}
	}
	if err := e.commitLayout(next); err != nil {
		return err
	}
	e.grantCredit(s.tierIndex+1, arrived, completed)
	return nil
}

// removeRange removes keys from the complete runs from firstIndex on.
func (t *tier) removeRange(keys KeyRange, firstIndex int) {
	for index := firstIndex; index < len(t.runs); index++ {
		t.runs[index].spans = t.runs[index].spans.replaceRange(keys)
	}
	t.runs = slices.DeleteFunc(t.runs, func(complete run) bool { return len(complete.spans) == 0 })
}
