package wal

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/model/cluster"
)

// Open recovers the log in options.Directory, or creates one that starts after
// cluster.GenesisPosition. Everything recovered is durable when Open returns.
func Open(options Options) (*Log, Recovery, error) {
	options, err := options.applyDefaults()
	if err != nil {
		return nil, Recovery{}, fmt.Errorf("open write-ahead log: %w", err)
	}
	log := &Log{options: options}
	load := log.recoverDirectory
	if options.IsReadOnly {
		load = log.readDirectory
	}
	if err := load(); err != nil {
		return nil, Recovery{}, fmt.Errorf("open write-ahead log in %s: %w", options.Directory, errors.Join(err, log.Close()))
	}
	state := log.state
	recovery := Recovery{
		HardState: &raftpb.HardState{Term: &state.hardState.term, Vote: &state.hardState.vote, Commit: &state.hardState.commit},
		Metadata:  bytes.Clone(state.metadata),
		Sequence:  state.sequence,
	}
	if state.damage == droppedTailDamage {
		recovery.HasDroppedTail = true
	} else if state.damage != "" {
		recovery.Damage = fmt.Errorf("%w in %s: %s", ErrCorrupt, options.Directory, state.damage)
	}
	return log, recovery, nil
}

// readDirectory takes a missing directory for an empty log.
func (l *Log) readDirectory() error {
	l.writeErr = errors.New("write-ahead log is read-only")
	names, err := l.options.FS.List(l.options.Directory)
	if err == nil || errors.Is(err, os.ErrNotExist) {
		_, err = l.replaySegments(listSegmentNumbers(names))
	}
	return err
}

// recoverDirectory runs before the log is shared, so it needs no lock.
func (l *Log) recoverDirectory() error {
	// A directory with a corrupt inode fails mkdir too, which would count as a failed write.
	if _, err := l.options.FS.Stat(l.options.Directory); iofault.IsDeviceError(err) {
		return err
	}
	if err := durable.CreateDirectory(l.options.FS, l.options.Directory, 0o700); err != nil {
		return err
	}
	names, err := l.options.FS.List(l.options.Directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	numbers := listSegmentNumbers(names)
	replay, err := l.replaySegments(numbers)
	if err != nil {
		return err
	}
	if err := replay.syncPrefix(); err != nil {
		return err
	}

	// The manifest records any damage before the evidence for it is erased.
	keptCount := 0
	if l.getUsedBytesLocked() > 0 {
		keptCount = l.activeIndex + 1
	}
	for _, obsolete := range l.recycleSuffixLocked(keptCount) {
		err = errors.Join(err, obsolete.file.Close())
	}
	if err != nil {
		return err
	}
	if err := l.commitManifest(nil, nil); err != nil {
		return err
	}
	if err := replay.eraseDroppedGroups(); err != nil {
		return err
	}
	if err := l.removeUnlistedFiles(numbers); err != nil {
		return err
	}
	if len(l.segments) > 0 {
		// Damage can end the log at a summarized segment, which Append then extends.
		l.segments[l.activeIndex].isSummarized = false
	}
	l.removeUnusedSummaries(names)
	if len(l.segments) == 0 {
		return l.PrepareSpare()
	}
	return nil
}

// replaySegments loads the manifest and the segments, given the numbers of the existing files.
func (l *Log) replaySegments(numbers []uint64) (*replay, error) {
	stored, err := l.readManifest()
	isMissing := errors.Is(err, os.ErrNotExist)
	if isMissing || errors.Is(err, ErrCorrupt) {
		replay := newReplay(l, manifest{start: cluster.GenesisPosition})
		// A new log writes its manifest before its first segment.
		if isMissing && len(numbers) == 0 {
			return replay, nil
		}
		replay.reportDamage("read %s: %v", manifestName, err)
		return replay, replay.salvageState(numbers)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", manifestName, err)
	}

	replay := newReplay(l, stored)
	for index, descriptor := range stored.segments {
		if _, exists := slices.BinarySearch(numbers, descriptor.number); !exists {
			replay.reportDamage("%s is missing", formatSegmentName(descriptor.number))
			continue
		}
		segment, err := l.openSegment(descriptor.number)
		if err != nil {
			return nil, err
		}
		segment.salt = descriptor.salt
		l.segments = append(l.segments, segment)
		if segment.sizeBytes < descriptor.sizeBytes {
			replay.reportDamage("%s has %d bytes, expected at least %d",
				formatSegmentName(segment.number), segment.sizeBytes, descriptor.sizeBytes)
		}
		if index+1 < len(stored.segments) && replay.loadSummary(segment, stored.segments[index+1].salt) || replay.isUnusedSpare(segment) {
			continue
		}
		if err := replay.scanSegment(segment); err != nil {
			return nil, err
		}
	}
	replay.finishState()
	return replay, nil
}

// openSegment opens an existing file. The caller sets the salt.
func (l *Log) openSegment(number uint64) (*segment, error) {
	// The kernel's readahead, of up to several MiB, would delay the syncs of other users of the disk.
	file, err := l.options.FS.OpenReadWrite(l.getSegmentPath(number), writeCategory, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &segment{segmentDescriptor: segmentDescriptor{number: number, sizeBytes: info.Size()}, file: file}, nil
}

// listSegmentNumbers returns the numbers of the segment files among names, in ascending order.
func listSegmentNumbers(names []string) (numbers []uint64) {
	for _, name := range names {
		if number, ok := parseSegmentName(name); ok {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// removeUnlistedFiles removes the segment files that the manifest does not list,
// such as those of an interrupted Trim or PrepareSpare.
func (l *Log) removeUnlistedFiles(numbers []uint64) error {
	listed := make(map[uint64]bool, len(l.segments))
	for _, segment := range l.segments {
		listed[segment.number] = true
	}
	for _, number := range numbers {
		if !listed[number] {
			if err := l.options.FS.Remove(l.getSegmentPath(number)); err != nil {
				return err
			}
		}
	}
	return nil
}
