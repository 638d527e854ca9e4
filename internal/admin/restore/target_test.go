package restore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/internal/storage/statewriter"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

// The parent has refusals, and more clients than it keeps in memory. Each size ends at another offset from a snapshot record.
func TestNewLedgerInheritsEveryOutcomeAndVerifies(t *testing.T) {
	const clientCount = 20
	genesis, _ := ledgerfixture.NewGenesis(t, 1000)
	getClient := func(index int) []byte { return fmt.Appendf(nil, "\x00gate-%d", index) }
	for keyCount := range 5 {
		target := Target{OutputDirectory: filepath.Join(t.TempDir(), "cluster"), Cluster: provision.ClusterOptions{
			Insecure: true, SnapshotInterval: ledger.Version(2 + keyCount%2),
			Members: []config.Member{{ID: 1, PeerAddress: "db1:7500", ClientAddress: "db1:7400"}, {ID: 2, PeerAddress: "db2:7500", ClientAddress: "db2:7400"}},
		}}
		created, err := target.CreateLedger(t.Context(), genesis, func(parent *ParentState, directory string) (err error) {
			options := statewriter.GetStoreOptions(filepath.Join(directory, scratchName, "parent"), genesis)
			options.RequestLimits = requesttable.Limits{IdleTimeout: time.Hour, MaxActiveClients: 5, MaxOutcomes: 100}
			parent.Store, err = store.Open(options)
			require.NoError(t, err)
			parent.LedgerDirectories = []string{filepath.Join(t.TempDir(), "ledger")}
			parent.Chunks, err = chunkstore.Open(vfs.Default, parent.LedgerDirectories[0], genesis)
			require.NoError(t, err)
			for index := range keyCount {
				record := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: ledger.Version(2 + index)}, Time: 1, Writes: []ledger.Write{{Key: []byte{'a' + byte(index)}}}}
				require.NoError(t, parent.AddFrame(record.AppendFrame(nil)))
			}
			require.NoError(t, parent.ApplyPending())
			parent.Root, err = parent.SyncRoot(parent.Chunks.GetLastID())
			require.NoError(t, err)
			batch := &transaction.Batch{BatchHeader: transaction.BatchHeader{Term: 3, FirstVersion: ledger.Version(2 + keyCount), Time: 1}}
			for index := range clientCount {
				batch.Decisions = append(batch.Decisions, transaction.Decision{Client: getClient(index), Number: 7, Outcome: transaction.Outcome{ConditionIndex: uint32(index)}})
			}
			return parent.ApplyEntry(3, batch)
		})
		require.NoError(t, err)
		child, err := config.LoadGenesis(target.OutputDirectory)
		require.NoError(t, err)
		data := filepath.Join(config.GetNodeDirectory(target.OutputDirectory, 2), datadir.DefaultName)
		verified, err := audit.Source{Directory: filepath.Join(data, "ledger")}.Verify(t.Context(), audit.VerifyOptions{Genesis: child})
		require.NoError(t, err)
		require.Equal(t, created.Parent, *verified.Parent)
		require.Equal(t, created.ParentTime, child.CreatedAt.GetTime(), "the local clock must not advance the ledger time")
		require.EqualValues(t, keyCount, verified.TransactionCount)

		restored, err := store.Open(statewriter.GetStoreOptions(data, child))
		require.NoError(t, err)
		for index := range clientCount {
			state, outcome, err := restored.GetOutcome(getClient(index), 7)
			require.NoError(t, err)
			require.Equal(t, transaction.RequestDecided, state)
			require.EqualValues(t, index, outcome.ConditionIndex)
		}
		require.NoError(t, restored.Close())
	}
}

func TestRefusedOrFailedRestoreChangesNoFile(t *testing.T) {
	genesis, _ := ledgerfixture.NewGenesis(t, 1000)
	members := []config.Member{{ID: 1, PeerAddress: "db1:7500", ClientAddress: "db1:7400"}}
	for expectedError, testCase := range map[string]struct {
		existingName string
		members      []config.Member
	}{
		"is never overwritten":              {"cluster", members},
		"unless another restore is running": {"cluster" + incompleteSuffix, members},
		provision.ErrInvalidOptions.Error(): {"other", nil},
		"the source failed":                 {"other", members},
	} {
		directory := t.TempDir()
		existingPath := filepath.Join(directory, testCase.existingName)
		require.NoError(t, os.Mkdir(existingPath, DirectoryMode))
		target := Target{OutputDirectory: filepath.Join(directory, "cluster") + "/", Cluster: provision.ClusterOptions{Insecure: true, Members: testCase.members}}
		_, err := target.CreateLedger(t.Context(), genesis, func(*ParentState, string) error { return errors.New("the source failed") })
		require.ErrorContains(t, err, expectedError)
		paths, err := filepath.Glob(filepath.Join(directory, "*"))
		require.NoError(t, err)
		require.Equal(t, []string{existingPath}, paths)
	}
}
