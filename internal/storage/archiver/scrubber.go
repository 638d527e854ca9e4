package archiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// scrubInterval is the idle time between two passes, and the time that the chunks of one pass should take at most.
	scrubInterval = 7 * 24 * time.Hour
	// snapshotScrubDuration is the time that the snapshot files of one pass should take at most.
	snapshotScrubDuration = 24 * time.Hour
)

// errProofDamaged keeps an alarm, and raises none: the chunk matches its attestation, and a later chunk has an alarm.
var errProofDamaged = fmt.Errorf("%w: a later chunk is needed to authenticate this one", archive.ErrDamaged)

// scrubber reads the archived snapshots and chunks. The live member with the
// highest ID does so for the cluster. A pass covers what was archived when it
// started, so it ends however fast the ledger grows.
type scrubber struct {
	*session
	throttle                           pacing.Throttle
	recheckDueAt, snapshotRecheckDueAt time.Time
	// files are the snapshot files that the pass has yet to read, if hasListedFiles.
	files          []scrubbedFile
	hasListedFiles bool
}

// scrubbedFile is an object, and its entry in each snapshot that uses it.
type scrubbedFile struct {
	objectName string
	uses       map[ledger.Version]archive.SnapshotFile
}

func newScrubber(ctx context.Context, s *session) *scrubber {
	return &scrubber{session: s, throttle: s.options.NewThrottle(ctx, TransferScrub)}
}

func (s *scrubber) scrubNextObject(ctx context.Context) (hasMore bool, err error) {
	if err := s.recheckScrubAlarms(ctx); err != nil {
		return false, err
	}
	// The highest ID scrubs even as the leader: a pass takes days at a low rate, and each member has its own position.
	if s.computeRank(0) != len(s.ListLiveMembers())-1 && !s.getProgress().HasDamagedSnapshot || len(s.listAlarms(alarmLocation)) > 0 {
		return false, nil
	}
	status, position := s.GetStatus(), s.getProgress().Scrub
	archived := max(status.ArchivedVersion, s.Chunks.GetFirstLocalVersion()-1)
	switch next := max(position.ChunkVersion+1, s.getFirstRequiredVersion()); {
	case position.EndVersion == 0:
		end := max(archived, s.getProgress().SnapshotVersion)
		if end == 0 {
			// Nothing is archived that a pass reads, so none is overdue.
			s.updateProgress(func(*progress) { s.scrubbedAt = time.Now() })
		}
		if end == 0 || position.HasCompleted && status.ScrubAge < scrubInterval {
			return false, nil
		}
		s.updateProgress(func(p *progress) { p.Scrub.EndVersion = end })
	case !s.hasListedFiles:
		s.files, err = s.listSnapshotFiles(ctx, position)
		s.hasListedFiles = err == nil
	case len(s.files) > 0:
		err = s.scrubSnapshotFile(ctx)
	case s.getProgress().HasDamagedSnapshot:
		s.updateProgress(func(p *progress) { p.HasDamagedSnapshot = false })
	case next <= min(position.EndVersion, archived):
		err = s.scrubChunk(ctx, next)
	default:
		s.hasListedFiles = false
		s.updateProgress(func(p *progress) {
			s.scrubbedAt = time.Now()
			p.Scrub = scrubProgress{CompletedAt: s.scrubbedAt.Unix(), HasCompleted: true, NeedsStateCheck: true}
		})
	}
	return true, err
}

func (s *scrubber) recheckScrubAlarms(ctx context.Context) error {
	if err := s.recheckAlarms(alarmSnapshotContent, &s.snapshotRecheckDueAt, func(version ledger.Version) error {
		err := verifyFileOfSnapshot(ctx, s.archive, version, s.damagedFiles[version], s.throttle)
		if err == nil {
			delete(s.damagedFiles, version)
		}
		return err
	}); err != nil {
		return err
	}
	return s.recheckAlarms(alarmPruned, &s.recheckDueAt, func(version ledger.Version) error {
		_, err := s.verifyArchivedChunk(ctx, version, s.paceChunk)
		return err
	})
}

// listSnapshotFiles returns the files after position in the order of their object names.
func (s *scrubber) listSnapshotFiles(ctx context.Context, position scrubProgress) (files []scrubbedFile, err error) {
	versions, err := s.archive.ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	uses, totalBytes := map[string]map[ledger.Version]archive.SnapshotFile{}, int64(0)
	for _, version := range versions {
		if version > position.EndVersion {
			break
		}
		// The inspector reports a damaged description.
		stored, err := s.archive.ReadSnapshot(ctx, version)
		if archive.IgnoreDamage(archive.MarkMissingAsDamage(err)) != nil {
			return nil, err
		}
		for _, file := range stored.Files {
			name := s.archive.GetSnapshotFileName(file)
			if uses[name] == nil {
				uses[name], totalBytes = map[ledger.Version]archive.SnapshotFile{}, totalBytes+file.SizeBytes
			}
			uses[name][version] = file
		}
	}
	for _, name := range slices.Sorted(maps.Keys(uses)) {
		if name > position.SnapshotFile {
			files = append(files, scrubbedFile{name, uses[name]})
		}
	}
	s.options.SetScrubRate(float64(totalBytes) / snapshotScrubDuration.Seconds())
	return files, nil
}

