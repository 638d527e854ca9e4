package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/child"
	"hubbard.example/ledgerkv/ledger"
)

// State is the state of a node's process.
type State string

// The states.
const (
	StateStopped State = "stopped"
	StateRunning State = "running"
	StatePaused  State = "paused"
)

// Node is one member, across the restarts of its process.
type Node struct {
	ID ledger.NodeID
	// Endpoint is the client URL.
	Endpoint      string
	DataDirectory string
	// LogPath receives the output of every process of this node.
	LogPath string

	peerAddress, clientAddress string
	runtimeDirectory           string
	binary                     string
	arguments, environment     []string
	descriptorLimit            int
	coreList                   string
	memoryGroup                *MemoryGroup
	credentials                client.Options
	// syncDelay is in nanoseconds. It is nil unless the syncs are intercepted.
	syncDelay *atomic.Int64

	mutex        sync.Mutex
	process      *serverProcess // nil while stopped
	exitedUsage  Usage          // of the processes that have exited
	exitFailures []error
}

// serverProcess is one run of a node. Node.mutex guards its mutable fields.
type serverProcess struct {
	command   *exec.Cmd
	startedAt time.Time
	paused    bool
	// stopSignal is the last SIGKILL or SIGTERM that was sent, or 0.
	stopSignal syscall.Signal
	usage      Usage
	// exited is closed once the exit is recorded in the Node.
	exited chan struct{}
}

// GetState returns the state of the node's process.
func (n *Node) GetState() State {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch {
	case n.process == nil:
		return StateStopped
	case n.process.paused:
		return StatePaused
	default:
		return StateRunning
	}
}

// Start starts the process of a stopped node. It does not wait for readiness.
func (n *Node) Start() error {
	return n.runWhileStopped("start", func() error {
		process := &serverProcess{command: n.newServeCommand(), startedAt: time.Now(), exited: make(chan struct{})}
		process.command.Env = n.environment
		if err := n.startProcess(process); err != nil {
			return err
		}
		n.process = process
		return nil
	})
}

func (n *Node) startProcess(process *serverProcess) error {
	var threadSetups []func() error
	if hasRaisedPriority.Load() {
		threadSetups = append(threadSetups, restoreThreadPriority)
	}
	var interceptor io.Closer = io.NopCloser(nil)
	if n.syncDelay != nil {
		threadSetups = append(threadSetups, func() (err error) {
			interceptor, err = interceptSyncs(n.syncDelay)
			return err
		})
	}
	_, err := child.StartWithLog(process.command, n.LogPath, func() {
		_ = interceptor.Close() // No process uses it any more.
		n.recordExit(process)
	}, threadSetups...)
	if err != nil && interceptor != nil {
		return errors.Join(err, interceptor.Close())
	}
	return err
}

// SetBinary selects the executable of the node's later processes.
func (n *Node) SetBinary(path string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.binary = path
}

// RunUntilExit runs a stopped node with binary, which is expected to refuse to start, and returns its output.
func (n *Node) RunUntilExit(ctx context.Context, binary string) (output []byte, err error) {
	err = n.runWhileStopped("run", func() (err error) {
		command := exec.CommandContext(ctx, binary, n.arguments...)
		command.Env = n.environment
		output, err = command.CombinedOutput()
		return err
	})
	return output, err
}

func (n *Node) runWhileStopped(operation string, run func() error) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != nil {
		return fmt.Errorf("%s node %d: process %d has not been stopped", operation, n.ID, n.process.command.Process.Pid)
	}
	if err := run(); err != nil {
		return fmt.Errorf("%s node %d: %w", operation, n.ID, err)
	}
	return nil
}

func (n *Node) recordExit(process *serverProcess) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	state := process.command.ProcessState
	process.usage.CPUTime = state.UserTime() + state.SystemTime()
	n.exitedUsage = n.exitedUsage.addLaterUsage(process.usage)
	waitStatus, _ := state.Sys().(syscall.WaitStatus)
	stoppedBySignal := waitStatus.Signaled() && waitStatus.Signal() == process.stopSignal
	if process.stopSignal == 0 || !stoppedBySignal && !state.Success() {
		n.exitFailures = append(n.exitFailures,
			fmt.Errorf("node %d exited unexpectedly (%s); end of %s:\n%s", n.ID, state, n.LogPath, n.ReadLogTail()))
	}
	n.process = nil
	close(process.exited)
}

func (n *Node) checkExits() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return errors.Join(n.exitFailures...)
}

// ReadLogTail returns the end of the node's log, or the start of its last panic message.
func (n *Node) ReadLogTail() string {
	return child.ReadLogTail(n.LogPath, 0)
}

// sendSignal returns a channel that is closed when the process has exited, or
// nil if the node is stopped.
func (n *Node) sendSignal(signal syscall.Signal) (<-chan struct{}, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	process := n.process
	if process == nil {
		return nil, nil
	}
	isStopSignal := signal == syscall.SIGKILL || signal == syscall.SIGTERM
	if isStopSignal {
		process.sampleUsage()
	}
	switch err := process.command.Process.Signal(signal); {
	case errors.Is(err, os.ErrProcessDone):
		// The process exited by itself; recordExit reports it.
	case err != nil:
		return nil, fmt.Errorf("send signal %q to node %d: %w", signal, n.ID, err)
	case isStopSignal:
		process.stopSignal = signal
	default:
		process.paused = signal == syscall.SIGSTOP
	}
	return process.exited, nil
}

// Kill sends SIGKILL and waits for the exit. Like the other signal methods, it
// does nothing to a stopped node.
func (n *Node) Kill() error {
	exited, err := n.sendSignal(syscall.SIGKILL)
	if exited != nil {
		<-exited
	}
	return err
}

// Terminate sends SIGTERM and waits for the exit, resuming a paused node. If
// ctx ends first, it kills the node and returns an error.
func (n *Node) Terminate(ctx context.Context) error {
	exited, err := n.sendSignal(syscall.SIGTERM)
	if exited == nil {
		return err
	}
	if err := n.Resume(); err != nil {
		return err
	}
	select {
	case <-exited:
		return n.checkExits()
	case <-ctx.Done():
		return errors.Join(fmt.Errorf("node %d did not exit after SIGTERM: %w", n.ID, ctx.Err()), n.Kill())
	}
}

// Pause sends SIGSTOP.
func (n *Node) Pause() error {
	_, err := n.sendSignal(syscall.SIGSTOP)
	return err
}

// Resume sends SIGCONT.
func (n *Node) Resume() error {
	_, err := n.sendSignal(syscall.SIGCONT)
	return err
}
