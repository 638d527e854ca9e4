package diskemulator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/shirou/gopsutil/v4/process"
)

// fuseDescriptor is the server's descriptor of /dev/fuse.
const fuseDescriptor = 3

// releaseTimeout ends a server whose disk is unmounted but not released, as when another mount namespace has a copy of the mount.
const releaseTimeout = 5 * time.Second

// task is the work of one process: a probe of Directory or, with SizeBytes, the server of the disk that is mounted there.
// A server never uses its own disk, since a process that waits for itself in the kernel cannot be killed.
type task struct {
	Directory             string
	SizeBytes, SpareBytes int64
	Capacity              Capacity
	ReplayLag             time.Duration
	WritesPerSync         int
}

// RunProcess is the main function of Options.Command, and takes the argument that was appended to it.
// The end of the standard input ends the process, so none outlives its parent.
func RunProcess(argument string) error {
	var work task
	if err := json.Unmarshal([]byte(argument), &work); err != nil {
		return fmt.Errorf("decode the task %.200q: %w", argument, err)
	}
	if work.SizeBytes <= 0 {
		ctx, cancel := context.WithCancel(context.Background())
		go func() {
			defer cancel()
			_, _ = io.Copy(io.Discard, os.Stdin)
		}()
		return probeDisk(ctx, work.Directory, os.Stdout)
	}
	memory, err := newSparseMemory(work.SizeBytes, work.SpareBytes)
	if err != nil {
		return err
	}
	model := &delayModel{capacity: work.Capacity, replayLag: work.ReplayLag, writesPerSync: work.WritesPerSync}
	result := make(chan error, 2)
	go func() {
		result <- (&fileServer{descriptor: fuseDescriptor, sizeBytes: work.SizeBytes, memory: memory, model: model}).serveRequests()
	}()
	go func() {
		readSamples(os.Stdin, func(sample Sample) { model.addSample(sample, readClock()) })
		// The last user of the file system then releases the loop device, and that ends serveRequests.
		_ = runTool("umount", "--lazy", work.Directory) // It is not mounted if the setup has failed.
		time.Sleep(releaseTimeout)
		result <- nil
	}()
	return <-result
}

// taskProcess is the parent's handle of a process.
type taskProcess struct {
	command *exec.Cmd
	input   io.WriteCloser
	stderr  bytes.Buffer
	// outputEnded is closed after the last sample.
	outputEnded chan struct{}
}

func startTask(arguments []string, work task, visit func(Sample), files ...*os.File) (*taskProcess, error) {
	encoded, err := json.Marshal(work)
	if err != nil {
		return nil, err
	}
	started := &taskProcess{command: exec.Command(arguments[0], append(slices.Clone(arguments[1:]), string(encoded))...), outputEnded: make(chan struct{})}
	// Its own process group keeps a terminal's SIGINT from removing a disk that is in use.
	started.command.Stderr, started.command.ExtraFiles, started.command.SysProcAttr = &started.stderr, files, &syscall.SysProcAttr{Setpgid: true}
	output, outputErr := started.command.StdoutPipe()
	started.input, err = started.command.StdinPipe()
	if err := errors.Join(outputErr, err); err != nil {
		return nil, err
	}
	if err := started.command.Start(); err != nil {
		return nil, err
	}
	go func() {
		defer close(started.outputEnded)
		readSamples(output, visit)
	}()
	return started, nil
}

// stopTask waits for the exit. Like getCPUTime, it accepts a nil receiver.
func (p *taskProcess) stopTask() error {
	const exitTimeout = time.Minute
	if p == nil {
		return nil
	}
	_ = p.input.Close() // Wait reports a process that has failed.
	defer time.AfterFunc(exitTimeout, func() { _ = p.command.Process.Kill() }).Stop()
	<-p.outputEnded
	if err := p.command.Wait(); err != nil {
		return fmt.Errorf("run %s: %w: %s", p.command, err, bytes.TrimSpace(p.stderr.Bytes()))
	}
	return nil
}

func (p *taskProcess) getCPUTime() time.Duration {
	if p == nil {
		return 0
	}
	times, err := (&process.Process{Pid: int32(p.command.Process.Pid)}).Times()
	if err != nil {
		return 0
	}
	return time.Duration((times.User + times.System) * float64(time.Second))
}
