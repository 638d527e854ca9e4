package config

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

const validDocument = `format_version = 1
node_id = 1
insecure = true
# settings
[members.1]
peer_address = "127.0.0.1:7501"
client_address = "127.0.0.1:7401"
[members.2]
peer_address = "[::1]:7502"
client_address = "db2.example:7402"
`

func newClusterOptions() ClusterOptions {
	return ClusterOptions{Name: "rotterdam", Insecure: true, Members: []Member{
		{ID: 1, PeerAddress: "127.0.0.1:7501", ClientAddress: "127.0.0.1:7401"},
		{ID: 2, PeerAddress: "[::1]:7502", ClientAddress: "db2.example:7402"},
	}}
}

func writeTestCluster(t *testing.T) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "parent", "cluster")
	require.NoError(t, WriteCluster(directory, newClusterOptions()))
	return directory
}

func loadDocument(t *testing.T, directory, content string) (*Config, error) {
	t.Helper()
	require.NoError(t, os.WriteFile(GetConfigPath(directory, 1), []byte(content), 0o644))
	return Load(GetConfigPath(directory, 1))
}

func TestNodeDirectoryIsSelfContained(t *testing.T) {
	options := newClusterOptions()
	slices.Reverse(options.Members)
	options.ChunkSizeBytes = 4096
	directory := t.TempDir()
	require.NoError(t, WriteCluster(directory, options))
	genesis, err := LoadGenesis(directory)
	require.NoError(t, err)
	require.EqualValues(t, 4096, genesis.ChunkSizeBytes)
	require.EqualValues(t, ledger.DefaultSnapshotInterval, genesis.SnapshotInterval)

	movedDirectory := filepath.Join(t.TempDir(), "moved")
	require.NoError(t, os.Rename(GetNodeDirectory(directory, 2), movedDirectory))
	require.NoError(t, os.RemoveAll(directory))
	t.Chdir(movedDirectory)
	actual, err := Load(configFileName)
	require.NoError(t, err)
	require.EqualValues(t, 2, actual.Signer.GetNodeID())
	require.Equal(t, &Config{
		Directory: movedDirectory, NodeID: 2, Members: newClusterOptions().Members, Insecure: true,
		MemoryBudgetBytes: 2 << 30, WALRetentionBytes: 2 << 30, ScrubBytesPerSecond: 8 << 20,
		Genesis: genesis, Signer: actual.Signer,
	}, actual)

	info, err := os.Stat(keyFileName)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode())
}

func TestCommentedSettingsAreTheDefaults(t *testing.T) {
	content := string(formatConfig(1, newClusterOptions()))
	expected, err := document{content: []byte(content)}.parseConfig()
	require.NoError(t, err)
	for _, key := range []string{"memory_budget", "wal_retention", "scrub_per_second"} {
		require.Contains(t, content, "# "+key)
		content = strings.Replace(content, "# "+key, key, 1)
	}
	actual, err := document{content: []byte(content)}.parseConfig()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestLoadAcceptsSizesByteOrderMarkAndCRLF(t *testing.T) {
	content := strings.Replace(validDocument, "# settings", "memory_budget = \"1.5 GiB\"\nwal_retention = 1_000_000\nscrub_per_second = '2mb'", 1)
	config, err := loadDocument(t, writeTestCluster(t), "\ufeff"+strings.ReplaceAll(content, "\n", "\r\n"))
	require.NoError(t, err)
	require.Equal(t, []int64{3 << 29, 1e6, 2e6}, []int64{config.MemoryBudgetBytes, config.WALRetentionBytes, config.ScrubBytesPerSecond})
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
		{validDocument, "\xff\xfef\x00", " is encoded as UTF-16"},
		{validDocument, strings.Repeat("#", maxFileBytes+1), " exceeds the limit"},
	} {
		_, err := loadDocument(t, directory, strings.Replace(validDocument, testCase.original, testCase.replacement, 1))
		require.ErrorContains(t, err, GetConfigPath(directory, 1)+testCase.expected)
	}
}

