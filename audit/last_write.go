package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

// ErrDeleteExpired reports a key that had no value, and that may have been deleted before the deletes which a snapshot retains.
var ErrDeleteExpired = errors.New("the key had no value, and a snapshot shows no recent delete of it")

// FindLastWrite returns the last signed transaction through version to that puts or deletes key, with only
// that write, or nil. A zero version selects the last signed one. It reads the chunks from there back to that write,
// or back to one of s.Snapshots, which names the write; it may then fail with ErrDeleteExpired.
// It returns ErrHistoryUnavailable in place of nil if the ledger lacks the records of an ancestor.
func (s Source) FindLastWrite(ctx context.Context, key []byte, to ledger.Version) (*ledger.Record, error) {
	s, reportCoverage := s.deferCoverageReport()
	record, coverage, err := s.searchLastWrite(ctx, key, to)
	if err != nil {
		return nil, err
	}
	reportCoverage(coverage)
	return record, nil
}

func (s Source) searchLastWrite(ctx context.Context, key []byte, to ledger.Version) (*ledger.Record, Coverage, error) {
	search := writeSearch{source: s, key: key, to: to}
	record, err := search.findRecord(ctx, ledger.GenesisID.Version)
	if err == nil && record == nil {
		err = s.checkHistoryIsComplete(ctx, key)
	}
	return record, search.coverage, err
}

// writeSearch is the state of one search for the last write of key through version to.
type writeSearch struct {
	source Source
	key    []byte
	to     ledger.Version
	// frame is the last record that writes key among those that were read, or nil.
	frame    []byte
	coverage Coverage
}

// findRecord returns the last write of the key, or nil. It may return nil for one before version first.
func (w *writeSearch) findRecord(ctx context.Context, first ledger.Version) (*ledger.Record, error) {
	base, err := w.source.findBaseSnapshot(ctx, cmp.Or(w.to, lastPossibleVersion))
	switch {
	case err != nil:
	case base == nil || base.ID.Version < first:
		err = w.searchRecords(ctx, first, ledger.Checkpoint{})
	default:
		if err = w.searchRecords(ctx, base.ID.Version+1, base.getCheckpoint()); err == nil && w.frame == nil {
			err = w.searchSnapshot(ctx, base)
		}
	}
	if err != nil || w.frame == nil {
		return nil, err
	}
	var record ledger.Record
	err = record.DecodeBody(w.frame[ledger.FrameHeaderBytes:])
	record.Writes = slices.DeleteFunc(record.Writes, func(write ledger.Write) bool { return !bytes.Equal(write.Key, w.key) })
	return &record, err
}

// searchRecords reads backwards until it finds a write, or has read version first. start is as in a recordSelector.
func (w *writeSearch) searchRecords(ctx context.Context, first ledger.Version, start ledger.Checkpoint) error {
	// The number of chunks in a read doubles, so that a long search uses all cores.
	unread, chunkCount, maxChunkCount := Range{To: w.to}, 0, 1
	for file, err := range w.source.iterateChunksBackward(cmp.Or(w.to, lastPossibleVersion)) {
		if err != nil {
			return err
		} else if file.name.FirstVersion <= first {
			chunkCount = 0
			break
		}
		if unread.From, chunkCount = file.name.FirstVersion, chunkCount+1; chunkCount == maxChunkCount {
			if err := w.readRange(ctx, unread, ledger.Checkpoint{}); err != nil || w.frame != nil {
				return err
			}
			unread.To, chunkCount, maxChunkCount = unread.From-1, 0, 2*maxChunkCount
		}
	}
	// A source that lacks its first chunks fails only after its other chunks were searched.
	if chunkCount > 0 {
		if err := w.readRange(ctx, unread, ledger.Checkpoint{}); err != nil || w.frame != nil {
			return err
		}
		unread.To = unread.From - 1
	}
	return w.readRange(ctx, Range{From: first, To: unread.To}, start)
}

// readRange takes ranges in descending order. start is as in a recordSelector.
func (w *writeSearch) readRange(ctx context.Context, versions Range, start ledger.Checkpoint) error {
	selector := recordSelector{versions: versions, start: start, needsSignedEnd: true, matches: func(record *ledger.Record) bool {
		return slices.ContainsFunc(record.Writes, func(write ledger.Write) bool { return bytes.Equal(write.Key, w.key) })
	}}
	coverage, err := w.source.readSignedRecords(ctx, selector, func(record *ledger.Record, _ Location) error {
		w.frame = record.AppendFrame(w.frame[:0])
		return nil
	})
	switch required := max(versions.To, start.Version); {
	case err != nil:
		return err
	case coverage.lastVersion < required:
		return fmt.Errorf("cannot read as of version %d: ledger ends at version %d", required, coverage.lastVersion)
	case w.to != 0 && !w.source.getSignatureOptions().IncludeUnsigned && coverage.SignedVersion < versions.To:
		return fmt.Errorf("%w: cannot read as of version %d: the checkpoints cover version %d", ErrUnsigned, w.to, coverage.SignedVersion)
	case w.coverage.lastVersion == 0:
		w.coverage = coverage
	default:
		w.coverage.addEarlierRead(coverage)
	}
	return nil
}

// searchSnapshot reads the record that base names for the key. The whole snapshot is hashed, since only that proves that no later write precedes it.
func (w *writeSearch) searchSnapshot(ctx context.Context, base *baseSnapshot) error {
	if err := base.confirmSigners(w.coverage); err != nil {
		return err
	}
	var version ledger.Version
	_, horizon, err := base.readRows(func(row *SnapshotRow) error {
		if bytes.Equal(row.Key, w.key) {
			version = row.TransactionID.Version
		}
		return nil
	})
	switch {
	case err != nil:
		return err
	case version == 0 && horizon != 0:
		return fmt.Errorf("%w: key %.200q has no write after version %d", ErrDeleteExpired, w.key, horizon)
	case version == 0:
		return nil
	case version > w.coverage.SignedVersion && !w.source.getSignatureOptions().IncludeUnsigned:
		return fmt.Errorf("%w: the last write has version %d, and the checkpoints cover version %d", ErrUnsigned, version, w.coverage.SignedVersion)
	}
	if err := w.readRange(ctx, Range{From: version, To: version}, ledger.Checkpoint{}); err != nil || w.frame != nil {
		return err
	}
	return locateError(ctx, w.source, version, fmt.Errorf("the snapshot of version %d names this record for key %.200q, which it does not write", base.ID.Version, w.key))
}

// checkHistoryIsComplete fails if the first records of the ledger are a copy of a parent's live keys.
func (s Source) checkHistoryIsComplete(ctx context.Context, key []byte) error {
	return readRange(ctx, s, Range{To: ledger.GenesisID.Version}, func(record *ledger.Record, _ Location) error {
		parent, err := parseCopiedParent(record)
		if parent != nil {
			return fmt.Errorf("%w: key %.200q has no write in this ledger, and the restore that created it kept no records of ledger %s", ErrHistoryUnavailable, key, parent.LedgerID)
		}
		return err
	})
}
