package sequencer

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/keyrange"
	"hubbard.example/ledgerkv/ledger"
)

// Requests wait for the first pages of a segment, which usually hold all of it. Loads for single prefixes would only delay those.
const maxAwaitedPageCount = 4

// pageLoad reads ahead in a segment, such as hold/, so that the prefixes of other containers need no read.
type pageLoad struct {
	segment   string
	window    *keyrange.Window
	isAwaited bool
	// awaiting holds the prefixes that return to their queue after the load.
	awaiting [priorityCount][]*trackedPrefix
}

// rangeScan is one call of Options.ScanKeys. Its task sets keys and end.
type rangeScan struct {
	prefix, start, end string
	keyLimit           int
	keys               []transaction.KeyVersion
}

func (p *prefixState) queueLoad(tracked *trackedPrefix, priority priority) {
	if !tracked.isLoading && !tracked.isQueued[priority] {
		tracked.isQueued[priority] = true
		p.queues[priority].unloaded = append(p.queues[priority].unloaded, tracked)
	}
}

// startRangeLoads starts the loads that the waiting requests need, oldest first. It reports whether Advance has further work now.
func (s *Sequencer) startRangeLoads() (hasWork bool) {
	state := s.speculation
	p := &state.prefixes
	if len(p.queues[prioritySmall].unloaded)+len(p.queues[priorityBulk].unloaded) == 0 {
		return false
	}
	readyCounts, earlierPageCount := state.readyRequestCounts, len(p.pages)
	var started btree.Map[string, *trackedPrefix]
	for priority := range priorityCount {
		queue := &p.queues[priority]
		taskCount := min(p.limits.TaskCount-queue.taskCount, stage.MaxPrefetchTasks-s.prefetchTaskCount)
		// The tasks count as started, so that no page takes their part of the stage.
		s.prefetchTaskCount += taskCount
		var selected []*trackedPrefix
		for stepCount := 0; len(queue.unloaded) > 0 && len(selected) < taskCount*p.limits.TaskPrefixCount; stepCount++ {
			if stepCount == p.limits.StepPrefixCount {
				hasWork = true
				break
			}
			tracked := popFront(&queue.unloaded)
			if tracked.isQueued[priority] = false; s.prepareLoad(tracked, priority) {
				tracked.isLoading, selected = true, append(selected, tracked)
				started.Set(tracked.prefix, tracked)
			}
		}
		if s.prefetchTaskCount -= taskCount; len(selected) > 0 {
			for chunk := range slices.Chunk(selected, (len(selected)+taskCount-1)/taskCount) {
				s.startPrefixLoads(chunk, queue)
			}
		}
	}
	state.replayUnappliedWrites(&started, p.pages[earlierPageCount:])
	return hasWork || state.readyRequestCounts != readyCounts
}

// prepareLoad reports whether tracked needs a load of its own now.
func (s *Sequencer) prepareLoad(tracked *trackedPrefix, priority priority) bool {
	state := s.speculation
	p := &state.prefixes
	if len(tracked.waits) == 0 || tracked.isLoading {
		return false
	} else if tracked.window != nil {
		return true
	}
	presence, unknownKey := p.cache.FindPresence(tracked.prefix, state.retention.State.GetCuts())
	if presence != keyrange.Unknown && !tracked.hasUsedCache {
		tracked.hasUsedCache = true
		state.notifyWaits(tracked)
		return false
	}
	if page := s.ensurePageLoad(keyrange.GetSegment(tracked.prefix)); page != nil && page.isAwaited && tracked.awaitedPageCount < maxAwaitedPageCount {
		tracked.awaitedPageCount++
		page.awaiting[priority] = append(page.awaiting[priority], tracked)
		return false
	}
	tracked.window = keyrange.NewWindow(tracked.prefix, tracked.prefix, unknownKey)
	return true
}

