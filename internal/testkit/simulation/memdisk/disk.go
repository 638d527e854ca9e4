// Package memdisk is an in-memory vfs.FS whose crashes a seed reproduces.
//
// It replaces vfs.MemFS, whose listings and partial crash images follow map
// iteration order, and which cannot stop at a chosen operation.
package memdisk

import (
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is a file system that tells synced from unsynced state. It is safe for concurrent use.
type Disk struct {
	// BeforeChange, unless nil, is called before each write, sync or directory
	// change. It may call Clone and GetCrashImage.
	BeforeChange func(operation, name string)

	mutex           sync.Mutex
	root            *inode
	lastInodeNumber uint64
}

// New returns an empty Disk.
func New() *Disk {
	d := &Disk{}
	d.root = d.newInode(true)
	return d
}

func (d *Disk) newInode(isDirectory bool) *inode {
	d.lastInodeNumber++
	node := &inode{number: d.lastInodeNumber}
	if isDirectory {
		node.children, node.syncedChildren = map[string]*inode{}, map[string]*inode{}
	}
	return node
}

// lockForChange reports the operation and locks the disk. The caller unlocks it.
func (d *Disk) lockForChange(operation, name string) {
	if d.BeforeChange != nil {
		d.BeforeChange(operation, name)
	}
	d.mutex.Lock()
}

func (d *Disk) findInode(name string) (*inode, error) {
	node := d.root
	for element := range strings.SplitSeq(path.Clean("/"+name), "/") {
		if element == "" {
			continue
		}
		if node = node.children[element]; node == nil {
			return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOENT}
		}
	}
	return node, nil
}

func (d *Disk) findParent(name string) (*inode, error) {
	parent, err := d.findInode(path.Dir(path.Clean(name)))
	if err == nil && !parent.isDirectory() {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOTDIR}
	}
	return parent, err
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	d.lockForChange("create", name)
	defer d.mutex.Unlock()
	parent, err := d.findParent(name)
	if err != nil {
		return nil, err
	}
	node := d.newInode(false)
	parent.changeEntries(entryChange{addedName: path.Base(name), added: node})
	return &file{disk: d, node: node, name: name, writable: true}, nil
}

// Link implements vfs.FS.
func (d *Disk) Link(oldName, newName string) error {
	d.lockForChange("link", newName)
	defer d.mutex.Unlock()
	node, err := d.findInode(oldName)
	if err != nil {
		return err
	}
	parent, err := d.findParent(newName)
	if err != nil {
		return err
	}
	if parent.children[path.Base(newName)] != nil {
		return &fs.PathError{Op: "link", Path: newName, Err: syscall.EEXIST}
	}
	parent.changeEntries(entryChange{addedName: path.Base(newName), added: node})
	return nil
}

func (d *Disk) openFile(name string, writable bool) (vfs.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node, err := d.findInode(name)
	if err != nil {
		return nil, err
	}
	return &file{disk: d, node: node, name: name, writable: writable}, nil
}

// Open implements vfs.FS.
func (d *Disk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.openFile(name, false)
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if opened, err := d.openFile(name, true); err == nil {
		return opened, nil
	}
	return d.Create(name, category)
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(name string) (vfs.File, error) {
	return d.openFile(name, false)
}

// Remove implements vfs.FS.
func (d *Disk) Remove(name string) error {
	d.lockForChange("remove", name)
	defer d.mutex.Unlock()
	node, err := d.findInode(name)
	if err != nil {
		return err
	}
	if len(node.children) > 0 {
		return &fs.PathError{Op: "remove", Path: name, Err: syscall.ENOTEMPTY}
	}
	parent, _ := d.findParent(name)
	parent.changeEntries(entryChange{removedName: path.Base(name)})
	return nil
}

// RemoveAll implements vfs.FS. Like os.RemoveAll, it is not atomic.
func (d *Disk) RemoveAll(name string) error {
	children, err := d.List(name)
	if err != nil {
		return nil //nolint:nilerr // name does not exist.
	}
	for _, child := range children {
		if err := d.RemoveAll(path.Join(name, child)); err != nil {
			return err
		}
	}
	return d.Remove(name)
}

// Rename implements vfs.FS. Only a rename within one directory is atomic in a power loss.
func (d *Disk) Rename(oldName, newName string) error {
	d.lockForChange("rename", newName)
	defer d.mutex.Unlock()
	node, err := d.findInode(oldName)
	if err != nil {
		return err
	}
	target, err := d.findParent(newName)
	if err != nil {
		return err
	}
	if replaced := target.children[path.Base(newName)]; replaced != nil && replaced.isDirectory() {
		return &fs.PathError{Op: "rename", Path: newName, Err: syscall.EEXIST}
	}
	change := entryChange{removedName: path.Base(oldName), addedName: path.Base(newName), added: node}
	if source, _ := d.findParent(oldName); source != target {
		source.changeEntries(entryChange{removedName: change.removedName})
		change.removedName = ""
	}
	target.changeEntries(change)
	return nil
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(oldName, newName string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return d.openFile(newName, true)
}

// MkdirAll implements vfs.FS.
func (d *Disk) MkdirAll(name string, mode fs.FileMode) error {
	name = path.Clean("/" + name)
	if _, err := d.Stat(name); err == nil {
		return nil
	}
	if err := d.MkdirAll(path.Dir(name), mode); err != nil {
		return err
	}
	d.lockForChange("mkdir", name)
	defer d.mutex.Unlock()
	parent, err := d.findParent(name)
	if err == nil {
		parent.changeEntries(entryChange{addedName: path.Base(name), added: d.newInode(true)})
	}
	return err
}

// Lock implements vfs.FS. A Disk has one process, so the lock excludes nobody.
func (d *Disk) Lock(name string) (io.Closer, error) {
	return d.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
}

// List implements vfs.FS. The names are sorted.
func (d *Disk) List(name string) ([]string, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node, err := d.findInode(name)
	if err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(node.children)), nil
}

// Stat implements vfs.FS.
func (d *Disk) Stat(name string) (vfs.FileInfo, error) {
	opened, err := d.openFile(name, false)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}

// PathBase implements vfs.FS.
func (*Disk) PathBase(name string) string { return path.Base(name) }

// PathJoin implements vfs.FS.
func (*Disk) PathJoin(elements ...string) string { return path.Join(elements...) }

// PathDir implements vfs.FS.
func (*Disk) PathDir(name string) string { return path.Dir(name) }

// GetDiskUsage implements vfs.FS.
func (*Disk) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, vfs.ErrUnsupported }

// Unwrap implements vfs.FS.
func (*Disk) Unwrap() vfs.FS { return nil }

// ReadFile returns a copy of a file's content.
func (d *Disk) ReadFile(name string) ([]byte, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node, err := d.findInode(name)
	if err != nil {
		return nil, err
	}
	return slices.Clone(node.data), nil
}

// CorruptByte inverts one byte of a file, in the page cache and on the medium.
func (d *Disk) CorruptByte(name string, offset int) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node, err := d.findInode(name)
	if err != nil {
		return err
	}
	if offset >= len(node.data) {
		return &fs.PathError{Op: "corrupt", Path: name, Err: io.EOF}
	}
	node.data[offset] ^= 0xff
	if offset < len(node.syncedData) {
		node.syncedData[offset] = node.data[offset]
	}
	return nil
}
