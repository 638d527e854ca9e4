package pacing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackgroundWorkYieldsOnlyToUnusuallySlowSyncs(t *testing.T) {
	for _, test := range []struct{ usualSync, lastSync, expected time.Duration }{
		{time.Millisecond / 10, time.Millisecond, 0},
		{time.Millisecond, 6 * time.Millisecond, 6 * time.Millisecond},
		{time.Millisecond, time.Minute, maxYieldDuration},
		{50 * time.Millisecond, 60 * time.Millisecond, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			governor := NewGovernor(func() float64 { return 0 })
			for range 100 {
				time.Sleep(test.usualSync)
				governor.RecordSync(test.usualSync)
			}
			governor.RecordSync(test.lastSync)
			startTime := time.Now()
			governor.YieldToSyncs()
			require.Equal(t, test.expected, time.Since(startTime), "%+v", test)
		})
	}
}
