package archiver

import (
	"context"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

// statementCheck caches the verification of the newest snapshot's statement.
type statementCheck struct {
	statement     string
	version       ledger.Version
	handoverCount int
	isValid       bool
}

// lacksSignature reports whether a restore would not accept the newest archived snapshot:
// release 0.1.0 wrote it, its statement was altered, or too many of its signers have left.
func (s *snapshotter) lacksSignature() bool {
	s.mutex.Lock()
	newest := s.newestSnapshot
	s.mutex.Unlock()
	if newest.GetVersion() == 0 {
		return false
	}
	if check := (statementCheck{newest.Statement, newest.GetVersion(), len(s.GetChain()), s.lastCheck.isValid}); check != s.lastCheck {
		verifier, err := s.getVerifier()
		if err == nil {
			_, err = newest.OpenStatement(verifier)
		}
		s.lastCheck, s.lastCheck.isValid = check, err == nil
	}
	return !s.lastCheck.isValid
}

func (s *snapshotter) signSnapshot(ctx context.Context, staged *archive.Snapshot) (string, error) {
	if saved := s.readSavedStatement(staged); saved != "" {
		return saved, nil
	}
	statement, err := s.CollectStatement(ctx, staged.Manifest.LogIndex, staged.NodeID)
	if err == nil {
		err = s.saveStatement(string(statement))
	}
	return string(statement), err
}
