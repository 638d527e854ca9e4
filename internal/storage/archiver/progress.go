package archiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/checkedjson"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	maxProgressBytes = 64 << 10
)

// progress lets a restarted node skip completed transfers. It permits no deletion
// by itself, so a lost or outdated file costs only time.
type progress struct {
	FormatVersion   int            `json:"format_version"`
	Location        string         `json:"location"`
	ArchivedVersion ledger.Version `json:"archived_version"`
	// SnapshotVersion is the newest snapshot that this node has found in the archive.
	SnapshotVersion ledger.Version `json:"snapshot_version"`
	// IsInitialized is set once this node has found the archive's description.
	IsInitialized bool `json:"is_initialized"`
	// ListedVersion is the position of the inspector's pass. IsWhole is set by a
	// complete pass, and cleared by a defect.
	ListedVersion ledger.Version `json:"listed_version"`
	IsWhole       bool           `json:"is_whole"`
	Scrub         scrubProgress  `json:"scrub"`
	// DamagedVersion is the key of the first alarmPruned, or 0. It covers a report that could not be stored.
	DamagedVersion ledger.Version `json:"damaged_version,omitempty"`
	// HasDamagedSnapshot makes a restarted node of any rank read the snapshot files again.
	HasDamagedSnapshot bool `json:"has_damaged_snapshot,omitempty"`
	// Endpoint is the server of Location. It is empty for a directory, and in the file of an earlier release.
	Endpoint string `json:"endpoint,omitempty"`
	// These let a wait for another member's work continue after a restart.
	UploadWait      takeoverWait `json:"upload_wait,omitzero"`
	AttestationWait takeoverWait `json:"attestation_wait,omitzero"`
	SnapshotWait    takeoverWait `json:"snapshot_wait,omitzero"`
}

// takeoverWait says since when the work that follows Version has been left to the members before this one.
type takeoverWait struct {
	Version ledger.Version `json:"version"`
	// StartedAt is in Unix milliseconds.
	StartedAt int64 `json:"started_at"`
}

// resumeWait returns the start of the wait for the work after version, which an earlier process may have begun. wait is a field of a.progress.
func (a *Archiver) resumeWait(wait *takeoverWait, version ledger.Version) time.Time {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := time.Now()
	if startedAt := timing.ConvertToMonotonic(time.UnixMilli(wait.StartedAt), now); wait.StartedAt != 0 && wait.Version == version && !startedAt.IsZero() {
		return startedAt
	}
	*wait = takeoverWait{Version: version, StartedAt: now.UnixMilli()}
	return now
}

// endWait keeps wait if ctx has ended, because the cause is then a shutdown and not the archive.
func (a *Archiver) endWait(ctx context.Context, wait *takeoverWait) {
	if ctx.Err() == nil {
		a.updateProgress(func(*progress) { *wait = takeoverWait{} })
	}
}

// scrubProgress is the position of the scrubber's pass.
type scrubProgress struct {
	// EndVersion is fixed when a pass starts, and 0 between passes.
	EndVersion ledger.Version `json:"end_version"`
	// SnapshotFile is the last verified object of the snapshots, and ChunkVersion the last verified version.
	SnapshotFile string         `json:"snapshot_file"`
	ChunkVersion ledger.Version `json:"chunk_version"`
	// CompletedAt, in Unix seconds, ends the last pass or, unless HasCompleted, is the node's first use of the location.
	CompletedAt  int64 `json:"completed_at"`
	HasCompleted bool  `json:"has_completed"`
	// NeedsStateCheck is set from the end of a pass until the newest snapshot has matched its statement.
	NeedsStateCheck bool `json:"needs_state_check"`
}

func (a *Archiver) getProgressPath() string {
	return a.options.FS.PathJoin(a.options.DataDirectory, datadir.ArchiveProgressFileName)
}

