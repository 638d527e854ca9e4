package archive

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/ledger"
)

// This file lets a test of a disposable cluster run in bounded space. No node calls it.

// PostponeScrub makes the stopped node in dataDirectory start its next pass over the archive at location at dueAt.
func PostponeScrub(dataDirectory, location string, dueAt time.Time) error {
	a := &Archiver{options: Options{FS: vfs.Default, DataDirectory: dataDirectory}}
	a.progress = progress{FormatVersion: formatVersion, Location: location, ScrubDueAt: dueAt.Unix()}
	return a.saveProgress()
}

// DiscardChunk deletes a chunk and the attestations of nodeIDs. It raises no alarm if every
// node has pruned the chunk, has no detached chunks and has its scrub postponed.
func (a *Archive) DiscardChunk(ctx context.Context, name ledger.ChunkName, nodeIDs []ledger.NodeID) (err error) {
	for _, id := range nodeIDs {
		err = errors.Join(err, a.bucket.DeleteObject(ctx, a.getAttestationName(attestationKey{name.LastVersion, id})))
	}
	return errors.Join(err, a.bucket.DeleteObject(ctx, a.getChunkObjectName(name)))
}
