package bench

import (
	"math/rand/v2"
	"time"
)

// With bursts, the first burstDuration of each burstPeriod receives the
// arrivals of burstLoad: three times the mean rate, which stays unchanged.
const (
	burstPeriod   = time.Second
	burstDuration = 100 * time.Millisecond
	burstLoad     = 300 * time.Millisecond
)

// arrivalProcess is one terminal's Poisson schedule. It does not depend on
// when answers arrive, so a slow store cannot reduce the offered load.
type arrivalProcess struct {
	random *rand.Rand
	// meanInterval is 0 in a closed loop.
	meanInterval time.Duration
	// getRateFactor is nil if the rate is constant.
	getRateFactor func(elapsed time.Duration) float64
	hasBursts     bool
	uniformTime   time.Duration
}

func (a *arrivalProcess) drawArrivalTime() time.Duration {
	interval := a.random.ExpFloat64() * float64(a.meanInterval)
	if a.getRateFactor != nil {
		interval /= a.getRateFactor(a.uniformTime)
	}
	a.uniformTime += time.Duration(interval)
	if !a.hasBursts {
		return a.uniformTime
	}
	offset := a.uniformTime % burstPeriod
	periodStart := a.uniformTime - offset
	if offset < burstLoad {
		return periodStart + scaleDuration(offset, burstDuration, burstLoad)
	}
	return periodStart + burstDuration + scaleDuration(offset-burstLoad, burstPeriod-burstDuration, burstPeriod-burstLoad)
}

func scaleDuration(duration, numerator, denominator time.Duration) time.Duration {
	return time.Duration(float64(duration) * float64(numerator) / float64(denominator))
}
