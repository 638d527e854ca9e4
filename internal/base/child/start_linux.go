package child

import (
	"os/exec"
	"runtime"
	"syscall"
)

// Start starts a process that dies with this one, and calls onExit from
// another goroutine after it has exited. Its own process group keeps a
// terminal's SIGINT from reaching it. threadSetups run on the thread
// that starts the process, which inherits their effects.
func Start(command *exec.Cmd, onExit func(), threadSetups ...func() error) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	go func() {
		// Pdeathsig fires when the parent thread exits, so the thread must outlive the child.
		runtime.LockOSThread()
		if len(threadSetups) == 0 {
			// A thread that was changed ends with this goroutine instead.
			defer runtime.UnlockOSThread()
		}
		for _, setUpThread := range threadSetups {
			if err := setUpThread(); err != nil {
				started <- err
				return
			}
		}
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait() // onExit reads ProcessState.
			onExit()
		}
	}()
	return <-started
}
