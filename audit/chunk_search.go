package audit

import (
	"iter"
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

// A year of a ledger has millions of chunks, so only an audit of all of them lists all of them.
// The functions of this file list the others as they are needed. An error is the last element of an iterator.

// listLaterChunks returns some of the chunks that follow last, which is sealed and not the last of its source.
// They cover about as many versions as the chunks from version first through last.
func listLaterChunks(first ledger.Version, last chunkFile) ([]chunkFile, error) {
	files, err := last.source.listFiles(Range{From: last.name.FirstVersion, To: last.name.LastVersion + (last.name.FirstVersion - first) + 1})
	if err != nil {
		return nil, err
	}
	if files = files[findChunkIndex(files, last.name.FirstVersion)+1:]; len(files) == 0 {
		return nil, newCheckError(last.getStartLocation(), "the later chunks have disappeared during the audit")
	}
	return files, nil
}

// iterateListedChunks yields only files.
func iterateListedChunks(files []chunkFile) iter.Seq2[chunkFile, error] {
	return func(yield func(chunkFile, error) bool) {
		for _, file := range files {
			if !yield(file, nil) {
				return
			}
		}
	}
}

// iterateChunks yields files, which is a result of listChunksFrom, and then the later chunks of its source.
func iterateChunks(files []chunkFile) iter.Seq2[chunkFile, error] {
	return func(yield func(chunkFile, error) bool) {
		for remaining := files; ; {
			for _, file := range remaining {
				if !yield(file, nil) || file.isLast {
					return
				}
			}
			var err error
			if remaining, err = listLaterChunks(files[0].name.FirstVersion, remaining[len(remaining)-1]); err != nil {
				yield(chunkFile{}, err)
				return
			}
		}
	}
}

// iterateChunksBackward yields the chunks that start at or before version, from the last to the first.
func (s Source) iterateChunksBackward(version ledger.Version) iter.Seq2[chunkFile, error] {
	return func(yield func(chunkFile, error) bool) {
		// Each listing covers as many versions as all earlier ones.
		for last, distance := version, ledger.Version(0); last > 0; {
			files, err := s.listFiles(Range{From: last - min(distance, last-1), To: last})
			if err != nil {
				yield(chunkFile{}, err)
				return
			}
			if files = files[:findChunkIndex(files, last)+1]; len(files) == 0 {
				return
			}
			for _, file := range slices.Backward(files) {
				if !yield(file, nil) {
					return
				}
			}
			newest := files[len(files)-1].name
			last = files[0].name.FirstVersion - 1
			distance += max(newest.FirstVersion, newest.LastVersion) - last
		}
	}
}

// listBoundaryChunks returns consecutive chunks that include the last one for which isAfter is false, and the first one for which it is true.
// isAfter is false for a prefix of the chunks. It decides from unauthenticated bytes, so the caller checks the result.
func (s Source) listBoundaryChunks(isAfter func(chunkFile) (bool, error)) ([]chunkFile, error) {
	archive, listsRanges := s.Archive.(RangeArchive)
	if !listsRanges {
		return s.listFiles(Range{From: ledger.GenesisID.Version})
	}
	// The probes grow by growthFactor until one is after the boundary, and then bisect it to within listedChunkCount chunks.
	const growthFactor, listedChunkCount = 16, 16
	low, high, chunkVersions := ledger.Version(0), lastPossibleVersion, ledger.Version(1)
	for from := low; high-low > listedChunkCount*chunkVersions; from = low + growthFactor*min((high-low)/2/growthFactor, low) + 1 {
		name, err := archive.FindNextChunk(from)
		if err != nil {
			return nil, newArchiveError(err)
		}
		isProbeAfter := !name.IsSealed() || name.FirstVersion >= high
		if !isProbeAfter {
			if isProbeAfter, err = isAfter(chunkFile{source: s, name: name, isArchived: true}); err != nil {
				return nil, err
			}
		}
		if isProbeAfter {
			high = from
		} else {
			low, chunkVersions = name.FirstVersion, name.LastVersion-name.FirstVersion+1
		}
	}
	return s.listFiles(Range{From: max(low, ledger.GenesisID.Version), To: max(high, ledger.GenesisID.Version)})
}
