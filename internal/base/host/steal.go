package host

import (
	"sync/atomic"

	"github.com/prometheus/procfs"
)

// minStealSampleCPUShare keeps an idle process from reading /proc/stat.
const minStealSampleCPUShare = 0.05

var grantedCPUPercent atomic.Int32

// GetGrantedCPUPercent returns how much of the CPU time that this machine
// recently requested its hypervisor granted: 100 without steal time, and 0 if unknown.
func GetGrantedCPUPercent() int {
	return int(grantedCPUPercent.Load())
}

// stealMeter averages over its samples, each with half the weight of the next.
type stealMeter struct {
	last                         *procfs.CPUStat
	grantedSeconds, stealSeconds float64
}

// addSample returns the value of GetGrantedCPUPercent.
func (m *stealMeter) addSample(total procfs.CPUStat) int {
	last := m.last
	if m.last = &total; last == nil {
		return 0
	}
	m.grantedSeconds = m.grantedSeconds/2 + max(getBusySeconds(total)-getBusySeconds(*last), 0)
	m.stealSeconds = m.stealSeconds/2 + max(total.Steal-last.Steal, 0)
	if m.grantedSeconds == 0 {
		return 0
	}
	return max(int(100*m.grantedSeconds/(m.grantedSeconds+m.stealSeconds)+0.5), 1)
}

func getBusySeconds(total procfs.CPUStat) float64 {
	return total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ
}

// publishSample is called once per watchInterval, with the process's CPU share in it.
func (m *stealMeter) publishSample(cpuShare float64) {
	if cpuShare >= minStealSampleCPUShare {
		if stat, err := readProcStat(); err == nil {
			grantedCPUPercent.Store(int32(m.addSample(stat.CPUTotal)))
			return
		}
	}
	*m = stealMeter{}
	grantedCPUPercent.Store(0)
}

func readProcStat() (procfs.Stat, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.Stat{}, err
	}
	return fs.Stat()
}
