package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/base/diskread"
	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/storage/fingerprint"
)

// TableSuffix ends the name of each table in an Engine's directory.
const TableSuffix = ".sst"

// openWorkerCount fills a disk's queue while the tables of a large store are opened.
const openWorkerCount = 32

// FormatTableName returns the name of the file of a table.
func FormatTableName(number uint64) string {
	return fmt.Sprintf("%06d%s", number, TableSuffix)
}

// TableWriter writes one table, whose rows it receives in key order.
type TableWriter interface {
	// AddRow adds a put, or a delete if value is nil.
	AddRow(key, value []byte) error
	// EstimateBytes returns about the size that the file would have now.
	EstimateBytes() int64
	// Close completes and syncs the table.
	Close() error
}

// tableReader decodes one of the two table formats. It is safe for concurrent use.
type tableReader interface {
	// getProperties also returns the end of the data blocks.
	getProperties() (_ size, tailOffset int64)
	// findFilter returns the verified filter within tail, or nil.
	findFilter(tail fileRegion) (bloomFilter, error)
	openCursor(ctx context.Context, keys KeyRange) (tableCursor, error)
	// openReverseCursor yields only the newest write of each key, in descending order. keys must be bounded.
	openReverseCursor(ctx context.Context, keys KeyRange) (tableCursor, error)
	estimateBytes(keys KeyRange) (uint64, error)
	// readLastKey needs a table with a row.
	readLastKey() ([]byte, error)
	verifyBlocks() error
}

// tableCursor yields a table's rows in key order, and the writes of one key newest first.
type tableCursor interface {
	// readRow sets row, which is valid until the next call.
	readRow(row *Row) (found bool, err error)
	closeCursor() error
}

// table is an immutable file of puts and deletes: an sstable or a paged table.
type table struct {
	number uint64
	path   string
	tableFile
	reader tableReader
	size   size
	// tailOffset is the end of the data blocks.
	tailOffset int64
	// fingerprints may be nil. missCount counts the lookups that it did not cover, and
	// missedKey is one of their keys once they have reached getMissLimit.
	fingerprints atomic.Pointer[fingerprint.Set]
	missCount    atomic.Int64
	missedKey    atomic.Pointer[string]
	// hasUnsavedFingerprints is set while fingerprints has rows that the table's fingerprint file lacks.
	hasUnsavedFingerprints atomic.Bool
	// referenceCount counts the views that hold the table. The last one closes it.
	referenceCount atomic.Int32
	// isObsolete is set once compactions have consumed the table. A snapshot may keep its file for another minute.
	isObsolete atomic.Bool
	// obsoleteBytes is the engine's counter, from the removal of the table until its last reference ends.
	obsoleteBytes atomic.Pointer[atomic.Int64]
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
	if t.fileBytes, t.descriptor = info.Size(), t.file.Fd(); t.descriptor != vfs.InvalidFd {
		t.direct = diskread.NewFile(t.descriptor, t.fileBytes)
	}
	magic := make([]byte, min(int64(len(pagedMagic)), t.fileBytes))
	if err := t.ReadAt(context.Background(), magic, t.fileBytes-int64(len(magic))); err != nil {
		return err
	}
	if string(magic) == pagedMagic {
		t.reader, err = openPagedReader(&t.tableFile)
	} else {
		t.reader, err = openSSTableReader(&t.tableFile)
	}
	if err == nil {
		t.size, t.tailOffset = t.reader.getProperties()
		t.tailOffset = min(max(t.tailOffset, 0), t.fileBytes)
	}
	return err
}

func (t *table) describeError(err error) error {
	if err == nil || errors.Is(err, host.ErrNotCached) {
		return err
	}
	if err == io.EOF { //nolint:errorlint // Only the read of the file returns it unwrapped.
		err = &RejectedBlockError{err}
	}
	return &TableError{Path: t.path, Err: ClassifyParseError(err)}
}

func (t *table) releaseReference() {
	if t.referenceCount.Add(-1) == 0 {
		if t.isObsolete.Load() {
			host.EvictPages(t.descriptor, 0, 0)
		}
		if counter := t.obsoleteBytes.Load(); counter != nil {
			counter.Add(-t.fileBytes)
		}
		_ = t.Close() // The file is only read.
	}
}

// openSpan returns all of the table at path. The caller releases one reference.
func openSpan(fs vfs.FS, path string) (span, error) {
	whole := span{table: &table{}}
	if err := whole.table.openFile(fs, path); err != nil {
		return span{}, err
	}
	whole.table.referenceCount.Store(1)
	var err error
	whole.KeyRange, err = whole.table.readBounds()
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
	hints := e.unclaimedHints.claimHints(whole.table.hashTree.root)
	whole.table.fingerprints.Store(hints.fingerprints)
	whole.table.hasUnsavedFingerprints.Store(true)
	for _, hash := range hints.blockHashes {
		whole.table.tail.Load().verifiedBlocks.AddHash(hash)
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
	if err = cmp.Or(workers.Wait(), err); err == nil && listed.hasTablesHash() && listed.tablesHash != listed.hashTables() {
		err = fmt.Errorf("%w: %s: %w", ErrDamaged, e.directory, errTablesMismatch)
	}
	if err != nil {
		for _, opened := range closed {
			if opened.reader != nil {
				_ = opened.Close() // The file is only read.
			}
		}
	}
	return err
}

func (t *table) readBounds() (bounds KeyRange, err error) {
	cursor, err := t.reader.openCursor(context.Background(), bounds)
	if err != nil {
		return bounds, err
	}
	var first Row
	found, err := cursor.readRow(&first)
	bounds.Start = bytes.Clone(first.Key)
	if err = cmp.Or(cursor.closeCursor(), err); err != nil || !found {
		return bounds, cmp.Or(err, errors.New("table has no row"))
	}
	lastKey, err := t.reader.readLastKey()
	bounds.End = slices.Concat(lastKey, []byte{0})
	return bounds, err
}

// seekRow returns a copy of the newest value of key. If that write is a delete, found is true and value is nil.
// If the data block is not cached, seekRow may set missedBlock, with which a repeated call skips the index.
func (t *table) seekRow(ctx context.Context, key []byte, missedBlock *location) (value []byte, found bool, err error) {
	var cursor tableCursor
	if reader, isPaged := t.reader.(*pagedReader); isPaged && missedBlock.SizeBytes > 0 {
		cursor, err = reader.openBlockCursor(ctx, key, *missedBlock)
	} else {
		cursor, err = t.reader.openCursor(ctx, KeyRange{Start: key})
	}
	if err != nil {
		return nil, false, t.describeError(err)
	}
	var row Row
	if found, err = cursor.readRow(&row); found && bytes.Equal(row.Key, key) {
		value = bytes.Clone(row.Value)
	} else {
		found = false
	}
	// A table without an ID needs the index to verify a block.
	if paged, isPaged := cursor.(*pagedCursor); isPaged && t.id != 0 && errors.Is(err, host.ErrNotCached) {
		*missedBlock = paged.requestedBlock
	}
	return value, found, t.describeError(cmp.Or(err, cursor.closeCursor()))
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
	err := verified.reader.verifyBlocks()
	return cmp.Or(throttleErr, verified.describeError(cmp.Or(err, verified.Close())))
}
