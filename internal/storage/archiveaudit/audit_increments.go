package archiveaudit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// assembledTail is the end of a node's archive at the time of a listing. It is
// held in memory, because the nodes delete its increments within seconds.
type assembledTail struct {
	chunks []archive.AssembledChunk
	// lastVersion is the end of the sealed and the assembled chunks, and listedVersion that of the listed increments.
	lastVersion, listedVersion ledger.Version
	// damage is why later increments were not used, or nil.
	damage error
	// increments is the last listing after the sealed chunks, and genesis parses them.
	increments []archive.Increment
	genesis    *ledger.Genesis
	// resumeVersion starts the chunk at which the assembly continued after the last gap, or is 0. gap describes the first one.
	resumeVersion ledger.Version
	gap           error
}

// GetTailDamage returns an error if the archive has records after the last
// chunk that ListChunks returned, behind a missing or damaged increment.
func (s *Source) GetTailDamage() error {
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
func (s *Source) appendAssembledChunks(names []ledger.ChunkName, from ledger.Version) (_ []ledger.ChunkName, err error) {
	s.assemblyMutex.Lock()
	defer s.assemblyMutex.Unlock()
	var tail assembledTail
	if earlier := s.assembled.Load(); earlier != nil {
		tail.chunks = earlier.chunks
	}
	var beforeGap []archive.AssembledChunk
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
			if chunk.Name.FirstVersion < next && !s.RejectsForeignFiles && beforeGapBytes <= archive.GetMaxChainBytes(tail.genesis) {
				beforeGap, beforeGapBytes = append(beforeGap, chunk), beforeGapBytes+int64(len(chunk.Content))
			}
		}
		tail.resumeVersion, tail.gap, tail.damage = next, cmp.Or(tail.gap, tail.damage), nil
	}
	if tail.lastVersion < tail.resumeVersion || s.RejectsForeignFiles && from < tail.resumeVersion {
		tail.damage = tail.gap
	}
	beforeGap = slices.DeleteFunc(beforeGap, func(chunk archive.AssembledChunk) bool {
		return len(names) > 0 && chunk.Name.FirstVersion <= names[len(names)-1].LastVersion
	})
	tail.chunks = slices.Concat(beforeGap, tail.chunks)
	s.assembled.Store(&tail)
	for _, chunk := range tail.chunks {
		names = append(names, chunk.Name)
	}
	return names, nil
}

// findResumeVersion returns the start of the next chunk after the first one of a damaged chain, or 0.
func (s *Source) findResumeVersion(tail *assembledTail) (ledger.Version, error) {
	if tail.damage == nil || len(tail.increments) == 0 {
		return 0, nil
	} else if len(tail.chunks) > 1 {
		// The writer does not count the increments of a skipped chunk towards GetMaxChainBytes.
		return tail.chunks[1].Name.FirstVersion, nil
	}
	for _, stored := range tail.increments {
		if stored.FirstVersion <= max(tail.lastVersion, tail.resumeVersion) {
			continue
		}
		var content archive.IncrementContent
		err := archive.RetryRequest(s.ctx, func() (err error) {
			content, err = s.archive.ReadIncrement(s.ctx, tail.genesis, stored, stored.FirstVersion)
			return err
		})
		// The replacement of a merged increment may start a chunk, which the next listing shows.
		if errors.Is(err, objectstore.ErrNotFound) || err == nil && content.Header.GetFirstVersion() == stored.FirstVersion {
			return stored.FirstVersion, nil
		} else if archive.IgnoreDamage(err) != nil {
			return 0, err
		}
	}
	return 0, nil
}

