package diskemulator

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// realDisk holds the properties that an emulated disk copies.
type realDisk struct {
	fileSystem FileSystem
	// readaheadKiB is the content of the sysfs file.
	readaheadKiB []byte
}

func inspectRealDisk(directory string) (realDisk, error) {
	var fileSystem unix.Statfs_t
	var status unix.Stat_t
	if err := errors.Join(unix.Statfs(directory, &fileSystem), unix.Stat(directory, &status)); err != nil {
		return realDisk{}, fmt.Errorf("inspect %s: %w", directory, err)
	}
	device, err := filepath.EvalSymlinks(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev)))
	if err != nil {
		return realDisk{}, fmt.Errorf("find the block device of %s, which must be on a disk: %w", directory, err)
	}
	disk := realDisk{fileSystem: FileSystemExt4}
	if journalTask, _ := os.ReadFile(filepath.Join("/sys/fs/ext4", filepath.Base(device), "journal_task")); bytes.HasPrefix(journalTask, []byte("<none>")) {
		disk.fileSystem = FileSystemExt4WithoutJournal
	} else if fileSystem.Type == unix.XFS_SUPER_MAGIC {
		disk.fileSystem = FileSystemXFS
	}
	if disk.readaheadKiB, err = os.ReadFile(getReadaheadPath(device)); errors.Is(err, os.ErrNotExist) {
		disk.readaheadKiB, err = os.ReadFile(getReadaheadPath(filepath.Dir(device))) // The device is a partition.
	}
	return disk, err
}

func getReadaheadPath(deviceDirectory string) string {
	return filepath.Join(deviceDirectory, "queue", "read_ahead_kb")
}

func runTool(name string, arguments ...string) error {
	path, err := exec.LookPath(name)
	if err != nil {
		path = filepath.Join("/sbin", name)
	}
	if output, err := exec.Command(path, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("run %s %q: %w: %s", name, arguments, err, bytes.TrimSpace(output))
	}
	return nil
}

// openServedFile starts the server of disk and returns its file, which has no name afterwards.
func (d *disk) openServedFile(command []string, work task) (file *os.File, err error) {
	path := work.Directory + ".image"
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.Remove(path)) }()
	descriptor, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/fuse: %w", err)
	}
	connection := os.NewFile(uintptr(descriptor), "/dev/fuse")
	options := fmt.Sprintf("fd=%d,rootmode=%o,user_id=%d,group_id=%d,allow_other", descriptor, unix.S_IFREG, os.Getuid(), os.Getgid())
	if err := unix.Mount("ledgerkv-disk", path, "fuse", unix.MS_NOSUID|unix.MS_NODEV, options); err != nil {
		return nil, errors.Join(fmt.Errorf("mount a FUSE file at %s, which needs root: %w", path, err), connection.Close())
	}
	defer func() { err = errors.Join(err, unix.Unmount(path, unix.MNT_DETACH)) }()
	// Only the server may hold the connection, so that its exit fails every request.
	d.server, err = startTask(command, work, nil, connection)
	if err := errors.Join(err, connection.Close()); err != nil {
		return nil, err
	}
	// os.Open would register the file with epoll, which waits for the server while it holds a processor.
	if descriptor, err = unix.Open(path, unix.O_RDWR|unix.O_DIRECT|unix.O_CLOEXEC, 0); err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	var status unix.Stat_t
	return os.NewFile(uintptr(descriptor), path), unix.Fstat(descriptor, &status) // The kernel learns the size.
}

// attachLoopDevice returns a device that detaches itself after its last user.
func attachLoopDevice(backing *os.File) (*os.File, error) {
	control, err := os.Open("/dev/loop-control")
	if err != nil {
		return nil, err
	}
	defer func() { _ = control.Close() }()
	settings := unix.LoopConfig{Fd: uint32(backing.Fd()), Size: 512, Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR | unix.LO_FLAGS_DIRECT_IO}}
	for {
		number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return nil, fmt.Errorf("find a free loop device: %w", err)
		}
		device, err := os.OpenFile(fmt.Sprint("/dev/loop", number), os.O_RDWR, 0)
		if err != nil {
			return nil, err
		}
		if err = unix.IoctlLoopConfigure(int(device.Fd()), &settings); err == nil {
			return device, nil
		}
		// After EBUSY, another process has taken the device.
		if _ = device.Close(); !errors.Is(err, unix.EBUSY) {
			return nil, fmt.Errorf("configure %s: %w", device.Name(), err)
		}
	}
}

// formatDevice returns the options of mount. A new disk reads as zeros, so no inode table needs to be cleared.
// A flush has no delay of its own, so barrier=0 only saves the emulation's overhead.
func formatDevice(path string, fileSystem FileSystem) (mountType, mountOptions string, err error) {
	if fileSystem == FileSystemXFS {
		return "xfs", "", runTool("mkfs.xfs", "-q", "-K", path)
	}
	features := "has_journal"
	if fileSystem == FileSystemExt4WithoutJournal {
		features = "^has_journal"
	}
	return "ext4", "noinit_itable,barrier=0", runTool("mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-O", features, "-E", "nodiscard,lazy_itable_init=1,lazy_journal_init=1", path)
}

// mountEmulatedDisk creates work.Directory. The caller calls closeDisk, also after an error.
func (d *disk) mountEmulatedDisk(command []string, work task, original realDisk) error {
	if err := os.Mkdir(work.Directory, 0o750); err != nil {
		return err
	}
	backing, err := d.openServedFile(command, work)
	defer func() { _ = backing.Close() }()
	if err != nil {
		return err
	}
	if d.device, err = attachLoopDevice(backing); err != nil {
		return err
	}
	readaheadPath := getReadaheadPath(filepath.Join("/sys/block", filepath.Base(d.device.Name())))
	previousKiB, err := os.ReadFile(readaheadPath)
	if err != nil {
		return err
	}
	d.restoreReadahead = func() error { return os.WriteFile(readaheadPath, previousKiB, 0) }
	mountType, mountOptions, err := formatDevice(d.device.Name(), original.fileSystem)
	if err := errors.Join(err, os.WriteFile(readaheadPath, original.readaheadKiB, 0)); err != nil {
		return err
	}
	if err := unix.Mount(d.device.Name(), work.Directory, mountType, unix.MS_NOSUID|unix.MS_NODEV, mountOptions); err != nil {
		return fmt.Errorf("mount %s at %s: %w", d.device.Name(), work.Directory, err)
	}
	return nil
}

// CheckSupport reports a missing privilege or kernel feature, or a directory that is not on a disk.
func CheckSupport(directory string) error {
	var capabilities [2]unix.CapUserData
	if err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]); err != nil || capabilities[0].Effective&(1<<unix.CAP_SYS_ADMIN) == 0 {
		return errors.Join(errors.New("the process lacks CAP_SYS_ADMIN, expected to run as root"), err)
	}
	for _, path := range []string{"/dev/fuse", "/dev/loop-control"} {
		if err := unix.Access(path, unix.W_OK); err != nil {
			return fmt.Errorf("access %s: %w", path, err)
		}
	}
	_, err := inspectRealDisk(directory)
	return err
}
