package ledgercopy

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

// Listing is one listing of a backup or an archive.
type Listing struct {
	Reader
	Archive          *archive.Archive
	SnapshotVersions []ledger.Version
	// CompletedVersion is the last version of the last complete backup, or 0.
	CompletedVersion ledger.Version
	// CompleteFromVersion is where the unbroken records of that backup started, or 0 if that is unknown.
	CompleteFromVersion ledger.Version
	// FullHistoryVersion is the last version through which any backup confirmed every record, or 0.
	FullHistoryVersion ledger.Version
	// IsBackup is set if a backup has stored its open chunk.
	IsBackup bool
	// TailDamage is why the last increments of an archive are unreadable, or nil.
	TailDamage error

	// Copies lacks the sealed chunks that start before firstListedVersion.
	firstListedVersion ledger.Version
	chunks             *archiveaudit.Source
}

// earlierChunkCount chunks are listed before a required one. They can supply its header, and spare the next requests a listing.
const earlierChunkCount = 64

// List is ListEnd with every chunk.
func List(ctx context.Context, bucket objectstore.Bucket, genesis *ledger.Genesis) (*Listing, error) {
	s, err := ListEnd(ctx, bucket, genesis)
	if err != nil {
		return nil, err
	}
	return s, s.ListFrom(ctx, 0)
}

// ListEnd lists the snapshots and the last chunks, and ListFrom adds earlier ones.
// It lists in the reverse order of a backup's writes, so a concurrent backup never looks like a loss.
func ListEnd(ctx context.Context, bucket objectstore.Bucket, genesis *ledger.Genesis) (*Listing, error) {
	s := &Listing{Reader: Reader{Genesis: genesis}, Archive: archive.NewWithAncestors(archive.ConfirmUnreadable(bucket), genesis)}
	run, err := s.Archive.ReadLastRun(ctx)
	if s.CompletedVersion, s.CompleteFromVersion, s.FullHistoryVersion = run.LastVersion, run.FirstVersion, run.FullHistoryVersion; err != nil {
		return nil, err
	}
	if s.SnapshotVersions, err = s.Archive.ListSnapshots(ctx); err != nil {
		return nil, err
	}
	if err := s.ListLastChunks(ctx); err != nil {
		return nil, err
	}
	return s, s.loadNewestTail()
}

// loadNewestTail keeps the open chunk of a backup in memory, because the second run from now deletes it.
func (s *Listing) loadNewestTail() error {
	if !s.IsBackup || len(s.Copies) == 0 {
		return nil
	}
	tail := &s.ListCopies(s.FindStart(math.MaxUint64))[0]
	if tail.Name.IsSealed() {
		return nil
	}
	content, err := tail.ReadContent()
	if IsOutage(err) {
		return fmt.Errorf("read %s: %w", tail.Location, err)
	} else if err == nil {
		*tail = NewStoredCopy(tail.Name, tail.LastVersion, tail.Location, func() (*io.SectionReader, error) {
			return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), nil
		})
	}
	return nil
}

// ListLastChunks lists the open chunk and a sealed one before it.
func (s *Listing) ListLastChunks(ctx context.Context) error {
	chunks := archiveaudit.NewSource(ctx, s.Archive, "")
	chunks.Genesis = s.Genesis
	tails, err := s.Archive.ListTails(ctx)
	if s.IsBackup = len(tails) > 0; err != nil {
		return err
	}
	names, err := chunks.ListChunks(math.MaxUint64)
	if s.TailDamage = chunks.GetTailDamage(); err != nil {
		return err
	}
	var copies []Chunk
	for _, name := range names {
		copies = append(copies, NewChunkCopy(chunks, name))
	}
	for _, tail := range slices.Backward(tails) {
		copies = append(copies, NewTailCopy(ctx, s.Archive, tail))
	}
	if s.chunks = chunks; len(names) > 0 && names[0].IsSealed() {
		s.firstListedVersion = names[0].FirstVersion
	}
	s.AddCopies(copies...)
	return nil
}

// ListFrom extends the listing to the chunk of version and some before it. It replaces s.Copies, so copies of s.Reader stay valid.
func (s *Listing) ListFrom(ctx context.Context, version ledger.Version) error {
	if s.firstListedVersion == 0 || s.FindStart(version) >= s.firstListedVersion && s.CountThrough(version)-s.CountThrough(s.firstListedVersion) >= earlierChunkCount/2 {
		return nil
	}
	return archive.RetryRequest(ctx, func() error {
		from, err := s.Archive.FindEarlierStart(ctx, min(version, s.firstListedVersion), earlierChunkCount)
		if err != nil {
			return err
		}
		var earlier []Chunk
		for stored, err := range s.Archive.IterateChunks(ctx, from) {
			if err != nil {
				return err
			} else if stored.Name.FirstVersion >= s.firstListedVersion {
				break
			}
			earlier = append(earlier, NewChunkCopy(s.chunks, stored.Name))
		}
		// A sealed chunk is preferred to a tail of the same start.
		later := s.Copies
		s.Copies, s.firstListedVersion = earlier, from
		s.AddCopies(later...)
		return nil
	})
}