// ensurePageLoad returns the load that reads ahead in segment, or nil.
func (s *Sequencer) ensurePageLoad(segment string) *pageLoad {
	p := &s.speculation.prefixes
	if index := slices.IndexFunc(p.pages, func(page *pageLoad) bool { return page.segment == segment }); index >= 0 {
		return p.pages[index]
	} else if len(p.pages) >= p.limits.PageCount || s.prefetchTaskCount >= stage.MaxPrefetchTasks {
		return nil
	}
	window, pageCount := p.cache.PlanPage(segment)
	if window == nil {
		return nil
	}
	page := &pageLoad{segment: segment, window: window, isAwaited: pageCount < maxAwaitedPageCount}
	p.pages = append(p.pages, page)
	// The memtables and the speculative layer may each add as many keys as the tables.
	capacity := 3 * p.limits.PageKeys
	scans := []rangeScan{{prefix: segment, start: window.StartLoad(capacity), keyLimit: p.limits.PageKeys}}
	s.scheduleScans(scans, func() {
		p.pages = slices.DeleteFunc(p.pages, func(other *pageLoad) bool { return other == page })
		window.CompleteLoad(scans[0].keys, scans[0].end, capacity)
		p.cache.AddPage(window)
		for priority := range priorityCount {
			for _, tracked := range page.awaiting[priority] {
				p.queueLoad(tracked, priority)
			}
		}
	})
	return page
}

func (s *Sequencer) startPrefixLoads(prefixes []*trackedPrefix, queue *prefixQueue) {
	state := s.speculation
	p, scans := &state.prefixes, make([]rangeScan, len(prefixes))
	for index, tracked := range prefixes {
		tracked.keyLimit = min(max(4*tracked.keyLimit, p.limits.FirstLoadKeys), p.limits.MaxLoadKeys)
		scans[index] = rangeScan{prefix: tracked.prefix, start: tracked.window.StartLoad(tracked.keyLimit), keyLimit: tracked.keyLimit}
	}
	queue.taskCount++
	s.scheduleScans(scans, func() {
		queue.taskCount--
		for index, tracked := range prefixes {
			// The window of a released prefix has missed writes.
			if tracked.isLoading = false; tracked.referenceCount == 0 {
				continue
			}
			tracked.keptKeyCount = max(tracked.keptKeyCount, p.limits.FirstLoadKeys)
			tracked.window.CompleteLoad(scans[index].keys, scans[index].end, tracked.keptKeyCount)
			p.cache.AddPrefix(tracked.window)
			if tracked.window.FindPresence(state.retention.State.GetCuts()) != keyrange.Unknown {
				tracked.keptKeyCount = min(4*tracked.keptKeyCount, p.limits.MaxLoadKeys)
				state.notifyWaits(tracked)
			} else {
				// The prefix has many deleted keys. Passing them is bulk work, in turns with the other prefixes.
				p.queueLoad(tracked, priorityBulk)
			}
		}
	})
}

// scheduleScans runs scans in one task, and then calls complete on the loop, unless a rollback came between.
func (s *Sequencer) scheduleScans(scans []rangeScan, complete func()) {
	s.prefetchTaskCount++
	scanKeys, fence := s.options.ScanKeys, s.fence
	s.options.Scheduler.Schedule(stage.Prefetch, func() stage.Event {
		for index := range scans {
			scan := &scans[index]
			var err error
			if scan.keys, scan.end, err = scanKeys(scan.prefix, scan.start, scan.keyLimit); err != nil {
				return stage.ReportError(fmt.Errorf("load the keys with prefix=%.64q: %w", scan.prefix, err))
			}
			slices.SortFunc(scan.keys, func(left, right transaction.KeyVersion) int { return strings.Compare(left.Key, right.Key) })
		}
		return func() error {
			if s.prefetchTaskCount--; fence == s.fence {
				complete()
			}
			return nil
		}
	})
}

// replayUnappliedWrites gives the loads that have just started the writes that the store may lack, in one pass for all.
func (s *speculation) replayUnappliedWrites(started *btree.Map[string, *trackedPrefix], pages []*pageLoad) {
	if started.Len()+len(pages) == 0 {
		return
	}
	// Most writes are in other segments, which two comparisons show.
	low, _, _ := started.Min()
	high := ""
	for prefix := range started.Scan {
		high = max(high, prefix+transaction.SystemKeyPrefix)
	}
	var key string
	var version ledger.Version
	applyWrite := func(tracked *trackedPrefix) { tracked.window.ApplyEarlierWrite(key, version) }
	for _, batch := range slices.Concat(s.unapplied, s.uncommitted) {
		for _, block := range batch.writes {
			for index := range block {
				key, version = keyrange.AliasString(block[index].key.bytes), getPutVersion(&block[index].value.entry)
				for _, page := range pages {
					page.window.ApplyEarlierWrite(key, version)
				}
				if low <= key && key < high {
					visitPrefixes(started, key, applyWrite)
				}
			}
		}
	}
}
