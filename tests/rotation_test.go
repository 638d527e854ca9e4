//go:build process

package tests

import (
	"iter"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

func TestRunningClientFollowsACertificateRotation(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	directory, rotated := c.addPrincipal("clerk", "--grant", "read,write", "--certificate"), filepath.Join(t.TempDir(), "rotated")
	writer, watcher := c.newClient(c.loadOptions(directory, c.Nodes[0])), c.newClient(c.loadOptions(directory, c.Nodes[1]))
	nextEvent, stopWatch := iter.Pull2(watcher.Watch(c.ctx, client.WatchOptions{After: ledger.GenesisID}))
	defer stopWatch()
	requireWriteAndEvent := func() {
		t.Helper()
		result, err := writer.Commit(c.ctx, newPut("key", "value"))
		require.NoError(t, err)
		event, err, _ := nextEvent()
		require.NoError(t, err)
		require.Equal(t, result.TransactionID, event.TransactionID)
	}
	requireWriteAndEvent()

	c.runAs(c.AdminDirectory, 0, "principal", "rotate", "clerk", "--keep-current", "--certificate", "--output-dir", rotated)
	for _, name := range []string{client.CertificateFileName, client.KeyFileName} {
		require.NoError(t, os.Rename(filepath.Join(rotated, name), filepath.Join(directory, name)))
	}
	c.runAs(c.AdminDirectory, 0, "principal", "update", "clerk", "--drop-old-credentials")
	requireWriteAndEvent()

	c.runAs(c.AdminDirectory, 0, "principal", "revoke", "clerk")
	_, err := writer.Commit(c.ctx, newPut("key", "value"))
	require.ErrorIs(t, err, client.ErrUnauthenticated)
	require.Equal(t, client.OutcomeNotSubmitted, client.GetOutcome(err))
	_, err, _ = nextEvent()
	require.ErrorIs(t, err, client.ErrUnauthenticated)
}
