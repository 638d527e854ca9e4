//go:build process

package tests

import (
	"fmt"
	"math"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestExitConnectionReportsOnlyAKilledPeer(t *testing.T) {
	t.Parallel()
	if err := unix.CloseRange(math.MaxUint32, math.MaxUint32, 0); err != nil {
		t.Skipf("close_range is unavailable: %v", err)
	}
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, UseTLS: true})
	observer, killed, survivor := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	hasReported := func(peer *localcluster.Node) bool {
		log, err := os.ReadFile(observer.LogPath)
		require.NoError(t, err)
		return regexp.MustCompile(fmt.Sprintf(`closed its exit connection.* peer_id=%d\b`, peer.ID)).Match(log)
	}
	// The control stream can close first, or the exit connection may not be open yet.
	waitUntil(ctx, t, "an exit connection reports the kill", func() bool {
		time.Sleep(200 * time.Millisecond)
		require.NoError(t, killed.Kill())
		require.NoError(t, killed.Start())
		return hasReported(killed)
	})
	require.False(t, hasReported(survivor))
}
