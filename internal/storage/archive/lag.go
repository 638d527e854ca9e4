package archive

import (
	"context"
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// maxLagSampleCount bounds the memory of a long outage, at the cost of resolution.
	maxLagSampleCount = 1024
	// checkpointSearchBytes are read at a time in search of a checkpoint record.
	checkpointSearchBytes = 32 << 10
)

// lagMeter measures how long the oldest record that the archive lacks has been
// committed. It uses this process's monotonic clock, and never a record's time.
type lagMeter struct {
	mutex           sync.Mutex
	archivedVersion ledger.Version
	// samples ascend, and are all after archivedVersion.
	samples []lagSample
}

type lagSample struct {
	version    ledger.Version
	observedAt time.Time
}

// requireVersion records that the archive should hold version.
func (m *lagMeter) requireVersion(version ledger.Version, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if version <= m.archivedVersion || len(m.samples) > 0 && version <= m.samples[len(m.samples)-1].version {
		return
	}
	if len(m.samples) == maxLagSampleCount {
		// Each pair keeps its earlier time, so the lag is never understated.
		for index := range maxLagSampleCount / 2 {
			m.samples[index] = lagSample{m.samples[2*index+1].version, m.samples[2*index].observedAt}
		}
		m.samples = m.samples[:maxLagSampleCount/2]
	}
	m.samples = append(m.samples, lagSample{version, now})
}

func (m *lagMeter) setArchivedVersion(version ledger.Version) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.archivedVersion = version
	m.samples = slices.DeleteFunc(m.samples, func(sample lagSample) bool { return sample.version <= version })
}

func (m *lagMeter) getArchivedVersion() ledger.Version {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.archivedVersion
}

func (m *lagMeter) getLag(now time.Time) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.samples) == 0 {
		return 0
	}
	return now.Sub(m.samples[0].observedAt)
}

// sampleLag is a task of its own, so that the lag grows while the archive hangs.
func (s *session) sampleLag(context.Context) (hasMore bool, err error) {
	required, err := s.findCheckpointRecord()
	if lastTransaction := s.GetLastTransaction(); lastTransaction > s.GetCheckpointVersion() {
		required = max(required, lastTransaction+1) // Its checkpoint record follows it.
	}
	s.lag.requireVersion(required, time.Now())
	return false, err
}

// checkpointRecord locates the record of the checkpoint whose tree ends at signedVersion.
type checkpointRecord struct {
	signedVersion, recordVersion ledger.Version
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
		if record.Kind != ledger.KindCheckpoint {
			continue
		}
		if checkpoint, _ := s.options.Genesis.ParseNote(record.Payload); checkpoint.Version >= signed {
			s.checkpointRecord.Store(&checkpointRecord{signed, version})
			return version, nil
		}
	}
	return 0, nil
}
