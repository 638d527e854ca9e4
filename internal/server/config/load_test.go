package config_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

func newClusterOptions() provision.ClusterOptions {
	return provision.ClusterOptions{Name: "rotterdam", Insecure: true, Members: []config.Member{
		{ID: 1, PeerAddress: "127.0.0.1:7501", ClientAddress: "127.0.0.1:7401"},
		{ID: 2, PeerAddress: "[::1]:7502", ClientAddress: "db2.example:7402"},
	}}
}

func writeTestCluster(t *testing.T) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "parent", "cluster")
	require.NoError(t, provision.WriteCluster(directory, newClusterOptions()))
	return directory
}

func loadDocument(t *testing.T, directory, content string) (*config.Config, error) {
	t.Helper()
	require.NoError(t, os.WriteFile(config.GetConfigPath(directory, 1), []byte(content), 0o644))
	return config.Load(config.GetConfigPath(directory, 1))
}

func TestNodeDirectoryIsSelfContained(t *testing.T) {
	options := newClusterOptions()
	slices.Reverse(options.Members)
	options.ChunkSizeBytes = 4096
	directory := t.TempDir()
	require.NoError(t, provision.WriteCluster(directory, options))
	genesis, err := config.LoadGenesis(directory)
	require.NoError(t, err)
	require.EqualValues(t, 4096, genesis.ChunkSizeBytes)
	require.EqualValues(t, ledger.DefaultSnapshotInterval, genesis.SnapshotInterval)

	movedDirectory := filepath.Join(t.TempDir(), "moved")
	require.NoError(t, os.Rename(config.GetNodeDirectory(directory, 2), movedDirectory))
	require.NoError(t, os.RemoveAll(directory))
	t.Chdir(movedDirectory)
	actual, err := config.Load("config.toml")
	require.NoError(t, err)
	require.EqualValues(t, 2, actual.Signer.GetNodeID())
	require.Len(t, actual.CacheSecret, 32)
	require.Equal(t, &config.Config{
		Directory: movedDirectory, FileName: "config.toml", NodeID: 2, Members: newClusterOptions().Members, Insecure: true,
		MemoryBudgetBytes: 2 << 30, WALRetentionBytes: 2 << 30, WALRetentionDuration: 20 * time.Minute, TombstoneLimit: 1_000_000,
		ScrubBytesPerSecond: 8 << 20,
		Genesis:             genesis, Signer: actual.Signer, CacheSecret: actual.CacheSecret,
	}, actual)

	info, err := os.Stat(config.SigningKeyFileName)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode())
}

func TestLoadAcceptsSizesByteOrderMarkAndCRLF(t *testing.T) {
	content := strings.Replace(config.ValidDocument, "# settings", "memory_budget = \"1.5 GiB\"\nwal_retention = 1_000_000\nscrub_per_second = '2mb'", 1)
	nodeConfig, err := loadDocument(t, writeTestCluster(t), "\ufeff"+strings.ReplaceAll(content, "\n", "\r\n"))
	require.NoError(t, err)
	require.Equal(t, []int64{3 << 29, 1e6, 2e6}, []int64{nodeConfig.MemoryBudgetBytes, nodeConfig.WALRetentionBytes, nodeConfig.ScrubBytesPerSecond})
}

func TestLoadErrorsNameFileLineAndKey(t *testing.T) {
	directory := writeTestCluster(t)
	for _, testCase := range []struct{ original, replacement, expected string }{
		{"format_version = 1", "", ": format_version: is missing"},
		{"format_version = 1", "format_version = 2\nfuture = 1", ":1: format_version: is 2, but this release supports 1"},
		{"node_id = 1", "node_id = 7", ":2: node_id: is 7, expected one of the member IDs [1 2]"},
		{"node_id = 1", "node_id = 2", ":2: node_id: is 2, but "},
		{"node_id = 1", "node_id = -1", ":2: node_id: "},
		{"node_id = 1", `node_id = "one"`, ":2: node_id: "},
		{"node_id = 1", "node_id 1", ":2: "},
		{"# settings", "chunk_size = 1", ":4: chunk_size: unknown key"},
		{"# settings", `"\u001b[2J" = 1`, `:4: \x1b[2J: unknown key`},
		{"# settings", "node_id = 1", ":4: node_id: "},
		{"# settings", "memory_budget = 4", ":4: memory_budget: is 4 bytes, expected at least 768 MiB"},
		{"# settings", `memory_budget = "1,5 GiB"`, `:4: memory_budget: "1,5 GiB" is not a size`},
		{"# settings", `wal_retention = "9 EiB"`, `:4: wal_retention: "9 EiB" is not a size`},
		{"# settings", "scrub_per_second = -1", `:4: scrub_per_second: "-1" is not a size`},
		{"[members.2]", "[members.two]", `:8: members.two: member ID is "two"`},
		{"[members.2]", "[members.01]", ":5: members.1.ID: appears twice"},
		{"[members.2]", "[members.3]", ":5: members: IDs are [1 3], but "},
		{"[::1]:7502", "127.0.0.1:7401", `:9: members.2.peer_address: is "127.0.0.1:7401", which is also the client_address of member 1`},
		{`client_address = "db2.example:7402"`, "", `:8: members.2.client_address: is "", expected HOST:PORT`},
		{`client_address = "db2.example:7402"`, "memory_budget = 1", ":10: members.2.memory_budget: unknown key"},
		{config.ValidDocument, "\xff\xfef\x00", " is encoded as UTF-16"},
		{config.ValidDocument, strings.Repeat("#", config.MaxFileBytes+1), " exceeds the limit"},
	} {
		_, err := loadDocument(t, directory, strings.Replace(config.ValidDocument, testCase.original, testCase.replacement, 1))
		require.ErrorContains(t, err, config.GetConfigPath(directory, 1)+testCase.expected)
	}
}

func TestLoadRefusesFilesOfAnotherCluster(t *testing.T) {
	for _, name := range []string{config.SigningKeyFileName, config.TrustFileName} {
		directory := writeTestCluster(t)
		path := filepath.Join(config.GetNodeDirectory(directory, 1), name)
		require.NoError(t, os.Remove(path))
		_, err := config.Load(config.GetConfigPath(directory, 1))
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.ErrorContains(t, err, path)

		require.NoError(t, os.Rename(filepath.Join(config.GetNodeDirectory(writeTestCluster(t), 1), name), path))
		_, err = config.Load(config.GetConfigPath(directory, 1))
		require.ErrorContains(t, err, "belongs to no member")
	}
}

func TestTableOfALaterMemberOnlyGivesItsAddresses(t *testing.T) {
	nodeConfig, err := loadDocument(t, writeTestCluster(t), config.ValidDocument+"[members.3]\npeer_address = 'moved:1'\nclient_address = 'moved:2'\n")
	require.NoError(t, err)
	require.Len(t, nodeConfig.ListNodes(nodeConfig.KnownMembership), 2)
	require.Equal(t, "moved:1", nodeConfig.ResolveAddresses(ledger.Node{Member: ledger.Member{ID: 3}, PeerAddress: "db3:1"}).PeerAddress)
}
