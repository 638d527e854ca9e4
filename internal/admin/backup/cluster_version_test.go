package backup_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

func TestBackupOfAClusterAtVersion1IsRefusedBeforeAnyWrite(t *testing.T) {
	source, directory := ledgerfixture.New(t), t.TempDir()
	source.Genesis.FormatVersion = int(ledger.ClusterVersion1)
	_, err := source.RunBackup(ledgerfixture.OpenBucket(t, directory))
	require.ErrorIs(t, err, transfer.ErrRefused)
	require.ErrorContains(t, err, "cluster version 1")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
