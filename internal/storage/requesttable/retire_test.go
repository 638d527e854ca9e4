package requesttable

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

func TestRetiredClientHasNoNewRequest(t *testing.T) {
	table := newStoredTable(DefaultLimits)
	newRetirement := func(name string) transaction.Decision {
		return transaction.Decision{Client: []byte(name), Number: retirement.number, Outcome: retirement.getOutcome()}
	}
	table.applyDecisions(t, 0, newDecision("gate", 2), newDecision("gate", 6), newRetirement("gate"), newRetirement("later"))
	table.flushPages()
	table.reloadPages(t)
	for _, name := range []string{"gate", "later"} {
		for _, number := range []uint64{1, 3, 7, math.MaxUint64} {
			state, _, _ := table.GetOutcome([]byte(name), number)
			require.Equal(t, transaction.RequestRetired, state, "request %d of %s", number, name)
		}
	}
	for _, number := range []uint64{2, 6} {
		_, outcome, _ := table.GetOutcome([]byte("gate"), number)
		require.Equal(t, newDecision("gate", number).Outcome, outcome)
	}

	// A client is retired in the same way before and after it becomes inactive.
	table.applyDecisions(t, 0, newDecision("idle", 6))
	table.applyDecisions(t, DefaultLimits.IdleTimeout)
	state, _ := table.inactive["idle"].GetOutcome(7)
	require.Equal(t, transaction.RequestNew, state)
	retired, err := DecodeInactiveClient(append(table.inactive["idle"].Encode(), "\x01"...))
	require.NoError(t, err)
	for _, row := range []InactiveClient{table.inactive["gate"], retired} {
		for number, expected := range map[uint64]transaction.RequestState{6: transaction.RequestDecided, 7: transaction.RequestRetired, math.MaxUint64: transaction.RequestRetired} {
			state, _ := row.GetOutcome(number)
			require.Equal(t, expected, state, "request %d of %+v", number, row)
		}
	}
	table.applyDecisions(t, DefaultLimits.IdleTimeout, newDecision("gate", 6))
	state, _, _ = table.GetOutcome([]byte("gate"), 7)
	require.Equal(t, transaction.RequestRetired, state)
}
