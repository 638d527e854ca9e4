package config_test

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

// saveTestKnownMembership returns node 1 of a new cluster of one, after it has recorded the addition of node 2.
func saveTestKnownMembership(t testing.TB) (*config.Config, rejoin.KnownMembership) {
	directory := t.TempDir()
	members := []config.Member{{ID: 1, PeerAddress: "db1:1", ClientAddress: "db1:2"}}
	require.NoError(t, provision.WriteCluster(directory, provision.ClusterOptions{Name: "test", Members: members, Insecure: true}))
	nodeConfig, err := config.Load(config.GetConfigPath(directory, 1))
	require.NoError(t, err)
	added, _, err := nodeConfig.Genesis.GenerateMember(2, rand.Reader)
	require.NoError(t, err)
	previous := nodeConfig.Genesis.GetMembership()
	nodes := append(slices.Clone(previous.Nodes), ledger.Node{Member: added, IsLearner: true, PeerAddress: "db2:1", ClientAddress: "db2:2"})
	nodes[0].PeerAddress = "former:1"
	knownMembership := rejoin.KnownMembership{Current: &ledger.Membership{Version: 9, PreviousVersion: 1, HighestID: 2, Nodes: nodes}, Previous: previous}
	require.NoError(t, nodeConfig.SaveKnownMembership(knownMembership))
	return nodeConfig, knownMembership
}

func TestKnownMembershipFileIsLoadedAndConfiguredAddressesTakePrecedence(t *testing.T) {
	nodeConfig, expected := saveTestKnownMembership(t)
	loaded, err := config.Load(filepath.Join(nodeConfig.Directory, "config.toml"))
	require.NoError(t, err)
	require.Equal(t, expected, loaded.KnownMembership)
	nodes := loaded.ListNodes(loaded.KnownMembership)
	require.Equal(t, []string{"db1:1", "db2:1"}, []string{nodes[0].PeerAddress, nodes[1].PeerAddress})
}

func TestKnownMembershipFileOfAnotherLedgerIsRefused(t *testing.T) {
	nodeConfig, _ := saveTestKnownMembership(t)
	_, foreign := saveTestKnownMembership(t)
	require.NoError(t, nodeConfig.SaveKnownMembership(foreign))
	_, err := config.Load(filepath.Join(nodeConfig.Directory, "config.toml"))
	require.ErrorContains(t, err, "members.json: public key of member 1 has name")
}

func FuzzParseKnownMembership(f *testing.F) {
	nodeConfig, _ := saveTestKnownMembership(f)
	content, err := os.ReadFile(filepath.Join(nodeConfig.Directory, "members.json"))
	require.NoError(f, err)
	f.Add(content)
	f.Add([]byte(`{"format_version": 1, "current": {}}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		if knownMembership, err := config.ParseKnownMembership(content, nodeConfig.Genesis); err == nil {
			decoded, err := rejoin.DecodeAnnouncement(rejoin.Announcement{KnownMembership: knownMembership}.Encode()[1:])
			require.NoError(t, err)
			require.Equal(t, knownMembership.GetVoterSets(), decoded.KnownMembership.GetVoterSets())
		}
	})
}

func TestNoInvertedBitChangesTheKnownMembership(t *testing.T) {
	nodeConfig, expected := saveTestKnownMembership(t)
	path := filepath.Join(nodeConfig.Directory, "members.json")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := range content {
		content[offset] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
		if loaded, err := config.Load(filepath.Join(nodeConfig.Directory, "config.toml")); err == nil {
			require.Equal(t, expected, loaded.KnownMembership, "%s", content)
		}
		content[offset] ^= 1
	}

	// The file of an earlier release has no checksum.
	_, err = config.ParseKnownMembership(bytes.Replace(content, []byte(`"previous":`), []byte(`"previout":`), 1), nodeConfig.Genesis)
	require.ErrorContains(t, err, "previout")
}

func TestFailedReadOfKnownMembershipGivesNoAdviceToDelete(t *testing.T) {
	nodeConfig, _ := saveTestKnownMembership(t)
	path := filepath.Join(nodeConfig.Directory, "members.json")
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Symlink("members.json", path))
	_, err := config.Load(filepath.Join(nodeConfig.Directory, "config.toml"))
	require.ErrorIs(t, err, syscall.ELOOP)
	require.NotContains(t, err.Error(), "delete the file")
}
