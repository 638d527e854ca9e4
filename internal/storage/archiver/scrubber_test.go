package archiver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScrubIsNotOverdueWithoutAChunkOrASnapshot(t *testing.T) {
	c := newTestCluster(t, 8<<20, 1000)
	c.commitSigned(1)
	node := c.nodes[len(c.nodes)-1]
	node.scrubbedAt = time.Now().Add(-4 * scrubInterval)
	require.NoError(t, node.runUntilIdle(newScrubber(t.Context(), node.session).scrubNextObject))
	require.Less(t, node.GetStatus().ScrubAge, scrubInterval)
	require.False(t, node.getProgress().Scrub.HasCompleted, "the first chunk starts a pass at once")
}
