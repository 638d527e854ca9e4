package archiver

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// backlogModel is a leader with a bulk writer of 1 GiB/s, and an archive that takes a chunk at most in each upload. A version is one byte.
type backlogModel struct {
	meter                        lagMeter
	now, uploadEndTime           time.Time
	appendedBytes, uploadedBytes int64
	// signedBytes trails appendedBytes by up to three steps.
	signedBytes int64
}

// runDuring returns the highest lag and the bulk writer's mean rate.
func (m *backlogModel) runDuring(duration time.Duration, terminalRate, archiveRate float64) (peakLag time.Duration, bulkRate float64) {
	const step = defaultPollInterval / ticksPerPoll
	for stepIndex := range int(duration / step) {
		current := m.meter.measureBacklog(m.now)
		bulkBytes := min(current.getBulkRate(), 1<<30) * step.Seconds()
		peakLag, bulkRate = max(peakLag, current.lag), bulkRate+bulkBytes/duration.Seconds()
		if stepIndex%3 == 0 {
			m.signedBytes = m.appendedBytes
		}
		m.appendedBytes += int64(bulkBytes + terminalRate*step.Seconds())
		m.meter.requireVersion(ledger.Version(m.appendedBytes), m.appendedBytes, m.now)
		if m.now = m.now.Add(step); archiveRate == 0 || m.now.Before(m.uploadEndTime) {
			continue
		}
		m.meter.raiseArchivedVersion(ledger.Version(m.uploadedBytes), m.now)
		if sizeBytes := min(m.signedBytes-m.uploadedBytes, ledger.DefaultChunkSizeBytes); sizeBytes == ledger.DefaultChunkSizeBytes || current.isIncrementDue() {
			m.uploadedBytes, m.uploadEndTime = m.uploadedBytes+sizeBytes, m.now.Add(time.Duration(float64(sizeBytes)/archiveRate*float64(time.Second)))
		}
	}
	return peakLag, bulkRate
}

func TestBulkWritesGetTheSpareThroughputOfTheArchive(t *testing.T) {
	for _, test := range []struct{ terminalRate, archiveRate float64 }{{0, 10 << 20}, {0, 30 << 20}, {15 << 20, 40 << 20}, {15 << 20, 110 << 20}, {60 << 20, 320 << 20}} {
		model := backlogModel{meter: lagMeter{maxLag: defaultMaxLag}, now: time.Unix(1, 0)}
		peakLag, bulkRate := model.runDuring(5*time.Minute, test.terminalRate, test.archiveRate)
		t.Logf("%+v: peak_lag=%s bulk_rate=%.3g", test, peakLag, bulkRate)
		require.Less(t, peakLag, defaultMaxLag)
		require.Greater(t, bulkRate, 0.75*(test.archiveRate-test.terminalRate))
	}
}

func TestOutageOfTheArchiveNeverStopsBulkWrites(t *testing.T) {
	const terminalRate, archiveRate = 15 << 20, 160 << 20
	model := backlogModel{meter: lagMeter{maxLag: defaultMaxLag}, now: time.Unix(1, 0)}
	_, bulkRate := model.runDuring(defaultMaxLag, terminalRate, 0)
	require.GreaterOrEqual(t, bulkRate, float64(minBulkBytesPerSecond))
	model.runDuring(defaultMaxLag, terminalRate, 0)
	require.True(t, math.IsInf(model.meter.measureBacklog(model.now).getBulkRate(), 1))

	model.runDuring(5*time.Second, terminalRate, archiveRate)
	_, bulkRate = model.runDuring(time.Minute, terminalRate, archiveRate)
	require.InEpsilon(t, minBulkShare*archiveRate, bulkRate, 0.1)
	model.runDuring(time.Minute, terminalRate, archiveRate)
	peakLag, _ := model.runDuring(time.Minute, terminalRate, archiveRate)
	require.Less(t, peakLag, defaultMaxLag)
}
