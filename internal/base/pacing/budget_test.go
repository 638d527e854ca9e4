package pacing

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCeilingLimitsWorkWithoutSmallCommits(t *testing.T) {
	budget, now := new(LatencyGovernor).NewBudget(1000), time.Unix(1, 0)
	budget.SetCeiling(50)
	require.Equal(t, 2*time.Second, budget.ChargeWork(now, now, 100))
	budget.SetCeiling(math.Inf(1))
	require.Zero(t, budget.ChargeWork(now, now, 100))
}
