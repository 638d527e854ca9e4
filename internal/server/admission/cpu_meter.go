package admission

import (
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/host"
)

// cpuMeter separates the processor time of a turn from its waits for the disk. Go has no clock per goroutine,
// and a coroutine cannot stay locked to its thread, so a turn that changed threads is estimated from the others.
type cpuMeter struct {
	readThreadTime func() host.ThreadTime

	mutex sync.Mutex
	// blockedShare is the mean part of the measured turns in which they did not run.
	blockedShare float64
}

func (m *cpuMeter) measureTurn(start host.ThreadTime, turn time.Duration) time.Duration {
	const sampleWeight = 1.0 / 16
	end := m.readThreadTime()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if end.ThreadID == 0 || end.ThreadID != start.ThreadID || turn == 0 {
		return time.Duration((1 - m.blockedShare) * float64(turn))
	}
	cpuTime := min(end.CPUTime-start.CPUTime, turn)
	m.blockedShare += sampleWeight * (1 - float64(cpuTime)/float64(turn) - m.blockedShare)
	return cpuTime
}
