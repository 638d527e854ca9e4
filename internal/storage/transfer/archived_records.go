package transfer

import (
	"context"
	"fmt"
	"io"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

// objectBufferBytes are requested at a time, which hides the latency of a distant bucket.
const objectBufferBytes = 8 << 20

// VisitArchivedFrames passes the unauthenticated frames from version next to visit, in order, through the end of the archive or its first gap.
// chunkStart is the first version of the chunk that holds version next, or of an earlier one. The cost follows only the later records.
func VisitArchivedFrames(ctx context.Context, source *archive.Archive, chunkStart, next ledger.Version, visit func(frame []byte) error) error {
	visitObject := func(object archive.Tail) (err error) {
		if object.Name.FirstVersion > next || object.LastVersion < next {
			return nil
		}
		if err = VisitObjectFrames(source.OpenTail(ctx, object), next, object.LastVersion, visit); err != nil {
			return fmt.Errorf("read %s: %w", object.ObjectName, err)
		}
		next = object.LastVersion + 1
		return nil
	}
	// An increment is deleted after its chunk appears, so the increments are listed first, and again after each chunk.
	for {
		increments, err := source.ListIncrementsAsTails(ctx, next-1)
		if err != nil {
			return err
		}
		start := next
		for stored, err := range source.IterateChunks(ctx, chunkStart) {
			if err == nil {
				err = visitObject(archive.Tail{Name: stored.Name, LastVersion: stored.Name.LastVersion, ObjectName: stored.ObjectName, SizeBytes: stored.SizeBytes})
			}
			if err != nil {
				return err
			}
			if stored.Name.LastVersion < next {
				chunkStart = stored.Name.LastVersion + 1
			}
		}
		if next != start {
			continue
		}
		for _, increment := range increments {
			if err := visitObject(increment); err != nil {
				return err
			}
		}
		return nil
	}
}

// ReadObjectHeader returns the unauthenticated header with which a chunk or an increment starts.
func ReadObjectHeader(content *io.SectionReader) (ledger.ChunkHeader, error) {
	encoding, err := io.ReadAll(io.NewSectionReader(content, 0, min(content.Size(), int64(ledger.MaxChunkHeaderBytes))))
	if err != nil {
		return ledger.ChunkHeader{}, err
	}
	header, _, err := ledger.ParseChunkHeader(encoding)
	return header, err
}

// VisitObjectFrames passes versions first through last of a chunk or an increment to visit. A frame is valid only during the call.
func VisitObjectFrames(content *io.SectionReader, first, last ledger.Version, visit func(frame []byte) error) error {
	header, err := ReadObjectHeader(content)
	if err != nil {
		return err
	}
	offset := int64(ledger.GetChunkHeaderSize(header.GetFirstVersion()))
	frames := ledger.NewFrameReader(io.NewSectionReader(content, offset, content.Size()-offset), int(min(content.Size(), objectBufferBytes)))
	for next := first; next <= last; {
		frame, err := frames.ReadFrame()
		var id ledger.TransactionID
		if err == nil {
			id, _, err = ledger.DecodeRecordPrefix(frame[ledger.FrameHeaderBytes:])
		}
		switch {
		case err == io.EOF || err == nil && id.Version > next: //nolint:errorlint // A wrapped io.EOF is a broken connection.
			return fmt.Errorf("%w: the object lacks version %d", ledger.ErrTruncated, next)
		case err != nil:
			return err
		case id.Version == next:
			if err := visit(frame); err != nil {
				return err
			}
			next++
		}
	}
	return nil
}
