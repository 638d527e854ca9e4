package standby

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

func TestUnsignedWritesOutlastAResetAndARestart(t *testing.T) {
	genesis, _, err := ledger.NewGenesis("test", 4<<10, 1000, []ledger.NodeID{1}, 1, rand.NewChaCha8([32]byte{1}))
	require.NoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	options := Options{
		Store:         store.Options{FS: vfs.Default, DataDirectory: t.TempDir(), Genesis: genesis, Logger: logger},
		NodeDirectory: Directory(t.TempDir()), Cluster: new(transfer.Cluster), Logger: logger,
	}
	f, err := Open(t.Context(), options)
	require.NoError(t, err)
	revocation := SystemWrite{ID: ledger.TransactionID{Term: 2, Version: 2}, Key: transaction.GetPrincipalKey("clerk"), Value: []byte("revoked")}
	records := []ledger.Record{
		genesis.GetRecord(),
		{ID: revocation.ID, Time: 1, Kind: ledger.KindTransaction, Writes: []ledger.Write{{Key: []byte("key")}, {Key: revocation.Key, Value: revocation.Value}}},
	}
	requireRevocation := func() {
		t.Helper()
		report, err := f.describeState()
		require.NoError(t, err)
		require.Equal(t, []SystemWrite{revocation}, report.UnsignedWrites, "a received revocation is forgotten")
		require.Equal(t, revocation.ID, report.LastSeenID)
	}
	for range 2 {
		for _, record := range records {
			require.NoError(t, f.addFrame(record.AppendFrame(nil)))
		}
		requireRevocation()
		require.NoError(t, f.resetAuthenticator(f.records.Tree))
		requireRevocation()
	}
	require.NoError(t, f.Close())
	f, err = Open(t.Context(), options)
	require.NoError(t, err)
	requireRevocation()
	require.NoError(t, f.Close())
}
