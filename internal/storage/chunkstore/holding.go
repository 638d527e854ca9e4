package chunkstore

import (
	"errors"
	"slices"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// One call of VerifyHolding ends after it has read holdingStepBytes, or examined holdingStepChunkCount chunks.
const (
	holdingStepBytes      = 64 << 20
	holdingStepChunkCount = 1024
)

// VersionRange includes both ends.
type VersionRange struct {
	First ledger.Version `json:"first_version"`
	Last  ledger.Version `json:"last_version"`
}

// Holding says which versions a replica has in its own files.
type Holding struct {
	// FirstVersion starts the local files. The earlier versions are pruned or, with IsDeferred, not yet copied.
	FirstVersion ledger.Version `json:"first_version"`
	IsDeferred   bool           `json:"is_deferred"`
	LastVersion  ledger.Version `json:"last_version"`
	// Verified lists the authenticated ones among the requested versions through LastExaminedVersion.
	Verified            []VersionRange `json:"verified"`
	LastExaminedVersion ledger.Version `json:"last_examined_version"`
	ReadBytes           int64          `json:"read_bytes"`
	// WellFormed lists the other examined chunks that have no damage of their own. A later chunk prevents their authentication.
	WellFormed []VersionRange `json:"well_formed,omitempty"`
	// Unreadable lists the examined chunks whose read failed with a device error. Their files may be intact.
	Unreadable []VersionRange `json:"unreadable,omitempty"`
	// ChunkEndVersion ends the last sealed chunk or run of missing files that was examined, or is 0.
	ChunkEndVersion ledger.Version `json:"chunk_end_version,omitempty"`
	// MissingStartVersion starts the last run of missing files that was examined, or is 0.
	MissingStartVersion ledger.Version `json:"missing_start_version,omitempty"`
	// Detached lists the versions of the detached chunks, which no peer can copy. An unsealed one ends at its last valid record.
	Detached []VersionRange `json:"detached,omitempty"`
	// PossiblyDetached lists the versions before FirstVersion that may follow an invalid or unreadable record of such a chunk.
	PossiblyDetached []VersionRange `json:"possibly_detached,omitempty"`
}

// fileStamp changes when a file is written or replaced.
type fileStamp struct {
	sizeBytes, modifiedAt int64
}

func (s *Store) readFileStamp(name ledger.ChunkName) fileStamp {
	return s.readPathStamp(s.getChunkPath(name))
}

func (s *Store) readPathStamp(path string) fileStamp {
	info, err := s.fs.Stat(path)
	if err != nil {
		return fileStamp{}
	}
	return fileStamp{info.Size(), info.ModTime().UnixNano()}
}

// readStamp describes the start of a read of a file.
type readStamp struct {
	fileStamp
	startedAt time.Time
}

func (s *Store) newReadStamp(name ledger.ChunkName) readStamp {
	return readStamp{s.readFileStamp(name), time.Now()}
}

// recordVerification takes the stamp from before a verification, and returns result.
func (s *Store) recordVerification(name ledger.ChunkName, stamp readStamp, result error) error {
	if result == nil {
		s.verifiedStamps.Store(name, stamp)
	} else if isDamage(result) {
		s.verifiedStamps.Delete(name)
	}
	return result
}

// VerifyHolding authenticates the local chunks from the start of versions, up to a bounded amount of work.
// It does not read an unchanged file again that this process has read within maxReadAge, which may be 0.
// It passes each damaged chunk to reportDamage.
func (s *Store) VerifyHolding(versions VersionRange, maxReadAge time.Duration, reportDamage func(error)) (Holding, error) {
	holding := Holding{IsDeferred: s.IsIncomplete(), FirstVersion: s.GetFirstLocalVersion(), LastVersion: s.GetLastID().Version, LastExaminedVersion: versions.Last}
	detached, err := s.ListDetachedChunks()
	if err != nil {
		return Holding{}, err
	}
	for _, name := range detached {
		extent := s.findDetachedExtent(name)
		holding.Detached = AppendVersionRange(holding.Detached, VersionRange{First: name.FirstVersion, Last: extent.lastVersion})
		if last := min(extent.maxVersion, holding.FirstVersion-1); last > extent.lastVersion {
			holding.PossiblyDetached = append(holding.PossiblyDetached, VersionRange{First: extent.lastVersion + 1, Last: last})
		}
	}
	if err := s.addDamagedFiles(&holding); err != nil {
		return Holding{}, err
	}
	next := max(versions.First, holding.FirstVersion)
	for chunkCount := 0; next <= min(versions.Last, holding.LastVersion); chunkCount++ {
		if holding.ReadBytes >= holdingStepBytes || chunkCount == holdingStepChunkCount {
			holding.LastExaminedVersion = next - 1
			break
		}
		held := VersionRange{First: next, Last: holding.LastVersion}
		name, isSealed := s.FindSealedChunk(next)
		var err error
		if isSealed {
			held.Last, holding.ChunkEndVersion = name.LastVersion, name.LastVersion
			err = s.verifyHeldChunk(name, maxReadAge, &holding.ReadBytes)
		}
		switch first := s.GetFirstLocalVersion(); {
		case next < first:
			held.Last = first - 1 // It was pruned meanwhile.
		case isDamage(err):
			if getMissingVersion(err) == name.FirstVersion {
				holding.MissingStartVersion = name.FirstVersion
			} else if damage, _ := errors.AsType[*DamageError](err); damage.FirstVersion > name.LastVersion {
				holding.WellFormed = AppendVersionRange(holding.WellFormed, held)
			} else if !isInvalid(err) {
				holding.Unreadable = AppendVersionRange(holding.Unreadable, held)
			}
			reportDamage(err)
		case err != nil:
			return Holding{}, err
		default:
			holding.Verified = AppendVersionRange(holding.Verified, held)
		}
		next = held.Last + 1
	}
	return holding, nil
}

func (s *Store) verifyHeldChunk(name ledger.ChunkName, maxReadAge time.Duration, readBytes *int64) error {
	value, _ := s.verifiedStamps.Load(name)
	if stamp, isKnown := value.(readStamp); isKnown && time.Since(stamp.startedAt) < maxReadAge && stamp.fileStamp == s.readFileStamp(name) {
		return nil
	}
	return s.VerifyChunk(name.FirstVersion, func(bytes int) error {
		*readBytes += int64(bytes)
		return nil
	})
}

// AppendVersionRange joins added to the last of ranges if they are adjacent.
func AppendVersionRange(ranges []VersionRange, added VersionRange) []VersionRange {
	if last := len(ranges) - 1; last >= 0 && ranges[last].Last+1 == added.First {
		ranges[last].Last = added.Last
		return ranges
	}
	return append(ranges, added)
}

// ListMissingChunks returns a *DamageError for each run of missing files among the local sealed chunks.
func (s *Store) ListMissingChunks() (missing []*DamageError, _ error) {
	expected := s.ListSealedChunks()
	present, _, err := listChunks(s.fs, s.directory)
	if err != nil {
		return nil, err
	}
	for _, name := range expected {
		if _, isPresent := slices.BinarySearchFunc(present, name, compareChunkNames); isPresent {
			continue
		}
		// The chunk may have been pruned or repaired since the first listing.
		if damage, isDamaged := errors.AsType[*DamageError](s.VerifyChunk(name.FirstVersion, nil)); isDamaged {
			missing = append(missing, damage)
		}
	}
	return missing, nil
}
