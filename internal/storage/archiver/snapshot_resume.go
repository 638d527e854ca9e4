package archiver

import (
	"context"
	"errors"
	"path/filepath"

	"hubbard.example/ledgerkv/internal/base/checkedjson"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

const (
	pendingUploadName     = "upload.json"
	pendingStatementName  = "statement.json"
	maxPendingUploadBytes = 64 << 20
)

// pendingUpload is stored beside the staged files, so that a restarted node continues
// the same snapshot. A file of Staged has its SHA256 once it is in the archive.
type pendingUpload struct {
	FormatVersion   int              `json:"format_version"`
	Location        string           `json:"location"`
	PreviousVersion ledger.Version   `json:"previous_version"`
	Staged          archive.Snapshot `json:"staged"`
}

func (s *snapshotter) savePendingUpload(previous, staged archive.Snapshot) error {
	content, err := checkedjson.Marshal(pendingUpload{archive.FormatVersion, s.options.Location, previous.GetVersion(), staged})
	if err != nil {
		return err
	}
	return durable.ReplaceFile(s.options.FS, s.getStagedPath(pendingUploadName), content)
}

// readPendingUpload returns nil unless an earlier process has left all that the upload needs.
func (s *session) readPendingUpload() *pendingUpload {
	var pending pendingUpload
	if readLocalJSON(s.options.FS, s.getStagedPath(pendingUploadName), maxPendingUploadBytes, &pending) != nil || pending.Location != s.options.Location {
		return nil
	}
	for _, file := range pending.Staged.Files {
		if _, err := s.options.FS.Stat(s.getStagedPath(file.Name)); !filepath.IsLocal(file.Name) || !isUploaded(file) && err != nil {
			return nil
		}
	}
	return &pending
}

// pendingStatement is stored as soon as the voters have signed, since they forget a state long before its files are uploaded.
type pendingStatement struct {
	FormatVersion int    `json:"format_version"`
	Statement     string `json:"statement"`
}

func (s *snapshotter) saveStatement(statement string) error {
	content, err := checkedjson.Marshal(pendingStatement{archive.FormatVersion, statement})
	if err != nil {
		return err
	}
	return durable.ReplaceFile(s.options.FS, s.getStagedPath(pendingStatementName), content)
}

// readSavedStatement is empty unless an earlier process has left a statement that is still valid for staged.
func (s *snapshotter) readSavedStatement(staged *archive.Snapshot) string {
	var saved pendingStatement
	verifier, err := s.getVerifier()
	if err != nil || readLocalJSON(s.options.FS, s.getStagedPath(pendingStatementName), maxPendingUploadBytes, &saved) != nil {
		return ""
	}
	if _, err := (archive.Snapshot{Manifest: staged.Manifest, Statement: saved.Statement}).OpenStatement(verifier); err != nil {
		return ""
	}
	return saved.Statement
}

func isUploaded(file archive.SnapshotFile) bool {
	return file.SHA256 != archive.SnapshotFile{}.SHA256
}

// resumeUpload continues s.interrupted, unless another node has archived a snapshot meanwhile.
func (s *snapshotter) resumeUpload(ctx context.Context) error {
	previous, err := s.readNewestSnapshot(ctx)
	if err == nil {
		err = s.prepareUpload(ctx)
	}
	if errors.Is(err, errNotCurrent) {
		return err
	}
	interrupted := s.interrupted
	if s.interrupted = nil; err == nil && previous.GetVersion() == interrupted.PreviousVersion && previous.GetVersion() < interrupted.Staged.GetVersion() {
		s.options.Logger.Info("continuing the upload of a snapshot", "version", interrupted.Staged.GetVersion())
		err = s.uploadStagedSnapshot(ctx, previous, interrupted.Staged)
	}
	return errors.Join(err, s.removeStagedFiles(ctx))
}

// removeStagedFiles keeps them for the next session if ctx has ended.
func (s *snapshotter) removeStagedFiles(ctx context.Context) error {
	if ctx.Err() != nil {
		return nil //nolint:nilerr // The caller reports the end of ctx.
	}
	return s.options.FS.RemoveAll(s.getStagedPath(""))
}
