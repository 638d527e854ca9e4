package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	runDirectory  = "runs"
	runNameFormat = "%020d-%020d.json"
	keptRunCount  = 2
)

// BackupRun records a completed backup. It is not signed, and proves nothing:
// it shows that records are missing, and tells the next run where to continue.
type BackupRun struct {
	FormatVersion int `json:"format_version"`
	// LastVersion and Number are in the object's name, so they survive damage to its content.
	LastVersion ledger.Version `json:"-"`
	Number      uint64         `json:"-"`
	CompletedAt time.Time      `json:"completed_at"`
	// FirstVersion starts the records that the run confirmed without a gap. Earlier releases omit it.
	FirstVersion ledger.Version `json:"first_version,omitempty"`
	// FullHistoryVersion is the last version through which this or an earlier run confirmed the whole history. Earlier releases omit it.
	FullHistoryVersion ledger.Version `json:"full_history_version,omitempty"`
	// ScrubVersion is the version below which the pass over the history continues, or 0 after a whole pass.
	ScrubVersion ledger.Version `json:"scrub_version"`
	// ModifiedAt is that of the object.
	ModifiedAt time.Time `json:"-"`
}

// NewSuccessor returns the record of the next run, which confirmed the versions first through last of the ledger of genesis.
func (r BackupRun) NewSuccessor(genesis *ledger.Genesis, first, last ledger.Version) BackupRun {
	next := BackupRun{FirstVersion: first, LastVersion: last, Number: r.Number + 1, FullHistoryVersion: r.FullHistoryVersion}
	if first <= genesis.GetFirstAvailableVersion() {
		next.FullHistoryVersion = max(next.FullHistoryVersion, last)
	}
	return next
}

func (a *Archive) GetRunName(run BackupRun) string {
	return a.GetObjectName(runDirectory, fmt.Sprintf(runNameFormat, run.LastVersion, run.Number))
}

// listObjects returns a directory of bounded size.
func (a *Archive) listObjects(ctx context.Context, directory string) (objects []objectstore.Object, err error) {
	err = RetryRequest(ctx, func() error {
		objects = nil
		for object, err := range objectstore.IterateObjects(ctx, a.Bucket, a.GetObjectName(directory), "") {
			if err != nil {
				return err
			}
			objects = append(objects, object)
		}
		return nil
	})
	return objects, err
}

func (a *Archive) listRuns(ctx context.Context) (runs []BackupRun, err error) {
	objects, err := a.listObjects(ctx, runDirectory)
	for _, object := range objects {
		run := BackupRun{ModifiedAt: object.ModifiedAt}
		if _, err := fmt.Sscanf(path.Base(object.Name), runNameFormat, &run.LastVersion, &run.Number); err == nil && a.GetRunName(run) == object.Name {
			runs = append(runs, run)
		}
	}
	return runs, err
}

// ReadLastRun returns the run that reached furthest, or the zero BackupRun.
func (a *Archive) ReadLastRun(ctx context.Context) (BackupRun, error) {
	runs, err := a.listRuns(ctx)
	if err != nil || len(runs) == 0 {
		return BackupRun{}, err
	}
	run := runs[len(runs)-1]
	if err := a.readJSON(ctx, a.GetRunName(run), &run); err == nil || objectstore.IsRequestFailure(err) {
		return run, err
	}
	// The content is damaged. An earlier record still shows that the location had the whole history.
	run = runs[len(runs)-1]
	for _, earlier := range runs[:len(runs)-1] {
		if err := a.readJSON(ctx, a.GetRunName(earlier), &earlier); objectstore.IsRequestFailure(err) {
			return run, err
		} else if err == nil {
			run.FullHistoryVersion = max(run.FullHistoryVersion, earlier.FullHistoryVersion)
		}
	}
	return run, ctx.Err()
}

// WriteRun records run, unless a concurrent run has taken its name, and deletes older records.
func (a *Archive) WriteRun(ctx context.Context, run BackupRun) error {
	run.FormatVersion = FormatVersion
	writeErr := RetryRequest(ctx, func() error { return IgnoreExists(a.CreateJSON(ctx, a.GetRunName(run), run)) })
	runs, err := a.listRuns(ctx)
	for _, superseded := range runs[:max(len(runs)-keptRunCount, 0)] {
		// A bucket may forbid deletions, which costs only space.
		_ = a.Bucket.DeleteObject(ctx, a.GetRunName(superseded))
	}
	return errors.Join(writeErr, err)
}
