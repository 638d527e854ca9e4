package archiveaudit

import (
	"errors"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// ListSnapshots implements audit.SnapshotReader.
func (s *Source) ListSnapshots() (versions []ledger.Version, err error) {
	if err := archive.RetryRequest(s.ctx, func() error {
		versions, err = s.archive.ListSnapshots(s.ctx)
		return err
	}); err != nil {
		return nil, fmt.Errorf("%w: %w", audit.ErrArchiveUnreadable, err)
	}
	return versions, nil
}

// OpenSnapshot implements audit.SnapshotReader. A description that has expired or is damaged has no valid statement either.
func (s *Source) OpenSnapshot(genesis *ledger.Genesis, signers *ledger.Verifier, version ledger.Version) (*audit.SignedSnapshot, error) {
	stored, err := s.archive.ReadSnapshot(s.ctx, version)
	if err == nil {
		stored, err = s.archive.SelectStatement(s.ctx, stored, signers)
	}
	var statement ledger.StateStatement
	if err == nil {
		statement, err = stored.OpenStatement(signers)
	}
	switch {
	case errors.Is(err, archive.ErrDamaged) || errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, ledger.ErrInvalidStateStatement):
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("%w: %w", audit.ErrArchiveUnreadable, err)
	}
	return &audit.SignedSnapshot{StateStatement: statement, Note: []byte(stored.Statement), ReadRows: func(visit func(*audit.SnapshotRow) error) (*audit.SnapshotSummary, error) {
		return s.readRows(stored, genesis, statement, visit)
	}}, nil
}

// readRows streams the files from the bucket, and needs no disk.
func (s *Source) readRows(stored archive.Snapshot, genesis *ledger.Genesis, expected ledger.StateStatement, visit func(*audit.SnapshotRow) error) (*audit.SnapshotSummary, error) {
	var position store.Position
	var row audit.SnapshotRow
	// An error of visit says nothing about the snapshot.
	var visitErr error
	err := s.archive.ReadSnapshotState(s.ctx, stored, genesis, func(reader *store.StateReader) error {
		actual, err := reader.VisitKeys(func(key, value []byte, id ledger.TransactionID, isDelete bool) error {
			row = audit.SnapshotRow{Entry: audit.Entry{Key: key, Value: value, TransactionID: id}, IsDelete: isDelete}
			visitErr = visit(&row)
			return visitErr
		})
		if position = reader.GetPosition(); err == nil && actual != expected {
			err = fmt.Errorf("the files hold %s, and the voters signed %s", actual, expected)
		}
		return err
	})
	switch {
	case visitErr != nil:
		return nil, visitErr
	case errors.Is(err, archive.ErrDamaged):
		if err := s.checkSnapshotIsKept(stored); err != nil {
			return nil, fmt.Errorf("%w: %w", audit.ErrArchiveUnreadable, err)
		}
		return nil, &audit.CheckError{Location: audit.Location{File: s.location + "/" + s.archive.GetSnapshotName(stored.GetVersion()), Version: stored.GetVersion()}, Err: err}
	case err != nil:
		return nil, fmt.Errorf("%w: %w", audit.ErrArchiveUnreadable, err)
	}
	summary := &audit.SnapshotSummary{StateDigest: position.Digest}
	for _, handover := range position.Chain {
		summary.MembershipRecords = append(summary.MembershipRecords, handover.Record)
	}
	if position.PendingMembership != nil {
		summary.MembershipRecords = append(summary.MembershipRecords, position.PendingMembership)
	}
	return summary, nil
}

// checkSnapshotIsKept fails if the description of stored is gone or replaced. Its files are deleted only afterwards, so a missing one is then no damage.
func (s *Source) checkSnapshotIsKept(stored archive.Snapshot) error {
	present, err := s.archive.ReadSnapshot(s.ctx, stored.GetVersion())
	if errors.Is(err, objectstore.ErrNotFound) || err == nil && !slices.Equal(present.Files, stored.Files) {
		return errors.New("the snapshot expired while it was read; repeat the command, or raise keep_snapshots")
	}
	return archive.IgnoreDamage(err)
}
