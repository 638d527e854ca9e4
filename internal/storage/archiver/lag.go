package archiver

import (
	"context"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// checkpointSearchBytes are read at a time in search of a checkpoint record.
const checkpointSearchBytes = 32 << 10

// sampleLag is a task of its own, so that the lag grows while the archive hangs.
func (s *session) sampleLag(context.Context) (hasMore bool, err error) {
	required, err := s.findCheckpointRecord()
	if lastTransaction := s.GetLastTransaction(); lastTransaction > s.GetCheckpointVersion() {
		required = max(required, lastTransaction+1) // Its checkpoint record follows it.
	}
	s.lag.requireVersion(required, s.Chunks.GetAppendedBytes(), time.Now())
	if s.options.LimitBulkWrites != nil {
		s.options.LimitBulkWrites(s.GetBulkRate())
	}
	return false, err
}

// checkpointRecord locates the record of the checkpoint whose tree ends at signedVersion.
type checkpointRecord struct {
	signedVersion, recordVersion ledger.Version
	// coveredVersion is at most recordVersion, and precedes the first transaction after signedVersion.
	coveredVersion ledger.Version
}

// findCheckpointRecord returns the version of the newest checkpoint's record, or 0 if there is none.
func (s *session) findCheckpointRecord() (ledger.Version, error) {
	signed := s.GetCheckpointVersion()
	if known := s.checkpointRecord.Load(); known != nil && known.signedVersion == signed {
		return known.recordVersion, nil
	}
	var record ledger.Record
	var frame, frames []byte
	var err error
	coveredVersion := signed
	for version := max(signed+1, s.Chunks.GetFirstLocalVersion()); signed != 0 && version <= s.Chunks.GetLastID().Version; version++ {
		if len(frames) == 0 {
			frames, err = s.Chunks.ReadFrames(version, checkpointSearchBytes)
		}
		if err == nil {
			frame, frames, err = ledger.CutFrame(frames)
		}
		if err == nil {
			err = record.DecodeBody(frame[ledger.FrameHeaderBytes:])
		}
		if err != nil {
			return 0, err
		}
		if version == coveredVersion+1 && record.Kind != ledger.KindTransaction {
			coveredVersion = version
		}
		if record.Kind != ledger.KindCheckpoint {
			continue
		}
		if checkpoint, _ := s.options.Genesis.ParseNote(record.Payload); checkpoint.Version >= signed {
			found := checkpointRecord{signed, version, coveredVersion}
			s.lag.addCheckpoint(found)
			s.checkpointRecord.Store(&found)
			return version, nil
		}
	}
	return 0, nil
}
