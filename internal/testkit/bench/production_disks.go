package bench

import (
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/testkit/diskemulator"
)

// An emulated disk has the size that docs/operations/cluster.md asks for.
const (
	diskBytesPerStateByte = 3.5
	diskFixedBytes        = 5e9
)

// spareBytesPerStateByte maps all of a large disk during the load, and little of a small one.
const spareBytesPerStateByte = 5

// productionDisks places the files of a run.
type productionDisks struct {
	runDirectory, archiveParent string
	// directories has one entry on the shared disk, or one per node.
	directories []string
	realIndex   int
	// emulator is nil with RealDiskShared.
	emulator *diskemulator.Disks

	// probes is parallel to directories. It receives the emulator's samples while isRecording is set.
	probes      [][diskemulator.OperationCount]histogram
	isRecording atomic.Bool
}

// setUpDisks changes the directories of local.Cluster. The caller calls closeDisks after every node has exited.
func setUpDisks(local *LocalOptions, stateBytes int64) (*productionDisks, error) {
	cluster, options := &local.Cluster, local.Production
	directory, err := filepath.Abs(cluster.Directory)
	disks := &productionDisks{runDirectory: directory, archiveParent: directory, directories: []string{directory}}
	if err != nil || options.RealDisk == RealDiskShared {
		return disks, err
	}
	if options.RealDisk == RealDiskFollower {
		disks.realIndex = cluster.NodeCount - 1
	}
	printProgress(local.Progress, "measuring the real disk, and emulating one for every node but node %d", disks.realIndex+1)
	disks.probes = make([][diskemulator.OperationCount]histogram, cluster.NodeCount)
	disks.emulator, err = diskemulator.Start(diskemulator.Options{
		Command: options.EmulatorCommand, Directory: directory, DiskCount: cluster.NodeCount, RealIndex: disks.realIndex,
		SizeBytes: int64(diskBytesPerStateByte*float64(stateBytes) + diskFixedBytes), SpareBytes: spareBytesPerStateByte * stateBytes, FileSystem: options.FileSystem,
		OnSample: func(diskIndex int, sample diskemulator.Sample) {
			if disks.isRecording.Load() {
				disks.probes[diskIndex][sample.Operation].recordDuration(sample.End - sample.Start)
			}
		},
	})
	if err != nil {
		return nil, fmt.Errorf("--real-disk %s: %w", options.RealDisk, err)
	}
	disks.directories, disks.archiveParent = disks.emulator.Directories, disks.emulator.ArchiveDirectory
	cluster.Directory, cluster.DiskDirectories = filepath.Join(directory, "cluster"), disks.directories
	return disks, nil
}

func (d *productionDisks) listProcessIDs() []int {
	if d.emulator == nil {
		return nil
	}
	return d.emulator.ListProcessIDs()
}

func (d *productionDisks) getCPUTime() time.Duration {
	if d.emulator == nil {
		return 0
	}
	return d.emulator.GetCPUTime()
}

func (d *productionDisks) closeDisks() error {
	if d.emulator == nil {
		return nil
	}
	return d.emulator.Close()
}
