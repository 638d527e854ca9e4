package audit

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// maxMergeRunCount bounds the open files and read buffers of one merge.
	maxMergeRunCount = 64
	runBufferBytes   = 64 << 10
	// sortItemBytes is the size of a sortItem, charged against the memory limit.
	sortItemBytes = 56
)

// writeSorter is an external merge sort of writes by key, then version. A run is
// a temporary file of record frames in that order, each holding one write.
type writeSorter struct {
	directory   string
	memoryBytes int
	arena       []byte // The frames of items.
	items       []sortItem
	runPaths    []string
}

type sortItem struct {
	key     []byte
	version ledger.Version
	frame   []byte
}

func compareSortItems(left, right sortItem) int {
	return cmp.Or(bytes.Compare(left.key, right.key), cmp.Compare(left.version, right.version))
}

// newWriteSorter returns a sorter that stores its runs in directory, which the caller removes.
func newWriteSorter(directory string, memoryBytes int) *writeSorter {
	return &writeSorter{directory: directory, memoryBytes: memoryBytes, arena: make([]byte, 0, memoryBytes)}
}

// addWrites copies the writes of record into the sorter.
func (s *writeSorter) addWrites(record *ledger.Record) error {
	for index := range record.Writes {
		single := ledger.Record{Kind: ledger.KindTransaction, ID: record.ID, Writes: record.Writes[index : index+1]}
		keyOffset, frameOffset := len(s.arena), len(s.arena)+len(single.Writes[0].Key)
		s.arena = single.AppendFrame(append(s.arena, single.Writes[0].Key...))
		s.items = append(s.items, sortItem{key: s.arena[keyOffset:frameOffset], version: record.ID.Version, frame: s.arena[frameOffset:]})
		if len(s.arena)+len(s.items)*sortItemBytes >= s.memoryBytes {
			if err := s.spillItems(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *writeSorter) spillItems() error {
	slices.SortFunc(s.items, compareSortItems)
	err := s.writeRun(func(output io.Writer) error {
		for _, item := range s.items {
			if _, err := output.Write(item.frame); err != nil {
				return err
			}
		}
		return nil
	})
	s.arena, s.items = s.arena[:0], s.items[:0]
	return err
}

func (s *writeSorter) writeRun(writeFrames func(io.Writer) error) error {
	file, err := os.CreateTemp(s.directory, "*.run")
	if err != nil {
		return fmt.Errorf("create sorted run: %w", err)
	}
	output := bufio.NewWriterSize(file, runBufferBytes)
	if err := errors.Join(writeFrames(output), output.Flush(), file.Close()); err != nil {
		return fmt.Errorf("write sorted run: %w", err)
	}
	s.runPaths = append(s.runPaths, file.Name())
	return nil
}

// visitWrites visits every added write in order. The write is valid only during the call.
func (s *writeSorter) visitWrites(ctx context.Context, visit func(ledger.TransactionID, *ledger.Write) error) error {
	if err := s.spillItems(); err != nil {
		return err
	}
	for len(s.runPaths) > maxMergeRunCount {
		inputPaths := s.runPaths[:maxMergeRunCount]
		s.runPaths = s.runPaths[maxMergeRunCount:]
		err := s.writeRun(func(output io.Writer) error {
			return mergeRuns(ctx, inputPaths, func(run *runReader) error {
				_, err := output.Write(run.item.frame)
				return err
			})
		})
		if err != nil {
			return err
		}
	}
	return mergeRuns(ctx, s.runPaths, func(run *runReader) error {
		return visit(run.record.ID, &run.record.Writes[0])
	})
}

// mergeRuns visits the writes of the runs at paths in order, and removes the runs.
func mergeRuns(ctx context.Context, paths []string, visit func(*runReader) error) (err error) {
	var runs runHeap
	for _, path := range paths {
		file, openErr := os.Open(path)
		if openErr != nil {
			return fmt.Errorf("open sorted run: %w", openErr)
		}
		defer func() { err = errors.Join(err, file.Close(), os.Remove(path)) }()
		run := &runReader{path: path, frames: ledger.NewFrameReader(file, runBufferBytes)}
		if found, err := run.readWrite(); err != nil {
			return err
		} else if found {
			heap.Push(&runs, run)
		}
	}
	for len(runs) > 0 {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := visit(runs[0]); err != nil {
			return err
		}
		switch found, err := runs[0].readWrite(); {
		case err != nil:
			return err
		case found:
			heap.Fix(&runs, 0)
		default:
			heap.Pop(&runs)
		}
	}
	return nil
}

type runReader struct {
	path   string
	frames *ledger.FrameReader
	record ledger.Record
	item   sortItem
}

// readWrite advances to the next write, and returns false at the end of the run.
func (r *runReader) readWrite() (bool, error) {
	frame, err := r.frames.ReadFrame()
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	if err == nil {
		err = r.record.DecodeBody(frame[ledger.FrameHeaderBytes:])
	}
	if err != nil {
		return false, fmt.Errorf("read sorted run %s: %w", r.path, err)
	}
	r.item = sortItem{key: r.record.Writes[0].Key, version: r.record.ID.Version, frame: frame}
	return true, nil
}

// runHeap implements heap.Interface, ordered by each run's current write.
type runHeap []*runReader

func (h runHeap) Len() int           { return len(h) }
func (h runHeap) Less(i, j int) bool { return compareSortItems(h[i].item, h[j].item) < 0 }
func (h runHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *runHeap) Push(run any)      { *h = append(*h, run.(*runReader)) }

func (h *runHeap) Pop() any {
	run := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return run
}
