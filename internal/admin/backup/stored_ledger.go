package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// storedLedger is one listing of a backup or an archive.
type storedLedger struct {
	ledgerCopies
	archive          *archive.Archive
	snapshotVersions []ledger.Version
	// completedVersion is the last version of the last complete backup, or 0.
	completedVersion ledger.Version
	// completeFromVersion is where the unbroken records of that backup started, or 0 if that is unknown.
	completeFromVersion ledger.Version
	// fullHistoryVersion is the last version through which any backup confirmed every record, or 0.
	fullHistoryVersion ledger.Version
	// isBackup is set if a backup has stored its open chunk.
	isBackup bool
	// tailDamage is why the last increments of an archive are unreadable, or nil.
	tailDamage error
}

// listStoredLedger lists in the reverse order of a backup's writes, so a concurrent backup never looks like a loss.
func listStoredLedger(ctx context.Context, bucket objectstore.Bucket, genesis *ledger.Genesis) (*storedLedger, error) {
	s := &storedLedger{ledgerCopies: ledgerCopies{genesis: genesis}, archive: archive.NewWithAncestors(archive.ConfirmUnreadable(bucket), genesis)}
	run, err := s.archive.ReadLastRun(ctx)
	if s.completedVersion, s.completeFromVersion, s.fullHistoryVersion = run.LastVersion, run.FirstVersion, run.FullHistoryVersion; err != nil {
		return nil, err
	}
	if s.snapshotVersions, err = s.archive.ListSnapshots(ctx); err != nil {
		return nil, err
	}
	if err := s.listChunks(ctx); err != nil {
		return nil, err
	}
	return s, s.loadNewestTail()
}

// loadNewestTail keeps the open chunk of a backup in memory, because the second run from now deletes it.
func (s *storedLedger) loadNewestTail() error {
	if !s.isBackup || len(s.copies) == 0 {
		return nil
	}
	tail := &s.listCopies(s.findStart(math.MaxUint64))[0]
	if tail.name.IsSealed() {
		return nil
	}
	content, err := tail.readContent()
	if isOutage(err) {
		return fmt.Errorf("read %s: %w", tail.location, err)
	} else if err == nil {
		*tail = newStoredCopy(tail.name, tail.lastVersion, tail.location, func() (*io.SectionReader, error) {
			return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), nil
		})
	}
	return nil
}

func (s *storedLedger) listChunks(ctx context.Context) error {
	chunks := archiveaudit.NewSource(ctx, s.archive, "")
	chunks.Genesis = s.genesis
	tails, err := s.archive.ListTails(ctx)
	if s.isBackup = len(tails) > 0; err != nil {
		return err
	}
	names, err := chunks.ListChunks(0)
	if s.tailDamage = chunks.GetTailDamage(); err != nil {
		return err
	}
	var copies []chunkCopy
	for _, name := range names {
		copies = append(copies, newChunkCopy(chunks, name))
	}
	for _, tail := range slices.Backward(tails) {
		copies = append(copies, newTailCopy(ctx, s.archive, tail))
	}
	s.addCopies(copies...)
	return nil
}

func (s *storedLedger) hasSnapshotInChunk(first ledger.Version) bool {
	return slices.ContainsFunc(s.snapshotVersions, func(version ledger.Version) bool { return s.findStart(version) == first })
}

func newStoredCopy(name ledger.ChunkName, lastVersion ledger.Version, location string, open func() (*io.SectionReader, error)) chunkCopy {
	return chunkCopy{name: name, lastVersion: lastVersion, location: location, open: func() (*io.SectionReader, func(), error) {
		content, err := open()
		return content, func() {}, err
	}}
}

func newChunkCopy(chunks *archiveaudit.Source, name ledger.ChunkName) chunkCopy {
	return newStoredCopy(name, name.LastVersion, "chunk "+name.String(), func() (*io.SectionReader, error) { return chunks.OpenChunk(name) })
}

func newTailCopy(ctx context.Context, source *archive.Archive, tail archive.Tail) chunkCopy {
	return newStoredCopy(tail.Name, tail.LastVersion, tail.ObjectName, func() (*io.SectionReader, error) { return source.OpenTail(ctx, tail), nil })
}

// checkOneHistory fails if two chunks with valid headers overlap at or before version last.
// The same keys may have signed both, so nothing tells which one is meant.
func (s *storedLedger) checkOneHistory(last ledger.Version) error {
	var previous chunkCopy
	for _, current := range s.copies[:s.countThrough(last)] {
		if !current.name.IsSealed() {
			continue
		}
		if current.name.FirstVersion <= previous.name.LastVersion {
			_, previousErr := previous.readHeader(s.genesis)
			_, currentErr := current.readHeader(s.genesis)
			if err := errors.Join(previousErr, currentErr); isOutage(err) {
				return err
			} else if err == nil {
				return fmt.Errorf("%w: %s overlaps %s; move the chunks and snapshots of one history away", archive.ErrOtherHistory, current.location, previous.location)
			}
		}
		previous = current
	}
	return nil
}

// rebuildVerifier derives the chain of trust from the records, for a location whose handovers are damaged.
// It stops at the first chunk that the keys known so far did not sign.
func (s *storedLedger) rebuildVerifier(ctx context.Context) (*ledger.Verifier, error) {
	verifier, err := ledger.NewVerifier(s.genesis)
	if err != nil {
		return nil, err
	}
	var record ledger.Record
	genesisVersion := s.genesis.GetID().Version
	for first := s.findNextStart(genesisVersion - 1); first != 0 && err == nil; first = s.findNextStart(first) {
		header, headerErr := s.findHeader(ctx, first)
		if errors.Is(headerErr, errRecordsUnreadable) {
			continue
		} else if isOutage(headerErr) {
			return nil, headerErr
		}
		isChecked := false
		_, err = s.readChunk(ctx, &header, math.MaxUint64, func(frame []byte, _ *ledger.ChunkHeader) (err error) {
			next, body := verifier, frame[ledger.FrameHeaderBytes:]
			switch kind := transfer.GetFrameKind(frame); {
			case kind == ledger.KindMembership:
				next, err = verifier.AddMembershipRecord(body)
			case kind == ledger.KindCheckpoint && (!isChecked || verifier.GetPendingMembership() != nil):
				if err = record.DecodeBody(body); err == nil {
					next, _, err = verifier.AddCheckpointRecord(record.Payload)
				}
				isChecked = true
			}
			verifier = cmp.Or(next, verifier)
			return err
		})
	}
	if isOutage(err) {
		return nil, err
	}
	return verifier, ctx.Err()
}
