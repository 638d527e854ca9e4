package memdisk

import (
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file is an open file or directory. It implements vfs.File.
type file struct {
	disk     *Disk
	node     *inode
	name     string
	offset   int64
	writable bool
	closed   bool
}

func (f *file) Close() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if f.closed {
		return &fs.PathError{Op: "close", Path: f.name, Err: fs.ErrClosed}
	}
	f.closed = true
	return nil
}

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.offset)
	f.offset += int64(count)
	if count > 0 {
		return count, nil
	}
	return 0, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if f.closed {
		return 0, &fs.PathError{Op: "read", Path: f.name, Err: fs.ErrClosed}
	}
	count := copy(buffer, f.node.data[min(int(offset), len(f.node.data)):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.lockForChange("write", f.name)
	defer f.disk.mutex.Unlock()
	if f.closed || !f.writable {
		return 0, &fs.PathError{Op: "write", Path: f.name, Err: syscall.EBADF}
	}
	if len(data) > 0 {
		f.node.writeData(data, int(offset))
	}
	return len(data), nil
}

func (f *file) Sync() error {
	f.disk.lockForChange("sync", f.name)
	defer f.disk.mutex.Unlock()
	if f.closed {
		return &fs.PathError{Op: "sync", Path: f.name, Err: fs.ErrClosed}
	}
	f.node.syncContent()
	return nil
}

func (f *file) Stat() (vfs.FileInfo, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	info := fileInfo{name: path.Base(f.name), sizeBytes: int64(len(f.node.data)), mode: 0o600}
	if f.node.isDirectory() {
		info.mode = fs.ModeDir | 0o700
	}
	return info, nil
}

func (f *file) SyncData() error                       { return f.Sync() }
func (*file) SyncTo(int64) (fullSync bool, err error) { return false, nil }
func (*file) Preallocate(_, _ int64) error            { return nil }
func (*file) Prefetch(_, _ int64) error               { return nil }
func (*file) Fd() uintptr                             { return vfs.InvalidFd }

// fileInfo implements vfs.FileInfo.
type fileInfo struct {
	name      string
	sizeBytes int64
	mode      fs.FileMode
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.sizeBytes }
func (i fileInfo) Mode() fs.FileMode    { return i.mode }
func (i fileInfo) IsDir() bool          { return i.mode.IsDir() }
func (fileInfo) ModTime() time.Time     { return time.Time{} }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
