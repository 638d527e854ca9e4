package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sort"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// ErrTimeNotCovered reports a time that no signed record follows. The ledger may have more records up to that time than the Source.
var ErrTimeNotCovered = errors.New("no signed record follows the requested time")

// errSearchDone ends a read at the record that a search needs.
var errSearchDone = errors.New("the search is complete")

// timeBoundary is what signed records prove about a time.
type timeBoundary struct {
	// lastID and lastTime describe the last record at or before the time. They are zero if there is none.
	lastID   ledger.TransactionID
	lastTime ledger.Timestamp
	// lastTimeBound is that record's.
	lastTimeBound time.Duration
	// hasSuccessor is set if the next record is later than the time.
	hasSuccessor bool
	// nextTime is that record's.
	nextTime ledger.Timestamp
	// hasCopiedParent is set if the search read version 1, and that is not the start of the history.
	hasCopiedParent bool
}

// FindLastVersion returns the version of the last record whose time is at most instant, or 1 if instant
// precedes the ledger. It reads the first record of a logarithmic number of chunks, and verifies one chunk.
// Like FindFirstVersion, it fails with ledger.ErrTimeUncertain if instant is within a wide time bound, or in a period that a jump of the clocks has spoiled.
// For those periods it reads from the end of the source back to the newest ledger.TimeEvidence, snapshot or that record.
func (s Source) FindLastVersion(ctx context.Context, instant time.Time) (ledger.Version, error) {
	boundary, err := s.findTimeBoundary(ctx, ledger.NewTimestamp(instant))
	switch version := max(boundary.lastID.Version, ledger.GenesisID.Version); {
	case err != nil:
		return 0, err
	case !boundary.hasSuccessor:
		return 0, fmt.Errorf("%w, so %s may lack transactions up to %s; its signed records end with version %d at %s",
			ErrTimeNotCovered, s, instant.UTC().Format(time.RFC3339Nano), version, AppendTime(nil, boundary.lastTime))
	case version == ledger.GenesisID.Version && boundary.hasCopiedParent:
		return 0, fmt.Errorf("%w: %s precedes the restore that created this ledger", ErrHistoryUnavailable, instant.UTC().Format(time.RFC3339Nano))
	default:
		return version, s.checkCertain(ctx, &boundary, ledger.NewTimestamp(instant))
	}
}

// FindFirstVersion returns the version that follows every signed record whose time precedes instant.
// A running node may append more such records, which ExportOptions.FromTime excludes.
func (s Source) FindFirstVersion(ctx context.Context, instant time.Time) (ledger.Version, error) {
	boundary, err := s.findTimeBoundary(ctx, getTimestampBefore(instant))
	if err == nil {
		err = s.checkCertain(ctx, &boundary, getTimestampBefore(instant))
	}
	return boundary.lastID.Version + 1, err
}

func (s Source) checkCertain(ctx context.Context, b *timeBoundary, limit ledger.Timestamp) error {
	last := ledger.Record{ID: b.lastID, Time: b.lastTime, TimeBound: b.lastTimeBound}
	if err := last.CheckWrittenBy(limit); err != nil || !b.hasSuccessor {
		return err
	}
	evidence, err := s.findNewestEvidence(ctx, b.lastID.Version+1)
	if err != nil {
		return fmt.Errorf("search the records after version %d for jumps of the clocks: %w", b.lastID.Version, err)
	}
	for _, period := range evidence.UncertainPeriods {
		if period.Overlaps(limit, b.nextTime) {
			return period.NewError()
		}
	}
	return nil
}

// findNewestEvidence returns the value that a node would use, or zero if no record from version first on writes it.
// Only the newest value is complete, because a jump spoils all the time since an opposite one, however long ago that was.
func (s Source) findNewestEvidence(ctx context.Context, first ledger.Version) (ledger.TimeEvidence, error) {
	s, _ = s.deferCoverageReport()
	search := writeSearch{source: s, key: []byte(ledger.TimeEvidenceKey)}
	record, err := search.findRecord(ctx, first)
	if errors.Is(err, ErrDeleteExpired) {
		return ledger.TimeEvidence{}, nil // The key is never deleted.
	} else if err != nil {
		// A source that is damaged after first shows as much as one that ends at the damage.
		record = nil
		err = s.ReadRecords(ctx, Range{From: first}, func(later *ledger.Record) error {
			if len(later.Writes) == 1 && string(later.Writes[0].Key) == ledger.TimeEvidenceKey {
				record = &ledger.Record{ID: later.ID, Writes: []ledger.Write{{Value: bytes.Clone(later.Writes[0].Value)}}}
			}
			return nil
		})
		if _, isDamage := errors.AsType[*CheckError](err); err != nil && !isDamage && !errors.Is(err, ErrUnsigned) {
			return ledger.TimeEvidence{}, err
		}
	}
	if record == nil {
		return ledger.TimeEvidence{}, ctx.Err()
	}
	return ledger.DecodeTimeEvidence(record.Writes[0].Value, record.ID.Version)
}

