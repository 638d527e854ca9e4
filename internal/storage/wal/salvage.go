package wal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// emptyPayloadBytes is the payload of a group that changes only the hard state.
const emptyPayloadBytes = 1

// Salvage holds every intact entry of a stopped node's log. Unlike Open, it changes
// no file, needs no manifest, and continues after damage, so its indexes may have gaps.
type Salvage struct {
	// Entries is in ascending order of index. All of them were in the log at one time.
	Entries []SalvagedEntry
	// Unconfirmed entries precede a lost group that may have overwritten them.
	Unconfirmed []SalvagedEntry
	// End is the position of the last entry, or else the start of the log.
	End cluster.LogPosition
	// Term is the highest one that the node has stored.
	Term ledger.Term
	// CommitIndex applies to Entries.
	CommitIndex cluster.LogIndex
	Metadata    []byte
	// Damage is the first damage, or nil.
	Damage error
	// AccessError is the first EIO of a listing, an open or a stat, or nil. The salvage skipped that file, which may be intact.
	AccessError error
	// MinLastIndex is 0 unless damage may hide entries after End. The log then reached at least this index.
	MinLastIndex cluster.LogIndex
	// HasErasedEnd is set if the manifest records that Open dropped the groups after damage, and Metadata predates that.
	HasErasedEnd bool
	// HasEndMarker is set if a marker confirms the last group. Earlier releases write none.
	HasEndMarker bool
	// IsUnmarked is set if a release before 0.2.0 wrote the log last, so the erasure of its last groups leaves no trace.
	// A later release's log without a group has no marker either, but its manifest records the first write.
	IsUnmarked bool

	// start is the position before the log, or that of the genesis record if the manifest is lost.
	start    cluster.LogPosition
	segments []*segment
}

// SalvagedEntry locates an entry. It is readable until its Salvage is closed.
type SalvagedEntry struct {
	record entryRecord
	// groupTerm is the node's term when it wrote the entry.
	groupTerm uint64
}

// GetPosition returns the term and the index of the entry.
func (e SalvagedEntry) GetPosition() cluster.LogPosition {
	return e.record.position
}

// ReadEntry verifies the entry again.
func (e SalvagedEntry) ReadEntry() (*raftpb.Entry, error) {
	return e.record.readEntry(e.record.segment.file, make([]byte, e.record.sizeBytes))
}

// salvagedGroup is a valid header, with its payload if that is intact.
type salvagedGroup struct {
	groupHeader
	groupPayload
	isIntact bool
}

type salvager struct {
	*Salvage
	// stored is the zero manifest unless hasManifest is set.
	stored      manifest
	hasManifest bool
	groups      []salvagedGroup
	// mayHideGroups is set if a lost part of a segment may have held the last groups.
	mayHideGroups bool
	endMarkers    endMarkerCheck
}

// OpenSalvage reads the log in directory. A missing directory is an empty log.
func OpenSalvage(fileSystem vfs.FS, directory string) (*Salvage, error) {
	s := salvager{Salvage: &Salvage{}}
	if err := s.scanDirectory(&Log{options: Options{FS: fileSystem, Directory: directory}}); err != nil {
		return nil, fmt.Errorf("read the write-ahead log in %s: %w", directory, errors.Join(err, s.Close()))
	}
	// Without a manifest, a spare may hold groups whose sequence numbers were used again after earlier damage.
	slices.SortStableFunc(s.groups, func(left, right salvagedGroup) int {
		return cmp.Or(cmp.Compare(left.hardState.term, right.hardState.term), cmp.Compare(left.sequence, right.sequence))
	})
	s.replayGroups()
	return s.Salvage, nil
}

// Close releases the files.
func (s *Salvage) Close() (err error) {
	for _, segment := range s.segments {
		err = errors.Join(err, segment.file.Close())
	}
	return err
}

func (s *salvager) reportDamage(format string, arguments ...any) {
	if s.Damage == nil {
		s.Damage = fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
	}
}

// reportHiddenGroups is reportDamage for a loss that leaves no header.
func (s *salvager) reportHiddenGroups(format string, arguments ...any) {
	s.mayHideGroups = true
	s.reportDamage(format, arguments...)
}

// recordAccessError ignores a failed block read and corrupt metadata, which are damage.
func (s *salvager) recordAccessError(err error) {
	operation, hasOperation := errors.AsType[*os.PathError](err)
	isBlockRead := hasOperation && operation.Op == "read"
	if s.AccessError == nil && iofault.IsDeviceError(err) && !iofault.IsCorruptionError(err) && !isBlockRead {
		s.AccessError = err
	}
}

