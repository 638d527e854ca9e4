package successor

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/ledger"
)

func TestSavedKeyEndsIfTheLedgerHasLostIt(t *testing.T) {
	statement := succession.Statement{
		PredecessorID: testGenesis.LedgerID, SuccessorID: strings.Repeat("b", 32), LastKeptID: ledger.GenesisID, GenesisHash: strings.Repeat("c", 64), Addresses: []string{"new:1"},
	}
	// After the forced rejoin, the ledger may have issued the version of the lost key again.
	for _, version := range []ledger.Version{5, 9} {
		synctest.Test(t, func(t *testing.T) {
			directory := t.TempDir()
			tracker, _, stop := startTracker(t, directory)
			applySettings(tracker, 9, newKey(2))
			stop()

			tracker, transport, stop := startTracker(t, directory)
			defer stop()
			applySettings(tracker, version, newKey(1), "standby:1")
			tracker.MarkCaughtUp()
			require.ErrorIs(t, tracker.AcceptStatement(statement.Sign(newKey(2))), succession.ErrInvalidStatement, "a discarded key is accepted")
			for range 2 {
				require.ErrorIs(t, tracker.GetView().CheckServing(), cluster.ErrUnavailable, "the node serves before it has polled with the ledger's key")
				transport <- struct{}{}
				synctest.Wait()
			}
			require.NoError(t, tracker.GetView().CheckServing())
			require.Equal(t, VersionedKey{succession.GetPublicKey(newKey(1)), version}, tracker.loadKey(), "saved key")
			require.NoError(t, tracker.AcceptStatement(statement.Sign(newKey(1))))
		})
	}
}
