package chunkstore

import (
	"errors"
	"fmt"
	"io"

	"hubbard.example/ledgerkv/ledger"
)

// VerifyChunk reads the whole sealed chunk that starts at first, and returns a
// *DamageError if it is missing, invalid or contradicts its successor's header.
// throttle, unless nil, is called after each read; its error ends the verification.
// A pruned chunk has no local bytes, and passes.
func (s *Store) VerifyChunk(first ledger.Version, throttle func(bytes int) error) error {
	err := s.CopyVerifiedChunk(first, io.Discard, throttle)
	if errors.Is(err, ErrNotFound) && first != 0 && first < s.GetFirstLocalVersion() {
		return nil
	}
	return err
}

// CopyVerifiedChunk is VerifyChunk of a local chunk, and also writes what it reads to output.
func (s *Store) CopyVerifiedChunk(first ledger.Version, output io.Writer, throttle func(bytes int) error) error {
	name, file, err := s.openLocalSealedChunk(first)
	if err != nil {
		return err
	}
	defer closeReadOnly(file)
	builder, _, err := s.replayStream(name, throttledReader{source: io.TeeReader(file, output), throttle: throttle})
	if err != nil {
		return err
	}
	successor, err := s.ReadChunkHeader(name.LastVersion + 1)
	if err != nil || first < s.GetFirstLocalVersion() {
		return ignoreDamage(err)
	}
	if err := checkContinuity(builder.GetNextHeader(), &successor); err != nil {
		return wrapChunkError(name, builder.GetSize(), err)
	}
	return nil
}

// replayChunk reads a whole chunk of the ledger directory; see replayStream.
func (s *Store) replayChunk(name ledger.ChunkName) (*ledger.ChunkBuilder, bool, error) {
	file, err := s.openChunk(name)
	if err != nil {
		return nil, false, err
	}
	defer closeReadOnly(file)
	return s.replayStream(name, file)
}

// replayStream verifies that source is a chunk with the given name. It returns
// the state after the last valid frame, also with an error; that state is nil
// if the header is invalid.
func (s *Store) replayStream(name ledger.ChunkName, source io.Reader) (builder *ledger.ChunkBuilder, hasFooter bool, err error) {
	reader, err := ledger.NewChunkReader(s.genesis, name.FirstVersion, source)
	if err != nil {
		return nil, false, wrapChunkError(name, 0, err)
	}
	for err == nil {
		_, err = reader.ReadFrame()
	}
	builder = reader.GetBuilder()
	switch last := builder.GetLastID().Version; {
	case !errors.Is(err, io.EOF):
	case name.IsSealed() && !reader.HasFooter():
		err = fmt.Errorf("%w: file ends after version %d without a footer", ledger.ErrTruncated, last)
	case name.IsSealed() && last != name.LastVersion:
		err = fmt.Errorf("%w: last version is %d, expected %d", ledger.ErrCorrupt, last, name.LastVersion)
	default:
		return builder, reader.HasFooter(), nil
	}
	return builder, false, wrapChunkError(name, reader.GetOffset(), err)
}

type throttledReader struct {
	source   io.Reader
	throttle func(bytes int) error
}

func (r throttledReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if err == nil && r.throttle != nil {
		err = r.throttle(count)
	}
	return count, err
}

func checkContinuity(end, successor *ledger.ChunkHeader) error {
	if *end != *successor {
		return fmt.Errorf("%w: chunk ends with record %s and root %s, its successor starts after record %s and root %s",
			ledger.ErrCorrupt, end.GetPreviousID(), end.Tree.GetRootHash(), successor.GetPreviousID(), successor.Tree.GetRootHash())
	}
	return nil
}
