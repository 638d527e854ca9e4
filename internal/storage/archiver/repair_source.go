package archiver

import (
	"bufio"
	"context"
	"fmt"
	"io"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// OpenChunk streams the archived chunk that starts at first, for the repair of a local file. The stream fails at its end unless
// it has the attested digest. It needs no open replica, and raises no alarm, because the chunk may not be archived yet.
func (a *Archiver) OpenChunk(ctx context.Context, first ledger.Version) (io.ReadCloser, error) {
	if a.hasOtherHistory.Load() {
		return nil, archive.ErrOtherHistory
	}
	reader := a.archive.NewReader(ctx, func() (*ledger.Verifier, error) { return a.archive.LoadVerifier(ctx, a.options.Genesis) })
	attestation, err := reader.GetAttestation(first)
	if err != nil {
		return nil, fmt.Errorf("find version %d in the archive: %w", first, err)
	}
	name, content, err := reader.OpenChunk(first)
	if err != nil {
		return nil, err
	}
	return io.NopCloser(&attestedStream{
		content: bufio.NewReaderSize(content, archive.ReadAheadSegments*archive.SegmentBytes), objectName: a.archive.GetChunkObjectName(name),
		actual: objectstore.NewDigestWriter(), expected: archive.GetAttestedDigest(attestation),
	}), nil
}

// attestedStream returns io.EOF only after content with the expected digest.
type attestedStream struct {
	content    io.Reader
	objectName string
	actual     *objectstore.DigestWriter
	expected   objectstore.Digest
}

func (s *attestedStream) Read(buffer []byte) (int, error) {
	count, err := io.TeeReader(s.content, s.actual).Read(buffer)
	if err == io.EOF { // A wrapped io.EOF is a broken connection.
		if err := archive.CompareDigests(s.objectName, s.actual.GetDigest(), s.expected); err != nil {
			return count, err
		}
	}
	return count, err
}
