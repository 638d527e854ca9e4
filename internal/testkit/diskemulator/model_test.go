package diskemulator

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRequestsDuringAReplayedStallCompleteAtItsEnd(t *testing.T) {
	const lag = 1000
	model := &delayModel{replayLag: lag}
	for _, sample := range []Sample{{OperationRead, 10, 11}, {OperationRead, 20, 120}, {OperationWrite, 25, 32}, {OperationRead, 130, 133}} {
		model.addSample(sample, sample.End)
	}
	for arrivalTime, expected := range map[time.Duration]time.Duration{5: 6, 21: 120, 70: 120, 119: 122, 125: 128, 140: 140} {
		require.Equal(t, lag+expected, model.scheduleRequest(OperationRead, ProbeBytes, lag+arrivalTime), "arrival at %d", arrivalTime)
		model.queueEnd = 0
	}
	require.EqualValues(t, lag+21+7, model.scheduleRequest(OperationWrite, ProbeBytes, lag+21))
}

func TestTheWritesOfOneSyncShareItsLatency(t *testing.T) {
	model := &delayModel{writesPerSync: 2}
	model.addSample(Sample{OperationWrite, 100, 140}, 0)
	model.addSample(Sample{OperationRead, 100, 140}, 0)
	require.EqualValues(t, 40, model.scheduleRequest(OperationRead, ProbeBytes, 0))
	require.EqualValues(t, 40, model.scheduleRequest(OperationWrite, ProbeBytes, model.scheduleRequest(OperationWrite, ProbeBytes, 0)))
	require.EqualValues(t, 140, model.scheduleRequest(OperationWrite, ProbeBytes, 110), "a stall is not shared")
}

func TestAReadWaitsBehindItsOwnDisksWrites(t *testing.T) {
	model := &delayModel{capacity: Capacity{RequestsPerSecond: 1000, ReadBytesPerSecond: 1e6, WriteBytesPerSecond: 1e5}}
	require.InDelta(t, 101*time.Millisecond, model.scheduleRequest(OperationWrite, ProbeBytes+10_000, 0), 10)
	require.InDelta(t, 112*time.Millisecond, model.scheduleRequest(OperationRead, ProbeBytes+10_000, time.Millisecond), 10)
	require.InDelta(t, 501*time.Millisecond, model.scheduleRequest(OperationRead, 512, 500*time.Millisecond), 10)
}

func TestDiscardedSamplesChangeNoDelay(t *testing.T) {
	const lag = 1000
	random := rand.New(rand.NewPCG(1, 2))
	model, complete := &delayModel{replayLag: lag}, &delayModel{replayLag: lag}
	for now := time.Duration(0); now < 100*lag; {
		sample := Sample{Start: now + time.Duration(random.IntN(20))}
		now = sample.Start + time.Duration(random.IntN(30))
		sample.End = now
		model.addSample(sample, now)
		complete.traces[OperationRead] = append(complete.traces[OperationRead], sample)
		require.Equal(t, complete.getReplayedDelay(OperationRead, now), model.getReplayedDelay(OperationRead, now))
		require.Less(t, len(model.traces[OperationRead]), 200)
	}
}