func (s *salvager) scanDirectory(log *Log) error {
	names, err := log.options.FS.List(log.options.Directory)
	s.recordAccessError(err)
	isUnlisted := iofault.IsDeviceError(err)
	if err != nil && !isUnlisted && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	numbers := listSegmentNumbers(names)
	switch s.stored, err = log.readManifest(); {
	case err == nil:
		s.hasManifest = true
	case errors.Is(err, os.ErrNotExist) && len(names) == 0 && !isUnlisted:
		// The directory is empty or does not exist.
	case errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrCorrupt) || iofault.IsDeviceError(err):
		s.recordAccessError(err)
		s.reportDamage("read %s: %v", manifestName, err)
		s.mayHideGroups = len(numbers) == 0 || isUnlisted
		for _, number := range numbers {
			s.stored.segments = append(s.stored.segments, segmentDescriptor{number: number})
		}
	default:
		return fmt.Errorf("read %s: %w", manifestName, err)
	}
	s.endMarkers.isExpected = !s.stored.predatesEndMarkers
	if s.HasErasedEnd = s.stored.state.damage != ""; s.HasErasedEnd {
		s.reportDamage("%s", s.stored.state.damage)
	}
	for _, descriptor := range s.stored.segments {
		file, err := log.options.FS.Open(log.getSegmentPath(descriptor.number))
		switch {
		case errors.Is(err, os.ErrNotExist):
			s.reportHiddenGroups("%s is missing", formatSegmentName(descriptor.number))
			continue
		case iofault.IsDeviceError(err):
			s.recordAccessError(err)
			s.reportHiddenGroups("%v", err)
			continue
		case err != nil:
			return err
		}
		opened := &segment{segmentDescriptor: descriptor, file: file}
		s.segments = append(s.segments, opened)
		if err := s.scanSegment(opened); iofault.IsDeviceError(err) {
			s.recordAccessError(err)
			s.reportHiddenGroups("read %s: %v", formatSegmentName(descriptor.number), err)
		} else if err != nil {
			return fmt.Errorf("read %s: %w", formatSegmentName(descriptor.number), err)
		}
	}
	return nil
}

// readBlocks returns zeros in place of each block that the disk cannot read. lostOffset is that of the last lost byte, or -1.
func (s *salvager) readBlocks(source *segment) (content []byte, lostOffset int64, _ error) {
	info, err := source.file.Stat()
	if err != nil {
		return nil, 0, err
	}
	content, lostOffset = make([]byte, alignToBlock(info.Size())), -1
	for offset := int64(0); offset < info.Size(); offset += blockBytes {
		if _, err := source.file.ReadAt(content[offset:offset+blockBytes], offset); iofault.IsDeviceError(err) {
			s.reportDamage("%s at offset %d: %v", formatSegmentName(source.number), offset, err)
			lostOffset = offset
		} else if err != nil && !errors.Is(err, io.EOF) {
			return nil, 0, err
		}
	}
	if info.Size() < max(source.sizeBytes, int64(len(content)), blockBytes) {
		s.reportDamage("%s is truncated to %d bytes", formatSegmentName(source.number), info.Size())
		lostOffset = info.Size()
	}
	return content, lostOffset, nil
}

func isZero(block []byte) bool {
	return len(bytes.TrimLeft(block, "\x00")) == 0
}

func (s *salvager) scanSegment(source *segment) error {
	content, lostOffset, err := s.readBlocks(source)
	if err != nil || isZero(content) {
		s.mayHideGroups = s.mayHideGroups || lostOffset >= 0
		return err
	}
	// Only the first block is sure to start with no client's bytes, which could imitate a header.
	switch first, isValid := decodeGroupHeader(content); {
	case !s.hasManifest && !isValid:
		s.reportHiddenGroups("%s starts with no valid header", formatSegmentName(source.number))
		return nil
	case !s.hasManifest:
		source.salt = first.salt
	case isValid && first.salt != source.salt && slices.ContainsFunc(s.stored.segments, func(other segmentDescriptor) bool { return other.salt == first.salt }):
		s.reportDamage("%s has the content of another segment", formatSegmentName(source.number))
		source.salt = first.salt
	}
	nextSequence := s.stored.baseSequence + 1
	if len(s.groups) > 0 {
		nextSequence = s.groups[len(s.groups)-1].sequence + 1
	}
	// The next group of this segment would have overwritten the end marker of the last one.
	endsWithMarker := false
	for offset := int64(0); offset < int64(len(content)); offset += blockBytes {
		header, isValid := decodeGroupHeader(content[offset:])
		if isValid {
			endsWithMarker = endsWithMarker || offset > 0 && header.salt == ^source.salt && header.sequence+1 == nextSequence
			s.endMarkers.addHeader(header, blockAddress{source.salt, offset})
		}
		if !isValid || header.salt != source.salt {
			// A sector is written whole, so a header with one of its first two fields is damaged, and not torn.
			salt, sequence := binary.LittleEndian.Uint64(content[offset:]), Sequence(binary.LittleEndian.Uint64(content[offset+8:]))
			if !isValid && (salt == source.salt || nextSequence != 0 && sequence == nextSequence) {
				s.reportDamage("%s has a damaged header at offset %d", formatSegmentName(source.number), offset)
				lostOffset, endsWithMarker = max(lostOffset, offset), false
			}
			nextSequence = 0
			continue
		}
		endsWithMarker = false
		encoded := content[offset+groupHeaderBytes:]
		encoded = encoded[:min(header.payloadBytes, uint64(len(encoded)))]
		end := offset + alignToBlock(groupHeaderBytes+int64(len(encoded)))
		group := salvagedGroup{groupHeader: header}
		if computeChecksum(encoded) == header.payloadChecksum {
			payload, err := decodeGroupPayload(encoded)
			for index := range payload.records {
				payload.records[index].segment, payload.records[index].offset = source, payload.records[index].offset+offset
			}
			group.groupPayload, group.isIntact = payload, err == nil
			s.endMarkers.addGroup(header, end)
			endsWithMarker = s.endMarkers.addInlineMarker(content[offset:end], content[end:], blockAddress{source.salt, end})
		}
		s.groups, nextSequence, offset = append(s.groups, group), header.sequence+1, end-blockBytes
		if endsWithMarker {
			nextSequence = 0 // The next block is stale, and may hold any value.
		}
		// A later group reveals an earlier loss by its sequence number. Only a manifest gives the order of the segments.
		if s.mayHideGroups = s.mayHideGroups && !s.hasManifest; lostOffset < offset {
			lostOffset = -1
		}
	}
	s.mayHideGroups = s.mayHideGroups || lostOffset >= 0 && (!endsWithMarker || !s.hasManifest)
	return nil
}

