package restore

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/statewriter"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

// restoreRecords starts a ledger from the genesis record of the oldest ancestor of genesis and records, and returns its output directory.
func restoreRecords(t *testing.T, genesis *ledger.Genesis, skipsHistory bool, records ...ledger.Record) string {
	target := Target{OutputDirectory: filepath.Join(t.TempDir(), "cluster"), SkipHistory: skipsHistory, Cluster: provision.ClusterOptions{
		Insecure: true, Members: []config.Member{{ID: 1, PeerAddress: "db1:7500", ClientAddress: "db1:7400"}},
	}}
	_, err := target.CreateLedger(t.Context(), genesis, func(parent *ParentState, directory string) (err error) {
		parent.Store, err = statewriter.OpenEmptyStore(filepath.Join(directory, scratchName, "parent"), genesis)
		require.NoError(t, err)
		parent.LedgerDirectories = []string{filepath.Join(t.TempDir(), "ledger")}
		parent.Chunks, err = chunkstore.Open(vfs.Default, parent.LedgerDirectories[0], genesis)
		require.NoError(t, err)
		for _, record := range records {
			require.NoError(t, parent.AddFrame(record.AppendFrame(nil)))
		}
		require.NoError(t, parent.ApplyPending())
		parent.Root, err = parent.SyncRoot(records[len(records)-1].ID)
		return err
	})
	require.NoError(t, err)
	return target.OutputDirectory
}

func newBoundedRecord(genesis *ledger.Genesis) ledger.Record {
	return ledger.Record{
		Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: 2}, Time: genesis.CreatedAt + 1, TimeBound: 5 * time.Second,
		Writes: []ledger.Write{{Key: []byte("key")}},
	}
}

func requireTimeBound(t *testing.T, outputDirectory string, record ledger.Record) {
	restored := audit.Source{Directory: filepath.Join(config.GetNodeDirectory(outputDirectory, 1), datadir.DefaultName, "ledger")}
	child, err := config.LoadGenesis(outputDirectory)
	require.NoError(t, err)
	restored.Signatures = &audit.SignatureOptions{Genesis: child}
	_, err = restored.FindFirstVersion(t.Context(), record.Time.GetTime().Add(3*time.Second))
	require.ErrorIs(t, err, ledger.ErrTimeUncertain, "a time within time_bound")
	_, err = restored.FindFirstVersion(t.Context(), record.Time.GetTime().Add(record.TimeBound))
	require.NoError(t, err)
}

func TestRestoreKeepsTheTimeBoundOfTheLastRecord(t *testing.T) {
	genesis, _ := ledgerfixture.NewGenesis(t, 1000)
	record := newBoundedRecord(genesis)
	requireTimeBound(t, restoreRecords(t, genesis, false, record), record)
}

func TestRestoreToAGenesisRecordKeepsTheTimeBoundWithoutThePrecedingChunk(t *testing.T) {
	genesis, _ := ledgerfixture.NewGenesis(t, 1000)
	record := newBoundedRecord(genesis)
	child, err := config.LoadGenesis(restoreRecords(t, genesis, false, record))
	require.NoError(t, err)
	requireTimeBound(t, restoreRecords(t, child, true, record, child.GetRecord()), record)
}
