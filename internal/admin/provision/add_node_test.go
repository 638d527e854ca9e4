package provision

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/config"
)

func TestAddedNodeInheritsTheArchive(t *testing.T) {
	directory, peers := t.TempDir(), []config.Member{{ID: 1, PeerAddress: "127.0.0.1:1", ClientAddress: "127.0.0.1:2"}}
	options := ClusterOptions{Name: "test", Members: peers, Insecure: true, Archive: config.ArchiveOptions{Location: "/archive", LocalRetention: "0"}}
	require.NoError(t, WriteCluster(directory, options))
	first, err := config.Load(config.GetConfigPath(directory, 1))
	require.NoError(t, err)
	added, _, err := WriteNode(directory, config.Member{ID: 2, PeerAddress: "127.0.0.1:3", ClientAddress: "127.0.0.1:4"}, peers, 0, CertificateOptions{})
	require.NoError(t, err)
	require.NotNil(t, added.Archive)
	require.Equal(t, first.Archive, added.Archive)
}

func TestAddedNodeInheritsSharedHostsAndArchiveCredentials(t *testing.T) {
	directory, options := t.TempDir(), newClusterOptions()
	options.Insecure, options.Certificates.ExtraHosts = false, []string{"ledger.example"}
	options.archiveSection = "[archive]\nlocation = 's3://bucket/ledgers'\ncredentials_file = 'secrets/s3'\n"
	require.NoError(t, WriteCluster(directory, options))
	require.NoError(t, os.CopyFS(config.GetNodeDirectory(directory, 2), fstest.MapFS{"secrets/s3": {Data: []byte("secret")}}))
	added, _, err := WriteNode(directory, config.Member{ID: 3, PeerAddress: "db3:1", ClientAddress: "db3:2"}, options.Members, 1, CertificateOptions{})
	require.NoError(t, err)
	require.Equal(t, []string{"db3", "ledger.example", "localhost", "127.0.0.1", "::1"}, readCertificateHosts(filepath.Join(added.Directory, pki.NodeCertificateFileName)))
	require.NoError(t, pki.CheckPrivateFile(filepath.Join(added.Directory, "secrets/s3")))
}

func TestAddedNodeTrustsNoClientAuthorityThatAMemberLacks(t *testing.T) {
	directory := writeSecuredCluster(t, CertificateOptions{})
	require.NoError(t, os.Link(filepath.Join(directory, pki.AuthorityFileName), filepath.Join(config.GetNodeDirectory(directory, 2), pki.ClientAuthorityFileName)))
	_, _, err := WriteNode(directory, config.Member{ID: 3, PeerAddress: "db3:1", ClientAddress: "db3:2"}, newClusterOptions().Members, 0, CertificateOptions{})
	require.ErrorContains(t, err, "no CA is in the client-ca.crt of all of")
	require.NoDirExists(t, config.GetNodeDirectory(directory, 3))
}
