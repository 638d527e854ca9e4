package audit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

// FindLastWrite returns the last signed transaction through version to that puts or deletes key, with only
// that write, or nil. A zero version selects the last signed one. It reads the chunks from there back to that write.
// It returns ErrHistoryUnavailable in place of nil if the ledger lacks the records of an ancestor.
func (s Source) FindLastWrite(ctx context.Context, key []byte, to ledger.Version) (*ledger.Record, error) {
	return s.findLastWriteAfter(ctx, key, 0, to)
}

// findLastWriteAfter reads no chunk before that of version start, unless that is 0.
func (s Source) findLastWriteAfter(ctx context.Context, key []byte, start, to ledger.Version) (*ledger.Record, error) {
	files, err := s.listFiles(ledger.GenesisID.Version)
	if err != nil {
		return nil, err
	}
	isOtherKey := func(write ledger.Write) bool { return !bytes.Equal(write.Key, key) }
	selector := recordSelector{versions: Range{To: to}, needsSignedEnd: true, matches: func(record *ledger.Record) bool {
		return slices.ContainsFunc(record.Writes, func(write ledger.Write) bool { return !isOtherKey(write) })
	}}
	options := s.getSignatureOptions()
	reportCoverage := options.ReportCoverage
	options.ReportCoverage, s.Signatures = nil, &options
	var frame []byte
	var total Coverage
	// The number of chunks doubles, so that a long search uses all cores.
	for index, count := findChunkIndex(files, cmp.Or(to, math.MaxUint64)), 1; frame == nil && (selector.versions.From == 0 || selector.versions.From > max(start, ledger.GenesisID.Version)); index, count = max(index-count, min(index-1, 0)), 2*count {
		if selector.versions.From = ledger.GenesisID.Version; index >= 0 {
			selector.versions.From = files[index].name.FirstVersion
		}
		coverage, err := s.readSignedRecords(ctx, selector, func(record *ledger.Record, _ Location) error {
			frame = record.AppendFrame(frame[:0])
			return nil
		})
		switch {
		case err != nil:
			return nil, err
		case coverage.lastVersion < selector.versions.To:
			return nil, fmt.Errorf("cannot read as of version %d: ledger ends at version %d", selector.versions.To, coverage.lastVersion)
		case to != 0 && !options.IncludeUnsigned && coverage.SignedVersion < selector.versions.To:
			return nil, fmt.Errorf("%w: cannot read as of version %d: the checkpoints cover version %d", ErrUnsigned, to, coverage.SignedVersion)
		case total.lastVersion == 0:
			total = coverage
		default:
			total.addEarlierRead(coverage)
		}
		selector.versions.To = selector.versions.From - 1
	}
	if frame == nil && start == 0 {
		if err := s.checkHistoryIsComplete(ctx, key); err != nil {
			return nil, err
		}
	}
	if reportCoverage != nil {
		reportCoverage(total)
	}
	if frame == nil {
		return nil, nil
	}
	var record ledger.Record
	err = record.DecodeBody(frame[ledger.FrameHeaderBytes:])
	record.Writes = slices.DeleteFunc(record.Writes, isOtherKey)
	return &record, err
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
