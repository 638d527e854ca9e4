package timing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackoffDoublesAndResets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var retries Backoff
		for _, expectedMilliseconds := range []int64{0, 50, 100, 150, 150} {
			require.Equal(t, expectedMilliseconds, retries.GetNextDelay(150*time.Millisecond).Milliseconds())
		}
		time.Sleep(2 * backoffResetInterval)
		require.Zero(t, retries.GetNextDelay(time.Second))
	})
}
