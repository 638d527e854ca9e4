package localcluster

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/shirou/gopsutil/v4/process"
	"golang.org/x/sys/unix"
)

// Usage is the resource use of a node over all of its processes.
type Usage struct {
	CPUTime time.Duration
	// PeakResidentBytes is the highest resident set size that a GetUsage call
	// or a stop signal observed. The kernel's own figure (ru_maxrss) is not
	// used, because on Linux it includes the parent's memory at fork.
	PeakResidentBytes uint64
}

func (u Usage) addLaterUsage(later Usage) Usage {
	return Usage{
		CPUTime:           u.CPUTime + later.CPUTime,
		PeakResidentBytes: max(u.PeakResidentBytes, later.PeakResidentBytes),
	}
}

// GetUsage returns the node's resource use since the cluster started.
func (n *Node) GetUsage() Usage {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return n.exitedUsage
	}
	n.process.sampleUsage()
	return n.exitedUsage.addLaterUsage(n.process.usage)
}

// sampleUsage keeps the previous figures if the process has just exited.
func (p *serverProcess) sampleUsage() {
	handle := process.Process{Pid: int32(p.command.Process.Pid)}
	if times, err := handle.Times(); err == nil {
		p.usage.CPUTime = time.Duration((times.User + times.System) * float64(time.Second))
	}
	if memory, err := handle.MemoryInfo(); err == nil {
		p.usage.PeakResidentBytes = max(p.usage.PeakResidentBytes, memory.RSS)
	}
}

// GetDeviceWriteBytes returns the bytes that all processes of the host have
// written to the block device that holds the cluster, or 0 if that is unknown.
// Linux's per-process counter is not used: it charges a whole page cache folio
// for each small write, several times what reaches the device.
func (c *Cluster) GetDeviceWriteBytes() uint64 {
	const writtenSectorsField, sectorBytes = 6, 512
	var stat unix.Stat_t
	if err := unix.Stat(c.TrustPath, &stat); err != nil {
		return 0
	}
	device := uint64(stat.Dev) //nolint:unconvert // Dev is an int32 on macOS.
	content, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device)))
	fields := strings.Fields(string(content))
	if len(fields) <= writtenSectorsField {
		return 0
	}
	sectorCount, _ := strconv.ParseUint(fields[writtenSectorsField], 10, 64)
	return sectorCount * sectorBytes
}
