package httpapi

import (
	"errors"
	"io/fs"
	"strconv"
	"time"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

const (
	parameterOffset = "offset"
	// backupPageBytes bounds a response of a backup, unless it is one larger record.
	backupPageBytes = 1 << 20
	backupRights    = access.Audit | access.Admin
)

// BackupBackend supplies a backup in pages, under the rules of Backend. The client sets the pace.
type BackupBackend interface {
	// PlanBackup waits until a checkpoint covers every acknowledged write, and retains a snapshot.
	PlanBackup(deadline time.Time) (*archive.BackupPlan, error)
	// ReadBackupFile reads the file with an ID of BackupPlan.GetFileID. It fails
	// with fs.ErrNotExist if the snapshot is no longer retained.
	ReadBackupFile(id string, offset int64, maxBytes int) ([]byte, error)
	// ReadBackupFrames returns at least one frame, from version first.
	ReadBackupFrames(first ledger.Version, maxBytes int, deadline time.Time) ([]byte, error)
}

func (s *Server) handleBackupPlan(e *exchange) *apiError {
	plan, err := s.backups.PlanBackup(e.getDeadline())
	if err != nil {
		return s.convertError(err)
	}
	return s.writeJSON(e, plan)
}

func (s *Server) handleBackupFile(e *exchange) *apiError {
	return s.writeBackupPage(e, func() ([]byte, error) {
		return s.backups.ReadBackupFile(string(e.argument), e.query.offsetBytes, backupPageBytes)
	})
}

func (s *Server) handleBackupRecords(e *exchange) *apiError {
	if e.query.fromVersion == 0 {
		return newError(codeInvalidRequest, "query parameter from is missing or 0, expected a version")
	}
	return s.writeBackupPage(e, func() ([]byte, error) {
		return s.backups.ReadBackupFrames(e.query.fromVersion, backupPageBytes, e.getDeadline())
	})
}

func (s *Server) writeBackupPage(e *exchange, read func() ([]byte, error)) *apiError {
	if failure := e.reserveMemory(2 * backupPageBytes); failure != nil {
		return failure
	}
	page, err := read()
	if errors.Is(err, fs.ErrNotExist) {
		return newError(codeNotFound, "this node does not retain that file; start again with GET /v1/backup")
	} else if err != nil {
		return s.convertError(err)
	}
	if failure := e.reserveMemory(2 * len(page)); failure != nil {
		return failure
	}
	e.SetContentType("application/octet-stream")
	e.output.Buf = append(e.output.Buf, page...)
	return nil
}

func parseOffset(text []byte) (int64, *apiError) {
	offset, err := strconv.ParseUint(string(text), 10, 62)
	if err != nil {
		return 0, newError(codeInvalidRequest, ": is %.40q, expected a byte offset", text)
	}
	return int64(offset), nil
}
