package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClassifierEntersBusyModeAtOnceAndLeavesItLate(t *testing.T) {
	sample := cpuSample{at: time.Unix(0, 0)}
	classifier := loadClassifier{last: sample}
	for _, step := range []struct {
		name     string
		cpuShare float64
		duration time.Duration
		expected bool
	}{
		{"light load", 0.5, time.Minute, false},
		{"burst", 1, sampleInterval, true},
		{"short stall", 0, lightDelay / 2, true},
		{"between the thresholds", 0.65, time.Minute, true},
		{"idle", 0.01, 2 * lightDelay, false},
	} {
		for range step.duration / sampleInterval {
			sample = cpuSample{at: sample.at.Add(sampleInterval), cpuTime: sample.cpuTime + time.Duration(step.cpuShare*float64(sampleInterval))}
			classifier.addSample(sample)
		}
		require.Equal(t, step.expected, classifier.isBusy, step.name)
	}
}

func TestMemoryIsReleasedOnlyAfterLoadEnds(t *testing.T) {
	var releaser memoryReleaser
	var allocatedBytes uint64
	countReleases := func(bytesPerInterval uint64) (releaseCount int) {
		for range 20 {
			if allocatedBytes += bytesPerInterval; releaser.isReleaseDue(allocatedBytes, 4<<20) {
				releaseCount++
			}
		}
		return releaseCount
	}
	require.Zero(t, countReleases(1<<20), "under load")
	require.Equal(t, 3, countReleases(10<<10), "after load")
	require.Zero(t, countReleases(10<<10), "while idle")
}
