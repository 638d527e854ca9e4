//go:build !linux

package child

import (
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"syscall"
)

// Start starts a process that dies with this one, and calls onExit from
// another goroutine after it has exited. Its own process group keeps a
// terminal's SIGINT from reaching it.
//
// There is no parent-death signal here. A watchdog blocks on a pipe, which the
// kernel closes when this process exits, and then kills the child.
func Start(command *exec.Cmd, onExit func(), threadSetups ...func() error) error {
	if len(threadSetups) > 0 {
		return fmt.Errorf("set up the parent thread: %w", errors.ErrUnsupported)
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := command.Start(); err != nil {
		return err
	}
	watchdog := exec.Command("/bin/sh", "-c", `read -r line; kill -KILL "$0"`, strconv.Itoa(command.Process.Pid))
	watchdog.SysProcAttr = command.SysProcAttr
	_, err := watchdog.StdinPipe()
	if err == nil {
		err = watchdog.Start()
	}
	if err != nil {
		_ = command.Process.Kill()
		_ = command.Wait()
		return fmt.Errorf("start watchdog: %w", err)
	}
	go func() {
		_ = command.Wait() // onExit reads ProcessState.
		_ = watchdog.Process.Kill()
		_ = watchdog.Wait()
		onExit()
	}()
	return nil
}
