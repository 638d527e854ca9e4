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
	// increments is the last listing after the sealed chunks, and genesis parses them.
	increments []increment
	genesis    *ledger.Genesis
	// resumeVersion starts the chunk at which the assembly continued after the last gap, or is 0. gap describes the first one.
	resumeVersion ledger.Version
	gap           error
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
// A node that skips a lost chunk continues with the increments of the next one, so the assembly resumes at each chunk
// that starts after a gap. The chunk before a gap may be open. An audit from version from fails at a later gap.
func (s *AuditSource) appendAssembledChunks(names []ledger.ChunkName, from ledger.Version) (_ []ledger.ChunkName, err error) {
	s.assemblyMutex.Lock()
	defer s.assemblyMutex.Unlock()
	var tail assembledTail
	if earlier := s.assembled.Load(); earlier != nil {
		tail.chunks = earlier.chunks
	}
	var beforeGap []assembledChunk
	var beforeGapBytes int64
	for {
		if names, err = s.assembleChain(names, &tail); err != nil {
			return nil, err
		}
		next, err := s.findResumeVersion(&tail)
		if err != nil {
			return nil, err
		} else if next == 0 {
			break
		}
		for _, chunk := range tail.chunks {
			if chunk.name.FirstVersion < next && !s.RejectsForeignFiles && beforeGapBytes <= getMaxChainBytes(tail.genesis) {
				beforeGap, beforeGapBytes = append(beforeGap, chunk), beforeGapBytes+int64(len(chunk.content))
			}
		}
		tail.resumeVersion, tail.gap, tail.damage = next, cmp.Or(tail.gap, tail.damage), nil
	}
	if tail.lastVersion < tail.resumeVersion || s.RejectsForeignFiles && from < tail.resumeVersion {
		tail.damage = tail.gap
	}
	beforeGap = slices.DeleteFunc(beforeGap, func(chunk assembledChunk) bool {
		return len(names) > 0 && chunk.name.FirstVersion <= names[len(names)-1].LastVersion
	})
	tail.chunks = slices.Concat(beforeGap, tail.chunks)
	s.assembled.Store(&tail)
	for _, chunk := range tail.chunks {
		names = append(names, chunk.name)
	}
	return names, nil
}

// findResumeVersion returns the start of the next chunk after the first one of a damaged chain, or 0.
func (s *AuditSource) findResumeVersion(tail *assembledTail) (ledger.Version, error) {
	if tail.damage == nil || len(tail.increments) == 0 {
		return 0, nil
	} else if len(tail.chunks) > 1 {
		// The writer does not count the increments of a skipped chunk towards getMaxChainBytes.
		return tail.chunks[1].name.FirstVersion, nil
	}
	for _, stored := range tail.increments {
		if stored.firstVersion <= max(tail.lastVersion, tail.resumeVersion) {
			continue
		}
		var content incrementContent
		err := retryRequest(s.ctx, func() (err error) {
			content, err = s.archive.readIncrement(s.ctx, tail.genesis, stored, stored.firstVersion)
			return err
		})
		// The replacement of a merged increment may start a chunk, which the next listing shows.
		if errors.Is(err, objectstore.ErrNotFound) || err == nil && content.header.GetFirstVersion() == stored.firstVersion {
			return stored.firstVersion, nil
		} else if ignoreDamage(err) != nil {
			return 0, err
		}
	}
	return 0, nil
}

// assembleChain repeats readTail until it succeeds, or until it has confirmed tail.damage.
// Each attempt continues the previous one, so a slow reader reaches the end of its first listing.
func (s *AuditSource) assembleChain(names []ledger.ChunkName, tail *assembledTail) ([]ledger.ChunkName, error) {
	var requiredVersion ledger.Version
	for attempt := 1; ; attempt++ {
		previousVersion := tail.lastVersion
		err := retryRequest(s.ctx, func() (err error) {
			names, err = s.readTail(names, tail)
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
	return names, nil
}

// readTail returns names with the chunks that were archived since, and extends tail beyond them.
func (s *AuditSource) readTail(names []ledger.ChunkName, tail *assembledTail) ([]ledger.ChunkName, error) {
	tail.increments = nil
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
	tail.increments, tail.genesis, tail.listedVersion = increments, genesis, increments[len(increments)-1].lastVersion
	if tail.chunks, err = s.archive.assembleChunks(s.ctx, genesis, increments, max(last+1, genesis.GetFirstAvailableVersion(), tail.resumeVersion), tail.chunks); len(tail.chunks) > 0 {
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
