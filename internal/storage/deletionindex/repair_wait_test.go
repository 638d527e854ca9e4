package deletionindex

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestartsDoNotPreventTheRepairOfARun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, random, location := newModelCluster(), rand.New(rand.NewPCG(434, 0)), openLocation(t, t.TempDir())
		builder := newTestIndex(modelReplica{modelCluster: c}, location)
		stopBuilder := startMaintainer(t, builder)
		c.waitForHorizon(t, c.commitDeletes(random, testTombstoneLimit))
		missing := waitUntilIdle(t, builder)[0].versionRange
		stopBuilder()
		waitPath := filepath.Join(t.TempDir(), "wait.json")
		// Each process lives for a quarter of the wait, and a little more.
		countProcessesUntilRepair := func() (processCount int) {
			require.NoError(t, location.removeRun(t.Context(), missing))
			for isComplete := map[versionRange]bool{}; !isComplete[missing]; processCount++ {
				require.Less(t, processCount, 10, "each restart begins the wait again")
				x := newTestIndex(modelReplica{modelCluster: c, rank: 1}, location)
				x.options.IsShared, x.options.WaitPath = true, waitPath
				stop := startMaintainer(t, x)
				time.Sleep((takeoverPolls/4 + 5) * x.options.PollInterval)
				stop()
				var err error
				isComplete, err = location.listRuns(t.Context())
				require.NoError(t, err)
			}
			return processCount
		}
		require.Equal(t, 4, countProcessesUntilRepair())
		require.NoFileExists(t, waitPath)
		require.NoError(t, os.WriteFile(waitPath, []byte("{"), 0o600))
		require.Equal(t, 4, countProcessesUntilRepair(), "the wait after a damaged file")
	})
}
