package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

// encodeGroupSize is the number of values that are encoded before they are added.
const encodeGroupSize = 32

// deltaWriter adds rows in key order and retains the first error.
type deltaWriter struct {
	table  *sstable.Writer
	key    []byte
	values [encodeGroupSize][]byte
	err    error
}

// addRow adds a put, or a delete if value is nil.
func (w *deltaWriter) addRow(space keyspace, key string, value []byte) {
	if w.err != nil {
		return
	}
	w.key = appendRowKey(w.key[:0], space, key)
	if value == nil {
		w.err = w.table.Delete(w.key)
	} else {
		w.err = w.table.Set(w.key, value)
	}
}

// addLiveRows adds at most encodeGroupSize writes. Their values are scattered
// over the log entries; copied in one loop, their cache misses overlap.
func (w *deltaWriter) addLiveRows(writes []keyWrite) {
	for index := range writes {
		w.values[index] = appendEntry(w.values[index][:0], writes[index].entry)
	}
	for index, write := range writes {
		if write.entry.Deleted {
			w.addRow(keyspaceLive, write.key, nil)
		} else {
			w.addRow(keyspaceLive, write.key, w.values[index])
		}
	}
}

// writeDeltaFile writes and syncs the sstable of flush.
func writeDeltaFile(options Options, path string, flush *Flush) error {
	file, err := createBufferedFile(options.FS, path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if !options.Deterministic {
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	}
	writer := deltaWriter{table: sstable.NewWriter(objstorageprovider.NewFileWritable(file), tableOptions.MakeWriterOptions(0, databaseFormat.MaxTableFormat()))}

	for _, page := range flush.pages.EncodeRows() {
		writer.addRow(keyspacePages, aliasString(page.Key), page.Value)
	}
	for _, rowKey := range slices.Sorted(maps.Keys(flush.memtable.rows)) {
		writer.addRow(keyspace(rowKey[0]), rowKey[1:], flush.memtable.rows[rowKey])
	}
	writes := flush.memtable.sortWrites()
	for group := range slices.Chunk(writes, encodeGroupSize) {
		writer.addLiveRows(group)
	}
	writer.addRow(keyspaceMetadata, "", flush.metadata.encodeRow(options.Genesis.LedgerID))
	for _, write := range writes {
		if write.entry.Deleted {
			writer.addRow(keyspaceTombstones, write.key, appendEntry(nil, transaction.Entry{ID: write.entry.ID}))
		}
	}
	return cmp.Or(writer.err, writer.table.Close())
}

// throttledFile calls throttle before each read.
type throttledFile struct {
	vfs.File
	throttle Throttle
	err      error // from throttle
}

func (f *throttledFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.err = cmp.Or(f.err, f.throttle.waitForBytes(len(buffer))); f.err != nil {
		return 0, f.err
	}
	return f.File.ReadAt(buffer, offset)
}

// readTable opens the sstable at path for the duration of read.
func readTable(fs vfs.FS, path string, throttle Throttle, read func(*sstable.Reader) error) error {
	file, err := fs.Open(path)
	if err != nil {
		return fmt.Errorf("open table: %w", classifyError(err))
	}
	throttled := &throttledFile{File: file, throttle: throttle}
	reader, err := openTableReader(throttled, tableOptions.MakeReaderOptions())
	if err == nil {
		err = errors.Join(read(reader), reader.Close())
	}
	if err != nil {
		return fmt.Errorf("read table %s: %w", path, cmp.Or(throttled.err, classifyParseError(err)))
	}
	return nil
}

func readDeltaMetadata(reader *sstable.Reader, ledgerID string) (metadata, error) {
	value, _, err := seekRow(reader, keyspaceMetadata.encodeKey(nil), false)
	if err != nil {
		return metadata{}, err
	}
	return decodeMetadata(value, ledgerID)
}

// verifyDeltaFile checks every block checksum of a delta and returns its metadata.
func verifyDeltaFile(options Options, path string, throttle Throttle) (delta metadata, err error) {
	err = readTable(options.FS, path, throttle, func(reader *sstable.Reader) (err error) {
		if err = validateTable(reader); err == nil {
			delta, err = readDeltaMetadata(reader, options.Genesis.LedgerID)
		}
		return err
	})
	return delta, err
}
