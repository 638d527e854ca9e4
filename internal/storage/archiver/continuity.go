package archiver

import (
	"context"

	"hubbard.example/ledgerkv/ledger"
)

// A location can lose its newest objects, as in a failover to a replica that was behind. An inspection would reach them
// only after hours, so each checkLocation makes sure that the archive still has the end that the previous one found.

// hasLostEnd reports whether the chunks from previous through last, which are the ends of two checks, have a gap.
func (s *session) hasLostEnd(ctx context.Context, previous, last ledger.ChunkName) (bool, error) {
	if previous == last || previous.FirstVersion < s.getFirstRequiredVersion() {
		return false, nil
	}
	next := previous.FirstVersion
	for stored, err := range s.archive.IterateChunks(ctx, next) {
		if err != nil {
			return false, err
		} else if stored.Name.FirstVersion > next || next > last.LastVersion {
			break
		}
		next = max(next, stored.Name.LastVersion+1)
	}
	return next <= max(last.LastVersion, previous.LastVersion), nil
}

// recordLostEnd suspends pruning and the restorable version until an inspection has listed every chunk again.
// The uploader and the attester continue at sealedVersion.
func (s *session) recordLostEnd(sealedVersion ledger.Version) {
	s.options.Logger.Warn("the archive has lost chunks; storing again those that this node has", "last_archived_version", sealedVersion)
	s.updateProgress(func(p *progress) {
		p.ArchivedVersion, p.IsWhole, p.ListedVersion = min(p.ArchivedVersion, sealedVersion), false, 0
		s.lossCount++
		s.hasUnlistedLoss = true
		s.hasListedAll.Store(false)
	})
}
