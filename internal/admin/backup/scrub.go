package backup

import (
	"cmp"
	"context"
	"math"

	"hubbard.example/ledgerkv/ledger"
)

// A run reads at least scrubGrowthFactor times what it received, so a pass outpaces the ledger.
const scrubGrowthFactor = 4

// checkRestorePath reads every object that a restore of the newest state can use.
func (c *chunkCheck) checkRestorePath(ctx context.Context) error {
	for !c.isComplete() && c.next > c.plan.Snapshot.GetVersion() {
		if err := c.checkPrecedingChunk(ctx, true); err != nil {
			return err
		}
	}
	return c.checkSnapshotsFrom(ctx, c.plan.Snapshot.GetVersion(), true)
}

// scrubHistory checks the names of all older chunks. It reads them, and the snapshots
// among them, backwards from where the last run stopped, until its budget is spent.
// It returns the version below which the next run continues, or 0.
func (c *chunkCheck) scrubHistory(ctx context.Context) (stop ledger.Version, _ error) {
	budgetBytes := max(c.options.ScrubBytes, scrubGrowthFactor*c.source.ReceivedBytes.Load())
	var historyBytes int64
	for _, chunk := range c.unchecked {
		historyBytes += chunk.SizeBytes
	}
	start, verifiedBefore := cmp.Or(c.listing.lastRun.ScrubVersion, math.MaxUint64), c.result.VerifiedBytes
	for !c.isComplete() {
		if stop == 0 && c.next < start && c.result.VerifiedBytes-verifiedBefore > budgetBytes {
			stop = c.next
		}
		isDue := c.next <= start && stop == 0
		if err := c.checkPrecedingChunk(ctx, isDue || historyBytes <= budgetBytes); err != nil {
			return 0, err
		}
		if err := c.checkSnapshotsFrom(ctx, c.next, isDue || historyBytes <= budgetBytes && c.result.VerifiedBytes-verifiedBefore <= budgetBytes); err != nil {
			return 0, err
		}
	}
	return stop, c.checkSnapshotsFrom(ctx, 0, stop == 0)
}
