package archive

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// maxListingAttempts bounds the consecutive listings that add no record, which the nodes' deletions of increments may have disturbed.
const maxListingAttempts = 4

// assembledTail is the end of a node's archive at the time of a listing. It is
// held in memory, because the nodes delete its increments within seconds.
type assembledTail struct {
	chunks []assembledChunk
	// lastVersion is the end of the sealed and the assembled chunks, and listedVersion that of the listed increments.
	lastVersion, listedVersion ledger.Version
	// damage is why later increments were not used, or nil.
	damage error
}

// GetTailDamage returns an error if the archive has records after the last
// chunk that ListChunks returned, behind a missing or damaged increment.
func (s *AuditSource) GetTailDamage() error {
	if tail := s.assembled.Load(); tail != nil {
		return tail.damage
	}
	return nil
}

// appendAssembledChunks extends a listing of sealed chunks by those that were
// archived meanwhile, and then by those that the increments hold.
//
// Each attempt continues the previous one, so a slow reader reaches the end of its first listing.
func (s *AuditSource) appendAssembledChunks(names []ledger.ChunkName) ([]ledger.ChunkName, error) {
	s.assemblyMutex.Lock()
	defer s.assemblyMutex.Unlock()
	var tail assembledTail
	if earlier := s.assembled.Load(); earlier != nil {
		tail.chunks = earlier.chunks
	}
	var requiredVersion ledger.Version
	for attempt := 1; ; attempt++ {
		previousVersion := tail.lastVersion
		err := retryRequest(s.ctx, func() (err error) {
			names, err = s.readTail(names, &tail)
			return err
		})
		requiredVersion = cmp.Or(requiredVersion, tail.listedVersion)
		// An increment that was listed and is gone has been merged, or its chunk archived.
		isReplaced := errors.Is(err, objectstore.ErrNotFound) && !errors.Is(err, ErrDamaged)
		if err == nil || isReplaced && requiredVersion != 0 && tail.lastVersion >= requiredVersion {
			break
		}
		if tail.lastVersion > previousVersion && tail.lastVersion < requiredVersion {
			attempt = 1
		}
		if ignoreDamage(err) != nil && (!isReplaced || attempt == maxListingAttempts) {
			return nil, err
		}
		if attempt == maxListingAttempts {
			tail.damage = err
			break
		}
	}
	s.assembled.Store(&tail)
	for _, chunk := range tail.chunks {
		names = append(names, chunk.name)
	}
	return names, nil
}

// readTail returns names with the chunks that were archived since, and extends tail beyond them.
func (s *AuditSource) readTail(names []ledger.ChunkName, tail *assembledTail) ([]ledger.ChunkName, error) {
	var last ledger.Version
	if len(names) > 0 {
		last = names[len(names)-1].LastVersion
	}
	// An increment is deleted after its chunk appears, so the increments are listed first.
	increments, err := s.archive.listIncrements(objectstore.WithCompleteListings(s.ctx), last)
	if err != nil {
		return names, err
	} else if len(names)+len(increments) == 0 {
		tail.chunks = nil
		return names, nil
	}
	for stored, err := range s.archive.IterateChunks(s.ctx, last+1) {
		if err != nil {
			return names, err
		}
		names, last = append(names, stored.Name), stored.Name.LastVersion
	}
	tail.lastVersion = last
	if increments = slices.DeleteFunc(increments, func(stored increment) bool { return stored.lastVersion <= last }); len(increments) == 0 {
		tail.chunks = slices.DeleteFunc(slices.Clone(tail.chunks), func(chunk assembledChunk) bool { return chunk.name.FirstVersion <= last })
		return names, s.checkAttestedEnd(last)
	}
	genesis := s.Genesis
	if genesis == nil {
		if genesis, err = s.archive.ReadGenesis(s.ctx); err != nil {
			tail.chunks = nil
			return names, markMissingAsDamage(err)
		}
	}
	tail.listedVersion = increments[len(increments)-1].lastVersion
	if tail.chunks, err = s.archive.assembleChunks(s.ctx, genesis, increments, max(last+1, genesis.GetFirstAvailableVersion()), tail.chunks); len(tail.chunks) > 0 {
		tail.lastVersion = tail.chunks[len(tail.chunks)-1].lastVersion
	}
	return names, err
}

// checkAttestedEnd fails with ErrDamaged if an attestation shows that a chunk after version last is missing.
func (s *AuditSource) checkAttestedEnd(last ledger.Version) error {
	objects, err := s.archive.bucket.ListObjects(s.ctx, s.archive.getName(attestationDirectory), s.archive.getAttestationStem(last+1), 1)
	if err != nil || len(objects) == 0 {
		return err
	}
	if _, isValid := s.archive.parseAttestationName(objects[0].Name); !isValid {
		return nil
	}
	// An attestation follows its chunk, which may have appeared since the listing.
	for _, err := range s.archive.IterateChunks(s.ctx, last+1) {
		return err
	}
	return fmt.Errorf("%w: object %q attests a chunk after version %d, where the chunks end", ErrDamaged, objects[0].Name, last)
}

// findAssembledChunk returns nil unless the last listing built the chunk from increments. An open chunk may have been sealed since.
func (s *AuditSource) findAssembledChunk(name ledger.ChunkName) []byte {
	if tail := s.assembled.Load(); tail != nil {
		for _, chunk := range tail.chunks {
			if chunk.name == name || !name.IsSealed() && chunk.name.FirstVersion == name.FirstVersion {
				return chunk.content
			}
		}
	}
	return nil
}
