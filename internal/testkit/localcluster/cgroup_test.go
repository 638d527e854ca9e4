package localcluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPageCacheLimitFollowsTheOtherMemory(t *testing.T) {
	for memberships, test := range map[string]struct{ directory, usageName, statistics, limitName string }{
		"4:memory:/a:b\n0::/\n": {"/sys/fs/cgroup/memory/a:b", "memory.usage_in_bytes", "cache 700\nrss 200\ntotal_cache 1\n", "memory.limit_in_bytes"},
		"0::/a.scope\n":         {"/sys/fs/cgroup/a.scope", "memory.current", "anon 200\nactive_file 1\nfile 700\n", "memory.high"},
	} {
		directory, files, err := findMemoryCgroup(memberships)
		require.NoError(t, err)
		require.Equal(t, test.directory, directory)

		group := MemoryGroup{directory: t.TempDir(), files: files}
		require.NoError(t, writeControlFile(group.directory, "memory.stat", test.statistics))
		for usage, expectedLimit := range map[string]string{"1000\n": "807", "5000\n": "4807"} {
			require.NoError(t, writeControlFile(group.directory, test.usageName, usage))
			cacheBytes, err := group.LimitPageCache(500, 7)
			require.NoError(t, err)
			require.EqualValues(t, 700, cacheBytes)
			limit, err := os.ReadFile(filepath.Join(group.directory, test.limitName))
			require.NoError(t, err)
			require.Equal(t, expectedLimit, string(limit))
		}
	}
	_, _, err := findMemoryCgroup("1:cpu:/\n")
	require.ErrorContains(t, err, "no memory controller")
}
