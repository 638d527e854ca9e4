package localcluster

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// minOffHeapAddress separates the Go heap, whose base the runtime chooses below it,
// from the mappings that the kernel places at the top of a 64-bit address space.
const minOffHeapAddress = 0x7000_0000_0000

// MeasureOffHeapBytes returns the node's resident anonymous memory outside the Go heap. It needs Linux.
func (n *Node) MeasureOffHeapBytes() (int64, error) {
	processID, err := n.GetProcessID()
	if err != nil {
		return 0, err
	}
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", processID))
	return sumOffHeapBytes(string(mappings)), err
}

// sumOffHeapBytes takes the content of /proc/PID/smaps.
func sumOffHeapBytes(mappings string) (totalBytes int64) {
	var startAddress uint64
	for line := range strings.Lines(mappings) {
		if text, found := strings.CutPrefix(line, "Anonymous:"); found && startAddress >= minOffHeapAddress {
			sizeKiB, _ := strconv.ParseInt(strings.Trim(text, " kB\n"), 10, 64)
			totalBytes += sizeKiB << 10
		} else if text, _, found := strings.Cut(line, "-"); found {
			startAddress, _ = strconv.ParseUint(text, 16, 64)
		}
	}
	return totalBytes
}
