package sequencer

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/keyrange"
)

// The presence of keys under a prefix is decided from a keyrange.Index of the speculative state. A request whose prefix
// the index lacks waits while the Prefetch stage loads that range. The loads also read ahead through the prefix's first
// segment, such as hold/, so that the prefixes of other containers need no read. journal/decisions/220-prefix-conditions.md has the reasons.

const (
	// maxIndexBytes is about a million keys. An index that exceeds it starts again without ranges.
	maxIndexBytes     = 64 << 20
	maxRangeLoadCount = 8
	// A load for one prefix needs one key. The others outlast some deletes.
	prefixLoadKeys = 64
	// Each miss of the index reads ahead by one page, until that has loaded maxSegmentKeys of its segment.
	segmentPageKeys, maxSegmentKeys = 16 << 10, 512 << 10
	// Requests wait for the first pages, which usually hold the whole segment. Loads for single prefixes would only delay them.
	awaitedPageCount = 4
	maxSegmentCount  = 4096
	// maxLoadChangeCount bounds the memory of a load that the disk delays. Beyond it the load is repeated.
	maxLoadChangeCount = 1 << 19
)

// prefixState is the part of a speculation that decides prefixes.
type prefixState struct {
	index    keyrange.Index
	segments map[string]readAhead
	loads    []*rangeLoad
	waits    []prefixWait
	// lastCut is the last batch of this speculation that has removed keys, or nil.
	lastCut *pendingBatch
}

// readAhead counts what was read ahead in one segment.
type readAhead struct {
	pageCount, keyCount int
}

// prefixWait is a prefetch that has left its ready queue, because its first request needs prefix.
type prefixWait struct {
	attempt *prefetch
	prefix  []byte
}

// rangeLoad reads the stored keys with prefix, from start on.
type rangeLoad struct {
	fence         Fence
	prefix, start string
	// isPage is set if the load reads ahead, and prefix is a segment.
	isPage bool
	// isOutdated is set if a cut may have removed some of the keys.
	isOutdated bool
	// changes has each key of the load with a write that the store may lack, and whether the key exists after the last one.
	changes map[string]bool
}

func (l *rangeLoad) recordWrite(key []byte, isDelete bool) {
	if len(key) >= len(l.prefix) && string(key[:len(l.prefix)]) == l.prefix && len(l.changes) < maxLoadChangeCount {
		l.changes[string(key)] = !isDelete
	}
}

// applyChanges turns the stored keys from start up to end into those of the speculative state.
func (l *rangeLoad) applyChanges(keys []string, end string) []string {
	keys = slices.DeleteFunc(keys, func(key string) bool {
		_, isChanged := l.changes[key]
		return isChanged
	})
	for key, exists := range l.changes {
		if exists && l.start <= key && key < end {
			keys = append(keys, key)
		}
	}
	return keys
}

// applyWrite follows every speculative write.
func (p *prefixState) applyWrite(key []byte, isDelete bool) {
	for _, load := range p.loads {
		load.recordWrite(key, isDelete)
	}
	if p.index.ApplyWrite(key, isDelete) {
		p.limitMemory()
	}
}

func (p *prefixState) limitMemory() {
	if p.index.GetSizeBytes() > maxIndexBytes || len(p.segments) > maxSegmentCount {
		p.index, p.segments = keyrange.Index{}, nil
	}
}

// satisfiesCondition takes a condition on a prefix that findUnknownPrefix has not returned.
func (p *prefixState) satisfiesCondition(condition *transaction.Condition) bool {
	return (p.index.FindPresence(condition.Key) == keyrange.Present) == (condition.Kind == transaction.PrefixExists)
}

// findUnknownPrefix returns a prefix that the evaluation of request needs and the index lacks, or nil.
// It starts at the operation that last lacked one, so that a request with many loads is not searched from its start after each.
func (s *speculation) findUnknownPrefix(request *preparedRequest) (prefix []byte) {
	conditionCount, operationCount := len(request.Conditions), len(request.Conditions)+len(request.Writes)
	for range operationCount {
		if index := request.prefixCursor; index >= conditionCount {
			prefix = s.rules.findPrefix(request.Writes[index-conditionCount].Key, &s.prefixes.index, keyrange.Unknown)
		} else if condition := &request.Conditions[index]; condition.IsOnPrefix() && s.prefixes.index.FindPresence(condition.Key) == keyrange.Unknown {
			prefix = condition.Key
		}
		if prefix != nil {
			return prefix
		}
		if request.prefixCursor++; request.prefixCursor == operationCount {
			request.prefixCursor = 0
		}
	}
	return nil
}

