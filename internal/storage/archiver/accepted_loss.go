package archiver

import (
	"errors"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// Within accept_loss_through, a node still archives every chunk that it can authenticate, and skips the others.
// It attests no skipped chunk, and the pruner detaches such a file instead of deleting it. The chunk's increments stay,
// and the check of the location passes over what it cannot compare without that chunk.

// isAcceptedLoss reports whether err shows local damage that makes the versions through last unreadable, and AcceptedLossVersion covers both.
// The damaged chunk may be a later one, which is needed for the authentication.
func (s *session) isAcceptedLoss(last ledger.Version, err error) bool {
	damage, isDamaged := errors.AsType[*chunkstore.DamageError](err)
	if !isDamaged {
		return false
	}
	damaged, isSealed := s.Chunks.FindSealedChunk(damage.FirstVersion)
	return isSealed && max(last, damaged.LastVersion) <= s.options.AcceptedLossVersion
}

// skipLostChunk returns nil if err is an accepted loss of chunk name, and otherwise err. A peer may still repair the chunk.
func (s *session) skipLostChunk(name ledger.ChunkName, err error) error {
	if !s.isAcceptedLoss(name.LastVersion, err) {
		return err
	}
	s.options.Logger.Warn("skipping an unreadable chunk within accept_loss_through", "chunk", name, "error", err)
	s.ReportDamage(err)
	return nil
}
