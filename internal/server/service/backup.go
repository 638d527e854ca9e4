package service

import (
	"context"
	"errors"
	"io/fs"
	"strconv"
	"strings"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

// backupPageBytes bounds a response of a backup, unless it is one larger record.
const backupPageBytes = 1 << 20

// ErrOutdatedBackupCommand reports a caller that cannot read the formats of the active cluster version.
var ErrOutdatedBackupCommand = errors.New("upgrade the backup command")

// BackupBackend supplies a backup in pages, under the rules of Backend. The client sets the pace.
type BackupBackend interface {
	// PlanBackup waits until a checkpoint covers every acknowledged write, and retains a snapshot.
	// It fails with ErrOutdatedBackupCommand if the cluster version exceeds the caller's maxClusterVersion.
	PlanBackup(ctx context.Context, maxClusterVersion ledger.ClusterVersion, selection archive.SnapshotSelection) (*archive.BackupPlan, error)
	// ReadBackupFile reads the file with an ID of BackupPlan.GetFileID. It fails
	// with fs.ErrNotExist if the snapshot is no longer retained.
	ReadBackupFile(ctx context.Context, id string, offset int64, maxBytes int) ([]byte, error)
	// ReadBackupStatement returns the voters' signed statement of the state that node
	// holderID has at index, or nil while they hash it.
	ReadBackupStatement(ctx context.Context, holderID ledger.NodeID, index cluster.LogIndex) ([]byte, error)
	// ReadBackupFrames returns at least one frame, from version first.
	ReadBackupFrames(ctx context.Context, first ledger.Version, maxBytes int) ([]byte, error)
	// CompleteBackup stores the current time, and passes it to the other members.
	CompleteBackup(ctx context.Context, version ledger.Version) (*cluster.BackupStatus, error)
}

// PlanBackup retains a snapshot, and returns the files and versions that a backup must copy.
func (s *Service) PlanBackup(call *Call, maxClusterVersion ledger.ClusterVersion, selectionText string) (*archive.BackupPlan, *Error) {
	selection := archive.SnapshotSelection(selectionText)
	if selection != archive.SelectNewest && selection != archive.SelectOldest && selection != archive.SelectAny {
		return nil, NewError(CodeInvalidRequest, "header Ledger-Snapshot is %.40q, expected newest, oldest or any; if `ledgerkv backup` sent this request, upgrade it", selection)
	}
	plan, err := s.backups.PlanBackup(call, maxClusterVersion, selection)
	if errors.Is(err, ErrOutdatedBackupCommand) {
		// Every release of the command stops at status 400, and retries after 409.
		return nil, NewError(CodeInvalidRequest, "%v", err)
	}
	return plan, s.ConvertError(err)
}

// ReadBackupFile returns the page at offset of a file that a plan lists.
func (s *Service) ReadBackupFile(call *Call, id string, offset int64) ([]byte, *Error) {
	return s.readBackupPage(call, func() ([]byte, error) { return s.backups.ReadBackupFile(call, id, offset, backupPageBytes) })
}

// ReadBackupStatement has the voters sign the snapshot of a plan. id is its node ID, a dot and its log index.
func (s *Service) ReadBackupStatement(call *Call, id string) (*archive.StatementResponse, *Error) {
	nodeText, indexText, _ := strings.Cut(id, ".")
	holderID, nodeErr := strconv.ParseUint(nodeText, 10, 63)
	index, indexErr := strconv.ParseUint(indexText, 10, 63)
	if nodeErr != nil || indexErr != nil {
		return nil, NewError(CodeInvalidRequest, "id is %.60q, expected a snapshot's node_id, a dot and its log_index", id)
	}
	statement, err := s.backups.ReadBackupStatement(call, ledger.NodeID(holderID), cluster.LogIndex(index))
	return &archive.StatementResponse{Statement: string(statement)}, s.ConvertError(err)
}

// ReadBackupFrames returns one page of frames, from version first.
func (s *Service) ReadBackupFrames(call *Call, first ledger.Version) ([]byte, *Error) {
	if first == 0 {
		return nil, NewError(CodeInvalidRequest, "query parameter from is missing or 0, expected a version")
	}
	return s.readBackupPage(call, func() ([]byte, error) { return s.backups.ReadBackupFrames(call, first, backupPageBytes) })
}

// CompleteBackup records that a verified backup restores version.
func (s *Service) CompleteBackup(call *Call, version ledger.Version) (*cluster.BackupStatus, *Error) {
	status, err := s.backups.CompleteBackup(call, version)
	return status, s.ConvertError(err)
}

func (s *Service) readBackupPage(call *Call, read func() ([]byte, error)) ([]byte, *Error) {
	if failure := call.ReserveMemory(2 * backupPageBytes); failure != nil {
		return nil, failure
	}
	page, err := read()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, NewError(CodeNotFound, "this node does not retain that file; start again with GET /v1/backup")
	} else if err != nil {
		return nil, s.ConvertError(err)
	}
	return page, call.ReserveMemory(2 * len(page))
}
