package localcluster

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	throttleRunTime  = 3 * time.Millisecond
	throttleStopTime = 7 * time.Millisecond
)

// throttleProcess confines the current process to one core, and stops it for most of the time. Unlike a cgroup, that needs no privilege.
func (n *Node) throttleProcess() (repair func() error, err error) {
	n.mutex.Lock()
	process := n.process
	n.mutex.Unlock()
	var allowed, single unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); process == nil || err != nil {
		return repairNothing, err
	}
	// Each node gets another core, if there are enough.
	for core, skipCount := 0, int(n.ID)%allowed.Count(); single.Count() == 0; core++ {
		if allowed.IsSet(core) {
			if skipCount--; skipCount < 0 {
				single.Set(core)
			}
		}
	}
	useProcess := func(use func() error) error {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if n.process != process {
			return nil
		}
		return use()
	}
	sendSignal := func(signal syscall.Signal) func() {
		return func() {
			// An error means that the process has exited.
			_ = useProcess(func() error {
				if process.paused {
					return nil
				}
				return process.command.Process.Signal(signal)
			})
		}
	}
	err = useProcess(func() error { return setAffinity(process.command.Process.Pid, &single) })
	stop := alternatePhases(sendSignal(syscall.SIGSTOP), throttleStopTime, sendSignal(syscall.SIGCONT), throttleRunTime)
	return func() error {
		stop()
		return useProcess(func() error { return setAffinity(process.command.Process.Pid, &allowed) })
	}, err
}

func setAffinity(processID int, cores *unix.CPUSet) error {
	return changeThreads(processID, func(threadID int) error { return unix.SchedSetaffinity(threadID, cores) })
}
