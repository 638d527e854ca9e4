package ledgercopy

import (
	"context"
	"fmt"
	"io"
	"math"

	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// ErrRootMismatch is the transfer.ErrNotAuthentic of records that do not lead to an expected root.
var ErrRootMismatch = fmt.Errorf("%w", transfer.ErrNotAuthentic)

// VerifyRoots fails unless one sequence of records has each of the expected roots.
func (l *Reader) VerifyRoots(ctx context.Context, expected ...ledger.Checkpoint) error {
	first, last := ledger.Version(math.MaxUint64), ledger.Version(0)
	for _, checkpoint := range expected {
		first, last = min(first, checkpoint.Version), max(last, checkpoint.Version)
	}
	if l.FindStart(first) == 0 && first < l.Genesis.GetFirstAvailableVersion() {
		return NewGapError(first)
	}
	return l.ReadRange(ctx, first, last, func(_ []byte, state *ledger.ChunkHeader) error {
		for _, checkpoint := range expected {
			if checkpoint.Version == state.Tree.GetSize() && checkpoint.Root != state.Tree.GetRootHash() {
				return fmt.Errorf("%w: the root of version %d is %s, expected %s", ErrRootMismatch, checkpoint.Version, state.Tree.GetRootHash(), checkpoint.Root)
			}
		}
		return nil
	})
}

// FindLastCheckpoint returns the highest valid checkpoint through version last in the chunks that start by last+1, or the zero Checkpoint.
func (l *Reader) FindLastCheckpoint(ctx context.Context, verifier *ledger.Verifier, last ledger.Version) (found ledger.Checkpoint, _ error) {
	var record ledger.Record
	for first := l.FindStart(last + 1); first != 0 && found.Version == 0; first = l.FindStart(first - 1) {
		header, err := l.FindHeader(ctx, first)
		if err == nil {
			_, err = l.ReadChunk(ctx, &header, math.MaxUint64, func(frame []byte, _ *ledger.ChunkHeader) error {
				if transfer.GetFrameKind(frame) == ledger.KindCheckpoint && record.DecodeBody(frame[ledger.FrameHeaderBytes:]) == nil {
					if checkpoint, err := verifier.OpenNote(record.Payload); err == nil && checkpoint.Version <= last {
						found = checkpoint
					}
				}
				return nil
			})
		}
		if err != nil && !IsChunkLost(err) {
			return found, err
		}
	}
	return found, nil
}

// VerifyContent checks every byte of a copy, and the checkpoints in it. It returns the state after the last frame.
func (c Chunk) VerifyContent(genesis *ledger.Genesis, verifier *ledger.Verifier) (_ *ledger.ChunkBuilder, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s: %w", c.Location, err)
		}
	}()
	content, release, err := c.Open()
	if err != nil {
		return nil, err
	}
	defer release()
	reader, err := ledger.NewChunkReader(genesis, c.Name.FirstVersion, content)
	if err != nil {
		return nil, err
	}
	builder := reader.GetBuilder()
	records := transfer.Authenticator{Verifier: verifier, MaxUnsignedBytes: transfer.UnsignedBufferBytes, Tree: builder.GetHeader().Tree, Visit: func([]byte) error { return nil }}
	for {
		frame, err := reader.ReadFrame()
		if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a broken connection.
			break
		}
		if err == nil {
			err = records.AddFrame(frame)
		}
		if err != nil {
			return nil, err
		}
	}
	if last := builder.GetLastID().Version; last != c.LastVersion || reader.HasFooter() != c.Name.IsSealed() {
		return nil, fmt.Errorf("%w: the content ends after version %d", ledger.ErrTruncated, last)
	}
	return builder, nil
}
