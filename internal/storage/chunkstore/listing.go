package chunkstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/ledger"
)

const listingBatchNames = 1024

// listChunks returns the chunk names in order of first version, and ignores other files.
func listChunks(fs vfs.FS, directory string) (sealed, unsealed []ledger.ChunkName, err error) {
	if err := visitFileNames(fs, directory, func(fileNames []string) {
		for _, fileName := range fileNames {
			if name, isChunk := ledger.ParseChunkName(fileName); isChunk && name.IsSealed() {
				sealed = append(sealed, name)
			} else if isChunk {
				unsealed = append(unsealed, name)
			}
		}
	}); err != nil {
		return nil, nil, fmt.Errorf("list chunks: %w", err)
	}
	slices.SortFunc(sealed, compareChunkNames)
	slices.SortFunc(unsealed, compareChunkNames)
	return sealed, unsealed, nil
}

func compareChunkNames(left, right ledger.ChunkName) int {
	return cmp.Or(cmp.Compare(left.FirstVersion, right.FirstVersion), cmp.Compare(left.LastVersion, right.LastVersion))
}

// visitFileNames reads a real directory in batches, because vfs.FS.List would
// hold every name of an unpruned ledger in memory at once.
func visitFileNames(fs vfs.FS, directory string, visit func([]string)) error {
	if vfs.Root(fs) != vfs.Default {
		fileNames, err := fs.List(directory)
		visit(fileNames)
		return err
	}
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer closeReadOnly(file)
	for {
		fileNames, err := file.Readdirnames(listingBatchNames)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		visit(fileNames)
	}
}
