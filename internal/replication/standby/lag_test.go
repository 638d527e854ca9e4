package standby

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// The cluster confirms an idle ledger at time 0, and then commits writes, of which the archive supplies the first few.
func TestLagBoundsTheOldestMissingWriteUnderAnyWallClock(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawDuration := func() time.Duration { return time.Duration(random.IntN(100)) * time.Second }
		var tracker progressTracker
		applyRecord := func(commitTime time.Duration) {
			progress, recordTime := &tracker.progress, ledger.Timestamp((time.Hour + commitTime).Microseconds())
			progress.advanceOrigin(progress.LastID.Version+1, recordTime)
			progress.LastID.Version, progress.Time = progress.LastID.Version+1, recordTime
		}
		lastTime := -drawDuration()
		applyRecord(lastTime)
		tracker.recordCurrent(time.Now())
		tracker.setFailure(errors.New("connection refused"))
		missingTime := drawDuration()
		for range random.IntN(4) {
			applyRecord(missingTime)
			lastTime, missingTime = missingTime, missingTime+drawDuration()
		}
		now, progress := missingTime+drawDuration(), tracker.getProgress()
		clockError := 6*drawDuration() - 5*time.Minute
		lag := progress.computeLag(now, now-lastTime+clockError)
		require.GreaterOrEqual(t, lag, now-missingTime, "seed %d: the lag is no upper bound", seed)
		require.LessOrEqual(t, lag, now, "seed %d", seed)
	}
}
