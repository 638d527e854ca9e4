package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/base/host"
)

// TableSuffix ends the name of each table in an Engine's directory.
const TableSuffix = ".sst"

// openWorkerCount fills a disk's queue while the tables of a large store are opened.
const openWorkerCount = 32

func formatTableName(number uint64) string {
	return fmt.Sprintf("%06d%s", number, TableSuffix)
}

// table is an sstable of Pebble's format, with puts and deletes of single rows.
type table struct {
	number uint64
	path   string
	tableFile
	reader *sstable.Reader
	size   size
	// tailOffset is the end of the data blocks.
	tailOffset int64
	// referenceCount counts the views that hold the table. The last one closes it.
	referenceCount atomic.Int32
}

func (t *table) openFile(fs vfs.FS, path string) (err error) {
	t.path = path
	if t.file, err = fs.Open(path, vfs.RandomReadsOption); err != nil {
		return fmt.Errorf("open table: %w", ClassifyError(err))
	}
	if err := t.readProperties(); err != nil {
		t.reader = nil
		return errors.Join(t.describeError(err), t.file.Close())
	}
	return nil
}

func (t *table) readProperties() error {
	info, err := t.file.Stat()
	if err != nil {
		return err
	}
	t.fileBytes, t.descriptor = info.Size(), t.file.Fd()
	if t.reader, err = sstable.NewReader(context.Background(), &t.tableFile, tableOptions.MakeReaderOptions()); err != nil {
		return err
	}
	properties, err := t.reader.ReadPropertiesBlock(context.Background(), nil)
	t.size = size{int64(properties.RawKeySize + properties.RawValueSize), int64(properties.NumEntries), int64(properties.NumDeletions)}
	t.tailOffset = int64(min(properties.DataSize, uint64(t.fileBytes)))
	return err
}

func (t *table) describeError(err error) error {
	if err == nil || errors.Is(err, host.ErrNotCached) {
		return err
	}
	return fmt.Errorf("read table %s: %w", t.path, ClassifyParseError(err))
}

func (t *table) releaseReference() {
	if t.referenceCount.Add(-1) == 0 {
		_ = t.reader.Close() // The file is only read.
	}
}

// openSpan returns all of the table at path. The caller releases one reference.
func openSpan(fs vfs.FS, path string) (span, error) {
	whole := span{table: &table{}}
	if err := whole.table.openFile(fs, path); err != nil {
		return span{}, err
	}
	whole.table.referenceCount.Store(1)
	iterator, err := whole.table.newIterator(context.Background(), nil)
	if err == nil {
		if first := iterator.First(); first != nil {
			whole.Start = bytes.Clone(first.K.UserKey)
			if last := iterator.Last(); last != nil {
				whole.End = slices.Concat(last.K.UserKey, []byte{0})
			}
		}
		err = cmp.Or(iterator.Error(), iterator.Close())
	}
	if err == nil && whole.End == nil {
		err = errors.New("table has no row")
	}
	if err != nil {
		whole.table.releaseReference()
		return span{}, whole.table.describeError(err)
	}
	return whole, nil
}

// openNewTable is openSpan for a table that is about to serve lookups, which need its filter.
func (e *Engine) openNewTable(number uint64) (span, error) {
	whole, err := openSpan(e.options.FS, e.getTablePath(number))
	if err != nil {
		return span{}, err
	}
	whole.table.number = number
	if err := whole.table.loadTail(); err != nil {
		whole.table.releaseReference()
		return span{}, err
	}
	return whole, nil
}

// openTables opens those tables of listed that are not open. After an error none of them is.
func (e *Engine) openTables(listed layout) (err error) {
	closed := slices.DeleteFunc(listed.listTables(), func(candidate *table) bool { return candidate.reader != nil })
	var workers errgroup.Group
	workers.SetLimit(openWorkerCount)
	for _, next := range closed {
		open := func() error { return next.openFile(e.options.FS, e.getTablePath(next.number)) }
		if e.options.Deterministic {
			err = cmp.Or(err, open())
		} else {
			workers.Go(open)
		}
	}
	if err = cmp.Or(workers.Wait(), err); err != nil {
		for _, opened := range closed {
			if opened.reader != nil {
				_ = opened.reader.Close() // The file is only read.
			}
		}
	}
	return err
}

func (t *table) newIterator(ctx context.Context, end []byte) (sstable.Iterator, error) {
	return t.reader.NewPointIter(ctx, sstable.IterOptions{
		Upper:                end,
		FilterBlockSizeLimit: sstable.NeverUseFilterBlock,
		ReaderProvider:       sstable.MakeTrivialReaderProvider(t.reader),
		BlobContext:          sstable.AssertNoBlobHandles,
	})
}

// checkKind refuses a row that is neither a put nor a delete.
func checkKind(key sstable.InternalKey) (isDelete bool, err error) {
	switch kind := key.Kind(); kind {
	case sstable.InternalKeyKindSet, sstable.InternalKeyKindSetWithDelete:
		return false, nil
	case sstable.InternalKeyKindDelete:
		return true, nil
	default:
		return false, fmt.Errorf("row %.64q has kind %s, expected a put or a delete", key.UserKey, kind)
	}
}

// seekRow returns a copy of the newest value of key. If that write is a delete, found is true and value is nil.
func (t *table) seekRow(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	iterator, err := t.newIterator(ctx, nil)
	if err != nil {
		return nil, false, t.describeError(err)
	}
	row := iterator.SeekGE(key, 0)
	if found = row != nil && bytes.Equal(row.K.UserKey, key); found {
		var isDelete bool
		if isDelete, err = checkKind(row.K); err == nil && !isDelete {
			value, _, err = row.Value(nil)
			value = bytes.Clone(value)
		}
	}
	return value, found, t.describeError(cmp.Or(err, iterator.Error(), iterator.Close()))
}

// VerifyTable checks every block of the table at path. It calls throttle before each
// read, and returns its error unchanged. It also refuses what no TableWriter writes.
func VerifyTable(fs vfs.FS, path string, throttle func(bytes int) error) error {
	var throttleErr error
	verified := &table{tableFile: tableFile{throttle: func(bytes int) error {
		throttleErr = cmp.Or(throttleErr, throttle(bytes))
		return throttleErr
	}}}
	if err := verified.openFile(fs, path); err != nil {
		return cmp.Or(throttleErr, err)
	}
	var err error
	if unexpected := verified.reader.Attributes &^ (sstable.AttributePointKeys | sstable.AttributeTwoLevelIndex | sstable.AttributeValueBlocks); unexpected != 0 {
		err = fmt.Errorf("table has the attributes %s, expected only puts and deletes of single rows", unexpected)
	} else {
		// This call uses no read handle, and so depends on the kernel's readahead.
		vfs.SequentialReadsOption.Apply(verified.file)
		err = verified.reader.ValidateBlockChecksums()
	}
	return cmp.Or(throttleErr, verified.describeError(errors.Join(err, verified.reader.Close())))
}
