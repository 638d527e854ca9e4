package localcluster

import (
	"time"

	"github.com/shirou/gopsutil/v4/process"
)

// Usage is the resource use of a node over all of its processes.
type Usage struct {
	CPUTime time.Duration
	// PeakResidentBytes is the highest resident set size that a GetUsage call
	// or a stop signal observed. The kernel's own figure (ru_maxrss) is not
	// used, because on Linux it includes the parent's memory at fork.
	PeakResidentBytes uint64

	// ReadBytes and WriteBytes are the kernel's counts of what the processes fetched from a disk, and dirtied.
	ReadBytes, WriteBytes uint64
}

func (u Usage) addLaterUsage(later Usage) Usage {
	return Usage{
		CPUTime:           u.CPUTime + later.CPUTime,
		PeakResidentBytes: max(u.PeakResidentBytes, later.PeakResidentBytes),
		ReadBytes:         u.ReadBytes + later.ReadBytes,
		WriteBytes:        u.WriteBytes + later.WriteBytes,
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
	if counters, err := handle.IOCounters(); err == nil {
		p.usage.ReadBytes, p.usage.WriteBytes = counters.DiskReadBytes, counters.DiskWriteBytes
	}
	if memory, err := handle.MemoryInfo(); err == nil {
		p.usage.PeakResidentBytes = max(p.usage.PeakResidentBytes, memory.RSS)
	}
}
