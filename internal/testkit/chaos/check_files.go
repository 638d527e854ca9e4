package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/storage/chunkzip"
	"hubbard.example/ledgerkv/internal/storage/engine"
)

// maxOpenFileCount bounds memory: each chunk is read whole.
const maxOpenFileCount = 8

// checkFileValues checks P2 for every file under directories: each marked value
// in them is committed. It returns the number of marked values.
func (h *historyChecker) checkFileValues(ctx context.Context, directories []string) (valueCount int64, err error) {
	var foundCount atomic.Int64
	checkContent := func(content []byte) error {
		const valueBytes = len(valueMarker) + valueDigitCount
		for {
			start := bytes.Index(content, []byte(valueMarker))
			if start < 0 || start+valueBytes > len(content) {
				return nil
			}
			foundCount.Add(1)
			if err := h.checkValueCommitted(parseValue(content[start : start+valueBytes])); err != nil {
				return err
			}
			content = content[start+valueBytes:]
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxOpenFileCount))
	for _, directory := range directories {
		err = errors.Join(err, filepath.WalkDir(directory, func(path string, file fs.DirEntry, err error) error {
			if err != nil || file.IsDir() {
				return err
			}
			group.Go(func() error {
				if err := visitFileContent(ctx, path, checkContent); err != nil {
					return fmt.Errorf("file %s: %w", path, err)
				}
				return nil
			})
			return nil
		}))
	}
	err = errors.Join(err, group.Wait())
	return foundCount.Load(), err
}

// visitFileContent passes each value of a table to visit, since tables may be
// compressed, and the uncompressed bytes of any other file.
func visitFileContent(ctx context.Context, path string, visit func([]byte) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if extension := filepath.Ext(path); extension == ".sst" || extension == ".delta" {
		return visitTableValues(path, visit)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if chunkzip.IsCompressed(content) {
		var uncompressed bytes.Buffer
		decompressor := chunkzip.NewDecompressor(&uncompressed)
		if _, err := decompressor.Write(content); err != nil {
			return err
		} else if err := decompressor.Close(); err != nil {
			return err
		}
		content = uncompressed.Bytes()
	}
	return visit(content)
}

func visitTableValues(path string, visit func([]byte) error) error {
	view, err := engine.OpenView(engine.Options{FS: vfs.Default}, "", path)
	if err != nil {
		return err
	}
	defer view.Release()
	return view.VisitRows(engine.KeyRange{}, func(row *engine.Row) error { return visit(row.Value) })
}