func (s *Listing) HasSnapshotInChunk(first ledger.Version) bool {
	return slices.ContainsFunc(s.SnapshotVersions, func(version ledger.Version) bool { return s.FindStart(version) == first })
}

func NewStoredCopy(name ledger.ChunkName, lastVersion ledger.Version, location string, open func() (*io.SectionReader, error)) Chunk {
	return Chunk{Name: name, LastVersion: lastVersion, Location: location, Open: func() (*io.SectionReader, func(), error) {
		content, err := open()
		return content, func() {}, err
	}}
}

func NewChunkCopy(chunks *archiveaudit.Source, name ledger.ChunkName) Chunk {
	return NewStoredCopy(name, name.LastVersion, "chunk "+name.String(), func() (*io.SectionReader, error) { return chunks.OpenChunk(name) })
}

func NewTailCopy(ctx context.Context, source *archive.Archive, tail archive.Tail) Chunk {
	return NewStoredCopy(tail.Name, tail.LastVersion, tail.ObjectName, func() (*io.SectionReader, error) { return source.OpenTail(ctx, tail), nil })
}

// CheckOneHistory fails if two chunks with valid headers overlap at or before version last.
// The same keys may have signed both, so nothing tells which one is meant.
func (s *Listing) CheckOneHistory(last ledger.Version) error {
	var previous Chunk
	for _, current := range s.Copies[:s.CountThrough(last)] {
		if !current.Name.IsSealed() {
			continue
		}
		if current.Name.FirstVersion <= previous.Name.LastVersion {
			_, previousErr := previous.ReadHeader(s.Genesis)
			_, currentErr := current.ReadHeader(s.Genesis)
			if err := errors.Join(previousErr, currentErr); IsOutage(err) {
				return err
			} else if err == nil {
				return fmt.Errorf("%w: %s overlaps %s; move the chunks and snapshots of one history away", archive.ErrOtherHistory, current.Location, previous.Location)
			}
		}
		previous = current
	}
	return nil
}

// RebuildVerifier derives the chain of trust from the records, for a location whose handovers are damaged.
// It stops at the first chunk that the keys known so far did not sign.
func (s *Listing) RebuildVerifier(ctx context.Context) (*ledger.Verifier, error) {
	verifier, err := ledger.NewVerifier(s.Genesis)
	if err == nil {
		err = s.ListFrom(ctx, 0)
	}
	if err != nil {
		return nil, err
	}
	var record ledger.Record
	genesisVersion := s.Genesis.GetID().Version
	for first := s.FindNextStart(genesisVersion - 1); first != 0 && err == nil; first = s.FindNextStart(first) {
		header, headerErr := s.FindHeader(ctx, first)
		if errors.Is(headerErr, ErrRecordsUnreadable) {
			continue
		} else if IsOutage(headerErr) {
			return nil, headerErr
		}
		isChecked := false
		_, err = s.ReadChunk(ctx, &header, math.MaxUint64, func(frame []byte, _ *ledger.ChunkHeader) (err error) {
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
	if IsOutage(err) {
		return nil, err
	}
	return verifier, ctx.Err()
}

// HasStoredChunkBefore reports whether the listing or a run record shows that the chunk before version first was stored.
func (s *Listing) HasStoredChunkBefore(first ledger.Version) bool {
	return first <= s.FullHistoryVersion || s.CompleteFromVersion != 0 && s.CompleteFromVersion < first && first <= s.CompletedVersion ||
		slices.ContainsFunc(s.Copies, func(listed Chunk) bool { return listed.Name.LastVersion == first-1 })
}

// MayHaveExpiredSnapshotInChunk is for a run record without its first version. It reports whether the location is what
// runs with --skip-history and --keep-snapshots leave: a full run stores the first chunk, and snapshots expire oldest first.
func (s *Listing) MayHaveExpiredSnapshotInChunk(first ledger.Version) bool {
	return s.CompletedVersion != 0 && s.CompleteFromVersion == 0 && s.FindStart(s.Genesis.GetFirstAvailableVersion()) == 0 &&
		len(s.SnapshotVersions) > 1 && s.SnapshotVersions[0] > first
}
