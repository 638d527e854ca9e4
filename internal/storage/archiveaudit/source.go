// Package archiveaudit presents an archive or a backup to package audit, and compares it with the nodes' attestations.
// It only reads. It authenticates the snapshots, and its callers authenticate the records.
package archiveaudit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// laterChunkCount chunks are listed after a range, since one of them nearly always has its signature.
	laterChunkCount = 8
	// auditConcurrency chunks are compared with their attestations at a time.
	auditConcurrency = 8
)

// Source gives an auditor the archived chunks as they are. It implements audit.Archive.
type Source struct {
	// RejectsForeignFiles makes an object among the chunks that is no chunk a failed check. A restore ignores it.
	RejectsForeignFiles bool
	// AttestationTimeout is how long CompareAttestations waits for the voters to attest the newest chunks.
	AttestationTimeout time.Duration
	// LastComparedVersion, unless 0, is in the last chunk that CompareAttestations examines.
	LastComparedVersion ledger.Version
	// Genesis, unless nil, replaces the archive's copy of trust.json.
	Genesis *ledger.Genesis

	ctx      context.Context
	archive  *archive.Archive
	location string
	// assemblyMutex is held while assembled is extended.
	assemblyMutex sync.Mutex
	assembled     atomic.Pointer[assembledTail]
	// lastListedStart starts the last sealed chunk that a listing has shown. A search for the end begins there.
	lastListedStart atomic.Uint64
}

// NewSource returns the chunks of source for package audit. location names the bucket in messages.
func NewSource(ctx context.Context, source *archive.Archive, location string) *Source {
	return &Source{ctx: ctx, archive: source, location: location}
}

// ReadHandovers implements audit.HandoverArchive.
func (s *Source) ReadHandovers() ([]ledger.Handover, error) {
	return s.archive.ReadHandovers(s.ctx)
}

// GetLocation implements audit.Archive.
func (s *Source) GetLocation() string {
	return s.location + "/" + s.archive.GetObjectName(archive.ChunkDirectory)
}

// ListChunks implements audit.Archive. The last chunk may be open. Without RejectsForeignFiles, so may one before a gap.
func (s *Source) ListChunks(from ledger.Version) ([]ledger.ChunkName, error) {
	names, _, err := s.ListChunkRange(audit.Range{From: from})
	return names, err
}

// ListChunkRange implements audit.RangeArchive.
func (s *Source) ListChunkRange(versions audit.Range) (names []ledger.ChunkName, hasMore bool, err error) {
	// Listed first, a tail never follows a chunk that the second listing lacks.
	run, err := s.archive.ReadLastRun(s.ctx)
	if err != nil {
		return nil, false, err
	}
	tails, err := s.archive.ListTails(s.ctx)
	if err != nil {
		return nil, false, err
	}
	if names, hasMore, err = s.listSealedChunks(versions); err != nil || hasMore {
		return names, hasMore, err
	}
	names, err = s.appendAssembledChunks(names, versions.From)
	if damage := s.GetTailDamage(); damage != nil && s.RejectsForeignFiles {
		return nil, false, &audit.CheckError{Location: audit.Location{File: s.location + "/" + s.archive.GetObjectName(archive.IncrementDirectory)}, Err: damage}
	}
	if err == nil && s.RejectsForeignFiles {
		err = s.checkRunReached(run, names, tails)
	}
	if len(tails) > 0 && (len(names) == 0 || names[len(names)-1].IsSealed()) {
		if newest := tails[len(tails)-1]; len(names) == 0 || newest.Name.FirstVersion > names[len(names)-1].LastVersion {
			names = append(names, newest.Name)
		}
	}
	return names, false, err
}

