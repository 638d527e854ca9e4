package engine

import (
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
)

// guardedFS is the file system that Pebble uses.
type guardedFS struct {
	vfs.FS
	unpaced    vfs.FS
	database   *pebbleDatabase
	isReadOnly bool
}

// Create refuses after a failure, so that retried compactions do not consume the disk.
func (f *guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.database.engine.GetWriteFailure(); err != nil {
		return nil, err
	}
	// Pebble syncs a new MANIFEST's directory entry together with the marker that
	// names it. A crash could keep only the marker, unless a sync separates them.
	if strings.HasPrefix(f.PathBase(name), manifestMarkerPrefix) {
		if err := durable.SyncDirectory(f.FS, f.PathDir(name)); err != nil {
			return nil, err
		}
	}
	if strings.HasSuffix(name, TableSuffix) {
		fs := f.FS
		if f.database.engine.isBehind() {
			fs = f.unpaced
		}
		file, err := createBufferedFile(fs, name, category)
		if err != nil {
			return nil, err
		}
		return &compactionOutput{File: file, database: f.database}, nil
	}
	file, err := f.FS.Create(name, category)
	if err == nil && strings.HasPrefix(f.PathBase(name), manifestPrefix) {
		file = &manifestFile{File: file, database: f.database}
	}
	return file, err
}

// manifestFile accepts no record after a failure. Pebble expects Fatalf not to
// return: it would append edits that contradict the one whose sync failed.
type manifestFile struct {
	vfs.File
	database *pebbleDatabase
}

func (f *manifestFile) Write(data []byte) (int, error) {
	if err := f.database.engine.GetWriteFailure(); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

// compactionOutput is a table that Pebble writes.
type compactionOutput struct {
	vfs.File
	database *pebbleDatabase
}

func (f *compactionOutput) Write(data []byte) (int, error) {
	if f.database.isClosing.Load() {
		return 0, errCompactionAborted
	}
	return f.File.Write(data)
}

// Remove does nothing after a failure: a MANIFEST record whose sync failed may
// yet be durable and refer to the file. The next Open removes obsolete files.
func (f *guardedFS) Remove(name string) error {
	if f.database.engine.GetWriteFailure() != nil {
		return nil
	}
	return f.FS.Remove(name)
}

// Lock creates no lock file in a base, which is immutable.
func (f *guardedFS) Lock(name string) (io.Closer, error) {
	if f.isReadOnly {
		return io.NopCloser(nil), nil
	}
	return f.FS.Lock(name)
}
