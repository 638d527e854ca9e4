package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/ledger"
)

// quarantinedNamePattern captures the name of a chunk, and the offset in it at which a cut-off suffix starts.
var quarantinedNamePattern = regexp.MustCompile(`^(.+\.(?:open|chunk))(?:\.from-(\d{1,10})|\.unreadable-\d+)?$`)

// listQuarantinedCopies returns the files in ledger.damaged with an intact frame after s.ledgerID. A start of the node
// moves all records after damage there, although they are committed, and the log may have been trimmed beyond them.
func (s *Survivor) listQuarantinedCopies(genesis *ledger.Genesis) (copies []ledgercopy.Chunk, _ error) {
	directory := filepath.Join(s.Directory, datadir.LedgerDirectoryName+datadir.DamagedSuffix)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		match := quarantinedNamePattern.FindStringSubmatch(entry.Name())
		if match == nil {
			continue
		}
		name, isChunk := ledger.ParseChunkName(match[1])
		if !isChunk || len(s.chunks) > 0 && name.FirstVersion < s.chunks[len(s.chunks)-1].Name.FirstVersion {
			continue
		}
		offset, _ := strconv.ParseInt(match[2], 10, 64) // A whole file has offset 0.
		candidate := newQuarantinedCopy(name, filepath.Join(directory, entry.Name()), offset)
		content, err := candidate.ReadContent()
		if ledgercopy.IsOutage(err) {
			return nil, err
		}
		if _, err := ledgercopy.ReadHeader(genesis, name.FirstVersion, bytes.NewReader(content)); errors.Is(err, ledger.ErrForeignLedger) {
			continue
		}
		lastVersion := ledgercopy.SearchFrames(content, name.FirstVersion-1, func([]byte) {})
		if lastVersion >= name.FirstVersion && lastVersion > s.ledgerID.Version {
			copies = append(copies, candidate)
		}
	}
	return copies, ledgercopy.IgnoreLostFile(err)
}

// describeQuarantinedCopies names the files that may explain a root mismatch. They are not omitted
// automatically, because their checkpoint may instead show that an earlier record was altered.
func (r *recovery) describeQuarantinedCopies() (description string) {
	for _, survivor := range r.candidates {
		for _, candidate := range survivor.quarantinedChunks {
			description += fmt.Sprintf("\n%s may hold an altered record; moving that file away omits its records and revocations", candidate.Location)
		}
	}
	return description
}

// newQuarantinedCopy returns the copy whose bytes from offset on are in path. Its earlier bytes are zeros, which count as damage.
func newQuarantinedCopy(name ledger.ChunkName, path string, offset int64) ledgercopy.Chunk {
	file := ledgercopy.NewFileCopy(name, path)
	return ledgercopy.Chunk{Name: name, LastVersion: name.LastVersion, Location: path, IsQuarantined: true, Open: func() (*io.SectionReader, func(), error) {
		suffix, release, err := file.Open()
		if err != nil {
			return nil, nil, err
		}
		return io.NewSectionReader(zeroPrefixReader{offset, suffix}, 0, offset+suffix.Size()), release, nil
	}}
}

type zeroPrefixReader struct {
	prefixBytes int64
	suffix      io.ReaderAt
}

func (r zeroPrefixReader) ReadAt(buffer []byte, offset int64) (int, error) {
	zeroCount := int(min(max(r.prefixBytes-offset, 0), int64(len(buffer))))
	if clear(buffer[:zeroCount]); zeroCount == len(buffer) {
		return zeroCount, nil
	}
	count, err := r.suffix.ReadAt(buffer[zeroCount:], max(offset-r.prefixBytes, 0))
	return zeroCount + count, err
}
