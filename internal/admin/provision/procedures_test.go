package provision

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

func TestLockExcludesOtherCommandsAndDeletesStagedKeys(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{"node-1/.certificate-123/node.key": {}, ".node-456/node-4/signing.key": {}, "node-1/node.key": {}}))
	unlock, err := LockClusterDirectory(t.Context(), directory)
	require.NoError(t, err)
	require.NoDirExists(t, filepath.Join(directory, "node-1/.certificate-123"))
	require.NoDirExists(t, filepath.Join(directory, ".node-456"))
	require.FileExists(t, filepath.Join(directory, "node-1/node.key"))

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err = LockClusterDirectory(ctx, directory)
	require.Error(t, err, "the directory is locked")
	unlock()
	unlock, err = LockClusterDirectory(t.Context(), directory)
	require.NoError(t, err)
	unlock()
}

func TestRecordMembersMarksRemovedNodes(t *testing.T) {
	directory, kept := writeSecuredCluster(t, CertificateOptions{}), newClusterOptions().Members[0]
	list := client.MemberList{HighestID: math.MaxInt64, Members: []ledger.Node{{Member: ledger.Member{ID: kept.ID}, ClientAddress: kept.ClientAddress}}}
	require.NoError(t, RecordMembers(t.Context(), directory, list))
	for _, member := range newClusterOptions().Members {
		require.Equal(t, member != kept, IsNodeRemoved(directory, member.ID))
	}
	options, err := client.LoadCredentials(GetAdminDirectory(directory))
	require.NoError(t, err)
	require.Equal(t, []string{"https://" + kept.ClientAddress}, options.Endpoints)
	files, err := planMemberFiles(directory, list)
	require.NoError(t, err)
	require.Empty(t, files, "a repeated command writes nothing")
}

func TestRepeatedAdditionRefusesAnIncompleteDirectory(t *testing.T) {
	directory, member := writeSecuredCluster(t, CertificateOptions{}), config.Member{ID: 3, PeerAddress: "db3:1", ClientAddress: "db3:2"}
	for _, isFirst := range []bool{true, false} {
		_, isNew, err := WriteNode(directory, member, newClusterOptions().Members, 0, CertificateOptions{})
		require.NoError(t, err)
		require.Equal(t, isFirst, isNew)
	}
	require.NoError(t, os.Remove(filepath.Join(config.GetNodeDirectory(directory, 3), pki.NodeCertificateFileName)))
	_, _, err := WriteNode(directory, member, newClusterOptions().Members, 0, CertificateOptions{})
	require.ErrorContains(t, err, "may be deleted")
}

func TestNewNodeListsEveryMemberThatKeepsItsAddress(t *testing.T) {
	newMember := func(id ledger.NodeID, host string) config.Member {
		return config.Member{ID: id, PeerAddress: host + ":1", ClientAddress: host + ":2"}
	}
	// Node 4 replaces node 3 on its host.
	members := []config.Member{newMember(1, "db1"), newMember(2, "db2"), newMember(3, "db3"), newMember(4, "DB3")}
	require.Equal(t, []ledger.NodeID{1, 2, 4, 5}, config.GetMemberIDs(listConfiguredMembers(newMember(5, "db5"), members, 1)))
	require.Equal(t, []ledger.NodeID{2, 4, 5}, config.GetMemberIDs(listConfiguredMembers(newMember(5, "db1"), members, 1)))
}
