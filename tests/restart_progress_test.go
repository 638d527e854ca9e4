//go:build process

package tests

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestScrubOfALargeStoreEndsAlthoughNoProcessOutlastsIt(t *testing.T) {
	t.Parallel()
	const valueCount, valueBytes, maxProcessBytes = 50, 256 << 10, 5 << 20
	ctx := newContext(t)
	local := startCluster(ctx, t, localcluster.Options{NodeCount: 1, ChunkSizeBytes: 64 << 20, SnapshotInterval: storageSnapshotInterval})
	c := &storageCluster{Cluster: local, ctx: ctx, t: t, target: local.Nodes[0], writer: newClient(t, local.GetEndpoints()...)}
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	for index := range valueCount {
		_, _ = random.Read(value)
		_, err := c.writer.Put(ctx, fmt.Sprint(index), value)
		require.NoError(t, err)
	}
	c.stopTarget()
	readCompletionTime := func() time.Time {
		var position struct {
			CompletedAt map[string]time.Time `json:"completed_at"`
		}
		content, err := os.ReadFile(filepath.Join(c.target.DataDirectory, datadir.ScrubFileName))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(content, &position))
		return position.CompletedAt["store"]
	}
	var hasEnded bool
	var polledAt time.Time
	for restartCount := 0; !hasEnded; restartCount++ {
		require.LessOrEqual(t, restartCount, valueCount*valueBytes/maxProcessBytes)
		require.NoError(t, c.target.Start())
		waitUntil(ctx, t, "the scrub has advanced", func() bool {
			polledAt = time.Now()
			hasEnded = c.getMetric(`scrub_passes_total{kind="store"}`) > 0
			return hasEnded || c.getMetric(`scrub_bytes_total{kind="store"}`) >= maxProcessBytes
		})
		require.Zero(t, c.getMetric(`damage_found_total{kind="store"}`))
		require.NoError(t, c.target.Terminate(ctx))
		// A pass can also end between the last poll and the exit.
		hasEnded = hasEnded || readCompletionTime().After(polledAt)
	}
}
