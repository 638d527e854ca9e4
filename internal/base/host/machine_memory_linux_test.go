package host

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

const testMemoryInfo = "MemTotal:       32000000 kB\nMemFree:  5 kB\nMemAvailable:   20000000 kB\nHugePages_Total: 0\n"

func buildMemoryFiles(memoryInfo, groups string) fstest.MapFS {
	root := fstest.MapFS{}
	for name, content := range map[string]string{
		"proc/meminfo": memoryInfo, "proc/self/cgroup": groups,
		"sys/fs/cgroup/a/memory.max": "8000\n", "sys/fs/cgroup/a/b/memory.max": "max\n", "sys/fs/cgroup/c/memory.high": "7000\n",
		"sys/fs/cgroup/memory/memory.limit_in_bytes": "6000\n",
	} {
		root[name] = &fstest.MapFile{Data: []byte(content)}
	}
	return root
}

func TestMachineMemoryIsTheLowestLimit(t *testing.T) {
	for groups, expectedBytes := range map[string]int64{
		"": 32000000 << 10, "0::/\n": 32000000 << 10, "0::/a/b\n": 8000, "0::/c\n": 7000, "3:cpu:/a\n2:hugetlb,memory:/docker/id\n0::/\n": 6000,
	} {
		require.Equal(t, machineMemory{expectedBytes, 20000000 << 10}, readMemoryFiles(buildMemoryFiles(testMemoryInfo, groups)), "groups=%q", groups)
	}
	require.Zero(t, readMemoryFiles(fstest.MapFS{}))
	require.Positive(t, readMachineMemory().availableBytes)
}

func FuzzMemoryFiles(f *testing.F) {
	f.Add(testMemoryInfo, "0::/a/../../b\n1:memory:c")
	f.Fuzz(func(t *testing.T, memoryInfo, groups string) {
		require.LessOrEqual(t, readMemoryFiles(buildMemoryFiles(memoryInfo, groups)).totalBytes, readMemoryFiles(buildMemoryFiles(memoryInfo, "")).totalBytes)
	})
}
