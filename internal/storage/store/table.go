package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// table is an open sstable of the database. It stays readable after Pebble has removed its file.
type table struct {
	path   string
	reader *sstable.Reader
	// firstKey and lastKey are inclusive bounds.
	firstKey, lastKey []byte
	// filter is nil if it is not in memory.
	filter bloomFilter
}

// openTableReader takes ownership of file.
func openTableReader(file vfs.File, options sstable.ReaderOptions) (reader *sstable.Reader, err error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		reader, err = sstable.NewReader(context.Background(), readable, options)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return reader, nil
}

// readFilter returns a copy of the Bloom filter, or nil if the table has none.
func readFilter(reader *sstable.Reader) (bloomFilter, error) {
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	}
	location, hasFilter := layout.FilterByName("fullfilter." + filterName)
	if !hasFilter {
		return nil, nil
	}
	// Read into a buffer pool, the block does not displace others from the cache.
	var buffers block.BufferPool
	buffers.Init(1)
	defer buffers.Release()
	filter, err := reader.BlockReader().Read(context.Background(), block.ReadEnv{BufferPool: &buffers}, nil, location, blockkind.Filter, func(*block.Metadata, []byte) error { return nil })
	if err != nil {
		return nil, err
	}
	defer filter.Release()
	return bytes.Clone(filter.BlockData()), nil
}

func newIteratorOptions(reader *sstable.Reader) sstable.IterOptions {
	return sstable.IterOptions{
		FilterBlockSizeLimit: sstable.NeverUseFilterBlock,
		ReaderProvider:       sstable.MakeTrivialReaderProvider(reader),
		BlobContext:          sstable.AssertNoBlobHandles,
	}
}

// seekRow returns a copy of the newest value of rowKey in one sstable. If that
// write is a delete, found is true and value is nil. Unless fillsCache, blocks
// that the cache lacks are read into temporary buffers.
func seekRow(reader *sstable.Reader, rowKey []byte, fillsCache bool) (value []byte, found bool, err error) {
	options := newIteratorOptions(reader)
	if !fillsCache {
		const blocksPerSeek = 3 // two index levels and the data
		var buffers block.BufferPool
		buffers.Init(blocksPerSeek)
		defer buffers.Release()
		options.Env.Block.BufferPool = &buffers
	}
	iterator, err := reader.NewPointIter(context.Background(), options)
	if err != nil {
		return nil, false, err
	}
	row := iterator.SeekGE(rowKey, 0)
	if found = row != nil && bytes.Equal(row.K.UserKey, rowKey); found {
		switch kind := row.Kind(); kind {
		case sstable.InternalKeyKindSet, sstable.InternalKeyKindSetWithDelete:
			value, _, err = row.Value(nil)
			value = bytes.Clone(value)
		case sstable.InternalKeyKindDelete:
		default:
			err = markDamage(fmt.Errorf("row %.64q has kind %s, expected a put or a delete", rowKey, kind))
		}
	}
	return value, found, cmp.Or(err, iterator.Error(), iterator.Close())
}
