package archiver

import (
	"context"
	"fmt"
	"iter"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/chunkzip"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// inspectedChunkCount chunks are listed by one inspection.
const inspectedChunkCount = 900

// inspectChunks continues the pass over the chunk names. The pass does not move past a defect.
func (i *inspector) inspectChunks(ctx context.Context, sealedVersion ledger.Version) error {
	var known progress
	var lossCount int
	i.updateProgress(func(p *progress) { known, lossCount = *p, i.lossCount })
	attestedVersion := max(known.ArchivedVersion, i.Chunks.GetFirstLocalVersion()-1)
	next, last := max(known.ListedVersion+1, i.getFirstRequiredVersion()), max(attestedVersion, sealedVersion)
	if known.ListedVersion == 0 {
		i.hasListedFirst.Store(true)
	}
	for repaired := ledger.Version(0); ; repaired = next {
		var defect error
		next, defect = i.findDefect(ctx, next, last, attestedVersion)
		if err := i.updateAlarm(alarmKey{kind: alarmGap}, defect); err != nil {
			return err
		}
		isComplete := defect == nil && next > last
		i.updateProgress(func(p *progress) {
			if i.lossCount != lossCount {
				return // This listing may precede the loss.
			}
			i.hasUnlistedLoss = i.hasUnlistedLoss && !isComplete
			if p.IsWhole, p.ListedVersion = isComplete || p.IsWhole && defect == nil, next-1; isComplete {
				p.ListedVersion = 0
			}
			i.hasListedAll.Store(p.IsWhole && (i.hasListedAll.Load() || isComplete && i.hasListedFirst.Load()))
		})
		i.hasInspected.Store(true)
		name, isLocal := i.Chunks.FindSealedChunk(next)
		if defect == nil || next == repaired || name.LastVersion > i.GetCheckpointVersion() {
			return nil
		}
		if !isLocal {
			if hasStored, err := i.chunks.archiveDetachedChunks(ctx, next); !hasStored || err != nil {
				return err
			}
		} else if err := i.chunks.archiveChunk(ctx, name); err != nil {
			return archive.IgnoreDamage(err)
		}
	}
}

// findDefect lists the chunks from version next, and returns the version at which it stopped:
// after last, after inspectedChunkCount chunks or, with ErrDamaged, at a defect.
func (i *inspector) findDefect(ctx context.Context, next, last, attestedVersion ledger.Version) (ledger.Version, error) {
	if next > last {
		return next, nil
	}
	if lost := i.options.AcceptedLossVersion; lost != 0 && next == lost+1 {
		// The accepted loss may end inside a chunk.
		if stored, err := i.archive.FindLastChunk(ctx, lost, next); err != nil {
			return next, err
		} else if stored.Name.LastVersion >= next {
			next = stored.Name.FirstVersion
		}
	}
	attestations := newAttestationCursor(ctx, i.archive, next)
	defer attestations.stop()
	previous, count := next, 0
	for stored, err := range i.archive.IterateChunks(ctx, next) {
		switch name := stored.Name; {
		case err != nil:
			return next, err
		case name.FirstVersion < next:
			// The next inspection must meet both chunks again.
			return previous, fmt.Errorf("%w: object %q overlaps the chunk that ends at version %d", archive.ErrDamaged, stored.ObjectName, next-1)
		case next > last || count == inspectedChunkCount:
			return next, nil
		case name.FirstVersion > next:
			return next, newGapError(next, name.FirstVersion-1)
		case stored.SizeBytes < i.getMinChunkBytes(stored):
			err := fmt.Errorf("%w: object %q is truncated to %d bytes", archive.ErrDamaged, stored.ObjectName, stored.SizeBytes)
			if local, _ := i.Chunks.FindSealedChunk(next); local == name {
				err = i.updateAlarm(alarmKey{alarmConflict, next}, err)
			}
			if err != nil {
				return next, err
			}
		case name.LastVersion <= attestedVersion:
			if err := attestations.requireChunk(name); err != nil {
				return next, err
			}
		}
		previous, next, count = next, stored.Name.LastVersion+1, count+1
	}
	if next <= last {
		return next, newGapError(next, last)
	}
	return next, nil
}

// getMinChunkBytes uses that a chunk ends where a record does not fit. The last chunk of an ancestor ends at the restore.
func (i *inspector) getMinChunkBytes(stored archive.StoredChunk) int64 {
	name := stored.Name
	minBytes := ledger.GetChunkFooterSize(name.FirstVersion, name.LastVersion) + int64(ledger.GetChunkHeaderSize(name.FirstVersion))
	if genesis := i.options.Genesis; name.FirstVersion >= genesis.GetID().Version {
		minBytes = max(minBytes, genesis.ChunkSizeBytes-2*ledger.MaxRecordBytes)
	}
	if i.archive.IsRangedName(stored.ObjectName) || i.options.Genesis.ChunkSizeBytes >= archive.MinLargeChunkBytes || name.FirstVersion < i.options.Genesis.GetID().Version {
		return min(minBytes, chunkzip.GetIndexSize(minBytes)) // The object may be compressed.
	}
	return minBytes
}

func newGapError(first, last ledger.Version) error {
	return fmt.Errorf("%w: no chunk holds versions %d to %d", archive.ErrDamaged, first, last)
}

// attestationCursor walks the names of the attestations beside those of the chunks.
type attestationCursor struct {
	archive *archive.Archive
	getNext func() (objectstore.Object, error, bool)
	stop    func()
	current archive.AttestationKey
}

func newAttestationCursor(ctx context.Context, archived *archive.Archive, from ledger.Version) *attestationCursor {
	getNext, stop := iter.Pull2(archived.IterateAttestations(ctx, from))
	return &attestationCursor{archive: archived, getNext: getNext, stop: stop}
}

// requireChunk fails with ErrDamaged if the chunk has no attestation, by which a node finds it. The chunks ascend.
func (c *attestationCursor) requireChunk(name ledger.ChunkName) error {
	for c.current.LastVersion < name.LastVersion {
		object, err, hasNext := c.getNext()
		if err != nil {
			return err
		} else if !hasNext {
			break
		}
		if key, isValid := c.archive.ParseAttestationName(object.Name); isValid {
			c.current = key
		}
	}
	if c.current.LastVersion != name.LastVersion {
		return fmt.Errorf("%w: chunk %s has no attestation", archive.ErrDamaged, name)
	}
	return nil
}
