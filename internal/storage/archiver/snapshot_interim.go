package archiver

import (
	"context"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// A restore, a new standby and an audit each replay the records after the newest snapshot. A snapshot is therefore also
// due once those have replayFactor times its size, which bounds that work by the size of the state whatever the load.
// A smaller factor would have the voters hash their state, and upload it, for a larger share of the time.
const (
	replayFactor = 2
	// minReplayBytes keeps a small state from being archived every few seconds. A port writes it in 45 minutes at full load.
	minReplayBytes = 32 << 30
	// The chunks are counted at most once in replayCountPolls.
	replayCountPolls = 60
)

// replayMeter counts the archived chunks that start after snapshotVersion and before nextVersion.
type replayMeter struct {
	snapshotVersion, nextVersion ledger.Version
	chunkCount                   int64
	countDueAt                   time.Time
}

// measureReplay lists only the chunks that it has not counted. A node may have pruned them, so its own files cannot tell.
func (s *snapshotter) measureReplay(ctx context.Context) error {
	s.mutex.Lock()
	snapshotVersion := s.snapshotVersion
	s.mutex.Unlock()
	meter := &s.replay
	if meter.snapshotVersion != snapshotVersion {
		*meter = replayMeter{snapshotVersion: snapshotVersion, nextVersion: snapshotVersion + 1}
	}
	if snapshotVersion == 0 || s.getSealedVersion() < meter.nextVersion || time.Now().Before(meter.countDueAt) {
		return nil
	}
	meter.countDueAt = time.Now().Add(s.getDelay(replayCountPolls))
	for stored, err := range s.archive.IterateChunks(ctx, meter.nextVersion) {
		if err != nil {
			return err
		}
		meter.nextVersion, meter.chunkCount = stored.Name.FirstVersion+1, meter.chunkCount+1
	}
	return nil
}

func (s *snapshotter) isInterimSnapshotDue(signedVersion ledger.Version) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.replay.snapshotVersion == s.snapshotVersion && s.options.Genesis.GetLastSnapshotVersion(signedVersion) > s.snapshotVersion &&
		s.replay.chunkCount*s.options.Genesis.ChunkSizeBytes >= max(s.minReplayBytes, replayFactor*s.snapshotBytes)
}
