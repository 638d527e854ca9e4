package backup

import (
	"context"
	"errors"
	"fmt"
	"io"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// getSignedVersion returns the version that a checkpoint record of the plan must cover.
func (c *copier) getSignedVersion() ledger.Version {
	return max(c.plan.RequiredVersion, c.plan.Snapshot.GetVersion())
}

// getLastStart returns the last version at which a copy can start. A checkpoint
// must confirm its header, and the record of a new snapshot must confirm the manifest.
func (c *copier) getLastStart() ledger.Version {
	if c.isSnapshotNew {
		return c.plan.Snapshot.GetVersion()
	}
	return c.getSignedVersion()
}

// copyRecords stores the chunks from start through the one with version last, and returns their
// names. It builds them from frames, which any node can supply from any version.
func (c *copier) copyRecords(ctx context.Context, start *ledger.ChunkHeader, last ledger.Version) (map[ledger.ChunkName]bool, error) {
	plan := c.plan
	writer := &chunkWriter{destination: c.destination, genesis: plan.Genesis, isWritten: map[ledger.ChunkName]bool{}}
	writer.startChunk(start)
	isStored := func() bool { return writer.builder.GetHeader().GetFirstVersion() > last }
	records := &authenticator{verifier: c.verifier, maxUnsignedBytes: unsignedBufferBytes, tree: start.Tree}
	records.visit = func(frame []byte) error {
		if records.tree.GetSize() == plan.Snapshot.GetVersion() {
			if err := checkManifest(plan.Snapshot.Manifest, frame, &records.tree); err != nil {
				return err
			}
		}
		if isStored() {
			return nil
		}
		return writer.addFrame(ctx, frame)
	}
	for records.getLastVersion() < plan.LastVersion {
		if err := c.copyPage(ctx, records); err != nil || isStored() && records.signedVersion >= writer.builder.GetLastID().Version {
			return writer.isWritten, err
		}
	}
	if records.signedVersion < c.getSignedVersion() {
		return nil, fmt.Errorf("%w: a checkpoint covers version %d, expected %d", errNotAuthentic, records.signedVersion, c.getSignedVersion())
	}
	if err := records.releaseTail(); err != nil || isStored() {
		return writer.isWritten, err
	}
	c.result.FirstVersion, c.result.LastID, c.result.SignedVersion = start.GetFirstVersion(), writer.builder.GetLastID(), records.signedVersion
	return writer.isWritten, c.destination.WriteTail(ctx, writer.builder.GetHeader().GetFirstVersion(), plan.LastVersion, writer.content)
}

func (c *copier) copyPage(ctx context.Context, records *authenticator) error {
	first := records.getLastVersion() + 1
	page, err := c.source.readPageFromAnyNode(ctx, fmt.Sprintf("/v1/backup/records?from=%d&timeout=%v", first, requestTimeout))
	for isFirst := true; err == nil && (isFirst || len(page) > 0) && records.getLastVersion() < c.plan.LastVersion; isFirst = false {
		var frame []byte
		if frame, page, err = ledger.CutFrame(page); err == nil {
			err = records.addFrame(frame)
		}
	}
	if err != nil {
		return fmt.Errorf("records from version %d: %w", first, err)
	}
	return nil
}

// verifyContent checks every byte of a copy, and the checkpoints in it. It returns the state after the last frame.
func (c chunkCopy) verifyContent(genesis *ledger.Genesis, verifier *ledger.Verifier) (_ *ledger.ChunkBuilder, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s: %w", c.location, err)
		}
	}()
	content, release, err := c.open()
	if err != nil {
		return nil, err
	}
	defer release()
	reader, err := ledger.NewChunkReader(genesis, c.name.FirstVersion, content)
	if err != nil {
		return nil, err
	}
	builder := reader.GetBuilder()
	records := authenticator{verifier: verifier, maxUnsignedBytes: unsignedBufferBytes, tree: builder.GetHeader().Tree, visit: func([]byte) error { return nil }}
	for {
		frame, err := reader.ReadFrame()
		if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a broken connection.
			break
		}
		if err == nil {
			err = records.addFrame(frame)
		}
		if err != nil {
			return nil, err
		}
	}
	if last := builder.GetLastID().Version; last != c.lastVersion || reader.HasFooter() != c.name.IsSealed() {
		return nil, fmt.Errorf("%w: the content ends after version %d", ledger.ErrTruncated, last)
	}
	return builder, nil
}

var errWrongSnapshot = errors.New("the snapshot is not that of the ledger")

// checkManifest compares an unsigned manifest with the snapshot record in frame, the last leaf of tree.
func checkManifest(manifest snapshot.Manifest, frame []byte, tree *ledger.Tree) error {
	var record ledger.Record
	if err := record.DecodeBody(frame[ledger.FrameHeaderBytes:]); err != nil {
		return err
	}
	digest, root := fmt.Sprintf("%.32x", record.Payload), tree.GetRootHash().String()
	if record.Kind != ledger.KindSnapshot || record.ID != manifest.TransactionID || digest != manifest.StateDigest || root != manifest.TreeRoot {
		return fmt.Errorf("%w: its manifest has transaction %s, state digest %.64q and root %.64q, expected %s, %q and %q",
			errWrongSnapshot, manifest.TransactionID, manifest.StateDigest, manifest.TreeRoot, record.ID, digest, root)
	}
	return nil
}

// chunkWriter holds one chunk in memory, and stores it when the next frame does not fit.
type chunkWriter struct {
	destination archive.Destination
	isWritten   map[ledger.ChunkName]bool
	genesis     *ledger.Genesis
	builder     *ledger.ChunkBuilder
	content     []byte
}

func (w *chunkWriter) startChunk(header *ledger.ChunkHeader) {
	w.builder, w.content = ledger.NewChunkBuilder(w.genesis, header), header.AppendEncoding(w.content[:0], w.genesis)
}

func (w *chunkWriter) addFrame(ctx context.Context, frame []byte) error {
	if !w.builder.HasCapacity(len(frame)) {
		name := ledger.ChunkName{FirstVersion: w.builder.GetHeader().GetFirstVersion(), LastVersion: w.builder.GetLastID().Version}
		if err := w.destination.RepairChunk(ctx, name, w.builder.AppendFooter(w.content)); err != nil {
			return err
		}
		w.isWritten[name] = true
		w.startChunk(w.builder.GetNextHeader())
	}
	w.content = append(w.content, frame...)
	return w.builder.AddFrame(frame)
}
