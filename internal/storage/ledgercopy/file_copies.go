package ledgercopy

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

func ListFileCopies(directory string) (copies []Chunk, _ error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if name, isChunk := ledger.ParseChunkName(entry.Name()); isChunk {
			copies = append(copies, NewFileCopy(name, filepath.Join(directory, entry.Name())))
		}
	}
	return copies, IgnoreLostFile(err)
}

// IgnoreLostFile takes a file with a corrupt inode for a missing one.
func IgnoreLostFile(err error) error {
	if iofault.IsCorruptionError(err) {
		return nil
	}
	return IgnoreNotExist(err)
}

func NewFileCopy(name ledger.ChunkName, path string) Chunk {
	retrier := &ReadRetrier{}
	return Chunk{Name: name, LastVersion: name.LastVersion, Location: path, IsFile: true, Open: func() (*io.SectionReader, func(), error) {
		// The type is checked first because opening a named pipe blocks.
		info, err := RetryRead(retrier, func() (os.FileInfo, error) { return os.Stat(path) })
		if err != nil {
			return nil, nil, objectstore.MarkUnreadable(err)
		} else if !info.Mode().IsRegular() {
			return nil, nil, fmt.Errorf("file mode is %s, expected a regular file", info.Mode())
		}
		file, err := RetryRead(retrier, func() (*os.File, error) { return os.Open(path) })
		return io.NewSectionReader(SourceFile{file, retrier}, 0, info.Size()), func() { _ = file.Close() }, objectstore.MarkUnreadable(err)
	}}
}

// SourceFile reports a persistent device error as damage of the source.
type SourceFile struct {
	File    io.ReaderAt
	Retrier *ReadRetrier
}

func (f SourceFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := RetryRead(f.Retrier, func() (int, error) { return f.File.ReadAt(buffer, offset) })
	return count, objectstore.MarkUnreadable(err)
}

func IgnoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
