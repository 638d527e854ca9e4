package diskemulator

import "time"

// FileSystem names the file system of an emulated disk.
type FileSystem string

// The file systems.
const (
	// FileSystemOfRealDisk is that of the real disk, or FileSystemExt4 if it is none of the others.
	FileSystemOfRealDisk         FileSystem = "same"
	FileSystemExt4               FileSystem = "ext4"
	FileSystemExt4WithoutJournal FileSystem = "ext4-without-journal"
	FileSystemXFS                FileSystem = "xfs"
)

// FileSystems lists every file system.
var FileSystems = []FileSystem{FileSystemOfRealDisk, FileSystemExt4, FileSystemExt4WithoutJournal, FileSystemXFS}

// Options describes the disks of a cluster.
type Options struct {
	// Command starts a process that passes one more argument to RunProcess.
	Command []string
	// Directory is an existing directory on the real disk. It receives the mount points.
	Directory string
	// DiskCount includes the real disk, which has RealIndex.
	DiskCount, RealIndex int
	SizeBytes            int64
	// SpareBytes of each emulated disk are mapped before their first write. A virtual machine may have to fetch new memory from its host.
	SpareBytes int64
	FileSystem FileSystem
	// OnSample is called concurrently for each request of the disks' probes.
	OnSample func(diskIndex int, sample Sample)
}

// Layout describes the disks that Start has set up.
type Layout struct {
	// Directories holds a directory on each disk.
	Directories []string `json:"-"`
	// ArchiveDirectory is on one more disk in memory, which has no delays.
	ArchiveDirectory string `json:"-"`

	FileSystem FileSystem `json:"file_system"`
	Capacity   Capacity   `json:"capacity"`
	// WritesPerSync is the number of writes that a synced overwrite causes. Without a journal, ext4 also writes the inode.
	WritesPerSync int `json:"writes_per_sync"`
	// ReadOverhead and WriteOverhead are the median latencies of an idle emulated disk without delays.
	// The replayed delays are shorter than the real disk's samples by the present value of those latencies.
	ReadOverhead  time.Duration `json:"read_overhead_ns"`
	WriteOverhead time.Duration `json:"write_overhead_ns"`
}
