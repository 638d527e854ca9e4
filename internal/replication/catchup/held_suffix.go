package catchup

import (
	"context"
	"errors"
	"io/fs"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// RepairHeldSuffix copies the end of a range of missing files whose start every peer has pruned. It reads no archive,
// which may hang. isSplit reports that a copy has shortened the listed range that starts at damage.FirstVersion.
func RepairHeldSuffix(ctx context.Context, chunks *chunkstore.Store, damage *chunkstore.DamageError, sources ChunkSources, throttle pacing.Throttle) (isSplit bool, err error) {
	if sources.Archive == nil || !errors.Is(damage, fs.ErrNotExist) {
		return false, nil
	}
	damaged, _ := ledger.ParseChunkName(damage.FileName)
	first := damaged.LastVersion + 1
	for _, peer := range sources.Peers {
		if holding, err := queryHolding(ctx, peer, HoldingQuery{}); err == nil {
			first = min(first, holding.FirstVersion)
		}
		if first <= damaged.FirstVersion {
			return false, nil
		}
	}
	listed, isSealed := chunks.FindSealedChunk(first)
	if !isSealed || first > damaged.LastVersion {
		return false, nil
	}
	sources.OmitsArchive = true
	if listed.FirstVersion < first {
		err = replaceChunk(ctx, chunks, first, sources, throttle)
		isSplit = err == nil
	}
	if err == nil {
		suffix := ledger.ChunkName{FirstVersion: first, LastVersion: damaged.LastVersion}
		err = RepairChunk(ctx, chunks, &chunkstore.DamageError{FileName: suffix.String()}, sources, throttle)
	}
	// RepairChunk of the whole range handles a chunk that no peer supplies, or that was pruned or installed meanwhile.
	if errors.Is(err, ErrNoSource) || errors.Is(err, chunkstore.ErrNotFound) {
		err = nil
	}
	return isSplit, err
}
