package volume

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetainersCountEachReplacedTableOnce(t *testing.T) {
	directory := t.TempDir()
	createFile := func(sizeBytes int, names ...string) {
		for index, name := range names {
			path := filepath.Join(directory, name)
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			if index == 0 {
				require.NoError(t, os.WriteFile(path, make([]byte, sizeBytes), 0o600))
			} else {
				require.NoError(t, os.Link(filepath.Join(directory, names[0]), path))
			}
		}
	}
	createFile(1, "live/1", "scrub/1", "backup/1", "live/expired-base/1")
	createFile(10, "scrub/2")
	createFile(100, "scrub/3", "backup/3")
	createFile(1000, "live/expired-base/4")
	createFile(10000, "live/expired-delta")
	newRetainer := func(names ...string) (created Retainer) {
		for _, name := range names {
			created.Paths = append(created.Paths, filepath.Join(directory, name))
		}
		return created
	}
	retainers := []Retainer{{OpenBytes: 5}, newRetainer("scrub"), newRetainer("absent"), newRetainer("backup"), newRetainer("live/expired-base", "live/expired-delta")}
	require.Equal(t, []retainedSize{{5, 5}, {110, 10}, {}, {100, 100}, {11000, 11000}}, measureRetainers(retainers, filepath.Join(directory, "live")))
}

func TestFewestRetainersEndBeforeTheDiskIsFull(t *testing.T) {
	sizes := []retainedSize{{10, 10}, {50, 50}, {500, 500}}
	require.Zero(t, countExcessRetainers(sizes, 100, 100), "the disk is not low")
	require.Equal(t, 1, countExcessRetainers(sizes, 95, 100))
	require.Equal(t, 2, countExcessRetainers(sizes, 40, 100), "the last retainer continues, however large")
	require.Equal(t, 3, countExcessRetainers(sizes, 0, 100))
	require.Zero(t, countExcessRetainers(sizes[:2], 60, 100), "something else has filled the disk")
	require.Zero(t, countExcessRetainers(nil, 0, 100))
}

func TestRetentionChecksFollowTheWriteRate(t *testing.T) {
	const resumeBytes, initialFreeBytes = 100 << 20, 190 << 20
	// countChecks counts the checks of 3.5 s that precede a full disk. No release frees any space.
	countChecks := func(bytesPerSecond float64) (count int) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 3500*time.Millisecond)
			defer cancel()
			startTime := time.Now()
			getFreeBytes := func() uint64 {
				return uint64(max(0, initialFreeBytes-time.Since(startTime).Seconds()*bytesPerSecond))
			}
			scheduleRetentionChecks(ctx, func() (uint64, uint64, error) { return getFreeBytes(), resumeBytes, nil }, func() bool {
				if getFreeBytes() > 0 {
					count++
				}
				return true
			})
		})
		return count
	}
	require.GreaterOrEqual(t, countChecks(70<<20), 5, "the disk fills during releaseDelay")
	require.Contains(t, []int{1, 2}, countChecks(1<<20), "slow writes leave releaseDelay between two releases")
}
