package wal

import (
	"fmt"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
)

// maxRetainedBufferBytes keeps one large group from pinning its buffer.
const maxRetainedBufferBytes = 4 << 20

// Append persists updates atomically, with one write and one fdatasync, or two when it starts a segment. In an empty log
// it also replaces the manifest. Invalid updates are refused without effect. After an I/O error every write fails.
func (l *Log) Append(updates []Update) (Sequence, error) {
	defer l.options.Timer.FinishStep(stage.StepWALSync, l.options.Timer.StartStep())
	group, payload, err := encodeGroup(l.groupBuffer, updates)
	if err != nil {
		return 0, fmt.Errorf("append to write-ahead log: %w", err)
	}
	header := groupHeader{
		payloadBytes:    uint64(len(group) - groupHeaderBytes),
		payloadChecksum: computeChecksum(group[groupHeaderBytes:]),
	}
	group = appendEndMarkerBlock(group)
	groupBytes := int64(len(group) - blockBytes)
	if cap(group) <= maxRetainedBufferBytes {
		l.groupBuffer = group
	}

	state, active, target, err := l.planAppend(updates, int64(len(group)))
	if err != nil {
		return 0, fmt.Errorf("append to write-ahead log: %w", err)
	}
	if payload.metadata != nil {
		state.metadata, state.damage = payload.metadata, ""
	}
	header.salt, header.sequence, header.hardState = target.salt, state.sequence, state.hardState
	header.encodeInto(group)
	if l.hasInlineMarkers.Load() && target.encodeInlineMarker(group[:groupBytes], header) {
		group = group[:groupBytes]
	} else {
		encodeEndMarker(group[groupBytes:], target.salt, state.sequence)
	}
	offset := target.usedBytes
	if err := writeAndSync(target.file, group, offset); err != nil {
		return 0, l.refuseWrites(fmt.Errorf("append %d bytes to %s at offset %d: %w",
			len(group), l.getSegmentPath(target.number), offset, err))
	}
	target.checksums.recordWrite(group, offset)
	if target != active {
		if err := active.eraseEndMarker(); err != nil {
			return 0, l.refuseWrites(fmt.Errorf("erase the end marker of %s: %w", l.getSegmentPath(active.number), err))
		}
	}

	l.mutex.Lock()
	if target != l.segments[l.activeIndex] {
		l.activeIndex++
	}
	target.recordGroup(state.sequence, offset+groupBytes)
	target.sizeBytes = max(target.sizeBytes, offset+int64(len(group))) // The size includes the marker, which must be erased later.
	l.state = state
	l.index.addGroup(payload.records, target, offset)
	l.index.evictEntries(l.options.CacheBytes)
	l.mutex.Unlock()
	if target == active && offset == 0 {
		// An empty log has no end marker, so only the manifest's sequence number reveals the erasure of all groups.
		l.maintenanceMutex.Lock()
		defer l.maintenanceMutex.Unlock()
		if err := l.commitManifest(nil, nil); err != nil {
			return 0, fmt.Errorf("record the first group of the write-ahead log: %w", err)
		}
	}
	return state.sequence, nil
}

// planAppend validates updates. It returns the state with the next sequence
// number and hard state, the active segment, and the segment for a write of groupBytes.
func (l *Log) planAppend(updates []Update, groupBytes int64) (_ logState, active, target *segment, _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.writeErr != nil {
		return logState{}, nil, nil, l.writeErr
	}
	state := l.state
	state.sequence++
	lastIndex := l.index.getLastIndex()
	for _, update := range updates {
		if next := update.HardState; next != nil {
			state.hardState = hardState{term: next.GetTerm(), vote: next.GetVote(), commit: next.GetCommit()}
		}
		minIndex := l.index.start.Index + 1
		for _, entry := range update.Entries {
			index := cluster.LogIndex(entry.GetIndex())
			if index < minIndex || index > lastIndex+1 {
				return logState{}, nil, nil, fmt.Errorf("entry has index=%d, expected %d to %d", index, minIndex, lastIndex+1)
			}
			lastIndex, minIndex = index, index+1
		}
	}

	// Without a spare, the write extends the active segment.
	active = l.segments[l.activeIndex]
	target = active
	if target.usedBytes > 0 && target.usedBytes+groupBytes > target.sizeBytes && l.getSpareCountLocked() > 0 {
		target = l.segments[l.activeIndex+1]
	}
	return state, active, target, nil
}
