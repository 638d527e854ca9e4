package backupsource

import (
	"context"
	"errors"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/replication/standby"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// ReadPosition implements service.StandbySource.
func (s *Service) ReadPosition(ctx context.Context) (succession.Position, error) {
	current, err := s.Replicas.WaitUntilCurrent(ctx)
	if err != nil {
		return succession.Position{}, err
	}
	id := current.Replica.GetChunks().GetConfirmedID()
	root, err := instance.ReadDiskUntilDone(ctx, current.Gates.Chunks, func() (root ledger.Hash, err error) {
		err = current.ReadChunks(func(chunks *chunkstore.Store) (err error) {
			root, err = chunks.GetRootHash(id.Version)
			return err
		})
		return root, err
	})
	return succession.Position{LastID: id, Root: root.String()}, err
}

// ReadRefusals implements service.StandbySource. The result has no refusals if the export needs another request.
func (s *Service) ReadRefusals(ctx context.Context) ([]byte, error) {
	current, err := s.Replicas.WaitUntilCurrent(ctx)
	if err != nil {
		return nil, err
	}
	fence := s.Succession.GetView().Fence
	// The first export reads the whole request table, which may take several requests.
	exportContext, cancel := context.WithTimeout(context.Background(), time.Until(instance.GetDeadline(ctx))/2)
	defer cancel()
	// One export runs at a time, which bounds the memory.
	refusals, err := instance.ReadDiskUntilDone(ctx, s.stagings, func() (refusals []byte, err error) {
		err = current.ReadStore(func(committed *store.Store) (err error) {
			if refusals, err = committed.ExportRefusals(standby.MaxRefusalBytes, exportContext.Err); errors.Is(err, context.DeadlineExceeded) {
				return nil
			}
			return err
		})
		return refusals, err
	})
	if errors.Is(err, store.ErrTooManyRefusals) {
		err = fmt.Errorf("%w: %w", standby.ErrRefused, err)
	}
	if fence.FencedFor == "" || fence != s.Succession.GetView().Fence {
		fence.FenceVersion = 0
	}
	return standby.EncodeRefusals(fence.FenceVersion, refusals), err
}
