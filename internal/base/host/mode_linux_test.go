package host

import (
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestModeSelectsProcessorsAndHugePages(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for coreCount, expectedBusyCount := range map[int]int{1: 1, 2: 6, 8: 8} {
		g := &governor{busyProcessorCount: coreCount}
		for _, isBusy := range []bool{true, false} {
			g.classifier.isBusy = isBusy
			g.applyMode()
			require.Equal(t, map[bool]int{true: expectedBusyCount, false: 1}[isBusy], runtime.GOMAXPROCS(0))
			disabled, err := unix.PrctlRetInt(unix.PR_GET_THP_DISABLE, 0, 0, 0, 0)
			require.NoError(t, err)
			require.Equal(t, isBusy, disabled == 0)
		}
	}
}

func TestHeapIsAdvisedToUseHugePages(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	prefaulter.mutex.Lock()
	defer prefaulter.mutex.Unlock()
	adviseHugePages(4 * reservationBytes)
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	require.Positive(t, strings.Count(string(mappings), " hg "), "no mapping has the flag hg")
}
