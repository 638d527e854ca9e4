package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// copyLedger builds the chunks from frames, which any node can supply from any version.
func (c *copier) copyLedger(ctx context.Context) error {
	plan := c.plan
	verifier, err := ledger.NewVerifier(plan.Genesis, plan.Chain...)
	if err != nil {
		return err
	}
	start, err := c.findLedgerStart(ctx)
	if err != nil {
		return err
	}
	if start.GetFirstVersion() > plan.LastVersion {
		return fmt.Errorf("the destination reaches version %d, and the cluster only %d", start.GetFirstVersion()-1, plan.LastVersion)
	}
	if err := c.destination.WriteHandovers(ctx, plan.Chain, 0); err != nil {
		return err
	}
	writer := &chunkWriter{destination: c.destination, genesis: plan.Genesis}
	writer.startChunk(&start)
	records := &authenticator{verifier: verifier, maxUnsignedBytes: unsignedBufferBytes, tree: start.Tree}
	records.visit = func(frame []byte) error {
		if records.tree.GetSize() == plan.Snapshot.GetVersion() {
			if err := checkManifest(plan.Snapshot.Manifest, frame, &records.tree); err != nil {
				return err
			}
		}
		return writer.addFrame(ctx, frame)
	}
	for records.getLastVersion() < plan.LastVersion {
		if err := c.copyPage(ctx, records); err != nil {
			return err
		}
	}
	// If the sealed chunks of an earlier backup hold the last transaction, its checkpoint may precede the start.
	if required := max(plan.RequiredVersion, plan.Snapshot.GetVersion()); required >= start.GetFirstVersion() && records.signedVersion < required {
		return fmt.Errorf("%w: a checkpoint covers version %d, expected %d", errNotAuthentic, records.signedVersion, required)
	}
	if err := records.releaseTail(); err != nil {
		return err
	}
	c.result.FirstVersion, c.result.LastID = start.GetFirstVersion(), writer.builder.GetLastID()
	c.result.SignedVersion = max(records.signedVersion, plan.RequiredVersion)
	return c.destination.WriteTail(ctx, writer.builder.GetHeader().GetFirstVersion(), plan.LastVersion, writer.content)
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

// findLedgerStart returns the header of the first chunk to copy: the one after
// the destination's sealed chunks, or that of a new snapshot's record.
func (c *copier) findLedgerStart(ctx context.Context) (start ledger.ChunkHeader, err error) {
	chunks := c.destination.NewAuditSource(ctx, "")
	names, err := chunks.ListChunks(c.previous.GetVersion())
	if err != nil {
		return start, err
	}
	if names = slices.DeleteFunc(names, func(name ledger.ChunkName) bool { return !name.IsSealed() }); len(names) > 0 {
		builder, err := readChunk(chunks, c.plan.Genesis, names[len(names)-1], nil, func([]byte) error { return nil })
		if err != nil {
			return start, err
		}
		start = *builder.GetNextHeader()
	}
	offered, _, err := ledger.ParseChunkHeader(c.plan.ChunkHeader)
	if err != nil {
		return start, err
	}
	holdsSnapshot := c.isSnapshotNew() && offered.GetFirstVersion() <= c.plan.Snapshot.GetVersion()
	if holdsSnapshot && (c.options.SkipHistory || offered.GetFirstVersion() < start.GetFirstVersion()) {
		start = offered
	}
	return start, nil
}

// readChunk passes the header to start, unless that is nil, and each frame to
// visit. It returns the state after the last frame.
func readChunk(chunks *archive.AuditSource, genesis *ledger.Genesis, name ledger.ChunkName,
	start func(*ledger.ChunkHeader), visit func(frame []byte) error,
) (builder *ledger.ChunkBuilder, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("chunk %s: %w", name, err)
		}
	}()
	content, err := chunks.OpenChunk(name)
	if err != nil {
		return nil, err
	}
	reader, err := ledger.NewChunkReader(genesis, name.FirstVersion, content)
	if err != nil {
		return nil, err
	}
	if builder = reader.GetBuilder(); start != nil {
		start(builder.GetHeader())
	}
	for {
		frame, err := reader.ReadFrame()
		if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a broken connection.
			break
		}
		if err == nil {
			err = visit(frame)
		}
		if err != nil {
			return nil, err
		}
	}
	if last := builder.GetLastID().Version; name.IsSealed() && (last != name.LastVersion || !reader.HasFooter()) {
		return nil, fmt.Errorf("%w: it ends after version %d", ledger.ErrTruncated, last)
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
	destination *archive.Archive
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
		if err := w.destination.WriteChunk(ctx, name, w.builder.AppendFooter(w.content)); err != nil {
			return err
		}
		w.startChunk(w.builder.GetNextHeader())
	}
	w.content = append(w.content, frame...)
	return w.builder.AddFrame(frame)
}
