package diskemulator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	// replayLagStep separates the replays of two disks, so that they do not stall together.
	// It is no multiple of the workload's periods, and bounds the stalls that are replayed whole.
	replayLagStep = 2130 * time.Millisecond
	// archiveBytes takes memory only where it is written.
	archiveBytes = 256 << 30
)

// disk is real if it has no server.
type disk struct {
	server, probe    *taskProcess
	device           *os.File
	restoreReadahead func() error
}

func (d *disk) closeDisk() (err error) {
	if d.restoreReadahead != nil {
		err = d.restoreReadahead()
	}
	if d.device != nil {
		err = errors.Join(err, d.device.Close())
	}
	return errors.Join(err, d.server.stopTask())
}

// Disks is one real disk, and emulated ones that replay its delays.
type Disks struct {
	Layout
	// disks ends with that of the archive.
	disks     []*disk
	overheads [OperationCount]overhead
}

// Start needs root, FUSE and loop devices. The caller must call Close.
func Start(options Options) (*Disks, error) {
	disks := &Disks{}
	if err := disks.startDisks(options); err != nil {
		return nil, errors.Join(fmt.Errorf("emulate a disk per node: %w", err), disks.Close())
	}
	return disks, nil
}

func (d *Disks) startDisks(options Options) error {
	if err := CheckSupport(options.Directory); err != nil {
		return err
	}
	original, err := inspectRealDisk(options.Directory)
	if err != nil {
		return err
	}
	if options.FileSystem != FileSystemOfRealDisk {
		original.fileSystem = options.FileSystem
	}
	d.FileSystem = original.fileSystem
	if d.Capacity, err = measureCapacity(options.Directory); err != nil {
		return fmt.Errorf("measure the real disk: %w", err)
	}
	for range options.DiskCount + 1 {
		d.disks = append(d.disks, &disk{})
	}
	archive := d.disks[options.DiskCount]
	d.ArchiveDirectory = filepath.Join(options.Directory, "archive-disk")
	if err := archive.mountEmulatedDisk(options.Command, task{Directory: d.ArchiveDirectory, SizeBytes: archiveBytes}, original); err != nil {
		return err
	}
	if d.WritesPerSync, err = countWritesPerSync(d.ArchiveDirectory, archive.device.Name()); err != nil {
		return fmt.Errorf("count the writes of a sync: %w", err)
	}
	var servers []*taskProcess
	for index, next := range d.disks[:options.DiskCount] {
		directory := filepath.Join(options.Directory, fmt.Sprint("disk-", index+1))
		d.Directories = append(d.Directories, directory)
		if index == options.RealIndex {
			err = os.Mkdir(directory, 0o750)
		} else {
			err = next.mountEmulatedDisk(options.Command, task{
				Directory: directory, SizeBytes: options.SizeBytes, SpareBytes: options.SpareBytes,
				Capacity: d.Capacity, ReplayLag: time.Duration(len(servers)+1) * replayLagStep, WritesPerSync: d.WritesPerSync,
			}, original)
			servers = append(servers, next.server)
		}
		if err != nil {
			return err
		}
	}
	if err := d.startOverheadProbe(options.Command, archive); err != nil {
		return fmt.Errorf("measure the emulation's overhead: %w", err)
	}
	return d.startProbes(options, servers)
}

// startOverheadProbe probes the archive's disk, which has no delays, and returns once both overheads are known.
func (d *Disks) startOverheadProbe(command []string, archive *disk) (err error) {
	isComplete := make(chan struct{})
	reportCompletion := sync.OnceFunc(func() { close(isComplete) })
	if archive.probe, err = startTask(command, task{Directory: d.ArchiveDirectory}, func(sample Sample) {
		if d.overheads[sample.Operation].addLatency(sample.End - sample.Start); min(d.overheads[OperationRead].getMedian(), d.overheads[OperationWrite].getMedian()) > 0 {
			reportCompletion()
		}
	}); err != nil {
		return err
	}
	select {
	case <-isComplete:
		d.ReadOverhead, d.WriteOverhead = d.overheads[OperationRead].getMedian(), d.overheads[OperationWrite].getMedian()
		return nil
	case <-archive.probe.outputEnded:
		return errors.New("the probe has ended")
	}
}

// startProbes relays the samples of the real disk to servers.
func (d *Disks) startProbes(options Options, servers []*taskProcess) (err error) {
	for index, directory := range d.Directories {
		d.disks[index].probe, err = startTask(options.Command, task{Directory: directory}, func(sample Sample) {
			if options.OnSample(index, sample); index != options.RealIndex {
				return
			}
			sample.End = max(sample.Start, sample.End-d.overheads[sample.Operation].getMedian())
			for _, server := range servers {
				_ = binary.Write(server.input, byteOrder, sample) // Close reports a server that has failed.
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// ListProcessIDs returns those of the servers and the probes.
func (d *Disks) ListProcessIDs() (ids []int) {
	for _, next := range d.disks {
		for _, running := range []*taskProcess{next.server, next.probe} {
			if running != nil {
				ids = append(ids, running.command.Process.Pid)
			}
		}
	}
	return ids
}

// GetCPUTime returns that of the servers and the probes. It omits the kernel's threads for loop devices.
func (d *Disks) GetCPUTime() (total time.Duration) {
	for _, next := range d.disks {
		total += next.server.getCPUTime() + next.probe.getCPUTime()
	}
	return total
}

// Close discards the content of the emulated disks. No other process may still use them.
func (d *Disks) Close() (err error) {
	for _, next := range d.disks {
		err = errors.Join(err, next.probe.stopTask())
	}
	for _, next := range d.disks {
		err = errors.Join(err, next.closeDisk())
	}
	return err
}
