// Package crashfs lets a test clone a Pebble MemFS while other goroutines use it.
package crashfs

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS serializes Link and CrashClone. MemFS.Link takes the clone lock for reading
// twice, and deadlocks with a CrashClone that starts in between.
type FS struct {
	*vfs.MemFS
	linkMutex sync.Mutex
}

// Link implements vfs.FS.
func (f *FS) Link(oldPath, newPath string) error {
	f.linkMutex.Lock()
	defer f.linkMutex.Unlock()
	return f.MemFS.Link(oldPath, newPath)
}

// CrashClone returns a state that a crash at this moment can leave.
func (f *FS) CrashClone(config vfs.CrashCloneCfg) *vfs.MemFS {
	f.linkMutex.Lock()
	defer f.linkMutex.Unlock()
	return f.MemFS.CrashClone(config)
}