// getTimestampBefore returns the last record time that precedes instant.
func getTimestampBefore(instant time.Time) ledger.Timestamp {
	return ledger.NewTimestamp(instant.Add(-time.Nanosecond))
}

func (s Source) findTimeBoundary(ctx context.Context, limit ledger.Timestamp) (boundary timeBoundary, err error) {
	files, index, err := s.locateChunkByTime(ctx, limit)
	if err != nil {
		return boundary, err
	}
	s, _ = s.deferCoverageReport()
	// The index comes from unauthenticated bytes. Only the signed records on both sides of limit decide.
	var versions Range
	if index+1 < len(files) {
		versions.To = files[index+1].name.FirstVersion
	}
	// The last chunks may hold no signed record.
	var first chunkFile
	isExhausted := true
	for file, listErr := range s.iterateChunksBackward(files[index].name.FirstVersion) {
		if listErr != nil {
			return boundary, listErr
		}
		first, versions.From = file, file.name.FirstVersion
		err = s.ReadRecords(ctx, versions, func(record *ledger.Record) error { return boundary.addRecord(record, limit) })
		if isExhausted = boundary == (timeBoundary{}) && (err == nil || errors.Is(err, ErrUnsigned)); !isExhausted {
			break
		}
	}
	switch {
	case err != nil && !errors.Is(err, errSearchDone):
		return boundary, err
	case !boundary.lastID.IsZero() || versions.From == ledger.GenesisID.Version:
		return boundary, nil
	case versions.From == 0:
		return boundary, &CheckError{Location: files[index].getStartLocation(), Err: errChunkChanged}
	case isExhausted || index == 0:
		return boundary, explainMissingStart(first, versions.From-1)
	default:
		return boundary, &CheckError{Location: first.getStartLocation(), Err: errChunkChanged}
	}
}

func (b *timeBoundary) addRecord(record *ledger.Record, limit ledger.Timestamp) error {
	if record.ID.Version == ledger.GenesisID.Version {
		parent, err := parseCopiedParent(record)
		if err != nil {
			return err
		}
		b.hasCopiedParent = parent != nil
	}
	if b.hasSuccessor = record.Time > limit; b.hasSuccessor {
		b.nextTime = record.Time
		return errSearchDone
	}
	b.lastID, b.lastTime, b.lastTimeBound = record.ID, record.Time, record.TimeBound
	return nil
}

// locateChunkByTime returns a listing, and the index of its last chunk that starts at or
// before limit, or else 0. It lists the archive only if the directory starts after limit.
func (s Source) locateChunkByTime(ctx context.Context, limit ledger.Timestamp) (files []chunkFile, index int, err error) {
	startsAfterLimit := func(file chunkFile) (bool, error) {
		startTime, err := readFirstTime(ctx, file)
		return startTime > limit, err
	}
	for _, listsArchive := range []bool{false, true} {
		if listsArchive {
			files, err = s.listBoundaryChunks(startsAfterLimit)
		} else if s.Directory != "" {
			files, err = s.listFiles(Range{From: lastPossibleVersion})
		}
		if err != nil {
			return nil, 0, err
		}
		count := sort.Search(len(files), func(index int) bool {
			isAfter, readErr := startsAfterLimit(files[index])
			err = cmp.Or(err, readErr)
			return isAfter
		})
		if count > 0 || err != nil {
			return files, count - 1, err
		}
	}
	if len(files) == 0 {
		files, err = listChunks(s, 0, 0)
	}
	return files, 0, err
}

// readFirstTime returns the unauthenticated time of the first record of file, or the maximum if it is empty.
func readFirstTime(ctx context.Context, file chunkFile) (ledger.Timestamp, error) {
	firstTime := ledger.Timestamp(math.MaxInt64)
	_, err := scanChunk(file, nil, func(scan *chunkScan) error {
		const readBytes = 4 << 10
		offset := int64(ledger.GetChunkHeaderSize(file.name.FirstVersion))
		frame, err := ledger.NewFrameReader(scan.handle.newReader(min(offset, scan.handle.content.Size())), readBytes).ReadFrame()
		if err == nil {
			_, firstTime, err = ledger.DecodeRecordPrefix(frame[ledger.FrameHeaderBytes:])
		}
		if err != nil && file.name.IsSealed() {
			return &CheckError{Location: file.getLocation(offset, file.name.FirstVersion), Err: err}
		}
		return ctx.Err()
	})
	return firstTime, err
}
