package audit

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"

	"hubbard.example/ledgerkv/internal/base/pipeline"
	"hubbard.example/ledgerkv/ledger"
)

// chunkScan reads one chunk and checks all that needs no other file.
type chunkScan struct {
	handle  *chunkHandle
	genesis *ledger.Genesis
	// builder is the state after the last valid frame; nil without a valid header.
	builder         *ledger.ChunkBuilder
	firstFrameBytes int
	// frameLocation is the start of the frame being visited.
	frameLocation Location
	// incompleteTail is the start of the header, frame or footer that an open chunk ends in.
	incompleteTail *Location
	// incompleteHeader is the content of a file that ends inside its header.
	incompleteHeader []byte
}

// visitFrames calls visit with each frame, which is valid only during the call,
// and returns the errors of visit unchanged.
func (s *chunkScan) visitFrames(ctx context.Context, visit func(frame []byte) error) error {
	s.frameLocation = s.handle.getStartLocation()
	reader, err := ledger.NewChunkReader(s.genesis, s.handle.name.FirstVersion, s.handle.newReader(0))
	if err != nil {
		return s.classifyHeaderError(err)
	}
	s.builder = reader.GetBuilder()
	for {
		if err := ctx.Err(); err != nil {
			return err
		}
		s.frameLocation.Offset, s.frameLocation.Version = reader.GetOffset(), s.getLastVersion()+1
		frame, err := reader.ReadFrame()
		if errors.Is(err, io.EOF) {
			return s.checkEnd(reader.HasFooter())
		}
		if err != nil {
			return s.classifyFrameError(err, reader.GetOffset())
		}
		if s.firstFrameBytes == 0 {
			s.firstFrameBytes = len(frame)
		}
		if err := visit(frame); err != nil {
			return err
		}
	}
}

// visitRecords is visitFrames with decoded records.
func (s *chunkScan) visitRecords(ctx context.Context, visit func(record *ledger.Record, frame []byte) error) error {
	var record ledger.Record
	return s.visitFrames(ctx, func(frame []byte) error {
		if err := record.DecodeBody(frame[ledger.FrameHeaderBytes:]); err != nil {
			return &CheckError{Location: s.frameLocation, Err: err}
		}
		return visit(&record, frame)
	})
}

func (s *chunkScan) skipFrames(ctx context.Context) error {
	return s.visitFrames(ctx, func([]byte) error { return nil })
}

// getLastVersion returns the version of the last valid record in or before the chunk.
func (s *chunkScan) getLastVersion() ledger.Version {
	if s.builder == nil {
		return s.handle.name.FirstVersion - 1
	}
	return s.builder.GetLastID().Version
}

func (s *chunkScan) checkEnd(hasFooter bool) error {
	name, location := s.handle.name, s.handle.getLocation(s.builder.GetSize(), s.getLastVersion())
	switch {
	case !name.IsSealed():
		return nil
	case name.LastVersion != location.Version:
		return newCheckError(location, "%w: last record has version %d, expected %d from the file name", ledger.ErrCorrupt, location.Version, name.LastVersion)
	case !hasFooter:
		return newCheckError(location, "%w: sealed chunk has no footer", ledger.ErrTruncated)
	}
	return nil
}

// sequenceChecker checks that each chunk continues the previous one.
type sequenceChecker struct {
	previous *chunkScan
}

// addChunk takes each chunk after its scan, also after a failed one, because a
// mismatch at the header precedes any failure in the records.
func (c *sequenceChecker) addChunk(scan *chunkScan) error {
	previous := c.previous
	c.previous = scan
	if previous == nil {
		return nil
	}
	if expected := previous.getLastVersion() + 1; scan.handle.name.FirstVersion != expected {
		return newGapError(scan.handle.chunkFile, expected)
	}
	actualHeader := scan.incompleteHeader
	if scan.builder != nil {
		actualHeader = scan.builder.GetHeader().AppendEncoding(nil, scan.genesis)
	}
	expectedHeader := previous.builder.GetNextHeader().AppendEncoding(nil, scan.genesis)
	if offset := findDifference(actualHeader, expectedHeader); offset >= 0 {
		return newCheckError(scan.handle.getLocation(int64(offset), scan.handle.name.FirstVersion),
			"header does not match the term, time and Merkle tree computed from %s", previous.handle.name)
	}
	return nil
}

// findDifference returns the first offset at which both slices have a byte and differ, or -1.
func findDifference(left, right []byte) int {
	length := min(len(left), len(right))
	if bytes.Equal(left[:length], right[:length]) {
		return -1
	}
	offset := 0
	for left[offset] == right[offset] {
		offset++
	}
	return offset
}

// scanChunk opens file and runs read on its scan. It returns a nil scan only if the file cannot be opened.
func scanChunk(file chunkFile, genesis *ledger.Genesis, read func(*chunkScan) error) (*chunkScan, error) {
	handle, err := openChunk(file)
	if err != nil {
		return nil, err
	}
	defer handle.closeFile()
	scan := &chunkScan{handle: handle, genesis: genesis}
	return scan, read(scan)
}

// scanChunksInParallel runs read on each file concurrently, and consume on each
// result in ledger order. consume also receives the partial result of a failed
// read, before that failure is returned.
func scanChunksInParallel[Result any](ctx context.Context, files iter.Seq2[chunkFile, error], genesis *ledger.Genesis,
	read func(context.Context, *chunkScan) (Result, error), consume func(*chunkScan, Result) error,
) error {
	type outcome struct {
		scan   *chunkScan
		result Result
		err    error
	}
	var sequence sequenceChecker
	return pipeline.Run(ctx,
		func(submit func(chunkFile) error) error {
			for file, err := range files {
				if err == nil {
					err = submit(file)
				}
				if err != nil {
					return err
				}
			}
			return nil
		},
		func(ctx context.Context, file chunkFile) (completed outcome, _ error) {
			completed.scan, completed.err = scanChunk(file, genesis, func(scan *chunkScan) (err error) {
				completed.result, err = read(ctx, scan)
				return err
			})
			return completed, nil
		},
		func(completed outcome) error {
			if completed.scan == nil {
				return completed.err
			}
			if err := sequence.addChunk(completed.scan); err != nil {
				return err
			}
			if err := consume(completed.scan, completed.result); err != nil {
				return err
			}
			return completed.err
		})
}
