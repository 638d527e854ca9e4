package audit

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"hubbard.example/ledgerkv/ledger"
)

// maxListingCount bounds the attempts to list a directory that is changing.
const maxListingCount = 5

// chunkFile is an entry of a directory listing.
type chunkFile struct {
	source     Source
	name       ledger.ChunkName
	isArchived bool
	isLast     bool
}

func (f chunkFile) getLocation(offset int64, version ledger.Version) Location {
	path := filepath.Join(f.source.Directory, f.name.String())
	if f.isArchived {
		path = f.source.Archive.GetLocation() + "/" + f.name.String()
	}
	return Location{File: path, Offset: offset, Version: version}
}

func (f chunkFile) getStartLocation() Location {
	return f.getLocation(0, f.name.FirstVersion)
}

// listChunksFrom returns the chunks from the one that can hold versions.From, in order. It may omit
// those after the first that starts after versions.To, which iterateChunks then lists.
func listChunksFrom(source Source, versions Range) ([]chunkFile, error) {
	versions.From = max(versions.From, ledger.GenesisID.Version)
	files, err := source.listFiles(versions)
	if err != nil {
		return nil, err
	}
	if len(files) == 0 {
		return nil, newCheckError(Location{File: source.String(), Version: versions.From}, "directory has no chunk file, expected a node's ledger directory")
	}
	start := findChunkIndex(files, versions.From)
	if start < 0 {
		return nil, explainMissingStart(files[0], versions.From)
	}
	return files[start:], nil
}

// listChunks returns the chunks that can hold versions from through to, in order.
// The first one starts at or before from. Zero selects the ledger's start or end.
func listChunks(source Source, from, to ledger.Version) ([]chunkFile, error) {
	files, err := listChunksFrom(source, Range{From: from, To: to})
	if err != nil || to == 0 {
		return files, err
	}
	// The chunk after the range is listed only if it proves that part of the range is missing.
	end := max(findChunkIndex(files, to), 0) + 1
	if name := files[end-1].name; end < len(files) && name.IsSealed() && name.LastVersion < to {
		end++
	}
	return files[:end], nil
}

// findChunkIndex returns the index of the last file that starts at or before version, or -1.
func findChunkIndex(files []chunkFile, version ledger.Version) int {
	return sort.Search(len(files), func(index int) bool { return files[index].name.FirstVersion > version }) - 1
}

// newGapError reports that file does not start at the expected version.
func newGapError(file chunkFile, expected ledger.Version) *CheckError {
	first := file.name.FirstVersion
	if first < expected {
		return &CheckError{Location: file.getStartLocation(), Err: fmt.Errorf("chunk overlaps its predecessor, which ends at version %d", expected-1)}
	}
	missing := ledger.ChunkName{FirstVersion: expected, LastVersion: first - 1}
	return &CheckError{Location: file.getLocation(0, expected), Err: fmt.Errorf(
		"versions %d to %d are missing before this file: expected %s, or several chunks that cover that range", expected, first-1, missing)}
}

// readStableListing lists the directory until two listings are equal, because a file
// that is renamed during a listing can appear under both names or neither.
func readStableListing(source Source) ([]chunkFile, error) {
	files, err := readListing(source)
	for count := 1; err == nil && count < maxListingCount; count++ {
		previous := files
		if files, err = readListing(source); slices.Equal(files, previous) {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	for index := 1; index < len(files); index++ {
		if previous := files[index-1].name; previous.FirstVersion == files[index].name.FirstVersion {
			return nil, newCheckError(files[index].getStartLocation(), "chunk starts at the same version as %s", previous)
		}
	}
	return files, nil
}

func readListing(source Source) ([]chunkFile, error) {
	entries, err := os.ReadDir(source.Directory)
	if err != nil {
		return nil, fmt.Errorf("list ledger directory: %w", err)
	}
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return ledger.IsFileManagerMetadata(entry.Name()) })
	files := make([]chunkFile, len(entries))
	for index, entry := range entries {
		name, isChunk := ledger.ParseChunkName(entry.Name())
		if !isChunk {
			return nil, newCheckError(Location{File: filepath.Join(source.Directory, entry.Name())},
				"foreign file: a ledger directory (DATA/ledger) holds only <first>-<last>.chunk and <first>.open files")
		}
		files[index] = chunkFile{source: source, name: name, isLast: index == len(entries)-1}
	}
	return files, nil
}
