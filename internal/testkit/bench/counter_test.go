package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestCheckSumsDetectsLostAndRepeatedAdditions(t *testing.T) {
	recorded := &history{}
	source := recorded.addSession()
	source.recordOutcome(ledger.TransactionID{Term: 2, Version: 2}, nil)
	source.recordOutcome(ledger.TransactionID{Term: 2, Version: 3}, nil)
	source.sums = []int64{1, 2}
	require.NoError(t, checkSums(recorded, "2"))
	require.ErrorIs(t, checkSums(recorded, "3"), ErrCheckFailed)
	for _, source.sums = range [][]int64{{1, 1}, {1, 3}, {2, 1}, {0, 0}} {
		require.ErrorIs(t, checkSums(recorded, "2"), ErrCheckFailed)
	}
}