// assembleChain repeats readTail until it succeeds, or until it has confirmed tail.damage.
// Each attempt continues the previous one, so a slow reader reaches the end of its first listing.
func (s *Source) assembleChain(names []ledger.ChunkName, tail *assembledTail) ([]ledger.ChunkName, error) {
	var requiredVersion ledger.Version
	for attempt := 1; ; attempt++ {
		previousVersion := tail.lastVersion
		err := archive.RetryRequest(s.ctx, func() (err error) {
			names, err = s.readTail(names, tail)
			return err
		})
		requiredVersion = cmp.Or(requiredVersion, tail.listedVersion)
		// An increment that was listed and is gone has been merged, or its chunk archived.
		isReplaced := errors.Is(err, objectstore.ErrNotFound) && !errors.Is(err, archive.ErrDamaged)
		if err == nil || isReplaced && requiredVersion != 0 && tail.lastVersion >= requiredVersion {
			break
		}
		if tail.lastVersion > previousVersion && tail.lastVersion < requiredVersion {
			attempt = 1
		}
		if archive.IgnoreDamage(err) != nil && (!isReplaced || attempt == archive.MaxListingAttempts) {
			return nil, err
		}
		if attempt == archive.MaxListingAttempts {
			tail.damage = err
			break
		}
	}
	return names, nil
}

// readTail returns names with the chunks that were archived since, and extends tail beyond them.
func (s *Source) readTail(names []ledger.ChunkName, tail *assembledTail) ([]ledger.ChunkName, error) {
	tail.increments = nil
	var last ledger.Version
	if len(names) > 0 {
		last = names[len(names)-1].LastVersion
	}
	// An increment is deleted after its chunk appears, so the increments are listed first.
	increments, err := s.archive.ListIncrements(objectstore.WithCompleteListings(s.ctx), last)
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
	if increments = slices.DeleteFunc(increments, func(stored archive.Increment) bool { return stored.LastVersion <= last }); len(increments) == 0 {
		tail.chunks = slices.DeleteFunc(slices.Clone(tail.chunks), func(chunk archive.AssembledChunk) bool { return chunk.Name.FirstVersion <= last })
		return names, s.checkAttestedEnd(last)
	}
	genesis := s.Genesis
	if genesis == nil {
		if genesis, err = s.archive.ReadGenesis(s.ctx); err != nil {
			tail.chunks = nil
			return names, archive.MarkMissingAsDamage(err)
		}
	}
	tail.increments, tail.genesis, tail.listedVersion = increments, genesis, increments[len(increments)-1].LastVersion
	if tail.chunks, err = s.archive.AssembleChunks(s.ctx, genesis, increments, max(last+1, genesis.GetFirstAvailableVersion(), tail.resumeVersion), tail.chunks); len(tail.chunks) > 0 {
		tail.lastVersion = tail.chunks[len(tail.chunks)-1].LastVersion
	}
	return names, err
}

// checkAttestedEnd fails with ErrDamaged if an attestation shows that a chunk after version last is missing.
func (s *Source) checkAttestedEnd(last ledger.Version) error {
	objects, err := s.archive.Bucket.ListObjects(s.ctx, s.archive.GetObjectName(archive.AttestationDirectory), s.archive.GetAttestationStem(last+1), 1)
	if err != nil || len(objects) == 0 {
		return err
	}
	if _, isValid := s.archive.ParseAttestationName(objects[0].Name); !isValid {
		return nil
	}
	// An attestation follows its chunk, which may have appeared since the listing.
	for _, err := range s.archive.IterateChunks(s.ctx, last+1) {
		return err
	}
	return fmt.Errorf("%w: object %q attests a chunk after version %d, where the chunks end", archive.ErrDamaged, objects[0].Name, last)
}

// FindAssembledChunk returns nil unless the last listing built the chunk from increments. An open chunk may have been sealed since.
func (s *Source) FindAssembledChunk(name ledger.ChunkName) []byte {
	if tail := s.assembled.Load(); tail != nil {
		for _, chunk := range tail.chunks {
			if chunk.Name == name || !name.IsSealed() && chunk.Name.FirstVersion == name.FirstVersion {
				return chunk.Content
			}
		}
	}
	return nil
}
