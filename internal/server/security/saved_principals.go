package security

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/checkedjson"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const (
	principalsFormatVersion = 1
	// The pause after a write is minPrincipalsSaveDelay, or longer if that keeps the writes within principalsSaveBytesPerSecond.
	minPrincipalsSaveDelay       = 100 * time.Millisecond
	principalsSaveBytesPerSecond = 1 << 20
	principalsSaveRetryDelay     = time.Second
)

type principalsFile struct {
	FormatVersion int                `json:"format_version"`
	LedgerID      string             `json:"ledger_id"`
	Items         []transaction.Item `json:"items"`
}

// savedPrincipals keeps a copy of the principals in the data directory, for a restart that opens no
// replica: that of a removed or diverged node, or one on a full disk.
//
// Invariant: the copy authenticates only status requests, and only until the node is ready. It never enters
// the live table, since a forced rejoin can discard the transactions that it holds.
type savedPrincipals struct {
	path     string
	ledgerID string
	logger   *slog.Logger
	live     *access.Table
	// loaded is nil without a file, and once the node was ready.
	loaded  atomic.Pointer[access.Table]
	changed timing.Signal
	// requested ends the pause between two writes.
	requested   timing.Signal
	lastAttempt atomic.Pointer[saveAttempt]
	// fileMutex guards the file and fileRevision.
	fileMutex    sync.Mutex
	fileRevision ledger.Version
}

// saveAttempt is a write of the file that has ended, with or without an error.
type saveAttempt struct {
	revision ledger.Version
	// superseded is closed when the next attempt has ended.
	superseded chan struct{}
}

func loadSavedPrincipals(path, ledgerID string, firstAdmin access.Record, live *access.Table, logger *slog.Logger) *savedPrincipals {
	s := &savedPrincipals{path: path, ledgerID: ledgerID, logger: logger, live: live, changed: make(timing.Signal, 1), requested: make(timing.Signal, 1)}
	var file principalsFile
	content, err := os.ReadFile(path)
	if err == nil {
		err = checkedjson.Unmarshal(content, &file)
	}
	if err == nil && (file.FormatVersion != principalsFormatVersion || file.LedgerID != ledgerID) {
		err = fmt.Errorf("format_version is %d and ledger_id is %.64q, expected %d and %q", file.FormatVersion, file.LedgerID, principalsFormatVersion, ledgerID)
	}
	if err == nil {
		table := access.NewTable(firstAdmin)
		err = table.ApplyItems(file.Items, 0)
		s.loaded.Store(table)
		s.fileRevision = table.GetRevision()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read the saved principals", "path", path, "error", err)
	}
	s.lastAttempt.Store(&saveAttempt{revision: s.fileRevision, superseded: make(chan struct{})})
	return s
}

// requestSave implements service.Options.RequestPrincipalsSave.
func (s *savedPrincipals) requestSave(revision ledger.Version) <-chan struct{} {
	attempt := s.lastAttempt.Load()
	if attempt.revision >= revision {
		return nil
	}
	s.requested.Send()
	return attempt.superseded
}

// getNewestTable implements service.Options.GetLocalPrincipals.
func (s *savedPrincipals) getNewestTable() *access.Table {
	if loaded := s.loaded.Load(); loaded != nil && loaded.GetRevision() > s.live.GetRevision() {
		return loaded
	}
	return s.live
}

// maintainFile saves each change of the live table, and the last one when ctx ends.
func (s *savedPrincipals) maintainFile(ctx context.Context, isReady func() bool) {
	for hasFailed := false; ; {
		if s.loaded.Load() != nil && isReady() {
			s.loaded.Store(nil)
		}
		isLast := ctx.Err() != nil
		sizeBytes, err := s.saveIfChanged()
		if err != nil && !hasFailed {
			s.logger.Warn("cannot save the principals", "path", s.path, "error", err)
		}
		if hasFailed = err != nil; isLast {
			return
		}
		var retry <-chan time.Time
		if hasFailed || s.loaded.Load() != nil {
			retry = time.After(principalsSaveRetryDelay)
		}
		select {
		case <-ctx.Done():
		case <-time.After(max(minPrincipalsSaveDelay, time.Duration(sizeBytes)*time.Second/principalsSaveBytesPerSecond)):
		case <-s.requested:
			continue
		}
		select {
		case <-ctx.Done():
		case <-s.requested:
		case <-s.changed:
		case <-retry:
		}
	}
}

func (s *savedPrincipals) saveIfChanged() (sizeBytes int, err error) {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	table := s.getNewestTable()
	revision := table.GetRevision()
	defer func() {
		close(s.lastAttempt.Swap(&saveAttempt{revision: revision, superseded: make(chan struct{})}).superseded)
	}()
	if revision == s.fileRevision {
		return 0, nil
	}
	content, err := checkedjson.Marshal(principalsFile{FormatVersion: principalsFormatVersion, LedgerID: s.ledgerID, Items: table.GetItems()})
	if err == nil {
		err = durable.ReplaceFile(vfs.Default, s.path, content)
	}
	if err == nil {
		s.fileRevision = revision
	}
	return len(content), err
}
