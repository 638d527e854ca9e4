package sequencer

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// The reference store compares each replaced hash and each snapshot record's digest, whenever the hash tasks run.
func TestDeferredHashesMatchSerialExecution(t *testing.T) {
	maxDeferredCount := 0
	for seed := range uint64(30) {
		l := newTestLeader(t, seed, ledger.Version(4+seed))
		submitLargeValue := func() {
			value := fmt.Append(bytes.Repeat([]byte{1}, minDeferredHashBytes), len(l.groups))
			l.submitGroup(newPutRequest(fmt.Sprint(l.random.IntN(3)), value))
		}
		steps := []func(){submitLargeValue, l.commitBatch, l.applyBatch, l.reportApplied, l.evictRetainedBatches}
		for range 2 + l.random.IntN(3) {
			steps = append(steps, l.runPrefetchTask, l.completePrefetchTask, l.advanceSequencer)
		}
		for step := range 400 {
			if steps[l.random.IntN(len(steps))](); step == 200 {
				l.changeTerm()
			}
			if state := l.sequencer.speculation; state != nil {
				maxDeferredCount = max(maxDeferredCount, len(state.deferredHashes))
			}
		}
		l.requireDrained()
		require.Zero(t, l.sequencer.hashTaskCount)
		require.Equal(t, l.store.computeDigest(), l.sequencer.speculation.partialDigest)
	}
	require.Equal(t, maxDeferredHashes, maxDeferredCount)
}
