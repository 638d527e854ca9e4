package chunkstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"

	"hubbard.example/ledgerkv/ledger"
)

// VerifyChunk reads the whole sealed chunk that starts at first, and returns a
// *DamageError if it, or a later chunk that authenticates it, is missing or altered.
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
	stamp := s.newReadStamp(name)
	builder, _, err := s.replayStream(name, throttledReader{source: io.TeeReader(file, output), throttle: throttle})
	if err == nil {
		err = s.authenticateChunk(builder, func(offset int64, cause error) error { return wrapChunkError(name, offset, cause) })
	}
	return s.recordVerification(name, stamp, err)
}

// AuthenticateCopy reads source, and returns ErrInvalidCopy unless it is this
// ledger's sealed chunk name. Any other error says nothing about source.
func (s *Store) AuthenticateCopy(name ledger.ChunkName, source io.Reader) error {
	s.summaries.Remove(name) // It may describe an object that source has replaced.
	builder, _, err := s.replayCopy(name, source)
	if err != nil {
		return err
	}
	return s.authenticateChunk(builder, newCopyError)
}

// replayCopy is replayStream for bytes that are not in the ledger directory.
func (s *Store) replayCopy(name ledger.ChunkName, source io.Reader) (*ledger.ChunkBuilder, bool, error) {
	builder, hasFooter, err := s.replayStream(name, source)
	if damage, isDamaged := errors.AsType[*DamageError](err); isDamaged {
		err = newCopyError(damage.Offset, damage.Err)
	}
	return builder, hasFooter, err
}

func newCopyError(offset int64, cause error) error {
	return fmt.Errorf("%w: offset %d: %w", ErrInvalidCopy, offset, cause)
}

// mismatchWrapper attributes a failed comparison to the chunk under test. The
// errors of the chunks that supply the expected values do not pass through it.
type mismatchWrapper func(offset int64, cause error) error

// authenticateChunk takes the state after a replay of a whole sealed chunk.
func (s *Store) authenticateChunk(builder *ledger.ChunkBuilder, wrapMismatch mismatchWrapper) error {
	name, actual := getSealedName(builder), &builder.GetNextHeader().Tree
	if local, isSealed := s.FindSealedChunk(name.LastVersion); name.LastVersion >= s.GetFirstLocalVersion() {
		if !isSealed {
			return fmt.Errorf("sealed chunk %s is %w", name, ErrNotFound)
		} else if local != name {
			return wrapMismatch(0, fmt.Errorf("%w: the ledger has chunk %s", ledger.ErrCorrupt, local))
		}
	}
	expected, err := s.getBoundaryTree(name.LastVersion)
	if err != nil {
		return err
	}
	if *actual != expected {
		return wrapMismatch(builder.GetSize(), newHashError(1, name.LastVersion, actual.GetRootHash(), expected.GetRootHash()))
	}
	return s.checkPreviousRecord(builder.GetHeader(), wrapMismatch)
}

// checkPreviousRecord compares the term and the time in header, which its tree does
// not cover, with the record that they repeat. No read depends on them, so it skips
// a record that is unreadable, or that a local chunk would need the Archive for.
func (s *Store) checkPreviousRecord(header *ledger.ChunkHeader, wrapMismatch mismatchWrapper) error {
	previous := header.Tree.GetSize()
	if previous < s.genesis.GetFirstAvailableVersion() || previous+1 == s.GetFirstLocalVersion() {
		return nil
	}
	frame, err := s.ReadFrames(previous, 1)
	if isDamage(err) || errors.Is(err, ErrArchiveUnavailable) {
		return nil
	} else if err != nil {
		return err
	}
	id, time, err := ledger.DecodeRecordPrefix(frame[ledger.FrameHeaderBytes:])
	if err == nil && (id != header.GetPreviousID() || time != header.PreviousTime) {
		return wrapMismatch(0, fmt.Errorf("%w: the header follows record %s of time %d, expected record %s of time %d",
			ledger.ErrCorrupt, header.GetPreviousID(), header.PreviousTime, id, time))
	}
	return err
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
	return replayFrames(name, reader, nil)
}

// resumeReader returns a reader of file that has read the first frame of the last of blocks.
func (s *Store) resumeReader(name ledger.ChunkName, file io.ReaderAt, blocks []ledger.BlockEntry, throttle func(bytes int) error) (*ledger.ChunkReader, error) {
	reader, err := ledger.NewChunkReader(s.genesis, name.FirstVersion, io.NewSectionReader(file, 0, int64(ledger.MaxChunkHeaderBytes)))
	if err != nil {
		return nil, wrapChunkError(name, 0, err)
	}
	offset := int64(blocks[len(blocks)-1].Offset)
	if err := reader.SkipToBlock(blocks, throttledReader{io.NewSectionReader(file, offset, math.MaxInt64-offset), throttle}); err != nil {
		return nil, wrapChunkError(name, offset, err)
	}
	return reader, nil
}

// replayFrames is replayStream for the rest of reader. It calls onFrame, unless that is nil, after each frame.
func replayFrames(name ledger.ChunkName, reader *ledger.ChunkReader, onFrame func(*ledger.ChunkBuilder)) (builder *ledger.ChunkBuilder, hasFooter bool, err error) {
	builder = reader.GetBuilder()
	for err == nil {
		if _, err = reader.ReadFrame(); err == nil && onFrame != nil {
			onFrame(builder)
		}
	}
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
	if count > 0 && r.throttle != nil {
		err = cmp.Or(r.throttle(count), err)
	}
	return count, err
}