// suspendForPrefix takes the first prefetch out of ready, and reports true, if its next request needs a range that the index lacks.
func (s *speculation) suspendForPrefix(ready *[]*prefetch) bool {
	attempt := (*ready)[0]
	prefix := s.findUnknownPrefix(&attempt.requests[0])
	if prefix == nil {
		return false
	}
	s.readyRequestCounts[attempt.job.priority] -= len(attempt.requests)
	s.prefixes.waits = append(s.prefixes.waits, prefixWait{popFront(ready), bytes.Clone(prefix)})
	return true
}

// startRangeLoads starts the loads that the waiting requests need, oldest first.
func (s *Sequencer) startRangeLoads() {
	p := &s.speculation.prefixes
	for _, wait := range p.waits {
		if len(p.loads) >= maxRangeLoadCount || s.speculation.hasUnappliedCut() {
			return
		}
		prefix := string(wait.prefix)
		segment := prefix[:strings.IndexByte(prefix, '/')+1]
		if p.findLoad(prefix) != nil {
			continue
		}
		page := p.findLoad(segment)
		if page == nil && segment != "" && segment != prefix && p.segments[segment].keyCount < maxSegmentKeys && !p.index.HasAllKeys(segment) {
			if page = s.startRangeLoad(segment, segmentPageKeys); page != nil {
				page.isPage = true
			}
		}
		if page == nil || !page.isPage || p.segments[segment].pageCount >= awaitedPageCount {
			s.startRangeLoad(prefix, prefixLoadKeys)
		}
	}
}

func (p *prefixState) findLoad(prefix string) *rangeLoad {
	for _, load := range p.loads {
		if load.prefix == prefix {
			return load
		}
	}
	return nil
}

// startRangeLoad returns nil if the Prefetch stage is full.
func (s *Sequencer) startRangeLoad(prefix string, keyLimit int) *rangeLoad {
	if s.prefetchTaskCount >= stage.MaxPrefetchTasks {
		return nil
	}
	state := s.speculation
	load := &rangeLoad{fence: s.fence, prefix: prefix, start: state.prefixes.index.FindUnknownKey(prefix), changes: map[string]bool{}}
	for _, batch := range slices.Concat(state.unapplied, state.uncommitted) {
		for _, block := range batch.writes {
			for index := range block {
				load.recordWrite(block[index].key.bytes, block[index].value.entry.Deleted)
			}
		}
	}
	state.prefixes.loads = append(state.prefixes.loads, load)
	s.prefetchTaskCount++
	scanKeys, start := s.options.ScanKeys, load.start
	s.options.Scheduler.Schedule(stage.Prefetch, func() stage.Event {
		keys, end, err := scanKeys(prefix, start, keyLimit)
		if err != nil {
			return stage.ReportError(fmt.Errorf("load the keys with prefix=%.64q: %w", prefix, err))
		}
		return func() error {
			s.completeRangeLoad(load, keys, end)
			return nil
		}
	})
	return load
}

func (s *Sequencer) completeRangeLoad(load *rangeLoad, keys []string, end string) {
	// The load has missed the writes since a rollback.
	if s.prefetchTaskCount--; load.fence != s.fence {
		return
	}
	p := &s.speculation.prefixes
	p.loads = slices.DeleteFunc(p.loads, func(other *rangeLoad) bool { return other == load })
	if p.limitMemory(); len(load.changes) < maxLoadChangeCount && !load.isOutdated {
		p.index.AddRange(load.start, end, load.applyChanges(keys, end))
	}
	if load.isPage {
		if p.segments == nil {
			p.segments = map[string]readAhead{}
		}
		p.segments[load.prefix] = readAhead{p.segments[load.prefix].pageCount + 1, p.segments[load.prefix].keyCount + len(keys)}
	}
	s.speculation.resumeWaitingJobs(load.prefix)
}

// resumeWaitingJobs follows a load of loadedPrefix. If that load did not suffice, the prefix has many deleted keys.
// A small job then leaves the request to a bulk job, and a bulk job lets the other prefixes have their turn.
func (s *speculation) resumeWaitingJobs(loadedPrefix string) {
	var waiting, repeated []prefixWait
	for _, wait := range s.prefixes.waits {
		job := wait.attempt.job
		switch {
		case s.prefixes.index.FindPresence(wait.prefix) != keyrange.Unknown || job.isDiscarded.Load():
		case string(wait.prefix) != loadedPrefix:
			waiting = append(waiting, wait)
			continue
		case job.priority == priorityBulk:
			repeated = append(repeated, wait)
			continue
		default:
			wait.attempt.requests[0].needsBulkJob = true
		}
		s.ready[job.priority] = append(s.ready[job.priority], wait.attempt)
		s.readyRequestCounts[job.priority] += len(wait.attempt.requests)
	}
	s.prefixes.waits = slices.Concat(waiting, repeated)
}