func (s *salvager) replayGroups() {
	s.Metadata, s.Term = s.stored.state.metadata, ledger.Term(s.stored.state.hardState.term)
	previous, highestCommit := s.stored.baseSequence, s.stored.state.hardState.commit
	// hasGap is set from a lost group to the next entry. hasLostEntry is set if a header shows that such a group had a payload.
	hasGap, hasLostEntry := false, false
	for index, group := range s.groups {
		if group.sequence != previous+1 && (s.hasManifest || index > 0) {
			s.reportDamage("group sequence=%d is missing", previous+1)
			hasGap = true
		}
		// A torn last group counts too: it has the same bytes as a synced one whose end was erased.
		if !group.isIntact && group.payloadBytes > emptyPayloadBytes {
			s.reportDamage("group sequence=%d is corrupt", group.sequence)
			hasGap, hasLostEntry = true, hasLostEntry || index < len(s.groups)-1
		} else if group.isIntact {
			for _, record := range group.records {
				s.addEntry(SalvagedEntry{record, group.hardState.term}, hasGap)
				hasGap, hasLostEntry = false, false
			}
			if group.metadata != nil && group.sequence > s.stored.state.sequence {
				s.Metadata, s.HasErasedEnd = group.metadata, false
			}
		}
		// After a gap, a commit index may refer to the lost entries that overwrote the earlier ones.
		if highestCommit = max(highestCommit, group.hardState.commit); !hasGap {
			s.CommitIndex = max(s.CommitIndex, cluster.LogIndex(group.hardState.commit))
		}
		previous, s.Term = group.sequence, max(s.Term, ledger.Term(group.hardState.term))
	}
	if previous < s.stored.state.sequence {
		s.reportHiddenGroups("the last group has sequence=%d, but sequence=%d was synced", previous, s.stored.state.sequence)
	} else if s.endMarkers.isMarkerMissing(previous) {
		s.reportHiddenGroups("the end marker after group sequence=%d is missing", previous)
	}
	s.HasEndMarker = s.endMarkers.hasMarker(previous)
	s.IsUnmarked = s.stored.predatesEndMarkers && !s.HasEndMarker
	s.Entries = slices.DeleteFunc(s.Entries, func(entry SalvagedEntry) bool { return entry.GetPosition().Index <= s.stored.start.Index })
	s.start = cmp.Or(s.stored.start, cluster.GenesisPosition)
	if s.End = s.start; len(s.Entries) > 0 {
		s.End = s.Entries[len(s.Entries)-1].GetPosition()
	}
	if hasGap || s.mayHideGroups {
		if s.MinLastIndex = max(s.End.Index, cluster.LogIndex(highestCommit)); hasLostEntry {
			s.MinLastIndex = max(s.MinLastIndex, s.End.Index+1)
		}
	}
}

func (s *salvager) addEntry(added SalvagedEntry, followsGap bool) {
	position := added.GetPosition()
	count, exists := slices.BinarySearchFunc(s.Entries, position.Index, func(entry SalvagedEntry, index cluster.LogIndex) int {
		return cmp.Compare(entry.GetPosition().Index, index)
	})
	if !s.hasManifest && count < len(s.Entries) && s.Entries[count].groupTerm == added.groupTerm {
		// The order of the groups is uncertain, but one term's leader never overwrites its entries.
		if !exists {
			s.Entries = slices.Insert(s.Entries, count, added)
		}
		if s.Entries[count].GetPosition() == position {
			return
		}
	}
	s.Entries = s.Entries[:count]
	// A lost group has overwritten no committed entry, and none that precedes an entry of its own term.
	for ; followsGap && count > 0; count-- {
		if last := s.Entries[count-1].GetPosition(); last.Index <= s.CommitIndex || last.Term == position.Term {
			break
		}
		s.Unconfirmed = append(s.Unconfirmed, s.Entries[count-1])
	}
	s.Entries = append(s.Entries[:count], added)
}
