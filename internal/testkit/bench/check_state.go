package bench

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
)

const (
	stateReaderCount = 16
	statePageLimit   = 2000
	statePageBytes   = 4 << 20
)

// stateRange is the keys after startAfter, through last (to the end if last is
// nil). It holds the indexes from first up to end.
type stateRange struct {
	startAfter, last []byte
	first, end       keyIndex
}

// splitState divides all keys into ranges that can be scanned in parallel.
func splitState(keys *keyspace, hasUniqueEvents bool) []stateRange {
	ranges := []stateRange{{}}
	addBoundary := func(last []byte, end keyIndex) {
		ranges[len(ranges)-1].last, ranges[len(ranges)-1].end = last, end
		ranges = append(ranges, stateRange{startAfter: last, first: end})
	}
	step := max(keys.keyCount/stateReaderCount, statePageLimit)
	for end := step; end < keys.keyCount; end += step {
		addBoundary(keys.appendKey(nil, keyIndex(end-1)), keyIndex(end))
	}
	// Unique events follow the containers, which are then the only class.
	for container := 0; hasUniqueEvents && container < keys.keyCount; container += step {
		addBoundary(keys.appendEventKey(nil, keyIndex(container), 0), keyIndex(keys.keyCount))
	}
	ranges[len(ranges)-1].end = keyIndex(keys.keyCount)
	return ranges
}

// readFinalState scans every key of the run, but those of a dataset. Indexed keys become observations,
// which checkHistory compares; unique events are checked here.
func (g *generator) readFinalState(ctx context.Context) error {
	var expectedEventCount int64
	for recorded := range iterateCommitted(g.history.sessions) {
		if recorded.addsEvent {
			expectedEventCount++
		}
	}
	ranges := splitState(g.history.keys, expectedEventCount > 0)
	if g.options.UsesDataset {
		ranges = splitDatasetEvents(g.history.keys)
	}
	readers, err := g.addTerminals(min(stateReaderCount, len(ranges)), nil, 1)
	if err != nil {
		return err
	}
	var claimedRangeCount, eventCount atomic.Int64
	err = runTerminals(ctx, readers, newUnmeasuredPhase(), func(t *terminal, ctx context.Context) error {
		for index := claimedRangeCount.Add(1) - 1; index < int64(len(ranges)); index = claimedRangeCount.Add(1) - 1 {
			if err := t.readStateRange(ctx, g.history, ranges[index], &eventCount); err != nil {
				return fmt.Errorf("read the final state: %w", err)
			}
		}
		return nil
	})
	if err == nil && eventCount.Load() != expectedEventCount {
		return newCheckError("the final state holds %d event keys, expected %d: one per acknowledged handoff", eventCount.Load(), expectedEventCount)
	}
	return err
}

func (t *terminal) readStateRange(ctx context.Context, recorded *history, remaining stateRange, eventCount *atomic.Int64) error {
	limit := min(statePageLimit, statePageBytes/t.keys.getMaxValueBytes())
	counterKey := t.keys.getCounterKey()
	eventPrefix, rebuilt := []byte(t.keys.events.prefix), request{keys: t.keys}
	for {
		page, err := t.runRead(readLinearizable, 0, func() (Page, error) {
			pageContext, cancel := context.WithTimeout(ctx, recoveryTimeout)
			defer cancel()
			return t.connection.Scan(pageContext, []byte(t.keys.prefix), remaining.startAfter, limit)
		})
		if err != nil {
			return err
		}
		previousKey := remaining.startAfter
		for _, item := range page.Items {
			if remaining.last != nil && bytes.Compare(item.Key, remaining.last) > 0 {
				page.HasMore = false
				break
			}
			switch {
			case bytes.Compare(item.Key, previousKey) <= 0:
				err = newCheckError("a scan returned key %.100q after %.100q", item.Key, previousKey)
			case string(item.Key) == counterKey: // checkCounter reads it.
			case t.keys.events.count == 0 && bytes.HasPrefix(item.Key, eventPrefix):
				eventCount.Add(1)
				err = checkUniqueEvent(recorded, item, &rebuilt)
			default:
				remaining.first, err = t.observeItem(item, page.ReadAt.Version, remaining.first, remaining.end)
			}
			if err != nil {
				return err
			}
			previousKey = item.Key
		}
		if !page.HasMore {
			t.observeAbsence(page.ReadAt.Version, remaining.first, remaining.end)
			return nil
		}
		if len(page.Items) == 0 {
			return newCheckError("a scan after %q returned has_more and no items", remaining.startAfter)
		}
		remaining.startAfter = bytes.Clone(previousKey)
	}
}

func checkUniqueEvent(recorded *history, item Item, rebuilt *request) error {
	writer := decodeValue(item.Value).writer
	if source, _ := recorded.findTransaction(writer); source.addsEvent && !source.id.IsZero() && source.id.Version == item.Version {
		writes := rebuilt.rebuildWrites(source)
		if event := writes[len(writes)-1]; bytes.Equal(event.Key, item.Key) && bytes.Equal(event.Value, item.Value) {
			return nil
		}
	}
	return newCheckError("event %.100q at version %d matches no acknowledged handoff: its value names %s", item.Key, item.Version, recorded.describeWriter(writer))
}
