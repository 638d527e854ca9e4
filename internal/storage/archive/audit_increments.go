package archive

import (
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

// maxListingAttempts bounds the repetitions of a listing that the nodes' deletions of increments may have disturbed.
const maxListingAttempts = 4

// assembledTail is the end of a node's archive at the time of a listing. It is
// held in memory, because the nodes delete its increments within seconds.
type assembledTail struct {
	chunks []assembledChunk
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
func (s *AuditSource) appendAssembledChunks(names []ledger.ChunkName) ([]ledger.ChunkName, error) {
	var tail assembledTail
	for attempt := 1; ; attempt++ {
		err := retryRequest(s.ctx, func() (err error) {
			names, tail.chunks, err = s.readTail(names)
			return err
		})
		if ignoreDamage(err) != nil {
			return nil, err
		}
		if tail.damage = err; err == nil || attempt == maxListingAttempts {
			break
		}
	}
	s.assembled.Store(&tail)
	for _, chunk := range tail.chunks {
		names = append(names, chunk.name)
	}
	return names, nil
}

func (s *AuditSource) readTail(names []ledger.ChunkName) ([]ledger.ChunkName, []assembledChunk, error) {
	var last ledger.Version
	if len(names) > 0 {
		last = names[len(names)-1].LastVersion
	}
	// An increment is deleted after its chunk appears, so the increments are listed first.
	increments, err := s.archive.listIncrements(s.ctx, last)
	if err != nil || len(names)+len(increments) == 0 {
		return names, nil, err
	}
	for stored, err := range s.archive.IterateChunks(s.ctx, last+1) {
		if err != nil {
			return names, nil, err
		}
		names, last = append(names, stored.Name), stored.Name.LastVersion
	}
	if increments = slices.DeleteFunc(increments, func(stored increment) bool { return stored.lastVersion <= last }); len(increments) == 0 {
		return names, nil, s.checkAttestedEnd(last)
	}
	genesis := s.Genesis
	if genesis == nil {
		if genesis, err = s.archive.ReadGenesis(s.ctx); err != nil {
			return names, nil, markMissingAsDamage(err)
		}
	}
	chunks, err := s.archive.assembleChunks(s.ctx, genesis, increments, max(last+1, genesis.GetFirstAvailableVersion()))
	return names, chunks, err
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

// findAssembledChunk returns nil unless the last listing built the chunk from increments.
func (s *AuditSource) findAssembledChunk(name ledger.ChunkName) []byte {
	if tail := s.assembled.Load(); tail != nil {
		for _, chunk := range tail.chunks {
			if chunk.name == name {
				return chunk.content
			}
		}
	}
	return nil
}
