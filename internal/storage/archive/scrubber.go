package archive

import (
	"context"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// scrubInterval is the idle time between two passes over the pruned chunks.
const scrubInterval = 7 * 24 * time.Hour

// scrubber verifies the chunks of which the archive has the only copy. The live
// member with the highest ID does so for the cluster.
type scrubber struct {
	*session
	throttle     Throttle
	recheckDueAt time.Time
}

func newScrubber(ctx context.Context, s *session) *scrubber {
	return &scrubber{session: s, throttle: s.options.NewThrottle(ctx, TransferScrub)}
}

func (s *scrubber) scrubNextChunk(ctx context.Context) (hasMore bool, err error) {
	if err := s.recheckAlarms(alarmPruned, &s.recheckDueAt, func(version ledger.Version) error {
		_, err := s.verifyPrunedChunk(ctx, version)
		return err
	}); err != nil {
		return false, err
	}
	position, lastPruned := s.getProgress(), s.Chunks.GetFirstLocalVersion()-1
	if lastPruned == 0 || time.Now().Unix() < position.ScrubDueAt || s.getRank() != len(s.ListLiveMembers())-1 {
		return false, nil
	}
	if position.ScrubbedVersion >= lastPruned {
		s.updateProgress(func(p *progress) { p.ScrubbedVersion, p.ScrubDueAt = 0, time.Now().Add(scrubInterval).Unix() })
		return false, nil
	}
	last, err := s.verifyPrunedChunk(ctx, position.ScrubbedVersion+1)
	if err := s.updateAlarm(alarmKey{alarmPruned, position.ScrubbedVersion + 1}, err); err != nil {
		return false, err
	}
	s.updateProgress(func(p *progress) { p.ScrubbedVersion = last })
	return true, nil
}

// verifyPrunedChunk returns the end of the chunk that holds version or, with ErrDamaged, of the gap that does.
func (s *scrubber) verifyPrunedChunk(ctx context.Context, version ledger.Version) (last ledger.Version, err error) {
	verifier, err := s.getVerifier()
	if err != nil {
		return 0, err
	}
	attestation, err := s.archive.findAttestation(ctx, verifier, version)
	if err != nil {
		return 0, err
	}
	switch err := checkAttestationCovers(attestation, version); {
	case err == nil:
		return attestation.Name.LastVersion, s.archive.verifyChunk(ctx, attestation, s.throttle)
	case attestation == nil:
		return s.Chunks.GetFirstLocalVersion() - 1, err
	default:
		return max(attestation.Name.FirstVersion-1, version), err
	}
}