func (a *Archiver) loadProgress() {
	a.progress = progress{FormatVersion: archive.FormatVersion, Location: a.options.Location}
	stored, err := a.readProgress()
	if err == nil && stored.Location == a.options.Location {
		a.progress = stored
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.options.Logger.Warn("comparing all local chunks with the archive again", "file", a.getProgressPath(), "error", err)
	}
	a.saved = a.progress
	if a.progress.Endpoint != a.options.Endpoint {
		// Another server may have a partial copy. The other fields stay, because two URLs can name one server.
		a.progress.Endpoint, a.progress.IsWhole, a.progress.ListedVersion = a.options.Endpoint, false, 0
	}
	if version := a.progress.DamagedVersion; version >= a.getFirstRequiredVersion() {
		a.alarms[alarmKey{alarmPruned, version}] = fmt.Sprintf("%v: the chunk with version %d was missing or differed before this node restarted", archive.ErrDamaged, version)
	}
	a.progress.DamagedVersion = 0
	now, scrub := time.Now(), &a.progress.Scrub
	if a.scrubbedAt = timing.ConvertToMonotonic(time.Unix(scrub.CompletedAt, 0), now); scrub.CompletedAt == 0 || a.scrubbedAt.IsZero() {
		a.scrubbedAt, scrub.CompletedAt, scrub.HasCompleted = now, now.Unix(), false
	}
}

func (a *Archiver) readProgress() (stored progress, err error) {
	err = readLocalJSON(a.options.FS, a.getProgressPath(), maxProgressBytes, &stored)
	return stored, err
}

// HasUsedLocation reports whether the node of dataDirectory last ran with location as its archive.
func HasUsedLocation(fileSystem vfs.FS, dataDirectory, location string) (bool, error) {
	var stored progress
	err := readLocalJSON(fileSystem, fileSystem.PathJoin(dataDirectory, datadir.ArchiveProgressFileName), maxProgressBytes, &stored)
	return err == nil && resolveLinks(stored.Location) == resolveLinks(location), err
}

// HasUsedLocationAndEndpoint is HasUsedLocation that also requires the same server. An unreadable progress file shows no use.
func HasUsedLocationAndEndpoint(fileSystem vfs.FS, dataDirectory string, location objectstore.Location) bool {
	var stored progress
	err := readLocalJSON(fileSystem, fileSystem.PathJoin(dataDirectory, datadir.ArchiveProgressFileName), maxProgressBytes, &stored)
	return err == nil && resolveLinks(stored.Location) == resolveLinks(location.String()) && stored.Endpoint == location.ResolveEndpoint()
}

// resolveLinks resolves the part of path that exists.
func resolveLinks(path string) string {
	path = filepath.Clean(path)
	if resolvedPath, err := filepath.EvalSymlinks(path); err == nil {
		return resolvedPath
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolveLinks(parent), filepath.Base(path))
	}
	return path
}

func readLocalJSON(fileSystem vfs.FS, path string, maxBytes int64, target any) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(io.LimitReader(file, maxBytes))
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if _, err := checkedjson.Verify(content); err != nil {
		return err
	}
	return archive.DecodeVersionedJSON(content, target)
}

func (a *Archiver) getProgress() progress {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.progress
}

func (a *Archiver) updateProgress(update func(*progress)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	update(&a.progress)
}

func (a *Archiver) saveProgress() error {
	a.mutex.Lock()
	current := a.progress
	current.ArchivedVersion = a.limitToAlarmsLocked(alarmConflict, current.ArchivedVersion)
	if versions := a.listAlarmsLocked(alarmPruned); len(versions) > 0 {
		current.DamagedVersion = slices.Min(versions)
		// A restarted scrub resumes at the damage, and so raises the later alarms again.
		if current.Scrub.EndVersion == 0 || current.DamagedVersion <= current.Scrub.ChunkVersion {
			current.Scrub.ChunkVersion = current.DamagedVersion - 1
		}
		current.Scrub.HasCompleted = false
	}
	if len(a.listAlarmsLocked(alarmSnapshotContent)) > 0 {
		current.Scrub.SnapshotFile, current.Scrub.HasCompleted, current.HasDamagedSnapshot = "", false, true
	}
	a.mutex.Unlock()
	if current == a.saved {
		return nil
	}
	content, err := checkedjson.Marshal(current)
	if err == nil {
		err = durable.ReplaceFile(a.options.FS, a.getProgressPath(), content)
	}
	if err == nil {
		a.saved = current
	}
	return err
}
