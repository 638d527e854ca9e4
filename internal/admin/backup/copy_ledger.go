package backup

import (
	"cmp"
	"context"
	"fmt"

	"hubbard.example/ledgerkv/internal/storage/transfer"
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
func (c *copier) copyRecords(ctx context.Context, start *ledger.ChunkHeader, last ledger.Version) (_ map[ledger.ChunkName]bool, err error) {
	plan := c.plan
	writer := &chunkWriter{destination: c.destination, genesis: plan.Genesis, maxPendingCount: c.source.Concurrency, isWritten: map[ledger.ChunkName]bool{}}
	writer.startChunk(start)
	defer func() { err = cmp.Or(writer.waitForWrites(), err) }()
	isStored := func() bool { return writer.builder.GetHeader().GetFirstVersion() > last }
	records := &transfer.Authenticator{Verifier: c.verifier, MaxUnsignedBytes: transfer.UnsignedBufferBytes, Tree: start.Tree}
	records.Visit = func(frame []byte) error {
		if records.Tree.GetSize() == plan.Snapshot.GetVersion() {
			if err := c.completeSnapshot(ctx, frame, &records.Tree); err != nil {
				return err
			}
		}
		if isStored() {
			return nil
		}
		return writer.addFrame(ctx, frame)
	}
	for frames, err := range c.source.IterateRecordPages(ctx, start.GetFirstVersion(), last, plan.LastVersion) {
		first := records.GetLastVersion() + 1
		for index := 0; index < len(frames) && err == nil; index++ {
			err = records.AddFrame(frames[index])
		}
		if err != nil {
			return nil, fmt.Errorf("records from version %d: %w", first, err)
		}
		if isStored() && records.SignedVersion >= writer.builder.GetLastID().Version {
			return writer.isWritten, nil
		}
	}
	if records.SignedVersion < c.getSignedVersion() {
		return nil, fmt.Errorf("%w: a checkpoint covers version %d, expected %d", transfer.ErrNotAuthentic, records.SignedVersion, c.getSignedVersion())
	}
	if err := cmp.Or(records.ReleaseTail(), writer.waitForWrites()); err != nil || isStored() {
		return writer.isWritten, err
	}
	c.result.FirstVersion, c.result.LastID, c.result.SignedVersion = start.GetFirstVersion(), writer.builder.GetLastID(), records.SignedVersion
	return writer.isWritten, c.destination.WriteTail(ctx, writer.builder.GetHeader().GetFirstVersion(), plan.LastVersion, writer.content)
}

// completeSnapshot stores the description before the chunk of frame, which a restore cannot use without it after a gap.
func (c *copier) completeSnapshot(ctx context.Context, frame []byte, tree *ledger.Tree) error {
	if err := transfer.CheckManifest(c.plan.Snapshot.Manifest, frame, tree); err != nil || !c.isSnapshotNew {
		return err
	}
	if err := c.destination.WriteSnapshot(ctx, c.plan.Snapshot); err != nil {
		return fmt.Errorf("complete the snapshot: %w", err)
	}
	return nil
}
