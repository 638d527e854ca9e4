package archiver

import (
	"context"
	"sync"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// VerifiedChunks lets VerifyVersions resume after a timeout, and concurrent calls share their reads. It is safe for concurrent use, and a nil one records nothing.
//
// Invariant: a read counts only for the object that was listed before it, so never for an exchanged or rewritten one.
type VerifiedChunks struct {
	// objects has StoredChunk keys.
	objects sync.Map
	// reads has the key of each object that is being read, with a channel that is closed afterwards.
	reads sync.Map
}

// listObjects returns the present objects of the chunks that start within versions, by first version.
func (v *VerifiedChunks) listObjects(ctx context.Context, archived *archive.Archive, versions chunkstore.VersionRange) (map[ledger.Version]archive.StoredChunk, error) {
	listed := map[ledger.Version]archive.StoredChunk{}
	if v == nil {
		return listed, nil
	}
	for stored, err := range archived.IterateChunks(ctx, versions.First) {
		if err != nil || stored.Name.FirstVersion > versions.Last {
			return listed, err
		}
		stored.ModifiedAt = stored.ModifiedAt.UTC() // Equal times must be equal keys.
		listed[stored.Name.FirstVersion] = stored
	}
	return listed, nil
}

// verifyOnce calls verify unless an earlier or a concurrent call has succeeded for stored, which is an element of listObjects.
// verify and verifyOnce return the last version of the chunk that was read.
func (v *VerifiedChunks) verifyOnce(ctx context.Context, stored archive.StoredChunk, verify func() (ledger.Version, error)) (ledger.Version, error) {
	done := make(chan struct{})
	for {
		other, isRunning := v.reads.LoadOrStore(stored, done)
		if !isRunning {
			break
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
	defer close(done)
	defer v.reads.Delete(stored)
	if _, isVerified := v.objects.Load(stored); isVerified {
		return stored.Name.LastVersion, nil
	}
	last, err := verify()
	if err == nil && last == stored.Name.LastVersion {
		v.objects.Store(stored, nil)
	}
	return last, err
}