func (s *scrubber) scrubSnapshotFile(ctx context.Context) error {
	for version, file := range s.files[0].uses {
		if s.archive.VerifySnapshotFile(ctx, file, s.throttle) == nil {
			break
		}
		if err := verifyFileOfSnapshot(ctx, s.archive, version, file, s.throttle); err != nil {
			if err := s.updateAlarm(alarmKey{alarmSnapshotContent, version}, err); err != nil {
				return err
			}
			s.damagedFiles[version] = file
		}
	}
	s.updateProgress(func(p *progress) { p.Scrub.SnapshotFile = s.files[0].objectName })
	s.files = s.files[1:]
	return nil
}

func (s *scrubber) scrubChunk(ctx context.Context, version ledger.Version) error {
	last, err := s.verifyArchivedChunk(ctx, version, s.paceChunk)
	if errors.Is(err, errProofDamaged) {
		err = nil
	}
	key := alarmKey{alarmPruned, last}
	if name, isLocal := s.Chunks.FindSealedChunk(version); isLocal && err != nil {
		key, last = alarmKey{alarmConflict, name.FirstVersion}, name.LastVersion
	}
	if err := s.updateAlarm(key, err); err != nil {
		return err
	}
	s.updateProgress(func(p *progress) { p.Scrub.ChunkVersion = last })
	return nil
}

// paceChunk gives a chunk the share of scrubInterval that its versions have of the pass.
func (s *scrubber) paceChunk(name ledger.ChunkName) {
	share := float64(name.LastVersion-name.FirstVersion+1) / float64(max(s.getProgress().Scrub.EndVersion, name.LastVersion))
	s.options.SetScrubRate(float64(s.options.Genesis.ChunkSizeBytes) / (share * scrubInterval.Seconds()))
}

// verifyArchivedChunk returns the end of the chunk that holds version or, with ErrDamaged, of the gap that does.
func (s *scrubber) verifyArchivedChunk(ctx context.Context, version ledger.Version, beforeRead func(ledger.ChunkName)) (last ledger.Version, err error) {
	verifier, err := s.getVerifier()
	if err != nil {
		return 0, err
	}
	attestation, err := s.archive.FindAttestation(ctx, verifier, version)
	if err != nil {
		return 0, err
	}
	switch err := archive.CheckAttestationCovers(attestation, version); {
	case err == nil:
		beforeRead(attestation.Name)
		return attestation.Name.LastVersion, s.authenticateChunk(ctx, attestation)
	case attestation == nil:
		return max(s.Chunks.GetFirstLocalVersion()-1, version), err
	default:
		return max(attestation.Name.FirstVersion-1, version), err
	}
}

// authenticateChunk compares the object with its attestation and, because that is one member's word, with this node's Merkle tree.
func (s *scrubber) authenticateChunk(ctx context.Context, attestation *ledger.ChunkAttestation) error {
	return s.copyAuthenticChunk(ctx, attestation, io.Discard)
}

// copyAuthenticChunk is authenticateChunk, and also writes the content to destination, which is authentic only after a success.
func (s *scrubber) copyAuthenticChunk(ctx context.Context, attestation *ledger.ChunkAttestation, destination io.Writer) error {
	content, output := io.Pipe()
	var comparison errgroup.Group
	comparison.Go(func() error {
		defer func() { _ = output.Close() }() // It returns nil.
		return s.archive.UseChunkObject(attestation.Name, func(objectName string) error {
			return s.archive.CopyVerifiedContent(ctx, objectName, archive.GetAttestedDigest(attestation), io.MultiWriter(destination, output), s.throttle)
		})
	})
	err := s.Chunks.AuthenticateCopy(attestation.Name, content)
	_, _ = io.Copy(io.Discard, content)
	switch comparisonErr := comparison.Wait(); {
	case comparisonErr != nil:
		return comparisonErr
	case errors.Is(err, chunkstore.ErrInvalidCopy):
		return fmt.Errorf("%w: chunk %s: %s", archive.ErrDamaged, attestation.Name, err.Error())
	case errors.Is(err, chunkstore.ErrArchiveUnavailable) && slices.Max(append(s.listAlarms(alarmPruned), 0)) > attestation.Name.LastVersion:
		return fmt.Errorf("chunk %s: %w", attestation.Name, errProofDamaged)
	}
	return err
}
