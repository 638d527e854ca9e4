package chunkstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestLedgerContinuesAfterADiscardFromAnyVersion(t *testing.T) {
	f := newFixture(t, 2048, 150, 1)
	for first := ledger.Version(2); int(first) <= len(f.frames); first++ {
		fs := f.copyFiles(t)
		require.NoError(t, f.openStore(t, fs).DiscardRecords(first))
		store := f.openStore(t, fs)
		require.Equal(t, first-1, store.GetLastID().Version)
		f.completeAndCompare(t, store)
	}
}
