package volume

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/testconfig"
)

func TestJoinedMarkerOutlivesTheDataDirectory(t *testing.T) {
	options := DirectoryOptions{Config: testconfig.New(t), DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir()}
	for _, expected := range []bool{false, true} {
		options.DataDirectory = t.TempDir()
		directory, err := OpenDirectory(options)
		require.NoError(t, err)
		require.Equal(t, expected, directory.HasJoined)
		require.NoError(t, errors.Join(directory.MarkJoined(), directory.Close()))
	}
}

func TestDataDirectoryAndIdentityHaveOneOwner(t *testing.T) {
	options := DirectoryOptions{Config: testconfig.New(t), DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir()}
	directory, err := OpenDirectory(options)
	require.NoError(t, err)
	_, err = OpenDirectory(options)
	require.ErrorContains(t, err, "lock data directory")

	clone := options
	clone.DataDirectory = t.TempDir()
	_, err = OpenDirectory(clone)
	require.ErrorContains(t, err, "lock the identity of node 2")
	require.NoError(t, directory.Close())

	directory, err = OpenDirectory(clone)
	require.NoError(t, err, "the failed attempt must have released its locks")
	require.NoError(t, directory.Close())

	options.Config.NodeID = 3
	_, err = OpenDirectory(options)
	require.ErrorContains(t, err, "node 2")
}
