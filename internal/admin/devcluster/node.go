package devcluster

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/child"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

const (
	readinessInterval = 20 * time.Millisecond
	// stopTimeout is the time between SIGTERM and SIGKILL.
	stopTimeout = 10 * time.Second
	// The restart delay doubles between these bounds while a node keeps failing.
	minRestartDelay = 2 * time.Second
	maxRestartDelay = 30 * time.Second
)

// node is one member and its latest process. One goroutine uses it at a time.
type node struct {
	id        ledger.NodeID
	endpoint  string
	logPath   string
	arguments []string
	isStandby bool

	command *exec.Cmd
	// exited is closed once command.ProcessState is set.
	exited chan struct{}
	// logOffset is where the output of command begins.
	logOffset int64
}

func newNode(options Options, member config.Member) *node {
	directory := config.GetNodeDirectory(options.Directory, member.ID)
	return &node{
		id:       member.ID,
		endpoint: "http://" + member.ClientAddress,
		logPath:  filepath.Join(directory, "serve.log"),
		arguments: []string{
			options.Executable, "serve",
			"--config", config.GetConfigPath(options.Directory, member.ID),
			"--data-dir", filepath.Join(directory, datadir.DefaultName),
		},
	}
}

func (n *node) startProcess() error {
	command, exited := exec.Command(n.arguments[0], n.arguments[1:]...), make(chan struct{})
	logOffset, err := child.StartWithLog(command, n.logPath, func() { close(exited) })
	if err != nil {
		return fmt.Errorf("start node %d: %w", n.id, err)
	}
	n.command, n.exited, n.logOffset = command, exited, logOffset
	return nil
}

// stopProcess returns an error if a running process does not exit cleanly.
func (n *node) stopProcess() error {
	if n.command == nil || n.command.Process.Signal(syscall.SIGTERM) != nil {
		return nil
	}
	// A paused process must run to handle SIGTERM. Signals fail only after the exit.
	_ = n.command.Process.Signal(syscall.SIGCONT)
	select {
	case <-n.exited:
	case <-time.After(stopTimeout):
		_ = n.command.Process.Kill()
		<-n.exited
		return fmt.Errorf("node %d was killed because it still ran %s after SIGTERM; %s", n.id, stopTimeout, n.describeLog())
	}
	if n.hasFailed() {
		return fmt.Errorf("node %d failed while stopping (%s); %s", n.id, n.command.ProcessState, n.describeLog())
	}
	return nil
}

// hasFailed reports whether the exited process ended with an error of its own,
// rather than on request or by a signal.
func (n *node) hasFailed() bool {
	return n.command.ProcessState.ExitCode() > 0
}

func (n *node) describeLog() string {
	tail := child.ReadLogTail(n.logPath, n.logOffset)
	if tail == "" {
		return "it wrote nothing to " + n.logPath
	}
	return fmt.Sprintf("end of %s:\n  %s", n.logPath, strings.ReplaceAll(tail, "\n", "\n  "))
}

// waitUntilReady polls /readyz until it answers 200, the process exits or ctx ends.
func (n *node) waitUntilReady(ctx context.Context) error {
	httpClient := client.Options{}.NewHTTPClient(1)
	httpClient.Timeout = time.Second
	defer httpClient.CloseIdleConnections()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.endpoint+"/readyz", nil)
	if err != nil {
		return err
	}
	for {
		if response, err := httpClient.Do(request); err == nil {
			response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return nil
			}
		}
		select {
		case <-time.After(readinessInterval):
		case <-n.exited:
			return fmt.Errorf("node %d exited during startup (%s); %s", n.id, n.command.ProcessState, n.describeLog())
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.DeadlineExceeded) {
				return fmt.Errorf("node %d is not ready after %s; %s", n.id, startTimeout, n.describeLog())
			}
			return ctx.Err()
		}
	}
}

// restartOnExit restarts the process whenever it exits, until ctx ends.
func (n *node) restartOnExit(ctx context.Context, logger *log.Logger) error {
	prefix := ""
	if n.isStandby {
		prefix = "standby "
	}
	for failureCount := 0; ; failureCount++ {
		startTime := time.Now()
		select {
		case <-n.exited:
		case <-ctx.Done():
			return nil
		}
		if !n.hasFailed() || time.Since(startTime) > maxRestartDelay {
			failureCount = 0
		}
		delay := timing.ComputeBackoff(minRestartDelay, maxRestartDelay, failureCount)
		report := fmt.Sprintf("node %d (process %d) exited (%s) and restarts in %s", n.id, n.command.Process.Pid, n.command.ProcessState, delay)
		if n.hasFailed() {
			report += "; " + n.describeLog()
		}
		logger.Print(prefix, report)
		if !timing.SleepContext(ctx, delay) {
			return nil
		}
		if err := n.startProcess(); err != nil {
			return err
		}
		logger.Printf("%snode %d restarted as process %d", prefix, n.id, n.command.Process.Pid)
	}
}
