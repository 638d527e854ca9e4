package host

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMemoryHolderKeepsOneDescriptorAndEndsWithItsParent(t *testing.T) {
	parent, _ := startHolderProcess(t, startMemoryHolder)
	hasStatus := func(directory, text string) bool {
		status, _ := os.ReadFile(filepath.Join(directory, "stat"))
		return strings.Contains(string(status), text)
	}
	var holderDirectory string
	require.Eventually(t, func() bool {
		directories, _ := filepath.Glob("/proc/[0-9]*")
		for _, holderDirectory = range directories {
			if hasStatus(holderDirectory, fmt.Sprintf("(ledgerkv-memory) S %d ", parent.Pid)) {
				return true
			}
		}
		return false
	}, 30*time.Second, 10*time.Millisecond)
	descriptors, err := os.ReadDir(filepath.Join(holderDirectory, "fd"))
	require.NoError(t, err)
	require.Len(t, descriptors, 1)

	require.NoError(t, parent.Kill())
	require.Eventually(t, func() bool {
		return hasStatus(holderDirectory, "(ledgerkv-memory) Z") || !hasStatus(holderDirectory, "(ledgerkv-memory)")
	}, 30*time.Second, 10*time.Millisecond)
}
