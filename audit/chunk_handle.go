package audit

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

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
	if errors.Is(err, fs.ErrNotExist) {
		return openMovedChunk(chunk, err)
	} else if err != nil {
		return nil, &CheckError{Location: chunk.getStartLocation(), Err: err}
	}
	return handle, nil
}

// openMovedChunk opens a chunk that the node has sealed or pruned since the listing. missingErr is the error for the listed name.
func openMovedChunk(chunk chunkFile, missingErr error) (*chunkHandle, error) {
	source, first := chunk.source, chunk.name.FirstVersion
	if !chunk.name.IsSealed() {
		files, err := readListing(source)
		if err != nil {
			return nil, err
		}
		for _, renamed := range files {
			if renamed.name.FirstVersion == first && renamed.name.IsSealed() {
				chunk.name = renamed.name
				return openChunk(chunk)
			}
		}
	}
	switch {
	case source.Archive == nil:
		if source.isPrunedBefore(first + 1) {
			return nil, fmt.Errorf("%w: the chunk at version %d has left %q during the audit, and is in its archive", ErrPruned, first, source.Directory)
		}
	case chunk.name.IsSealed():
		return openArchivedChunk(chunk)
	default:
		names, _, err := source.listArchivedNames(Range{From: first, To: first})
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if name.FirstVersion == first && name.IsSealed() {
				chunk.name = name
				return openArchivedChunk(chunk)
			}
		}
	}
	return nil, &CheckError{Location: chunk.getStartLocation(), Err: missingErr}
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

type archivedContent struct {
	*io.SectionReader
}

func (c archivedContent) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := c.SectionReader.ReadAt(buffer, offset)
	if err != nil && err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a broken connection.
		err = newArchiveError(err)
	}
	return count, err
}

func openArchivedChunk(chunk chunkFile) (*chunkHandle, error) {
	content, err := chunk.source.Archive.OpenChunk(chunk.name)
	if err != nil {
		return nil, newArchiveError(err)
	}
	chunk.isArchived = true
	return &chunkHandle{chunkFile: chunk, content: io.NewSectionReader(archivedContent{content}, 0, content.Size())}, nil
}
