package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALeaderWithSaturatedLinksIsReplaced(t *testing.T) {
	t.Parallel()
	const writeInterval = 100 * time.Millisecond
	for name, test := range map[string]struct {
		// The first node leads.
		firstSlowIndex, slowNodeCount, bytesPerSecond int
		duration                                      time.Duration
		expectedElectionCount                         int
	}{
		"leader":                  {0, 1, 20_000, 20 * time.Second, 1},
		"follower":                {1, 1, 20_000, 20 * time.Second, 0},
		"all nodes":               {0, 5, 20_000, 90 * time.Second, 1},
		"overload of a fast link": {0, 5, 100_000, 30 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startLedCluster(t, Config{WALSegmentBytes: 4 << 20, ChunkSizeBytes: 4 << 20})
			c.RunFor(time.Second)
			leader, electionCount := c.Nodes[0], 0
			c.LimitLinkRate(test.bytesPerSecond, c.Nodes[test.firstSlowIndex:][:test.slowNodeCount]...)
			// The load is 1.2 times the rate of a slow link.
			value := strings.Repeat("v", test.bytesPerSecond*12/100)
			for index := range int(test.duration / writeInterval) {
				if current := c.GetLeader(); current != nil && current != leader {
					leader, electionCount = current, electionCount+1
				}
				leader.SubmitWithOptions(SubmitOptions{Timeout: 3 * time.Second}, NewRequest(fmt.Sprint("terminal-", index), 1, Put("document", value)))
				c.RunFor(writeInterval)
			}
			require.Equal(t, test.expectedElectionCount, electionCount, "the number of elections")
			c.LimitLinkRate(0)
			c.RunFor(test.duration) // The queued messages arrive.
			commitWrites(c.WaitUntilReady(c.Nodes...), 1)
			c.CheckInvariants()
		})
	}
}
