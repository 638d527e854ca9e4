package archive

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/ledger"
)

const (
	progressFileName = "archive.json"
	maxProgressBytes = 64 << 10
)

// progress lets a restarted node skip completed transfers. It permits no deletion
// by itself, so a lost or outdated file costs only time.
type progress struct {
	FormatVersion   int            `json:"format_version"`
	Location        string         `json:"location"`
	ArchivedVersion ledger.Version `json:"archived_version"`
	// ScrubbedVersion is the position of the current pass over the pruned chunks.
	ScrubbedVersion ledger.Version `json:"scrubbed_version"`
	// ScrubDueAt is the start of the next pass, in Unix seconds.
	ScrubDueAt int64 `json:"scrub_due_at"`
}

func (a *Archiver) getProgressPath() string {
	return a.options.FS.PathJoin(a.options.DataDirectory, progressFileName)
}

func (a *Archiver) loadProgress() {
	a.progress = progress{FormatVersion: formatVersion, Location: a.options.Location}
	stored, err := a.readProgress()
	if err == nil && stored.Location == a.options.Location {
		a.progress = stored
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.options.Logger.Warn("comparing all local chunks with the archive again", "file", a.getProgressPath(), "error", err)
	}
	a.saved = a.progress
}

func (a *Archiver) readProgress() (stored progress, err error) {
	file, err := a.options.FS.Open(a.getProgressPath())
	if err != nil {
		return stored, err
	}
	content, err := io.ReadAll(io.LimitReader(file, maxProgressBytes))
	if err = errors.Join(err, file.Close()); err == nil {
		err = decodeVersionedJSON(content, &stored)
	}
	return stored, err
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
	if len(a.listAlarmsLocked(alarmPruned)) > 0 {
		current.ScrubbedVersion, current.ScrubDueAt = a.limitToAlarmsLocked(alarmPruned, current.ScrubbedVersion), 0
	}
	a.mutex.Unlock()
	if current == a.saved {
		return nil
	}
	content, err := json.Marshal(current)
	if err == nil {
		err = durable.ReplaceFile(a.options.FS, a.getProgressPath(), append(content, '\n'))
	}
	if err == nil {
		a.saved = current
	}
	return err
}
