package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// sstableOptions give the format in which every release writes a delta at cluster version 1.
var sstableOptions = func() *pebble.Options {
	// The file system keeps EnsureDefaults from starting a disk monitor.
	options := &pebble.Options{FormatMajorVersion: pebble.FormatValueSeparation, FS: vfs.NewMem()}
	options.Levels[0] = pebble.LevelOptions{
		BlockSize:    4 << 10,
		FilterPolicy: filterPolicy{},
		Compression:  func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	options.EnsureDefaults()
	return options
}()

// sstableWriter implements TableWriter.
type sstableWriter struct{ *sstable.Writer }

// CreateSSTable starts a table of Pebble's format at path, which every release reads.
func CreateSSTable(fs vfs.FS, path string) (TableWriter, error) {
	file, err := createBufferedFile(fs, path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return sstableWriter{sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstableOptions.MakeWriterOptions(0, sstableOptions.FormatMajorVersion.MaxTableFormat()))}, nil
}

func (w sstableWriter) AddRow(key, value []byte) error {
	if value == nil {
		return w.Delete(key)
	}
	return w.Set(key, value)
}

func (w sstableWriter) EstimateBytes() int64 {
	return int64(w.Raw().EstimatedSize())
}

// sstableReader implements tableReader.
type sstableReader struct {
	*sstable.Reader
	size       size
	tailOffset int64
}

func openSSTableReader(file *tableFile) (*sstableReader, error) {
	reader, err := sstable.NewReader(context.Background(), sstableFile{file}, sstableOptions.MakeReaderOptions())
	if err != nil {
		return nil, err
	}
	properties, err := reader.ReadPropertiesBlock(context.Background(), nil)
	rows := size{int64(properties.RawKeySize + properties.RawValueSize), int64(properties.NumEntries), int64(properties.NumDeletions)}
	return &sstableReader{reader, rows, int64(properties.DataSize)}, err
}

func (r *sstableReader) getProperties() (size, int64) {
	return r.size, r.tailOffset
}

func (r *sstableReader) findFilter(tail fileRegion) (bloomFilter, error) {
	blocks, err := r.Layout()
	if err != nil {
		return nil, err
	}
	handle, hasFilter := blocks.FilterByName("fullfilter." + filterName)
	if !hasFilter {
		return nil, nil
	}
	stored := tail.getSlice(location{int64(handle.Offset), int64(handle.Length + block.TrailerLen)})
	if len(stored) >= block.TrailerLen {
		if err := block.ValidateChecksum(r.BlockReader().ChecksumType(), stored, handle); err != nil {
			return nil, &RejectedBlockError{err}
		}
	}
	if len(stored) < block.TrailerLen || stored[handle.Length] != byte(block.NoCompressionIndicator) {
		return nil, errors.New("the filter is compressed or outside the table's tail")
	}
	return stored[:handle.Length], nil
}

func (r *sstableReader) readLastKey() (key []byte, err error) {
	cursor, err := r.openCursor(context.Background(), KeyRange{})
	if err != nil {
		return nil, err
	}
	if last := cursor.(*sstableCursor).iterator.Last(); last != nil {
		key = bytes.Clone(last.K.UserKey)
	}
	return key, cursor.closeCursor()
}

func (r *sstableReader) estimateBytes(keys KeyRange) (uint64, error) {
	return r.EstimateDiskUsage(keys.Start, keys.End, sstable.NoReadEnv)
}

func (r *sstableReader) verifyBlocks() error {
	if unexpected := r.Attributes &^ (sstable.AttributePointKeys | sstable.AttributeTwoLevelIndex | sstable.AttributeValueBlocks); unexpected != 0 {
		return fmt.Errorf("table has the attributes %s, expected only puts and deletes of single rows", unexpected)
	}
	// This call uses no read handle, and so depends on the kernel's readahead.
	vfs.SequentialReadsOption.Apply(r.BlockReader().Readable().(sstableFile).file)
	return r.ValidateBlockChecksums()
}

// sstableCursor implements tableCursor.
type sstableCursor struct {
	iterator  sstable.Iterator
	start     []byte
	isStarted bool
}

func (r *sstableReader) openCursor(ctx context.Context, keys KeyRange) (tableCursor, error) {
	iterator, err := r.NewPointIter(ctx, sstable.IterOptions{
		Upper:                keys.End,
		FilterBlockSizeLimit: sstable.NeverUseFilterBlock,
		ReaderProvider:       sstable.MakeTrivialReaderProvider(r.Reader),
		BlobContext:          sstable.AssertNoBlobHandles,
	})
	if err != nil {
		return nil, err
	}
	return &sstableCursor{iterator: iterator, start: keys.Start}, nil
}

// bindSeek is generic only because Pebble does not export the types of a seek's flags and result.
func bindSeek[Flags ~uint8, Result any](seek func(sstable.Iterator, []byte, Flags) Result, key []byte) func(sstable.Iterator) Result {
	return func(iterator sstable.Iterator) Result { return seek(iterator, key, 0) }
}

func (c *sstableCursor) readRow(row *Row) (found bool, err error) {
	if !c.isStarted {
		c.isStarted = true
		return c.readWrite(seekFirst, c.start, row)
	}
	return c.readWrite(moveNext, nil, row)
}

// sstableMove is a way to position an iterator.
type sstableMove int

const (
	moveNext sstableMove = iota
	movePrevious
	// seekFirst finds the first write at or above a key, and seekLast the last one below it.
	seekFirst
	seekLast
)

// readWrite moves the iterator, and sets row to the write there.
func (c *sstableCursor) readWrite(kind sstableMove, key []byte, row *Row) (found bool, err error) {
	move := sstable.Iterator.Next
	switch kind {
	case moveNext:
	case movePrevious:
		move = sstable.Iterator.Prev
	case seekFirst:
		move = bindSeek(sstable.Iterator.SeekGE, key)
	case seekLast:
		move = bindSeek(sstable.Iterator.SeekLT, key)
	}
	stored := move(c.iterator)
	if stored == nil {
		return false, c.iterator.Error()
	}
	*row = Row{Key: stored.K.UserKey}
	switch kind := stored.Kind(); kind {
	case sstable.InternalKeyKindSet, sstable.InternalKeyKindSetWithDelete:
		row.Value, _, err = stored.Value(nil)
	case sstable.InternalKeyKindDelete:
	default:
		err = fmt.Errorf("row %.64q has kind %s, expected a put or a delete", row.Key, kind)
	}
	return err == nil, err
}

func (c *sstableCursor) closeCursor() error {
	return cmp.Or(c.iterator.Error(), c.iterator.Close())
}
