package wal

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// A summary lists the entries of a segment that is retained only for a lagging peer, so
// that Open does not read that segment. It is a file beside the segment, and Open scans a
// segment whose summary is missing, invalid or stale. It is synced, so that a power loss
// does not turn harmless damage in its segment into the end of the log.
//
// A summary names the salts of its segment and of the next one. A segment is extended
// again only after its successor has been recycled, which makes the summary stale.
const (
	summarySuffix        = ".summary"
	summaryFormatVersion = 1
	maxSummaryBytes      = 64 << 20
	// minSummaryRecordBytes is five one-byte integers.
	minSummaryRecordBytes = 5
)

const unreadablePollInterval = 250 * time.Millisecond

type segmentSummary struct {
	salt, nextSalt              uint64
	firstSequence, lastSequence Sequence
	usedBytes                   int64
	// records omits the entries that were overwritten.
	records []entryRecord
}

func (l *Log) getSummaryPath(number uint64) string {
	return l.getSegmentPath(number) + summarySuffix
}

func (s segmentSummary) encodeFile() []byte {
	content := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64([]byte{summaryFormatVersion}, s.salt), s.nextSalt)
	for _, field := range [...]uint64{uint64(s.firstSequence), uint64(s.lastSequence), uint64(s.usedBytes), uint64(len(s.records))} {
		content = codec.AppendUvarint(content, field)
	}
	for _, record := range s.records {
		for _, field := range [...]uint64{uint64(record.position.Term), uint64(record.position.Index), uint64(record.offset), uint64(record.sizeBytes), uint64(record.checksum)} {
			content = codec.AppendUvarint(content, field)
		}
	}
	return appendChecksum(content)
}

func decodeSummary(content []byte) (summary segmentSummary, isValid bool) {
	if len(content) <= checksumBytes || !verifyChecksum(content) || content[0] != summaryFormatVersion {
		return summary, false
	}
	decoder := codec.NewDecoder(content[1 : len(content)-checksumBytes])
	summary = segmentSummary{
		salt: decoder.ReadUint64(), nextSalt: decoder.ReadUint64(),
		firstSequence: Sequence(decoder.ReadUvarint()), lastSequence: Sequence(decoder.ReadUvarint()), usedBytes: int64(decoder.ReadUvarint()),
	}
	summary.records = make([]entryRecord, decoder.ReadCount(minSummaryRecordBytes))
	for index := range summary.records {
		record := entryRecord{
			position: cluster.LogPosition{Term: ledger.Term(decoder.ReadUvarint()), Index: cluster.LogIndex(decoder.ReadUvarint())},
			offset:   int64(decoder.ReadUvarint()), sizeBytes: int(decoder.ReadUvarint()), checksum: uint32(decoder.ReadUvarint()),
		}
		if record.offset < 0 || record.sizeBytes < 0 || int64(record.sizeBytes) > summary.usedBytes-record.offset {
			return summary, false
		}
		summary.records[index] = record
	}
	return summary, decoder.Finish() == nil && summary.usedBytes > 0
}

// writeSummaries summarizes the full segments that hold no entry above durableIndex, and
// reports whether there was a new one. Open uses a summary only after a later manifest.
func (l *Log) writeSummaries(durableIndex cluster.LogIndex) (hasWritten bool) {
	for {
		number, summary, found := l.takeNextSummary(durableIndex)
		if !found {
			return hasWritten
		}
		if file, err := l.options.FS.Create(l.getSummaryPath(number), writeCategory); err == nil {
			_ = writeAndSync(file, summary.encodeFile(), 0)
			_ = file.Close()
		}
		hasWritten = true
	}
}

func (l *Log) takeNextSummary(durableIndex cluster.LogIndex) (number uint64, _ segmentSummary, found bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.IndexFunc(l.segments[:l.activeIndex], func(full *segment) bool { return !full.isSummarized })
	if index < 0 {
		return 0, segmentSummary{}, false
	}
	full, next := l.segments[index], l.segments[index+1]
	records := l.index.records[l.index.countRecordsBefore(full):l.index.countRecordsBefore(next)]
	if len(records) > 0 && records[len(records)-1].position.Index > durableIndex {
		return 0, segmentSummary{}, false
	}
	full.isSummarized = true
	return full.number, segmentSummary{full.salt, next.salt, full.firstSequence, next.firstSequence - 1, full.usedBytes, slices.Clone(records)}, true
}

