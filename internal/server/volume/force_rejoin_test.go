package volume

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/datadir"
)

func TestForceRejoinFileWithoutAWaitingCommandIsDiscarded(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, datadir.ForceRejoinFileName)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.False(t, TakeForceRejoinRequest(directory))
	require.NoFileExists(t, path)
}

func TestForceRejoinRequestIsTakenOnce(t *testing.T) {
	directory, result := t.TempDir(), make(chan error, 1)
	go func() { result <- ForceRejoin(t.Context(), directory) }()
	require.Eventually(t, func() bool { return TakeForceRejoinRequest(directory) }, time.Minute, time.Millisecond)
	require.False(t, TakeForceRejoinRequest(directory))
	require.NoError(t, <-result)
}

func TestForceRejoinRequestIsWithdrawnWithoutANode(t *testing.T) {
	directory := t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorContains(t, ForceRejoin(ctx, directory), "no running node took the request")
	require.NoFileExists(t, filepath.Join(directory, datadir.ForceRejoinFileName))
}
