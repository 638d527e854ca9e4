package audit

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

var (
	// ErrPruned reports a directory whose node has pruned the requested versions, before or during the call. They were not checked.
	ErrPruned = errors.New("ledger directory is pruned")
	// ErrHistoryUnavailable reports versions that a restored ledger never had, because the source of the restore lacked them.
	ErrHistoryUnavailable = cluster.ErrHistoryUnavailable
	// ErrArchiveUnreadable reports a failed request to an Archive. It says nothing about the ledger.
	ErrArchiveUnreadable = errors.New("archive could not be read")
)

// Source is a ledger directory, an archive, or a pruned directory joined with
// the archive that holds its earlier chunks.
type Source struct {
	Directory string
	Archive   Archive
	// Signatures and Snapshots may be nil.
	Signatures *SignatureOptions
	Snapshots  SnapshotReader
}

// Archive is an untrusted store of one ledger's sealed chunks. It is called concurrently.
type Archive interface {
	// GetLocation names the directory of the chunks, for messages.
	GetLocation() string
	// ListChunks returns the chunks in order. It may omit those that end before from.
	// It returns a *CheckError for a foreign file.
	ListChunks(from ledger.Version) ([]ledger.ChunkName, error)
	OpenChunk(name ledger.ChunkName) (*io.SectionReader, error)
}

// HandoverArchive is an Archive that also stores the ledger's membership changes. An audit of a range then needs no earlier chunk for the signers' keys.
type HandoverArchive interface {
	Archive
	// ReadHandovers returns the chain from trust.json. It is untrusted, and may lack its end.
	ReadHandovers() ([]ledger.Handover, error)
}

// RangeArchive is an Archive that lists a part of its chunks with a logarithmic number of requests.
type RangeArchive interface {
	Archive
	// ListChunkRange is ListChunks(versions.From), but may omit chunks after the first one that starts after versions.To. hasMore reports that it has.
	ListChunkRange(versions Range) (names []ledger.ChunkName, hasMore bool, err error)
	// FindNextChunk returns the first sealed chunk that starts at or after from, or the zero name.
	FindNextChunk(from ledger.Version) (ledger.ChunkName, error)
}

// String returns the directory or, without one, the location of the archive.
func (s Source) String() string {
	if s.Directory == "" && s.Archive != nil {
		return s.Archive.GetLocation()
	}
	return s.Directory
}

// listFiles returns the local chunks, after the archived ones that precede them. It may omit chunks before that of
// versions.From, and after that of versions.To; the last one then lacks isLast.
// The directory is listed first, so that a chunk pruned in between is not missed.
func (s Source) listFiles(versions Range) (files []chunkFile, err error) {
	if s.Directory != "" || s.Archive == nil {
		if files, err = readStableListing(s); err != nil || len(files) == 0 {
			return nil, err
		}
	}
	if s.Archive == nil || (len(files) > 0 && files[0].name.FirstVersion <= versions.From) {
		return files, nil
	}
	names, hasMore, err := s.listArchivedNames(versions)
	if err != nil {
		return nil, err
	}
	var archived []chunkFile
	for _, name := range names {
		if len(files) == 0 || name.FirstVersion < files[0].name.FirstVersion {
			archived = append(archived, chunkFile{source: s, name: name, isArchived: true})
		}
	}
	if hasMore && len(archived) == len(names) {
		return archived, nil
	}
	if files = slices.Concat(archived, files); len(files) > 0 {
		files[len(files)-1].isLast = true
	}
	return files, nil
}

func (s Source) listArchivedNames(versions Range) (names []ledger.ChunkName, hasMore bool, err error) {
	if archive, listsRanges := s.Archive.(RangeArchive); listsRanges {
		names, hasMore, err = archive.ListChunkRange(versions)
	} else {
		names, err = s.Archive.ListChunks(versions.From)
	}
	if failure, isCheckError := errors.AsType[*CheckError](err); isCheckError {
		return nil, false, failure
	} else if err != nil {
		return nil, false, newArchiveError(err)
	}
	return names, hasMore, s.checkArchivedOverlap(names, versions.From)
}

// newArchiveError hides cause, which may wrap io.EOF without the chunk being truncated.
// An object that does not decompress is a failed check, like any other corruption.
func newArchiveError(cause error) error {
	if errors.Is(cause, ledger.ErrCorrupt) {
		return cause
	}
	return fmt.Errorf("%w: %s", ErrArchiveUnreadable, cause.Error())
}

// explainMissingStart reports that the first file of a listing starts after from.
// Only the marker that a node writes beside its directory tells pruning from loss.
func explainMissingStart(first chunkFile, from ledger.Version) error {
	if genesis, _ := first.source.findRestoredGenesis(from); genesis != nil {
		if err := checkVersionAvailable(genesis, from); err != nil {
			return err
		}
	}
	gap := newGapError(first, from)
	if first.source.Archive != nil {
		return gap
	}
	if first.source.isPrunedBefore(first.name.FirstVersion) {
		return fmt.Errorf("%w: %q starts at version %d, and the earlier versions are in its archive", ErrPruned, first.source.Directory, first.name.FirstVersion)
	}
	if _, err := first.source.readMarker(ledger.IncompleteMarkerSuffix); err == nil {
		gap.Err = fmt.Errorf("%w; the node was rebuilt and has not yet copied them, so let it finish or audit another node", gap.Err)
		return gap
	}
	gap.Err = fmt.Errorf("%w; if the node has pruned them, add its archive", gap.Err)
	return gap
}

// isPrunedBefore reports whether the node's marker shows that it has pruned every version before version.
func (s Source) isPrunedBefore(version ledger.Version) bool {
	marker, err := s.readMarker(ledger.PrunedMarkerSuffix)
	if err != nil {
		return false
	}
	start, _, err := ledger.ParseChunkHeader(marker)
	return err == nil && start.GetFirstVersion() >= version
}

// readMarker reads the file with suffix beside the directory or, if that is a symbolic link, beside its target.
func (s Source) readMarker(suffix string) ([]byte, error) {
	path, err := filepath.Abs(s.Directory)
	if err != nil {
		return nil, err
	}
	if content, err := os.ReadFile(path + suffix); err == nil {
		return content, nil
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return nil, err
	}
	return os.ReadFile(path + suffix)
}
