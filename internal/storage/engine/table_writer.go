package engine

import (
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// writebackBytes is the most that a table's writer passes to the file system at once.
const writebackBytes = 256 << 10

// TableWriter writes one table, whose rows it receives in key order.
type TableWriter struct {
	table *sstable.Writer
}

// CreateTable starts the table at path. Compression is worth its CPU time only for a table that lives long.
func CreateTable(fs vfs.FS, path string, isCompressed bool) (*TableWriter, error) {
	file, err := createBufferedFile(fs, path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	options := tableOptions.MakeWriterOptions(0, databaseFormat.MaxTableFormat())
	if isCompressed {
		options.Compression = sstable.SnappyCompression
	}
	return &TableWriter{sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)}, nil
}

// AddRow adds a put, or a delete if value is nil.
func (w *TableWriter) AddRow(key, value []byte) error {
	if value == nil {
		return w.table.Delete(key)
	}
	return w.table.Set(key, value)
}

// EstimateBytes returns about the size that the file would have now.
func (w *TableWriter) EstimateBytes() int64 {
	return int64(w.table.Raw().EstimatedSize())
}

// Close completes and syncs the table.
func (w *TableWriter) Close() error {
	return w.table.Close()
}
