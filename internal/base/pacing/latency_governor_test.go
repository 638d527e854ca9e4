package pacing

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testMinRate = 100

// modelNode has heavy work without end, and a small commit every millisecond.
type modelNode struct {
	budget     *Budget
	now, dueAt time.Time
}

func newModelNode() *modelNode {
	return &modelNode{budget: new(LatencyGovernor).NewBudget(testMinRate), now: time.Unix(0, 0)}
}

// runLoad returns the rate of the heavy work.
func (n *modelNode) runLoad(duration time.Duration, getLatency func(rate float64) time.Duration) float64 {
	amount := 0.0
	for end := n.now.Add(duration); n.now.Before(end); n.now = n.now.Add(time.Millisecond) {
		n.budget.RecordLatency(n.now, getLatency(n.budget.rate))
		for count := 0; count < 10 && !n.now.Before(n.dueAt); count++ {
			n.dueAt = n.now.Add(n.budget.ChargeWork(n.now, n.now, 1))
			amount++
		}
	}
	return amount / duration.Seconds()
}

func TestHeavyWorkGetsTheSpareCapacityWhateverTheBaseline(t *testing.T) {
	for _, baseline := range []time.Duration{time.Millisecond, 60 * time.Millisecond} {
		node := newModelNode()
		for _, capacity := range []float64{2000, 500, 3000} {
			getLatency := func(rate float64) time.Duration {
				if rate > capacity {
					return baseline + 100*time.Millisecond
				}
				return baseline
			}
			node.runLoad(3*time.Second, getLatency)
			rate := node.runLoad(time.Minute, getLatency)
			require.Greater(t, rate, 0.7*capacity, "baseline %s", baseline)
			require.Less(t, rate, capacity, "baseline %s", baseline)
		}
	}
}

func TestLatencyOfAnotherCauseLimitsHeavyWorkOnlyForAWhile(t *testing.T) {
	node := newModelNode()
	node.runLoad(time.Second, func(float64) time.Duration { return time.Millisecond })
	getSlowLatency := func(float64) time.Duration { return 100 * time.Millisecond }
	node.runLoad(time.Second, getSlowLatency)
	require.InEpsilon(t, testMinRate, node.runLoad(time.Second, getSlowLatency), 0.05)
	node.runLoad(20*time.Second, getSlowLatency)
	require.Greater(t, node.runLoad(time.Second, getSlowLatency), 50.0*testMinRate)
}

func TestBudgetIsUnlimitedWithoutSmallCommits(t *testing.T) {
	node := newModelNode()
	node.runLoad(time.Second, func(float64) time.Duration { return time.Millisecond })
	require.Positive(t, node.budget.ChargeWork(node.now, node.now, testMinRate))
	for range 10 {
		node.now = node.now.Add(idleTimeout / 4)
		node.budget.RecordLatency(node.now, time.Second)
	}
	require.Zero(t, node.budget.ChargeWork(node.now, node.now, 1e9))
	require.True(t, math.IsInf(node.budget.GetRate(node.now), 1))
}

func TestUnusedRateDoesNotAccumulate(t *testing.T) {
	node := newModelNode()
	node.dueAt = node.now.Add(time.Minute)
	getLatency := func(float64) time.Duration { return time.Millisecond }
	require.Zero(t, node.runLoad(time.Minute, getLatency))
	require.Less(t, node.runLoad(100*time.Millisecond, getLatency), 1.2*maxUnusedFactor*testMinRate)
}

func TestRateRecoversSoonAfterABurstOfLatency(t *testing.T) {
	node := newModelNode()
	getLatency := func(float64) time.Duration { return time.Millisecond }
	node.runLoad(2*time.Second, getLatency)
	former := node.budget.GetRate(node.now)
	node.runLoad(400*time.Millisecond, func(float64) time.Duration { return time.Second })
	require.Less(t, node.budget.GetRate(node.now), former/5)
	node.runLoad(700*time.Millisecond, getLatency)
	require.Greater(t, node.budget.GetRate(node.now), 0.7*former)
}
