package archive

import (
	"context"
	"sync"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// VerifiedChunks lets VerifyVersions resume after a timeout. It is safe for concurrent use, and a nil one records nothing.
//
// Invariant: a read counts only for the object that was listed before it, so never for an exchanged or rewritten one.
type VerifiedChunks struct {
	// objects has StoredChunk keys.
	objects sync.Map
}

// listObjects returns the present objects of the chunks that start within versions, by first version.
func (v *VerifiedChunks) listObjects(ctx context.Context, archive *Archive, versions chunkstore.VersionRange) (map[ledger.Version]StoredChunk, error) {
	listed := map[ledger.Version]StoredChunk{}
	if v == nil {
		return listed, nil
	}
	for stored, err := range archive.IterateChunks(ctx, versions.First) {
		if err != nil || stored.Name.FirstVersion > versions.Last {
			return listed, err
		}
		stored.ModifiedAt = stored.ModifiedAt.UTC() // Equal times must be equal keys.
		listed[stored.Name.FirstVersion] = stored
	}
	return listed, nil
}

// hasObject and addObject take an element of listObjects.
func (v *VerifiedChunks) hasObject(stored StoredChunk) bool {
	_, isVerified := v.objects.Load(stored)
	return isVerified
}

func (v *VerifiedChunks) addObject(stored StoredChunk) {
	v.objects.Store(stored, nil)
}
