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