func TestLoadRefusesFilesOfAnotherCluster(t *testing.T) {
	for _, name := range []string{keyFileName, trustFileName} {
		directory := writeTestCluster(t)
		path := filepath.Join(GetNodeDirectory(directory, 1), name)
		require.NoError(t, os.Remove(path))
		_, err := Load(GetConfigPath(directory, 1))
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.ErrorContains(t, err, path)

		require.NoError(t, os.Rename(filepath.Join(GetNodeDirectory(writeTestCluster(t), 1), name), path))
		_, err = Load(GetConfigPath(directory, 1))
		require.ErrorContains(t, err, "belongs to no member")
	}
}

func TestWriteClusterNeverOverwrites(t *testing.T) {
	directory := t.TempDir()
	results := make([]error, 8)
	var writers sync.WaitGroup
	for index := range results {
		writers.Go(func() {
			options := newClusterOptions()
			options.Name = fmt.Sprint("writer-", index)
			results[index] = WriteCluster(directory, options)
		})
	}
	writers.Wait()
	require.ErrorIs(t, WriteCluster(directory, newClusterOptions()), fs.ErrExist)

	config, err := Load(GetConfigPath(directory, 2))
	require.NoError(t, err)
	for index, err := range results {
		if config.Genesis.Name == fmt.Sprint("writer-", index) {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, fs.ErrExist)
		}
	}
	require.NoError(t, os.Remove(GetTrustPath(directory)))
	require.ErrorContains(t, WriteCluster(directory, newClusterOptions()), "node-1")
}

func TestWriteClusterValidatesBeforeWriting(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	for expected, modify := range map[string]func(*ClusterOptions){
		"without a port":    func(options *ClusterOptions) { options.Certificates.ExtraHosts = []string{"db:443"} },
		"name is":           func(options *ClusterOptions) { options.Name = "two\nlines" },
		"member count is 0": func(options *ClusterOptions) { options.Members = nil },
		"appears twice":     func(options *ClusterOptions) { options.Members[1].ID = 1 },
		"IDs start at 1":    func(options *ClusterOptions) { options.Members[1].ID = 0 },
		"chunk size is 1 ":  func(options *ClusterOptions) { options.ChunkSizeBytes = 1 },
		"which is also":     func(options *ClusterOptions) { options.Members[0].PeerAddress = "DB2.example:07402" },
	} {
		options := newClusterOptions()
		modify(&options)
		require.ErrorContains(t, WriteCluster(directory, options), expected)
		require.NoDirExists(t, directory)
	}
}

func TestNormalizeAddress(t *testing.T) {
	for address, expected := range map[string]string{
		"Db1:80":               "db1:80",
		"3com.example.:1":      "3com.example.:1",
		"[0::1]:65535":         "[::1]:65535",
		"[::ffff:10.0.0.1]:80": "10.0.0.1:80",
	} {
		actual, err := normalizeAddress(address)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for _, address := range []string{
		"", "host", ":80", "0.0.0.0:80", "[::]:80", "::1:80", "host:0", "host:65536", "host:http",
		"http://host:80", "a b:80", "user@host:80", "10.0.0.256:80", "host\n:80", "\u212a:80",
	} {
		_, err := normalizeAddress(address)
		require.Error(t, err, "%q", address)
	}
}

func FuzzParseConfig(f *testing.F) {
	f.Add(validDocument)
	f.Add("format_version=1\nnode_id=1\ninsecure=true\nmemory_budget='1 GB'\nmembers.1={peer_address='a:1',client_address='a:2'}")
	f.Fuzz(func(t *testing.T, content string) {
		config, err := document{path: configFileName, content: []byte(content)}.parseConfig()
		if err != nil {
			require.True(t, strings.HasPrefix(err.Error(), configFileName+":"), err)
			require.NotContains(t, err.Error(), "\x1b")
			return
		}
		rewritten, err := document{content: formatConfig(config.NodeID, ClusterOptions{Members: config.Members, Insecure: true})}.parseConfig()
		require.NoError(t, err)
		require.Equal(t, config.Members, rewritten.Members)
	})
}

func FuzzParseMember(f *testing.F) {
	f.Add("1, db1.example:7500, [fd00::1]:7400")
	f.Fuzz(func(t *testing.T, text string) {
		member, err := ParseMember(text)
		if err != nil || validateMembers([]Member{member}) != nil {
			return
		}
		config, err := document{content: formatConfig(member.ID, ClusterOptions{Members: []Member{member}, Insecure: true})}.parseConfig()
		require.NoError(t, err)
		require.Equal(t, []Member{member}, config.Members)
	})
}
