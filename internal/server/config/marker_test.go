package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestMarkersApplyOnlyToTheirOwner(t *testing.T) {
	directory := t.TempDir()
	loadMarkers := func(ledgerID string, id, highestID ledger.NodeID) (c *Config, hasJoined bool) {
		c = &Config{Directory: directory, NodeID: id, Genesis: &ledger.Genesis{LedgerID: ledgerID}}
		c.KnownMembership.Current = &ledger.Membership{HighestID: highestID}
		require.NoError(t, c.loadRemovedMarker())
		hasJoined, _, err := c.HasJoined()
		require.NoError(t, err)
		return c, hasJoined
	}
	requireMarkers := func(ledgerID string, id, highestID ledger.NodeID, isRemoved, hasJoined bool) {
		t.Helper()
		c, actual := loadMarkers(ledgerID, id, highestID)
		require.Equal(t, []bool{isRemoved, hasJoined}, []bool{c.IsRemoved, actual})
	}
	owner, _ := loadMarkers("ab", 3, 3)
	require.NoError(t, owner.MarkJoined())
	require.NoError(t, owner.MarkRemoved())
	requireMarkers("ab", 3, 3, true, true)
	requireMarkers("ab", 4, 4, false, true)
	requireMarkers("cd", 3, 3, false, false)

	// The markers of earlier releases, and damaged ones, name no owner.
	for _, content := range []string{removedFileText, `{"format_version":1,"ledger_id":"cd","node_id":3,"checksum":"00000000"}`} {
		for _, name := range []string{joinedFileName, removedFileName} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		}
		requireMarkers("ab", 3, 3, true, true)
		requireMarkers("ab", 4, 3, false, true)
	}
}
