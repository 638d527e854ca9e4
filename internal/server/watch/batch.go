package watch

import (
	"fmt"
	"sort"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/base/bufferpool"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// maxRetainedBufferBytes bounds the encoding buffers that a reader keeps between batches.
const maxRetainedBufferBytes = 1 << 20

// batch is consecutive records, and their events for each selector. Each
// reader reuses one, so that a watcher without events costs no allocation.
type batch struct {
	frames       []byte
	firstVersion ledger.Version
	lastID       ledger.TransactionID
	recipients   []recipient
	groups       []eventGroup
	// buffers is parallel to groups. Events grow in them and are then copied once, since watchers retain them.
	buffers [][]byte
	// groupIndexes is keyed by the name of a selector.
	groupIndexes map[string]int
	prefixes     prefixIndex
}

type recipient struct {
	watcher    *Watcher
	groupIndex int
	// isExempt is set for one recipient of each exempt group.
	isExempt bool
}

// eventGroup is the events of one selector, which its watchers share.
type eventGroup struct {
	events []byte
	starts []eventStart
	// buffer is nil if the group has no events.
	buffer *eventBuffer
	// events is complete from minVersion through lastID.
	minVersion ledger.Version
	lastID     ledger.TransactionID
	// isExempt is set if the group is within the maxExemptShare of its prefixes.
	isExempt bool
	// writes holds the matches of the record that is being encoded.
	writes []ledger.Write
}

// eventBuffer is the memory of the events of an eventGroup, which counts once, however many watchers retain it. hub.mutex guards it.
type eventBuffer struct {
	memory []byte
	// referenceCount counts the watchers that have not sent their part. More can follow while isInBatch is set.
	referenceCount int
	isInBatch      bool
	// isAbandoned is set if a watcher has ended while its owner may still be sending from memory.
	isAbandoned bool
}

// recycleIfUnused saves garbage: a watcher of every key would otherwise allocate more than the ledger grows.
func (b *eventBuffer) recycleIfUnused() {
	if b.referenceCount == 0 && !b.isInBatch && !b.isAbandoned {
		bufferpool.ReleaseBuffer(b.memory)
	}
}

type eventStart struct {
	version ledger.Version
	offset  int
}

func newBatch() *batch {
	return &batch{groupIndexes: map[string]int{}, prefixes: prefixIndex{byPrefix: map[string]subscriberList{}}}
}

// setFrames starts a batch with verified frames from firstVersion.
func (b *batch) setFrames(firstVersion ledger.Version, frames []byte) error {
	if len(frames) == 0 {
		return fmt.Errorf("%w: it has reopened its ledger, which does not yet hold version %d", cluster.ErrUnavailable, firstVersion)
	}
	b.frames, b.firstVersion = frames, firstVersion
	var lastBody []byte
	err := visitBodies(frames, func(body []byte) error {
		lastBody = body
		return nil
	})
	if err == nil {
		b.lastID, _, err = ledger.DecodeRecordPrefix(lastBody)
	}
	return err
}

// releaseEvents drops every reference to frames, events and watchers.
func (b *batch) releaseEvents(hub *Hub) {
	hub.mutex.Lock()
	for index := range b.groups {
		if buffer := b.groups[index].buffer; buffer != nil {
			buffer.isInBatch = false
			buffer.recycleIfUnused()
		}
	}
	hub.mutex.Unlock()
	bufferpool.ReleaseBuffer(b.frames)
	clear(b.recipients)
	clear(b.groups)
	clear(b.groupIndexes)
	b.prefixes.removeGroups()
	b.frames, b.recipients, b.groups = nil, b.recipients[:0], b.groups[:0]
}

func visitBodies(frames []byte, visit func(body []byte) error) error {
	for len(frames) > 0 {
		frameBytes, err := ledger.GetFrameSize(frames)
		if err == nil {
			err = visit(frames[ledger.FrameHeaderBytes:frameBytes])
		}
		if err != nil {
			return err
		}
		frames = frames[frameBytes:]
	}
	return nil
}

// continuesPosition reports whether the batch holds the record after version.
func (b *batch) continuesPosition(version ledger.Version) bool {
	return b.firstVersion <= version+1 && version < b.lastID.Version
}

// addWatcher omits a watcher that needs a new group outside the exempt share, unless hasBudget.
func (b *batch) addWatcher(w *Watcher, hasBudget bool) {
	groupIndex, isIndexed := b.groupIndexes[w.selector.name]
	isExempt := !isIndexed && b.prefixes.hasExemptShare(w.selector)
	if !isIndexed {
		if !isExempt && !hasBudget {
			return
		}
		groupIndex = len(b.groups)
		b.groupIndexes[w.selector.name] = groupIndex
		b.groups = append(b.groups, eventGroup{minVersion: b.lastID.Version, lastID: b.lastID, isExempt: isExempt})
		b.prefixes.addGroup(groupIndex, w.selector, isExempt)
	}
	b.recipients = append(b.recipients, recipient{watcher: w, groupIndex: groupIndex, isExempt: isExempt})
	b.groups[groupIndex].minVersion = min(b.groups[groupIndex].minVersion, w.position.Version+1)
}

// measureChargedEvents returns the size of the events of the groups that are not exempt.
func (b *batch) measureChargedEvents() (sizeBytes int) {
	for index := range b.groups {
		if group := &b.groups[index]; !group.isExempt {
			sizeBytes += len(group.events)
		}
	}
	return sizeBytes
}

// encodeEvents decodes each record once. After maxBytes of events, a group ends
// before its next event, which bounds the memory of many overlapping prefixes.
func (b *batch) encodeEvents(maxBytes int) error {
	if len(b.groups) == 0 {
		return nil
	}
	for index := range min(len(b.groups), len(b.buffers)) {
		b.groups[index].events = b.buffers[index][:0]
	}
	defer b.detachBuffers()
	var record ledger.Record
	var previousID ledger.TransactionID
	var matches []*eventGroup
	return visitBodies(b.frames, func(body []byte) error {
		if err := record.DecodeBody(body); err != nil {
			return err
		}
		matches = b.matchWrites(&record, matches[:0])
		for _, group := range matches {
			if maxBytes > 0 {
				maxBytes -= group.appendEvent(record)
			} else {
				group.lastID = previousID
			}
			group.writes = group.writes[:0]
		}
		previousID = record.ID
		return nil
	})
}

// detachBuffers leaves no group with events in a buffer that the next batch reuses.
func (b *batch) detachBuffers() {
	clear(b.buffers)
	b.buffers = b.buffers[:0]
	retainedBytes := 0
	for index := range b.groups {
		group := &b.groups[index]
		if retainedBytes += cap(group.events); retainedBytes <= maxRetainedBufferBytes {
			b.buffers, group.events = append(b.buffers, group.events), append(bufferpool.AcquireBuffer(len(group.events)), group.events...)
		}
		if len(group.events) > 0 {
			group.buffer = &eventBuffer{memory: group.events, isInBatch: true}
		}
	}
}

// matchWrites adds each write to the groups that select its key, and appends those groups to matches.
func (b *batch) matchWrites(record *ledger.Record, matches []*eventGroup) []*eventGroup {
	version := record.ID.Version
	for _, write := range record.Writes {
		if transaction.IsSystemKey(write.Key) {
			continue
		}
		b.prefixes.visitGroups(write.Key, func(groupIndex int) {
			if group := &b.groups[groupIndex]; group.minVersion <= version && version <= group.lastID.Version {
				if len(group.writes) == 0 {
					matches = append(matches, group)
				}
				group.writes = append(group.writes, write)
			}
		})
	}
	return matches
}

// appendEvent encodes record with the group's writes only, and returns the size of the event.
func (g *eventGroup) appendEvent(record ledger.Record) int {
	offset := len(g.events)
	g.starts = append(g.starts, eventStart{version: record.ID.Version, offset: offset})
	record.Writes = g.writes
	g.events, _ = record.ID.AppendText(append(g.events, "id: "...)) // AppendText never fails.
	g.events = append(audit.AppendTransactionJSON(append(g.events, "\ndata: "...), &record), '\n')
	return len(g.events) - offset
}

func (g *eventGroup) getEventsAfter(version ledger.Version) []byte {
	index := sort.Search(len(g.starts), func(index int) bool { return g.starts[index].version > version })
	if index == len(g.starts) {
		return nil
	}
	return g.events[g.starts[index].offset:]
}