// listSealedChunks lists from the last chunk that starts through versions.From, and ends laterChunkCount chunks after versions.To.
func (s *Source) listSealedChunks(versions audit.Range) (names []ledger.ChunkName, hasMore bool, err error) {
	var from ledger.Version
	if versions.From > ledger.GenesisID.Version {
		hint, limit := versions.From, versions.From+1
		if versions.From == math.MaxUint64 {
			hint, limit = ledger.Version(s.lastListedStart.Load()), versions.From
		}
		if err := archive.RetryRequest(s.ctx, func() error {
			first, err := s.archive.FindLastChunk(s.ctx, hint, limit)
			from = first.Name.FirstVersion
			return err
		}); err != nil {
			return nil, false, err
		}
	}
	var foreignName string
	err = archive.RetryRequest(s.ctx, func() error {
		for stored, err := range s.archive.IterateChunkDirectory(s.ctx, from) {
			switch {
			case err != nil:
				return err
			case !stored.Name.IsSealed():
				if s.RejectsForeignFiles && !ledger.IsFileManagerMetadata(path.Base(stored.ObjectName)) {
					foreignName = stored.ObjectName
					return nil
				}
			case versions.To != 0 && len(names) >= laterChunkCount && names[len(names)-laterChunkCount].FirstVersion > versions.To:
				hasMore = true
				return nil
			default:
				names, from = append(names, stored.Name), stored.Name.FirstVersion+1
			}
		}
		return nil
	})
	if foreignName != "" {
		return nil, false, &audit.CheckError{
			Location: audit.Location{File: s.location + "/" + foreignName},
			Err:      errors.New("foreign file: the ledger directory of an archive holds only <first>-<last>.chunk files"),
		}
	}
	if len(names) > 0 && !hasMore {
		s.lastListedStart.Store(uint64(names[len(names)-1].FirstVersion))
	}
	return names, hasMore, err
}

// FindNextChunk implements audit.RangeArchive.
func (s *Source) FindNextChunk(from ledger.Version) (name ledger.ChunkName, err error) {
	err = archive.RetryRequest(s.ctx, func() error {
		name, err = s.archive.FindNextChunk(s.ctx, from)
		return err
	})
	return name, err
}

// checkRunReached fails if the last completed backup reached further than the listed chunks and tails.
func (s *Source) checkRunReached(run archive.BackupRun, names []ledger.ChunkName, tails []archive.Tail) error {
	if run.LastVersion == 0 || len(names) > 0 && names[len(names)-1].LastVersion >= run.LastVersion || len(tails) > 0 && tails[len(tails)-1].LastVersion >= run.LastVersion {
		return nil
	}
	return &audit.CheckError{
		Location: audit.Location{File: s.location + "/" + s.archive.GetRunName(run), Version: run.LastVersion},
		Err:      errors.New("a backup reached that version, and no chunk or tail has it"),
	}
}

// OpenChunk implements audit.Archive.
func (s *Source) OpenChunk(name ledger.ChunkName) (*io.SectionReader, error) {
	if content := s.FindAssembledChunk(name); content != nil {
		return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), nil
	}
	var stored archive.StoredChunk
	if err := archive.RetryRequest(s.ctx, func() (err error) {
		if name.IsSealed() {
			stored, err = s.archive.FindChunk(s.ctx, name)
		} else {
			stored, err = s.findOpenChunk(name)
		}
		return err
	}); err != nil {
		return nil, err
	}
	return s.archive.OpenRetryingContent(s.ctx, stored.ObjectName, stored.SizeBytes)
}

// findOpenChunk returns the object that now starts like the open chunk name: a backup's newest tail, or the sealed chunk.
func (s *Source) findOpenChunk(name ledger.ChunkName) (archive.StoredChunk, error) {
	// A tail is deleted after its chunk appears, so the tails are listed first.
	tails, err := s.archive.ListTails(s.ctx)
	if err != nil {
		return archive.StoredChunk{}, err
	}
	for _, tail := range slices.Backward(tails) {
		if tail.Name == name {
			return archive.StoredChunk{Name: name, ObjectName: tail.ObjectName, SizeBytes: tail.SizeBytes}, nil
		}
	}
	for stored, err := range s.archive.IterateChunks(s.ctx, name.FirstVersion) {
		if err != nil || stored.Name.FirstVersion == name.FirstVersion {
			return stored, err
		}
		break
	}
	return archive.StoredChunk{}, fmt.Errorf("%w: no chunk, tail or increment starts at version %d", objectstore.ErrNotFound, name.FirstVersion)
}

// ReadGenesis returns the archive's unauthenticated copy of trust.json.
func (s *Source) ReadGenesis() (*ledger.Genesis, error) {
	return s.archive.ReadGenesis(s.ctx)
}
