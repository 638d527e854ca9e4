package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/codec"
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
	// pending has the bytes of groups. All buffers are reused, since garbage would raise the node's peak memory.
	pending    []byte
	groups     []sourceGroup
	nameBuffer []byte
	runPaths   []string

	view   *engine.View
	merger requesttable.RowMerger
	// forgotten is that at the upgrade record, so no result depends on when a row was added.
	forgotten requesttable.ForgottenDates
}

// sourceGroup holds the offsets of a new key, and of the encoded sources that were added for it in succession.
type sourceGroup struct {
	start, sourcesStart, end int
}

func (x *rekeyIndex) getGroupName(group sourceGroup) []byte {
	return x.pending[group.start:group.sourcesStart]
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
		const typicalGroupBytes = 100
		x.pending, x.groups = make([]byte, 0, maxRekeyRunBytes+maxRekeyRunBytes/8), make([]sourceGroup, 0, maxRekeyRunBytes/typicalGroupBytes)
	}
	if len(x.groups) == 0 || !bytes.Equal(x.getGroupName(x.groups[len(x.groups)-1]), x.nameBuffer) {
		x.groups = append(x.groups, sourceGroup{start: len(x.pending), sourcesStart: len(x.pending) + len(x.nameBuffer)})
		x.pending = append(x.pending, x.nameBuffer...)
	}
	x.pending = codec.AppendBool(codec.AppendBytes(codec.AppendBytes(x.pending, name), value), isActive)
	if x.groups[len(x.groups)-1].end = len(x.pending); len(x.pending) < maxRekeyRunBytes {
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
	slices.SortFunc(x.groups, func(left, right sourceGroup) int {
		return cmp.Or(bytes.Compare(x.getGroupName(left), x.getGroupName(right)), left.start-right.start)
	})
	var sources []byte
	for index := 0; index < len(x.groups) && err == nil; index++ {
		group := x.groups[index]
		sources = append(sources, x.pending[group.sourcesStart:group.end]...)
		if name := x.getGroupName(group); index+1 == len(x.groups) || !bytes.Equal(name, x.getGroupName(x.groups[index+1])) {
			err, sources = table.AddRow(binary.BigEndian.AppendUint32(encodeIndexPrefix(name), ordinal), sources), sources[:0]
		}
	}
	x.pending, x.groups, x.runPaths = x.pending[:0], x.groups[:0], append(x.runPaths, path)
	return errors.Join(err, table.Close())
}

// openRuns ends the adding of rows.
func (x *rekeyIndex) openRuns(merger requesttable.RowMerger, forgotten requesttable.ForgottenDates) (err error) {
	if err := x.writeRun(); err != nil {
		return err
	}
	x.pending, x.groups, x.merger, x.forgotten = nil, nil, merger, forgotten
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
	var sources []requesttable.SourceRow
	visitPending := func() (err error) {
		if len(encodedSources) == 0 {
			return nil
		}
		sources, err = x.decodeCurrentSources(sources[:0], encodedSources)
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

// decodeCurrentSources returns the last row of each client, unless the request table has forgotten it. sources is an empty buffer, and the result aliases encoded.
func (x *rekeyIndex) decodeCurrentSources(sources []requesttable.SourceRow, encoded []byte) ([]requesttable.SourceRow, error) {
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
