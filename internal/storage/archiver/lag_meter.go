package archiver

import (
	"slices"
	"sort"
	"sync"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// maxLagSampleCount bounds the memory of a long outage, at the cost of resolution.
const maxLagSampleCount = 1024

// lagMeter measures the committed records that the archive lacks. It uses
// this process's monotonic clock, and never a record's time.
type lagMeter struct {
	maxLag time.Duration

	mutex           sync.Mutex
	archivedVersion ledger.Version
	advancedAt      time.Time
	// samples ascend, and are all after archivedVersion.
	samples []lagSample
	// appendedBytes is the counter of the chunk store at the last sample.
	appendedBytes int64
	// advances holds the recent increases of archivedVersion.
	advances []lagSample
	// checkpoints ascend. Those before the newest archived one are dropped.
	checkpoints []checkpointRecord
}

// lagSample describes the records after the previous sample, through version.
type lagSample struct {
	version    ledger.Version
	sizeBytes  int64
	observedAt time.Time
}

// requireVersion records that the archive should hold version. appendedBytes restarts with each replica.
func (m *lagMeter) requireVersion(version ledger.Version, appendedBytes int64, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sizeBytes := max(appendedBytes-m.appendedBytes, 0)
	m.appendedBytes = appendedBytes
	if version <= m.archivedVersion || len(m.samples) > 0 && version <= m.samples[len(m.samples)-1].version {
		return
	}
	if len(m.samples) == maxLagSampleCount {
		// Each pair keeps its earlier time, so the lag is never understated.
		for index := range maxLagSampleCount / 2 {
			first, second := m.samples[2*index], m.samples[2*index+1]
			m.samples[index] = lagSample{second.version, first.sizeBytes + second.sizeBytes, first.observedAt}
		}
		m.samples = m.samples[:maxLagSampleCount/2]
	}
	m.samples = append(m.samples, lagSample{version, sizeBytes, now})
}

func (m *lagMeter) discardSamples() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples = nil
}

func (m *lagMeter) setArchivedVersion(version ledger.Version, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.raiseArchivedVersionLocked(version, now)
	m.archivedVersion = version
}

func (m *lagMeter) raiseArchivedVersion(version ledger.Version, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.raiseArchivedVersionLocked(version, now)
}

func (m *lagMeter) raiseArchivedVersionLocked(version ledger.Version, now time.Time) {
	if version <= m.archivedVersion {
		return
	}
	advance, stallTime := lagSample{version: version, observedAt: now}, m.getStallTimeLocked(now)
	for previous := m.archivedVersion; len(m.samples) > 0 && previous < version; {
		sample := &m.samples[0]
		archivedBytes := sample.sizeBytes
		if sample.version > version {
			archivedBytes = int64(float64(sample.sizeBytes) * float64(version-previous) / float64(sample.version-previous))
		} else {
			m.samples = m.samples[1:]
		}
		previous, sample.sizeBytes, advance.sizeBytes = sample.version, sample.sizeBytes-archivedBytes, advance.sizeBytes+archivedBytes
	}
	if window := m.maxLag / 100 * windowPercent; stallTime > window {
		// Only that part of a slow upload was sent within the window.
		advance.sizeBytes = int64(float64(advance.sizeBytes) * float64(window) / float64(stallTime))
	}
	m.expireAdvancesLocked(now)
	m.archivedVersion, m.advancedAt, m.advances = version, now, append(m.advances, advance)
}

func (m *lagMeter) getStallTimeLocked(now time.Time) time.Duration {
	if len(m.samples) == 0 {
		return 0
	}
	return min(now.Sub(m.samples[0].observedAt), now.Sub(m.advancedAt))
}

func (m *lagMeter) expireAdvancesLocked(now time.Time) {
	m.advances = slices.DeleteFunc(m.advances, func(advance lagSample) bool { return now.Sub(advance.observedAt) > m.maxLag/100*windowPercent })
}

func (m *lagMeter) getArchivedVersion() ledger.Version {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.archivedVersion
}

// addCheckpoint records a committed checkpoint, and ignores it unless it is the newest.
func (m *lagMeter) addCheckpoint(added checkpointRecord) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if count := len(m.checkpoints); count > 0 && added.recordVersion <= m.checkpoints[count-1].recordVersion {
		return
	}
	m.checkpoints = m.checkpoints[max(m.countCheckpointsLocked(m.archivedVersion)-1, 0):]
	if len(m.checkpoints) == maxLagSampleCount {
		for index := range maxLagSampleCount / 2 {
			m.checkpoints[index] = m.checkpoints[2*index]
		}
		m.checkpoints = m.checkpoints[:maxLagSampleCount/2]
	}
	m.checkpoints = append(m.checkpoints, added)
}

func (m *lagMeter) countCheckpointsLocked(lastVersion ledger.Version) int {
	return sort.Search(len(m.checkpoints), func(index int) bool { return m.checkpoints[index].recordVersion > lastVersion })
}

// getCoveredVersion returns that of the newest recorded checkpoint whose record is at or before lastVersion, or 0.
func (m *lagMeter) getCoveredVersion(lastVersion ledger.Version) ledger.Version {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if count := m.countCheckpointsLocked(lastVersion); count > 0 {
		return m.checkpoints[count-1].coveredVersion
	}
	return 0
}

func (m *lagMeter) measureBacklog(now time.Time) backlog {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	measured := backlog{maxLag: m.maxLag, stallTime: m.getStallTimeLocked(now)}
	if len(m.samples) > 0 {
		measured.lag = now.Sub(m.samples[0].observedAt)
	}
	for _, sample := range m.samples {
		measured.sizeBytes += sample.sizeBytes
	}
	m.expireAdvancesLocked(now)
	for _, advance := range m.advances {
		measured.recentlyArchivedBytes += advance.sizeBytes
	}
	return measured
}
