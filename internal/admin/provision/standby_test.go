package provision

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

func TestRemovedNodeSuppliesNoSetting(t *testing.T) {
	directory := writeSecuredCluster(t, CertificateOptions{})
	require.NoError(t, os.Link(filepath.Join(directory, pki.AuthorityFileName), filepath.Join(config.GetNodeDirectory(directory, 2), pki.ClientAuthorityFileName)))
	for id, location := range map[ledger.NodeID]string{1: "/former", 2: "/current"} {
		content, err := os.ReadFile(config.GetConfigPath(directory, id))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(config.GetConfigPath(directory, id), append(content, "\n[archive]\nlocation = '"+location+"'\n"...), 0o600))
	}
	followed, err := config.LoadGenesis(directory)
	require.NoError(t, err)
	options := StandbyOptions{
		ClusterDirectory: directory, OutputDirectory: filepath.Join(t.TempDir(), "standby"), ClusterMembers: []ledger.Node{{Member: ledger.Member{ID: 2}}},
		Members: []config.Member{{ID: 1, PeerAddress: "db9:1", ClientAddress: "db9:2"}},
	}
	require.NoError(t, WriteStandby(options, &config.Standby{Followed: followed}, func() error { return nil }))
	written, err := os.ReadFile(config.GetConfigPath(options.OutputDirectory, 1))
	require.NoError(t, err)
	require.Contains(t, string(written), "/current", "a removed node supplied a setting")
	require.FileExists(t, filepath.Join(config.GetNodeDirectory(options.OutputDirectory, 1), pki.ClientAuthorityFileName))

	// The offline commands have only the record of `member remove`.
	require.NoError(t, os.WriteFile(config.GetNodeDirectory(directory, 1)+removalRecordSuffix, nil, 0o600))
	authorities, err := FindClientAuthorities(config.GetTrustPath(directory))
	require.NoError(t, err, "a removed node supplied a setting")
	require.NotEmpty(t, authorities)
}
