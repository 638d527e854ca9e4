package watch

import (
	"fmt"
	"slices"
	"sort"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/cluster"
	"hubbard.example/ledgerkv/internal/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// batch is consecutive records, and their events for each watched prefix.
type batch struct {
	frames       []byte
	firstVersion ledger.Version
	lastID       ledger.TransactionID
	// groups and prefixLengths, which ascends, are the index: a key takes one lookup per distinct length.
	groups        map[string]*prefixGroup
	prefixLengths []int
}

// prefixGroup is the watchers of one prefix, which share its events.
type prefixGroup struct {
	watchers []*Watcher
	events   []byte
	starts   []eventStart
	// events is complete from minVersion through lastID.
	minVersion ledger.Version
	lastID     ledger.TransactionID
	// writes holds the matches of the record that is being encoded.
	writes []ledger.Write
}

type eventStart struct {
	version ledger.Version
	offset  int
}

// newBatch takes verified frames from firstVersion.
func newBatch(firstVersion ledger.Version, frames []byte) (*batch, error) {
	if len(frames) == 0 {
		return nil, fmt.Errorf("%w: it has reopened its ledger, which does not yet hold version %d", cluster.ErrUnavailable, firstVersion)
	}
	var lastBody []byte
	err := visitBodies(frames, func(body []byte) error {
		lastBody = body
		return nil
	})
	b := &batch{frames: frames, firstVersion: firstVersion, groups: map[string]*prefixGroup{}}
	if err == nil {
		b.lastID, _, err = ledger.DecodeRecordPrefix(lastBody)
	}
	return b, err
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

func (b *batch) addWatcher(w *Watcher) {
	group := b.groups[w.prefix]
	if group == nil {
		group = &prefixGroup{minVersion: b.lastID.Version, lastID: b.lastID}
		b.groups[w.prefix] = group
		if index, isPresent := slices.BinarySearch(b.prefixLengths, len(w.prefix)); !isPresent {
			b.prefixLengths = slices.Insert(b.prefixLengths, index, len(w.prefix))
		}
	}
	group.watchers = append(group.watchers, w)
	group.minVersion = min(group.minVersion, w.position.Version+1)
}

// encodeEvents decodes each record once. After maxBytes of events, a group ends
// before its next event, which bounds the memory of many overlapping prefixes.
func (b *batch) encodeEvents(maxBytes int) error {
	if len(b.groups) == 0 {
		return nil
	}
	var record ledger.Record
	var previousID ledger.TransactionID
	var matches []*prefixGroup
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

// matchWrites adds each write to the groups of its key's prefixes, and appends those groups to matches.
func (b *batch) matchWrites(record *ledger.Record, matches []*prefixGroup) []*prefixGroup {
	version := record.ID.Version
	for _, write := range record.Writes {
		if transaction.IsSystemKey(write.Key) {
			continue
		}
		for _, length := range b.prefixLengths {
			if length > len(write.Key) {
				break
			}
			if group := b.groups[string(write.Key[:length])]; group != nil && group.minVersion <= version && version <= group.lastID.Version {
				if len(group.writes) == 0 {
					matches = append(matches, group)
				}
				group.writes = append(group.writes, write)
			}
		}
	}
	return matches
}

// appendEvent encodes record with the group's writes only, and returns the size of the event.
func (g *prefixGroup) appendEvent(record ledger.Record) int {
	offset := len(g.events)
	g.starts = append(g.starts, eventStart{version: record.ID.Version, offset: offset})
	record.Writes = g.writes
	g.events, _ = record.ID.AppendText(append(g.events, "id: "...)) // AppendText never fails.
	g.events = append(audit.AppendTransactionJSON(append(g.events, "\ndata: "...), &record), '\n')
	return len(g.events) - offset
}

func (g *prefixGroup) getEventsAfter(version ledger.Version) []byte {
	index := sort.Search(len(g.starts), func(index int) bool { return g.starts[index].version > version })
	if index == len(g.starts) {
		return nil
	}
	return g.events[g.starts[index].offset:]
}
