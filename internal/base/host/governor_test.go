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

func TestHeavyModeLastsUntilTheMeanLoadHalves(t *testing.T) {
	classifier := loadClassifier{isBusy: true}
	for _, step := range []struct {
		duration time.Duration
		share    float64
		expected bool
	}{
		{sampleInterval, 0.9 * heavyCPUShare, false}, {sampleInterval, 1.1 * heavyCPUShare, true}, {sampleInterval, 0, true},
		{lightDelay, 0.6 * heavyCPUShare, true}, {lightDelay, 0.4 * heavyCPUShare, false},
	} {
		last, wasHeavy := classifier.last, classifier.isHeavy
		isChanged := classifier.addSample(cpuSample{last.at.Add(step.duration), last.cpuTime + time.Duration(step.share*float64(step.duration))})
		require.Equal(t, []bool{step.expected, step.expected != wasHeavy}, []bool{classifier.isHeavy, isChanged}, "%+v", step)
	}
}
