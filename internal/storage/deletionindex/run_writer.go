package deletionindex

import (
	"context"
	"crypto/sha256"
	"encoding/json"
)

// runWriter stores one run. It holds one part in memory.
type runWriter struct {
	location Location
	written  run
	leaf     []byte
	// levels[i] holds the children of the unfinished block of height i+1.
	levels    [][]child
	part      []byte
	partIndex uint32
}

func newRunWriter(location Location, versions versionRange) *runWriter {
	return &runWriter{location: location, written: run{versionRange: versions}, levels: make([][]child, 1)}
}

// addEntry takes the entries in ascending order.
func (w *runWriter) addEntry(ctx context.Context, added entry) error {
	if len(w.leaf) == leafBytes {
		w.finishLeaf()
		for level := 0; len(w.levels[level]) == maxChildCount; level++ {
			w.finishLevel(level)
		}
		// The leaves of one block stay in one part, so that a merge reads them at once.
		if len(w.levels[0]) == 0 && len(w.part) >= targetPartBytes {
			if err := w.finishPart(ctx); err != nil {
				return err
			}
		}
	}
	w.leaf = added.appendEncoding(w.leaf)
	w.written.DeleteCount++
	return nil
}

func (w *runWriter) appendBlock(content []byte) blockPointer {
	pointer := blockPointer{Part: w.partIndex, Offset: uint32(len(w.part)), SizeBytes: uint32(len(content)), Hash: sha256.Sum256(content)}
	w.part = append(w.part, content...)
	return pointer
}

func (w *runWriter) appendInnerBlock(level int) blockPointer {
	return w.appendBlock(innerBlock{height: uint8(level + 1), children: w.levels[level]}.encodeBlock())
}

func (w *runWriter) finishLeaf() {
	w.levels[0], w.leaf = append(w.levels[0], child{first: decodeEntry(w.leaf), pointer: w.appendBlock(w.leaf)}), w.leaf[:0]
}

func (w *runWriter) finishLevel(level int) {
	if level+1 == len(w.levels) {
		w.levels = append(w.levels, nil)
	}
	w.levels[level+1] = append(w.levels[level+1], child{first: w.levels[level][0].first, pointer: w.appendInnerBlock(level)})
	w.levels[level] = w.levels[level][:0]
}

func (w *runWriter) finishPart(ctx context.Context) error {
	err := w.location.writeObject(ctx, w.location.getPath(w.written.versionRange, formatPartName(w.partIndex)), w.part)
	w.part, w.partIndex = w.part[:0], w.partIndex+1
	return err
}

func (w *runWriter) finishRun(ctx context.Context) (run, error) {
	if len(w.leaf) > 0 {
		w.finishLeaf()
	}
	rootLevel := len(w.levels) - 1
	for level := range rootLevel {
		w.finishLevel(level)
	}
	w.written.Root = w.appendInnerBlock(rootLevel)
	if err := w.finishPart(ctx); err != nil {
		return run{}, err
	}
	description, err := json.Marshal(w.written)
	if err != nil {
		return run{}, err
	}
	return w.written, w.location.writeObject(ctx, w.location.getPath(w.written.versionRange, descriptionName), description)
}
