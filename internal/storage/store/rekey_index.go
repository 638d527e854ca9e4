package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
)

// maxRekeyRunBytes bounds the source rows that a rekeyIndex holds in memory. Only a test changes it.
var maxRekeyRunBytes = 8 << 20

// rekeyIndex is an external sort of the request table's source rows by their keys of cluster version 3. Each run is one table, whose
// keys are a new key and the run's ordinal, so that no run hides another. One goroutine adds rows; after openRuns, any number read.
type rekeyIndex struct {
	fs        vfs.FS
	directory string
	// pending maps each new key to its encoded sources, oldest first.
	pending      map[string][]byte
	pendingBytes int
	nameBuffer   []byte
	runPaths     []string

	view   *engine.View
	merger requesttable.RowMerger
	// forgotten is that at the upgrade record, so no result depends on when a row was added.
	forgotten requesttable.ForgottenDates
}

// encodeIndexPrefix keeps the order of names, and no result is a prefix of another.
func encodeIndexPrefix(name []byte) []byte {
	return append(keyspaceInactive.encodeKey(bytes.ReplaceAll(name, []byte{0}, []byte{0, 0xff})), 0, 0)
}

// addRow ignores a client that keeps its key. It replaces any earlier row of name.
func (x *rekeyIndex) addRow(name, value []byte, isActive bool) error {
	var isSource bool
	if x.nameBuffer, isSource = requesttable.AppendRekeyedName(x.nameBuffer[:0], name); !isSource {
		return nil
	}
	if x.pending == nil {
		x.pending = map[string][]byte{}
	}
	sources := x.pending[string(x.nameBuffer)]
	x.pending[string(x.nameBuffer)] = codec.AppendBool(codec.AppendBytes(codec.AppendBytes(sources, name), value), isActive)
	if x.pendingBytes += len(name) + len(value); x.pendingBytes < maxRekeyRunBytes {
		return nil
	}
	return x.writeRun()
}

func (x *rekeyIndex) writeRun() error {
	if len(x.pending) == 0 {
		return nil
	}
	if err := x.fs.MkdirAll(x.directory, directoryMode); err != nil {
		return err
	}
	ordinal := uint32(len(x.runPaths))
	path := x.fs.PathJoin(x.directory, fmt.Sprintf("%d.run", ordinal))
	table, err := engine.CreateTable(x.fs, path)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(x.pending)) {
		if err = table.AddRow(binary.BigEndian.AppendUint32(encodeIndexPrefix([]byte(name)), ordinal), x.pending[name]); err != nil {
			break
		}
	}
	x.pending, x.pendingBytes, x.runPaths = nil, 0, append(x.runPaths, path)
	return errors.Join(err, table.Close())
}

// openRuns ends the adding of rows.
func (x *rekeyIndex) openRuns(merger requesttable.RowMerger, forgotten requesttable.ForgottenDates) (err error) {
	if err := x.writeRun(); err != nil {
		return err
	}
	x.merger, x.forgotten = merger, forgotten
	x.view, err = engine.OpenView(engine.Options{FS: x.fs}, "", x.runPaths...)
	return err
}

// removeRuns ends the use of x. Open removes what an error leaves.
func (x *rekeyIndex) removeRuns() {
	if x.view != nil {
		x.view.Release()
	}
	_ = x.fs.RemoveAll(x.directory)
}

// readMergedRow returns the row of a new key, or nil.
func (x *rekeyIndex) readMergedRow(name []byte) (value []byte, _ error) {
	start, end := encodeIndexPrefix(name), encodeIndexPrefix(name)
	end[len(end)-1]++
	err := x.visitMergedRows(engine.KeyRange{Start: start, End: end}, func(_, merged []byte) error {
		value = merged
		return nil
	})
	return value, err
}

// visitMergedRows passes each new key and its row to visit, in key order. indexKeys must not divide the runs of one key.
func (x *rekeyIndex) visitMergedRows(indexKeys engine.KeyRange, visit func(name, value []byte) error) error {
	const ordinalBytes = 4
	var prefix, encodedSources []byte
	visitPending := func() error {
		if len(encodedSources) == 0 {
			return nil
		}
		sources, err := x.decodeCurrentSources(encodedSources)
		if encodedSources = encodedSources[:0]; err != nil || len(sources) == 0 {
			return err
		}
		value, err := x.merger.MergeRows(sources)
		if err != nil || value == nil {
			return err
		}
		name, _ := requesttable.AppendRekeyedName(nil, sources[0].Name)
		return visit(name, value)
	}
	err := x.view.VisitRows(indexKeys, func(row *engine.Row) (err error) {
		if rowPrefix := row.Key[:len(row.Key)-ordinalBytes]; !bytes.Equal(rowPrefix, prefix) {
			err, prefix = visitPending(), append(prefix[:0], rowPrefix...)
		}
		encodedSources = append(encodedSources, row.Value...)
		return err
	})
	if err != nil {
		return err
	}
	return visitPending()
}

// decodeCurrentSources returns the last row of each client, unless the request table has forgotten it. The result aliases encoded.
func (x *rekeyIndex) decodeCurrentSources(encoded []byte) ([]requesttable.SourceRow, error) {
	sources := make([]requesttable.SourceRow, 0, transaction.InactiveSessionOutcomeCount)
	for len(encoded) > 0 {
		decoder := codec.NewDecoder(encoded)
		source := requesttable.SourceRow{Name: decoder.ReadBytes(), Value: decoder.ReadBytes()}
		if isActive := decoder.ReadBool(); !isActive && x.forgotten.ContainsClient(source.Name) {
			source.Value = nil
		}
		sources, encoded = append(sources, source), decoder.ReadRemainder()
		if err := decoder.Finish(); err != nil {
			return nil, fmt.Errorf("decode source rows in %s: %w", x.directory, err)
		}
	}
	slices.SortStableFunc(sources, func(left, right requesttable.SourceRow) int { return bytes.Compare(left.Name, right.Name) })
	current := sources[:0]
	for index, source := range sources {
		if isLast := index+1 == len(sources) || !bytes.Equal(source.Name, sources[index+1].Name); isLast && source.Value != nil {
			current = append(current, source)
		}
	}
	return current, nil
}
