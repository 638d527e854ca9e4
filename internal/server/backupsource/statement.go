package backupsource

import (
	"context"
	"errors"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/cosign"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/ledger"
)

// statementPollTimeout is the wait before the answer that the voters have not finished.
const statementPollTimeout = 2 * time.Second

// ReadBackupStatement implements service.BackupBackend.
func (s *Service) ReadBackupStatement(ctx context.Context, holderID ledger.NodeID, index cluster.LogIndex) ([]byte, error) {
	// Without a majority, voters that are cut off would look like slow ones for ever.
	if _, err := s.Replicas.WaitUntilCurrent(ctx); err != nil {
		return nil, err
	}
	release, err := admission.AdmitPeerRequests(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	ctx, cancel := context.WithTimeout(ctx, statementPollTimeout)
	defer cancel()
	statement, err := s.CollectStatement(ctx, index, holderID)
	switch {
	case errors.Is(err, cosign.ErrNoMajority):
		return nil, fmt.Errorf("%w: %w", cluster.ErrUnavailable, err)
	case err != nil && ctx.Err() != nil:
		return nil, nil
	}
	return statement, err
}
