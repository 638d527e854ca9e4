package archiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// archiveDetachedChunks stores what the archive lacks of the detached chunks from version first on, and reports whether it stored any.
// The newest comes first, because a chunk is authenticated through later ones.
func (a *attester) archiveDetachedChunks(ctx context.Context, first ledger.Version) (hasStored bool, _ error) {
	names, err := a.Chunks.ListDetachedChunks()
	if err != nil {
		return false, err
	}
	for _, name := range slices.Backward(names) {
		if !name.IsSealed() || name.LastVersion < first || name.LastVersion > a.GetCheckpointVersion() {
			continue
		}
		isStored, err := a.archiveDetachedChunk(ctx, name)
		if objectstore.IsRequestFailure(err) {
			return hasStored, err
		} else if err != nil {
			a.options.Logger.Warn("a detached chunk that the archive lacks was not stored", "path", a.Chunks.GetDetachedPath(name), "error", err)
		}
		hasStored = hasStored || isStored
	}
	return hasStored, nil
}

// archiveDetachedChunk accepts a file that has the attested content, or that this node's Merkle tree authenticates.
func (a *attester) archiveDetachedChunk(ctx context.Context, name ledger.ChunkName) (isStored bool, _ error) {
	verifier, err := a.getVerifier()
	if err != nil {
		return false, err
	}
	attested, err := a.archive.FindAttestation(ctx, verifier, name.LastVersion)
	if err != nil {
		return false, err
	}
	isAttested := attested != nil && attested.Name == name
	if _, err := a.archive.FindChunk(ctx, name); err == nil && isAttested || err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return false, err
	}
	own, err := a.readDetachedChunk(name, func(content io.Reader) error {
		if isAttested {
			return nil
		}
		return a.Chunks.AuthenticateCopy(name, content)
	})
	if err != nil {
		return false, err
	} else if !isAttested {
		attested = own
	}
	digest, err := a.archive.CreateChunk(ctx, name, func(output io.Writer) (objectstore.Digest, error) {
		actual, err := a.readDetachedChunk(name, func(content io.Reader) error {
			_, err := io.Copy(output, content)
			return err
		})
		if err == nil && archive.GetAttestedDigest(actual) != archive.GetAttestedDigest(attested) {
			err = fmt.Errorf("the file has %s, expected %s", archive.GetAttestedDigest(actual), archive.GetAttestedDigest(attested))
		}
		return archive.GetAttestedDigest(attested), err
	}, a.throttle)
	if err == nil {
		err = a.archive.CompareChunk(objectstore.WithDurableReads(ctx), name, digest, a.throttle)
	}
	if err == nil && !isAttested {
		err = a.writeAttestation(ctx, own)
	}
	return err == nil, err
}

// readDetachedChunk returns the attestation of the bytes that consume has read.
func (a *attester) readDetachedChunk(name ledger.ChunkName, consume func(io.Reader) error) (*ledger.ChunkAttestation, error) {
	file, err := a.Chunks.OpenDetachedChunk(name)
	if err != nil {
		return nil, err
	}
	content := chunkstore.NewAttestationWriter()
	err = errors.Join(consume(io.TeeReader(file, io.MultiWriter(content, a.throttle))), file.Close())
	return content.BuildAttestation(name), err
}
