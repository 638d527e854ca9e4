package engine

import (
	"bufio"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writebackBytes is the most that a table's writer passes to the file system at once.
const writebackBytes = 256 << 10

// bufferedFile merges the writes of a new table, which come one
// block at a time. A table writer only appends, syncs and closes; it discards
// a file that it has not synced.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func createBufferedFile(fs vfs.FS, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.Create(path, category)
	if err != nil {
		return nil, err
	}
	return &bufferedFile{File: file, buffer: bufio.NewWriterSize(file, writebackBytes)}, nil
}

func (f *bufferedFile) Write(data []byte) (int, error) {
	return f.buffer.Write(data)
}

func (f *bufferedFile) Sync() error {
	if err := f.buffer.Flush(); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *bufferedFile) SyncData() error {
	if err := f.buffer.Flush(); err != nil {
		return err
	}
	return f.File.SyncData()
}
