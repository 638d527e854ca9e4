package bench

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitPhasesDivideTheSlowestPercent(t *testing.T) {
	var recorder waitPhaseRecorder
	require.Nil(t, recorder.getPhases())
	for range 198 {
		recorder.recordWait(0, 20*time.Millisecond)
	}
	recorder.recordWait(30*time.Millisecond, 2*time.Millisecond)
	recorder.recordWait(50*time.Millisecond, 4*time.Millisecond)
	phases := recorder.getPhases()
	require.Equal(t, []Milliseconds{0, 20, 40, 3}, []Milliseconds{phases.BeforeSend.P50, phases.InFlight.P50, phases.SlowestBeforeSend, phases.SlowestInFlight})
}

func TestIntervalsCountTheirWaitsAboveTheP99OfTheWindow(t *testing.T) {
	recorder := NewRecorder(0, 200*time.Millisecond)
	for range 198 {
		recorder.RecordOperation(0, time.Millisecond, AnswerSuccess, 0)
	}
	for range 2 {
		recorder.RecordOperation(150*time.Millisecond, 160*time.Millisecond, AnswerSuccess, 0)
	}
	intervals := recorder.GetStatistics().Intervals
	require.Equal(t, []uint64{0, 2}, []uint64{intervals[0].SlowestCount, intervals[1].SlowestCount})
}

func TestRateRisesEvenlyToTheFinalRate(t *testing.T) {
	options := Options{Rate: 10_000, FinalRate: 50_000, Warmup: time.Second, Duration: 2 * time.Second}
	arrivals := arrivalProcess{random: rand.New(rand.NewPCG(1, 1)), meanInterval: getMeanInterval(1, options.Rate), getRateFactor: options.getRateFactor}
	counts := make([]float64, 3)
	for arrival := arrivals.drawArrivalTime(); arrival < 3*time.Second; arrival = arrivals.drawArrivalTime() {
		counts[arrival/time.Second]++
	}
	require.InEpsilonSlice(t, []float64{10_000, 20_000, 40_000}, counts, 0.05)
}

func TestStatisticsHaveTheLatencyOfEachFullMinute(t *testing.T) {
	recorder := NewRecorder(time.Second, 150*time.Second)
	for index, scheduledTime := range []time.Duration{60 * time.Second, 61 * time.Second, 121 * time.Second} {
		recorder.RecordOperation(scheduledTime, scheduledTime+time.Duration(index+1)*time.Millisecond, AnswerSuccess, 0)
	}
	minutes := recorder.GetStatistics().Minutes
	require.Len(t, minutes, 2)
	require.Equal(t, []Milliseconds{1, 2}, []Milliseconds{minutes[0].Max, minutes[1].Max})
}
