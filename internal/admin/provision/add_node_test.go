package provision

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/config"
)

func TestAddedNodeInheritsTheArchive(t *testing.T) {
	directory, peers := t.TempDir(), []config.Member{{ID: 1, PeerAddress: "127.0.0.1:1", ClientAddress: "127.0.0.1:2"}}
	options := ClusterOptions{Name: "test", Members: peers, Insecure: true, Archive: config.ArchiveOptions{Location: "/archive", LocalRetention: "0"}}
	require.NoError(t, WriteCluster(directory, options))
	first, err := config.Load(config.GetConfigPath(directory, 1))
	require.NoError(t, err)
	added, _, err := WriteNode(directory, config.Member{ID: 2, PeerAddress: "127.0.0.1:3", ClientAddress: "127.0.0.1:4"}, peers, CertificateOptions{})
	require.NoError(t, err)
	require.NotNil(t, added.Archive)
	require.Equal(t, first.Archive, added.Archive)
}
