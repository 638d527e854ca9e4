package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// Memory is a process's resident set.
type Memory struct {
	ResidentBytes uint64
	// PrivateBytes omits the pages of files, such as the executable, which all nodes of a host share.
	PrivateBytes uint64
}

// GetProcessID fails if the node is stopped.
func (n *Node) GetProcessID() (int, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return 0, fmt.Errorf("node %d is stopped", n.ID)
	}
	return n.process.command.Process.Pid, nil
}

// GetMemory needs Linux and a node that has a process.
func (n *Node) GetMemory() (Memory, error) {
	processID, err := n.GetProcessID()
	if err != nil {
		return Memory{}, fmt.Errorf("get memory: %w", err)
	}
	return ReadMemory(processID)
}

// CountDescriptors returns the open sockets and the other open descriptors of a process. It needs Linux.
func CountDescriptors(processID int) (socketCount, fileCount int, err error) {
	directory := fmt.Sprintf("/proc/%d/fd", processID)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if target, err := os.Readlink(filepath.Join(directory, entry.Name())); strings.HasPrefix(target, "socket:") {
			socketCount++
		} else if err == nil {
			fileCount++
		}
	}
	return socketCount, fileCount, err
}

// ReadMemory needs Linux.
func ReadMemory(processID int) (Memory, error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", processID))
	var virtualPages, residentPages, sharedPages uint64
	if err == nil {
		_, err = fmt.Sscan(string(content), &virtualPages, &residentPages, &sharedPages)
	}
	pageBytes := uint64(os.Getpagesize())
	return Memory{ResidentBytes: residentPages * pageBytes, PrivateBytes: (residentPages - sharedPages) * pageBytes}, err
}

// MeasureDiskBytes returns the blocks allocated under directory. It counts hard
// links once, and ignores files that disappear meanwhile.
func MeasureDiskBytes(directory string) (totalBytes uint64, err error) {
	const blockBytes = 512
	seenInodes := map[[2]uint64]bool{}
	err = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		var stat syscall.Stat_t
		if err == nil {
			err = syscall.Lstat(path, &stat)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if inode := [2]uint64{uint64(stat.Dev), stat.Ino}; err == nil && !seenInodes[inode] { //nolint:unconvert // Dev is an int32 on macOS.
			seenInodes[inode] = true
			totalBytes += uint64(stat.Blocks) * blockBytes
		}
		return err
	})
	return totalBytes, err
}
