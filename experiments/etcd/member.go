package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"hubbard.example/ledgerkv/internal/base/child"
)

// member is one etcd member, across the restarts of its process. One goroutine
// at a time starts and signals it; checkExit may run concurrently.
type member struct {
	name                                    string
	clientAddress, httpAddress, peerAddress string
	commandLine                             []string
	logPath                                 string
	channel                                 *grpc.ClientConn
	// status is the answer to the last poll by waitForLeader.
	status *pb.StatusResponse

	process *os.Process
	exited  chan struct{}

	mutex      sync.Mutex
	isStopping bool
	exitErr    error
}

func (m *member) startProcess() error {
	command, exited := exec.Command(m.commandLine[0], m.commandLine[1:]...), make(chan struct{})
	// No ETCD_ variable is inherited, so the command line is the whole configuration.
	command.Env = []string{fmt.Sprint("GOGC=", gcPercent)}
	_, err := child.StartWithLog(command, m.logPath, func() {
		m.recordExit(command.ProcessState)
		close(exited)
	})
	if err != nil {
		return fmt.Errorf("start %s: %w", m.name, err)
	}
	m.process, m.exited = command.Process, exited
	return nil
}

func (m *member) recordExit(state *os.ProcessState) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isStopping {
		m.exitErr = fmt.Errorf("%s exited unexpectedly (%s); end of its log:\n%s", m.name, state, child.ReadLogTail(m.logPath, 0))
	}
	m.isStopping = false
}

func (m *member) checkExit() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.exitErr
}

// stopProcess sends signal and waits for the exit. It does nothing if no process runs.
func (m *member) stopProcess(signal syscall.Signal) error {
	if m.process == nil {
		return nil
	}
	m.mutex.Lock()
	m.isStopping = true
	m.mutex.Unlock()
	if err := m.process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("send signal %q to %s: %w", signal, m.name, err)
	}
	select {
	case <-m.exited:
		m.process = nil
		return nil
	case <-time.After(recoveryTimeout):
		return fmt.Errorf("%s did not exit within %s of signal %q", m.name, recoveryTimeout, signal)
	}
}
