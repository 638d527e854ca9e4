package engine

import (
	"bytes"
	"cmp"
	"sync"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
)

const (
	// writebackBytes is the most that a table's writer passes to the file system at once.
	writebackBytes = 256 << 10
	// The first sampleBytes of a table's rows decide its compression.
	sampleBytes = 64 << 10
	// compressedBlockBytes gives zstd enough context, and is about one page on the disk.
	compressedBlockBytes = 16 << 10
)

var zstdProfile = &sstable.CompressionProfile{
	Name:       "ZSTD1",
	DataBlocks: sstable.BalancedCompression.DataBlocks, ValueBlocks: sstable.NoCompression.ValueBlocks, OtherBlocks: sstable.NoCompression.OtherBlocks,
	MinReductionPercent: 12,
}

var getSampleEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
	return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(compressedBlockBytes))
})

// TableWriter writes one table, whose rows it receives in key order.
type TableWriter struct {
	file vfs.File
	// table is nil while the rows go to sample.
	table        *sstable.Writer
	sample       []Row
	sampledBytes int
}

// CreateTable starts the table at path. Compression is worth its CPU time only for a table that lives long.
func CreateTable(fs vfs.FS, path string, mayCompress bool) (*TableWriter, error) {
	file, err := createBufferedFile(fs, path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	writer := &TableWriter{file: file}
	if mayCompress {
		return writer, nil
	}
	return writer, writer.startTable()
}

// isSampleCompressible requires the values to save a third of the rows, since each lookup then decompresses a block.
func (w *TableWriter) isSampleCompressible() bool {
	if w.sampledBytes < sampleBytes {
		return false
	}
	var values []byte
	for _, row := range w.sample {
		values = append(values, row.Value...)
	}
	encoder, err := getSampleEncoder()
	return err == nil && len(values)-len(encoder.EncodeAll(values, nil)) > w.sampledBytes/3
}

func (w *TableWriter) startTable() (err error) {
	options := tableOptions.MakeWriterOptions(0, databaseFormat.MaxTableFormat())
	if w.isSampleCompressible() {
		options.Compression, options.BlockSize = zstdProfile, compressedBlockBytes
	}
	w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(w.file), options)
	for _, row := range w.sample {
		err = cmp.Or(err, w.AddRow(row.Key, row.Value))
	}
	w.sample = nil
	return err
}

// AddRow adds a put, or a delete if value is nil.
func (w *TableWriter) AddRow(key, value []byte) error {
	switch {
	case w.table == nil:
		w.sample = append(w.sample, Row{bytes.Clone(key), bytes.Clone(value)})
		if w.sampledBytes += len(key) + len(value); w.sampledBytes < sampleBytes {
			return nil
		}
		return w.startTable()
	case value == nil:
		return w.table.Delete(key)
	}
	return w.table.Set(key, value)
}

// EstimateBytes returns about the size that the file would have now.
func (w *TableWriter) EstimateBytes() int64 {
	if w.table == nil {
		return int64(w.sampledBytes)
	}
	return int64(w.table.Raw().EstimatedSize())
}

// Close completes and syncs the table.
func (w *TableWriter) Close() (err error) {
	if w.table == nil {
		err = w.startTable()
	}
	return cmp.Or(err, w.table.Close())
}
