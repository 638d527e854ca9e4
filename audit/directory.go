package audit

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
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

// listChunks returns the chunks that can hold versions from through to, in order.
// The first one starts at or before from. Zero selects the ledger's start or end.
func listChunks(source Source, from, to ledger.Version) ([]chunkFile, error) {
	from = max(from, ledger.GenesisID.Version)
	files, err := source.listFiles(from)
	if err != nil {
		return nil, err
	}
	if len(files) == 0 {
		return nil, newCheckError(Location{File: source.String(), Version: from}, "directory has no chunk file, expected a node's ledger directory")
	}
	start := findChunkIndex(files, from)
	if start < 0 {
		return nil, explainMissingStart(files[0], from)
	}
	// The chunk after the range is listed only if it proves that part of the range is missing.
	end := len(files)
	if to != 0 {
		end = max(findChunkIndex(files, to), start) + 1
		if name := files[end-1].name; end < len(files) && name.IsSealed() && name.LastVersion < to {
			end++
		}
	}
	return files[start:end], nil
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

// chunkHandle is an opened chunk, limited to the size that it had when opened.
type chunkHandle struct {
	chunkFile
	content *io.SectionReader
	// file is nil for an archived chunk.
	file *os.File
}

func openChunk(chunk chunkFile) (*chunkHandle, error) {
	if chunk.isArchived {
		return openArchivedChunk(chunk)
	}
	handle, err := openListedName(chunk)
	if errors.Is(err, fs.ErrNotExist) && chunk.name.IsSealed() && chunk.source.Archive != nil {
		// The node has pruned the chunk since the listing.
		return openArchivedChunk(chunk)
	}
	if errors.Is(err, fs.ErrNotExist) && !chunk.name.IsSealed() {
		files, listErr := readListing(chunk.source)
		if listErr != nil {
			return nil, listErr
		}
		for _, renamed := range files {
			if renamed.name.FirstVersion == chunk.name.FirstVersion && renamed.name.IsSealed() {
				chunk.name = renamed.name
				handle, err = openListedName(chunk)
				break
			}
		}
	}
	if err != nil {
		return nil, &CheckError{Location: chunk.getStartLocation(), Err: err}
	}
	return handle, nil
}

func openListedName(chunk chunkFile) (*chunkHandle, error) {
	// The type is checked first because opening a named pipe blocks.
	path := chunk.getStartLocation().File
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("file mode is %s, expected a regular file", info.Mode())
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return &chunkHandle{chunkFile: chunk, content: io.NewSectionReader(file, 0, info.Size()), file: file}, nil
}

func (h *chunkHandle) closeFile() {
	if h.file != nil {
		_ = h.file.Close() // The file is read-only, so no data can be lost.
	}
}

// newReader returns an independent reader of the bytes from offset.
func (h *chunkHandle) newReader(offset int64) io.Reader {
	return io.NewSectionReader(h.content, offset, h.content.Size()-offset)
}

// inferGenesis returns the parameters for reading without trust.json: the ledger
// ID in the header of file, and a chunk size that excludes no chunk.
func inferGenesis(file chunkFile) (*ledger.Genesis, error) {
	handle, err := openChunk(file)
	if err != nil {
		return nil, err
	}
	defer handle.closeFile()
	start, err := io.ReadAll(io.LimitReader(handle.newReader(0), int64(ledger.MaxChunkHeaderBytes)))
	if err != nil {
		return nil, &CheckError{Location: file.getStartLocation(), Err: err}
	}
	// An invalid header leaves the ID empty; scanChunk reports it.
	_, ledgerID, _ := ledger.ParseChunkHeader(start)
	return &ledger.Genesis{LedgerID: ledgerID, ChunkSizeBytes: math.MaxUint32}, nil
}
