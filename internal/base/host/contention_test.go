package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestContentionCountsOnlyOtherProcesses(t *testing.T) {
	const coreCount = 8
	var meter contentionMeter
	var idleSeconds, contention float64
	sample := cpuSample{at: time.Unix(1, 0)}
	meter.addSample(sample, idleSeconds, coreCount)
	for _, step := range []struct {
		name                          string
		idleCores, ownCores, expected float64
	}{
		{"idle host", 7.9, 0.1, 0},
		{"own load", 0.5, 7, 0},
		{"others use half", 3, 1, 0.5},
		{"others use most", 1, 0.1, 1},
		{"idle cores outside the affinity mask", 20, 0.1, 0},
	} {
		for range 12 {
			sample = cpuSample{at: sample.at.Add(time.Second), cpuTime: sample.cpuTime + time.Duration(step.ownCores*float64(time.Second))}
			idleSeconds += step.idleCores
			contention = meter.addSample(sample, idleSeconds, coreCount)
		}
		require.InDelta(t, step.expected, contention, step.expected/100, step.name)
	}
}

func TestTimerSlackRisesOnlyForALightProcessOnAContendedHost(t *testing.T) {
	var selector slackSelector
	for index, step := range []struct {
		isBusy, expectsChange bool
		contention            float64
		expected              time.Duration
	}{
		{false, false, 0.3, inheritedTimerSlack},
		{false, true, 0.6, max(contendedTimerSlack, inheritedTimerSlack)},
		{false, false, 0.3, max(contendedTimerSlack, inheritedTimerSlack)},
		{true, true, 1, inheritedTimerSlack},
		{false, true, 1, max(contendedTimerSlack, inheritedTimerSlack)},
		{false, true, 0, inheritedTimerSlack},
	} {
		slack, isChanged := selector.selectSlack(step.isBusy, step.contention)
		require.Equal(t, step.expected, slack, "step %d", index)
		require.Equal(t, step.expectsChange, isChanged, "step %d", index)
	}
}
