package backup

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

func TestBackupOfAClusterAtVersion1IsRefusedBeforeAnyWrite(t *testing.T) {
	source, directory := newTestLedger(t), t.TempDir()
	source.genesis.FormatVersion = int(ledger.ClusterVersion1)
	_, err := source.runBackup(openTestBucket(t, directory))
	require.ErrorIs(t, err, transfer.ErrRefused)
	require.ErrorContains(t, err, "cluster version 1")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
