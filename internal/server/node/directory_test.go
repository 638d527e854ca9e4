package node

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJoinedMarkerOutlivesTheDataDirectory(t *testing.T) {
	options := newTestOptions(t)
	for _, expected := range []bool{false, true} {
		options.DataDirectory = t.TempDir()
		directory, err := openDataDirectory(options)
		require.NoError(t, err)
		require.Equal(t, expected, directory.hasJoined)
		require.NoError(t, errors.Join(directory.markJoined(), directory.close()))
	}
}

func TestDataDirectoryAndIdentityHaveOneOwner(t *testing.T) {
	options := newTestOptions(t)
	directory, err := openDataDirectory(options)
	require.NoError(t, err)
	_, err = openDataDirectory(options)
	require.ErrorContains(t, err, "lock data directory")

	clone := options
	clone.DataDirectory = t.TempDir()
	_, err = openDataDirectory(clone)
	require.ErrorContains(t, err, "lock the identity of node 2")
	require.NoError(t, directory.close())

	directory, err = openDataDirectory(clone)
	require.NoError(t, err, "the failed attempt must have released its locks")
	require.NoError(t, directory.close())

	options.Config.NodeID = 3
	_, err = openDataDirectory(options)
	require.ErrorContains(t, err, "node 2")
}
