package archive

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/ledger"
)

// OpenStatement returns what a majority signed for the snapshot point of s.
// It does not read the files, whose rows must have the returned hash.
func (s Snapshot) OpenStatement(verifier *ledger.Verifier) (ledger.StateStatement, error) {
	if s.Statement == "" {
		return ledger.StateStatement{}, fmt.Errorf("%w: the snapshot has no signature", ledger.ErrInvalidStateStatement)
	}
	statement, err := verifier.OpenStateStatement([]byte(s.Statement))
	if err == nil && (statement.ID != s.Manifest.TransactionID || statement.Root.String() != s.Manifest.TreeRoot) {
		return ledger.StateStatement{}, fmt.Errorf("%w: the voters signed %s, expected %s with tree root %.64q",
			ledger.ErrInvalidStateStatement, statement, s.Manifest.TransactionID, s.Manifest.TreeRoot)
	}
	return statement, err
}

// CopyWhileSigning runs copyFiles while sign obtains the voters' statement, and sets
// s.Statement. Both take long for a large state, so the failure of one ends the other.
func (s *Snapshot) CopyWhileSigning(ctx context.Context, copyFiles func(context.Context) error, sign func(context.Context) (string, error)) error {
	var statement string
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return copyFiles(ctx) })
	group.Go(func() (err error) {
		if statement, err = sign(ctx); err != nil {
			return fmt.Errorf("have the voters sign the snapshot: %w", err)
		}
		return nil
	})
	err := group.Wait()
	s.Statement = statement
	return err
}

// StatementResponse is the response of GET /v1/backup/statements/{id}.
type StatementResponse struct {
	// Statement is empty while the voters hash the state.
	Statement string `json:"statement"`
}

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

func (s *snapshotter) signSnapshot(ctx context.Context, staged *Snapshot) (string, error) {
	if saved := s.readSavedStatement(staged); saved != "" {
		return saved, nil
	}
	statement, err := s.CollectStatement(ctx, staged.Manifest.LogIndex, staged.NodeID)
	if err == nil {
		err = s.saveStatement(string(statement))
	}
	return string(statement), err
}