// loadSummary adds full to the prefix without reading it, if a current summary allows that.
// The manifest supersedes the hard state and the metadata of such a segment.
func (r *replay) loadSummary(full *segment, nextSalt uint64) (isLoaded bool) {
	content, err := r.log.readFile(r.log.getSummaryPath(full.number), maxSummaryBytes)
	summary, isValid := decodeSummary(content)
	if err != nil || !isValid || summary.salt != full.salt || summary.nextSalt != nextSalt || summary.usedBytes > full.sizeBytes ||
		summary.firstSequence != r.last.sequence+1 || summary.lastSequence < summary.firstSequence || summary.lastSequence >= r.manifestSequence {
		return false
	}
	full.recordGroup(summary.firstSequence, summary.usedBytes)
	full.isSummarized = true
	r.last.sequence, r.log.activeIndex = summary.lastSequence, len(r.log.segments)-1
	r.log.index.addGroup(summary.records, full, 0)
	return true
}

// dropDamagedPrefix trims the log through a corrupt or unreadable segment that only a lagging peer needs, which
// then copies the store instead. A scan would end the log there, and discard every later promise.
// If a repeated read succeeds, the segment stays, and content holds its verified bytes.
func (l *Log) dropDamagedPrefix(damage *entryError, appliedEnd cluster.LogIndex) (isDropped bool, content []byte, _ error) {
	lastIndex, isSummarized := l.getSummarizedEnd(damage.segment)
	if !isSummarized || lastIndex >= appliedEnd {
		return false, nil, nil
	}
	if !errors.Is(damage, ErrCorrupt) {
		if canDrop, content := l.canDropUnreadableSegment(damage, lastIndex); !canDrop {
			// A concurrent call may have dropped the segment.
			l.mutex.Lock()
			defer l.mutex.Unlock()
			return !slices.Contains(l.segments, damage.segment), content, nil
		}
		l.mutex.Lock()
		damage.segment.isUnreadable = true
		l.mutex.Unlock()
	}
	if l.options.OnDroppedDamage != nil {
		l.options.OnDroppedDamage(damage)
	}
	return true, nil, l.Trim(lastIndex, lastIndex, 0)
}

// canDropUnreadableSegment blocks for up to UnreadableTimeout and a call of VerifyStore. A read error may be transient,
// and the store may have damage that no read has found, in which case the segment is a lagging peer's only source.
// A read that returns ErrCorrupt counts as failed. content is nil unless a read of the segment succeeds.
func (l *Log) canDropUnreadableSegment(damage *entryError, lastIndex cluster.LogIndex) (canDrop bool, content []byte) {
	if iofault.Classify(damage) != iofault.Unreadable || l.options.IsDurableInStore == nil || !l.options.IsDurableInStore(lastIndex) {
		return false, content
	}
	l.unreadableCount.Add(1)
	defer l.unreadableCount.Add(-1)
	if l.options.OnUnreadable != nil {
		l.options.OnUnreadable(damage)
	}
	isUnreadable := func() bool {
		var err error
		content, err = l.readVerifiedSegment(damage.segment)
		return errors.Is(err, ErrCorrupt) || err != nil && iofault.Classify(err) == iofault.Unreadable
	}
	for deadline := time.Now().Add(l.options.UnreadableTimeout); time.Now().Before(deadline); time.Sleep(unreadablePollInterval) {
		if !isUnreadable() {
			return false, content
		}
	}
	if l.options.VerifyStore != nil && l.options.VerifyStore() != nil {
		return false, content
	}
	canDrop = isUnreadable() && l.options.IsDurableInStore(lastIndex)
	return canDrop, content
}

// HasUnreadableSegment reports whether a failed read of a segment awaits a successful one, or the segment's drop. It does not block.
func (l *Log) HasUnreadableSegment() bool {
	return l.unreadableCount.Load() > 0
}

// getSummarizedEnd returns the last index of a summarized segment, or the start of the log if the segment was dropped since.
func (l *Log) getSummarizedEnd(full *segment) (lastIndex cluster.LogIndex, isSummarized bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.Index(l.segments, full); index >= 0 && full.isSummarized {
		return l.index.start.Index + cluster.LogIndex(l.index.countRecordsBefore(l.segments[index+1])), true
	}
	return l.index.start.Index, full.isSummarized
}

// removeSummary makes the next Open scan the segment. The file need not exist.
func (l *Log) removeSummary(number uint64) {
	_ = l.options.FS.Remove(l.getSummaryPath(number))
}

// removeUnusedSummaries takes the names in the log's directory.
func (l *Log) removeUnusedSummaries(names []string) {
	for _, name := range names {
		segmentName, isSummary := strings.CutSuffix(name, summarySuffix)
		number, isSegment := parseSegmentName(segmentName)
		if isSummary && isSegment && !slices.ContainsFunc(l.segments, func(used *segment) bool { return used.number == number && used.isSummarized }) {
			l.removeSummary(number)
		}
	}
}
