package admission

import (
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
)

// Heavy work gets these rates however late the small commits are.
const (
	// minWorkerShare of Workers is one core of eight, which carries ordinary back-office reads.
	minWorkerShare = 1.0 / 4
	// minBulkCostPerSecond executes the BulkWrites of five nodes in about a second.
	minBulkCostPerSecond = 16 << 20
	// minWatchBytesPerSecond lets a watcher of every key catch up with 30,000 transactions a second.
	minWatchBytesPerSecond = 48 << 20
)

// Budgets holds the rates of heavy work, which one governor derives from the latency of small commits.
type Budgets struct {
	// Workers counts the processor seconds of the holders of Workers.
	Workers *pacing.Budget
	// BulkWrites counts the cost of the bulk requests that this node evaluates as the leader.
	BulkWrites *pacing.Budget
	// Watches counts the bytes for watchers that are behind or that share a prefix.
	Watches *pacing.Budget
}

func newBudgets(governor *pacing.LatencyGovernor, workerCount int) Budgets {
	return Budgets{
		Workers:    governor.NewBudget(minWorkerShare * float64(workerCount)),
		BulkWrites: governor.NewBudget(minBulkCostPerSecond),
		Watches:    governor.NewBudget(minWatchBytesPerSecond),
	}
}

// GetBudgets returns the budgets. The Controller itself charges only Workers.
func (c *Controller) GetBudgets() Budgets {
	return c.budgets
}

// RecordSmallCommit samples the latency of a small write that has just committed.
func (c *Client) RecordSmallCommit(submittedAt time.Time) {
	if c != nil {
		now := time.Now()
		c.hasCommitted = true
		c.controller.governor.RecordLatency(now, now.Sub(submittedAt))
	}
}
