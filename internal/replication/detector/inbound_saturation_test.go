package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/ledger"
)

// The leader's own links never have a queue. They carry 2 MB/s for 10 s, and logRate afterwards.
func TestOnlySlowRequestLinksOfEveryMajorityReplaceTheLeader(t *testing.T) {
	for name, test := range map[string]struct {
		logRate              uint64
		requestRates         [2]uint64
		expectedRequestCount int
	}{
		"both followers":                      {0, [2]uint64{30_000, 30_000}, 1},
		"a fall to an eighth":                 {250_000, [2]uint64{125_000, 125_000}, 1},
		"one follower":                        {0, [2]uint64{30_000, 0}, 0},
		"large writes on links that are fast": {0, [2]uint64{1_000_000, 1_000_000}, 0},
		"most clients use the leader":         {1_500_000, [2]uint64{30_000, 30_000}, 0},
		"the end of the load":                 {0, [2]uint64{}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			const stepsPerSecond = 10
			d := newThreeNodeDetector(1)
			var estimate linkmeter.Estimate
			d.options.GetLinkEstimate = func(ledger.NodeID, time.Time) linkmeter.Estimate { return estimate }
			monitor, requestCount := d.NewSaturationMonitor(), 0
			for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += time.Second / stepsPerSecond {
				logRate, requestRates := test.logRate, test.requestRates
				if elapsed < 10*time.Second {
					logRate, requestRates = 2_000_000, [2]uint64{}
				}
				estimate.DeliveredBytes += logRate / stepsPerSecond
				d.StartRound(startTime.Add(elapsed), 0)
				for index, rate := range requestRates {
					d.RecordMessage(ledger.NodeID(2+index), 1, Report{Interval: 100 * time.Millisecond})
					d.RecordQueuedRequestRate(ledger.NodeID(2+index), rate)
				}
				d.CheckFollowers()
				if monitor.CheckProgress(Progress{LastIndex: 1, CommitIndex: 1}, func(id ledger.NodeID) ledger.NodeID { return id }) == SaturatedLinks {
					requestCount++
				}
			}
			require.Equal(t, test.expectedRequestCount, requestCount, "the requests for an election")
		})
	}
}

func TestFollowerReportsTheMeanRateWhileItsRequestsMostlyWait(t *testing.T) {
	for queuedStepCount, expectedRate := range map[int]uint64{8: 30_000, 3: 0} {
		const stepsPerSecond = 10
		d := newThreeNodeDetector(2)
		estimate := linkmeter.Estimate{IsSaturated: true, BytesPerSecond: 90_000}
		d.options.GetLinkEstimate = func(ledger.NodeID, time.Time) linkmeter.Estimate { return estimate }
		for step := range 5 * stepsPerSecond {
			if estimate.DeliveredBytes, estimate.QueueDelay = estimate.DeliveredBytes+3000, 0; step%stepsPerSecond < queuedStepCount {
				estimate.QueueDelay = time.Second
			}
			d.StartRound(startTime.Add(time.Duration(step)*time.Second/stepsPerSecond), 0)
			if rate := d.SampleQueuedRequestRate(); step >= stepsPerSecond {
				require.Equal(t, expectedRate, rate, "step=%d queued_step_count=%d", step, queuedStepCount)
			}
		}
	}
}
