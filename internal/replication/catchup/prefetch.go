package catchup

import (
	"context"
	"sync"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/store"
)

// The hashes of a large base take minutes, in which the link is idle and the source writes hundreds of deltas.
// The receiver copies and confirms those meanwhile, one at a time, since a voter hashes a delta without a rate limit.

// prefetchInterval separates the listings of new deltas. A base that is confirmed sooner needs no prefetch.
const prefetchInterval = leaseRenewalInterval

// prefetchDeltas adds the deltas after newestDelta to the downloads and to prefetchedFiles, until stop is called.
// It does nothing outside a rebuild. A later round repeats whatever fails here.
func (s *session) prefetchDeltas(ctx context.Context) (stop func()) {
	if s.Confirmer == nil || s.plannedBytes.Load() == 0 {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var worker sync.WaitGroup
	worker.Go(func() {
		for timing.SleepContext(ctx, prefetchInterval) {
			if err := s.downloadNewDeltas(ctx); durable.IsDiskFull(err) {
				for _, file := range s.prefetchedFiles {
					_ = s.staging.fs.Remove(s.staging.getDownloadPath(formatDownloadName(file))) // The end of the rebuild repeats a failed removal.
				}
				s.prefetchedFiles = nil
				return
			}
		}
	})
	return func() {
		cancel()
		worker.Wait()
	}
}

func (s *session) downloadNewDeltas(ctx context.Context) error {
	inventory, err := s.peer.GetInventory(ctx, s.NodeID)
	if err != nil {
		return err
	}
	s.prefetchedFiles = nil
	for _, delta := range inventory.selectDeltasAfter(s.newestDelta.Index) {
		s.prefetchedFiles = append(s.prefetchedFiles, delta.File)
	}
	for _, delta := range inventory.selectDeltasAfter(s.newestDelta.Index) {
		if _, err := s.downloadFile(ctx, delta.File, func(path string) error { return s.verifyPrefetchedDelta(ctx, path, delta) }); err != nil || ctx.Err() != nil {
			return err
		}
	}
	return nil
}

// verifyPrefetchedDelta requires a majority, so that the brief absence of a voter does not leave the store unconfirmed.
func (s *session) verifyPrefetchedDelta(ctx context.Context, path string, expected Delta) error {
	if err := s.compareDelta(path, expected); err != nil {
		return err
	}
	delta, err := store.HashDelta(s.Store, path)
	if err != nil {
		return err
	}
	return s.Confirmer.ConfirmDeltaByMajority(ctx, delta, s.getSourceID())
}
