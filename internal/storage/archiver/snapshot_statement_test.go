package archiver

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// collectStatement has every node sign the state of the holder.
func (c *testCluster) collectStatement(_ context.Context, index cluster.LogIndex, holderID ledger.NodeID) ([]byte, error) {
	reader, err := c.nodes[holderID-1].committed.OpenRetainedState(index)
	if err != nil {
		return nil, err
	}
	statement, err := reader.ComputeStatement(nil)
	signatures := map[ledger.NodeID][]byte{}
	for _, node := range c.nodes {
		signatures[node.options.Signer.GetNodeID()] = node.options.Signer.SignStateStatement(statement)
	}
	return c.newVerifier().EncodeStateStatement(statement, signatures), errors.Join(err, reader.Close())
}

func (c *testCluster) newVerifier() *ledger.Verifier {
	verifier, err := ledger.NewVerifier(c.genesis)
	require.NoError(c.t, err)
	return verifier
}

func TestUnsignedSnapshotGetsASignedSuccessor(t *testing.T) {
	c := newTestCluster(t, 1<<20, 600)
	node, errNoMajority := c.nodes[0], errors.New("no majority")
	node.options.SnapshotInterval = time.Hour
	// Release 0.1.0 archived snapshots without a statement.
	node.CollectStatement = func(context.Context, cluster.LogIndex, ledger.NodeID) ([]byte, error) { return nil, nil }
	readNewest := func() archive.Snapshot {
		stored, err := node.archive.ReadNewestSnapshot(t.Context())
		require.NoError(t, err)
		return stored
	}
	c.commitSnapshots(1)
	require.NoError(t, node.archiveSnapshot())
	unsigned := readNewest()
	require.NotZero(t, unsigned.GetVersion())
	_, err := unsigned.OpenStatement(c.newVerifier())
	require.ErrorContains(t, err, "no signature")

	// The next snapshot is due at once, and is never stored without a statement.
	node.CollectStatement = func(context.Context, cluster.LogIndex, ledger.NodeID) ([]byte, error) { return nil, errNoMajority }
	c.commitSnapshots(1)
	require.ErrorIs(t, node.archiveSnapshot(), errNoMajority)
	require.Equal(t, unsigned, readNewest())
	node.CollectStatement = c.collectStatement
	require.NoError(t, node.archiveSnapshot())
	signed, fs := readNewest(), vfs.NewMem()
	statement, err := signed.OpenStatement(c.newVerifier())
	require.NoError(t, err)
	require.NoError(t, node.archive.DownloadSnapshot(t.Context(), signed, fs, "/files", nil))
	restored, err := store.RestoreSignedSnapshot(store.Options{FS: fs, DataDirectory: "/restored", Genesis: c.genesis}, "/files", statement)
	require.NoError(t, err)
	require.NoError(t, restored.Close())

	unsigned.Statement = signed.Statement
	_, err = unsigned.OpenStatement(c.newVerifier())
	require.ErrorContains(t, err, "the voters signed")
}
