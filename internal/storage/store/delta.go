package store

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/liverows"
	"hubbard.example/ledgerkv/internal/storage/memtable"
	"hubbard.example/ledgerkv/ledger"
)

// loadGroupSize is the number of writes that are loaded into the processor's cache together.
const loadGroupSize = 32

// The parts of a flush get about the shares of its duration that they have of its work in the main job.
const progressAfterPages, progressAfterSort, progressAfterLiveRows = 0.06, 0.2, 0.93

// deltaWriter adds rows in key order and retains the first error.
type deltaWriter struct {
	table      engine.TableWriter
	key, value []byte
	err        error
}

// addRow adds a put, or a delete if value is nil.
func (w *deltaWriter) addRow(space keyspace, key string, value []byte) {
	if w.err != nil {
		return
	}
	w.key = appendRowKey(w.key[:0], space, key)
	w.err = w.table.AddRow(w.key, value)
}

// addEncodedRows adds rows, and each merged row of rekeyed that rows does not replace. rekeyed may be nil.
func (w *deltaWriter) addEncodedRows(rows map[string][]byte, rekeyed *rekeyIndex) {
	rowKeys := slices.Sorted(maps.Keys(rows))
	addNextRow := func() {
		w.addRow(keyspace(rowKeys[0][0]), rowKeys[0][1:], rows[rowKeys[0]])
		rowKeys = rowKeys[1:]
	}
	if rekeyed != nil {
		err := rekeyed.visitMergedRows(engine.KeyRange{}, func(name, value []byte) error {
			mergedKey := string(keyspaceInactive.encodeKey(name))
			for len(rowKeys) > 0 && rowKeys[0] < mergedKey {
				addNextRow()
			}
			if rows[mergedKey] == nil {
				w.addRow(keyspaceInactive, mergedKey[1:], value)
			}
			return w.err
		})
		w.err = cmp.Or(w.err, err)
	}
	for len(rowKeys) > 0 {
		addNextRow()
	}
}

// addLiveRows adds a group of writes, and appends the deletes among them to deletes.
func (w *deltaWriter) addLiveRows(writes *memtable.WriteList, group, deletes []memtable.SortedWrite) []memtable.SortedWrite {
	writes.LoadWrites(group)
	for _, write := range group {
		if entry := writes.GetEntry(write.Index); entry.Deleted {
			w.addRow(keyspaceLive, writes.GetKey(write.Index), nil)
			deletes = append(deletes, write)
		} else {
			w.addEntry(keyspaceLive, writes.GetKey(write.Index), entry)
		}
	}
	return deletes
}

func (w *deltaWriter) addEntry(space keyspace, key string, entry transaction.Entry) {
	w.value = liverows.AppendEntry(w.value[:0], entry)
	w.addRow(space, key, w.value)
}

// writeDeltaFile writes and syncs the table of flush. It calls pace with the part that it has written, from 0 to 1.
func (s *Store) writeDeltaFile(options Options, path string, flush *Flush, pace func(progress float64)) error {
	createTable := func(fs vfs.FS, path string) (engine.TableWriter, error) {
		return s.database.CreateTable(fs, path, flush.metadata.ClusterVersion < ledger.ClusterVersion3)
	}
	if flush.metadata.ClusterVersion < ledger.ClusterVersion2 {
		// Another replica may have written this delta with an earlier release, and the files must be equal.
		createTable = engine.CreateSSTable
	}
	pace(0)
	table, err := createTable(options.FS, path)
	if err != nil {
		return err
	}
	writer := deltaWriter{table: table}

	pages := flush.pages.EncodeRows()
	for index, page := range pages {
		if index%loadGroupSize == 0 {
			pace(progressAfterPages * float64(index) / float64(len(pages)))
		}
		writer.addRow(keyspacePages, memtable.AliasString(page.Key), page.Value)
	}
	writer.addEncodedRows(flush.memtable.Rows, flush.rekeyedRows)
	writes, sorted := flush.memtable.GetWrites(), flush.memtable.SortWrites(func(progress float64) {
		pace(progressAfterPages + progress*(progressAfterSort-progressAfterPages))
	})
	deletes := sorted[:0] // It overwrites only elements that were added.
	for start := 0; start < len(sorted); start += loadGroupSize {
		pace(progressAfterSort + (progressAfterLiveRows-progressAfterSort)*float64(start)/float64(len(sorted)))
		deletes = writer.addLiveRows(writes, sorted[start:min(start+loadGroupSize, len(sorted))], deletes)
	}
	writer.addRow(keyspaceMetadata, "", flush.metadata.encodeRow(options.Genesis.LedgerID))
	for start := 0; start < len(deletes); start += loadGroupSize {
		pace(progressAfterLiveRows + (1-progressAfterLiveRows)*float64(start)/float64(len(deletes)))
		group := deletes[start:min(start+loadGroupSize, len(deletes))]
		writes.LoadWrites(group)
		for _, write := range group {
			writer.addEntry(keyspaceTombstones, writes.GetKey(write.Index), writes.GetEntry(write.Index))
		}
	}
	return cmp.Or(writer.err, writer.table.Close())
}

// readDelta opens the delta at path for the duration of read, which may be nil, and returns its metadata.
func readDelta(options Options, path string, read func(*engine.View) error) (metadata, error) {
	view, err := engine.OpenView(engine.Options{FS: options.FS}, "", path)
	if err != nil {
		return metadata{}, err
	}
	defer view.Release()
	delta, err := readMetadata(view, options.Genesis)
	if err == nil && read != nil {
		err = read(view)
	}
	if err != nil {
		return metadata{}, fmt.Errorf("read delta %s: %w", path, engine.ClassifyParseError(err))
	}
	return delta, nil
}

// verifyDeltaFile checks every block of a delta and its hash, and returns its metadata.
func verifyDeltaFile(options Options, path string, throttle pacing.Throttle) (metadata, error) {
	if err := engine.VerifyTable(options.FS, path, throttle.WaitForBytes); err != nil {
		return metadata{}, err
	}
	delta, err := readDelta(options, path, nil)
	if err == nil {
		err = verifyDeltaHash(options.FS, path, delta)
	}
	return delta, err
}
