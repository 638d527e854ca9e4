package simulation

import (
	"fmt"
	"io"
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/ledger"
)

const maxHorizonInterval = 150 * time.Millisecond

// expiryRequestLimits forget the client IDs that are dated startTime during the faults.
var expiryRequestLimits = requesttable.Limits{IdleTimeout: time.Hour, MaxActiveClients: 2, MaxOutcomes: 60, MaxTimeStep: time.Second, DatedLifetime: faultPhaseDuration / 2}

// RunExpirySeed is RunSeed with a tombstone horizon that follows the commits closely, and with dated client IDs.
func RunExpirySeed(seed uint64, trace io.Writer) (SeedResult, error) {
	return runSeed(seed, trace, operatorTasks{expiresRows: true})
}

func (w *workload) formatClientID(client int) string {
	if w.DatesClientIDs && client%2 == 1 {
		return fmt.Sprintf("c%d%s", client, ledger.FormatClientDate(startTime))
	}
	return fmt.Sprintf("c%d", client)
}

// scheduleHorizonChange writes a manifest without runs, which no simulated node reads.
func (w *workload) scheduleHorizonChange() {
	w.scheduleAction(maxHorizonInterval, func() {
		w.valueCount++
		manifest := fmt.Sprintf(`{"horizon":%d,"number":%d}`, w.cluster.Checker.GetLastID().Version, w.valueCount)
		w.submitGroup([]transaction.Request{NewRequest("", 0, Put(ledger.DeletionIndexKey, manifest))}, false, maxAttemptCount)
		w.scheduleHorizonChange()
	})
}
