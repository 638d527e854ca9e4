package node

import (
	"context"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
)

// discardAlteredRecords lets the next replica write those records again from its WAL. The next signed checkpoint judges the result.
func (s *supervisor) discardAlteredRecords(ctx context.Context, altered *chunkstore.AlteredRecordError) error {
	s.repairs.metrics.damageFound.WithLabelValues(kindChunk).Inc()
	s.delayReopening(ctx, altered)
	chunks, err := s.openLedger()
	if err == nil {
		err = chunks.DiscardRecords(altered.ID.Version)
	}
	if err != nil {
		return s.handleFailure(ctx, err)
	}
	return nil
}
