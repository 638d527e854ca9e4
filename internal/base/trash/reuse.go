package trash

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/host"
)

const (
	// Removed files wait for reuse until no file of their kind has been created for reuseTimeout.
	reuseTimeout = 5 * time.Second
	// maxReuseDelay covers the time between two bases of a busy store. More files of a kind may be
	// removed than created, as when a delta outlasts its name as a table, and the excess must not accumulate.
	maxReuseDelay = time.Minute
	// maxReusableBytes holds the files of a busy store's snapshot, which are removed together.
	maxReusableBytes = 3 << 30
	// The pool shrinks with the free space, so that little remains to be freed at once when the disk is low.
	spareShareDivisor = 8
	// maxSyncDelay bounds the time in which a reused file frees its excess.
	maxSyncDelay = 150 * time.Millisecond
)

// fileKind is the first extension of a name. Files of one kind have similar sizes.
type fileKind string

func getFileKind(path string) fileKind {
	_, extensions, _ := strings.Cut(filepath.Base(path), ".")
	first, _, _ := strings.Cut(extensions, ".")
	return fileKind(first)
}

type removedFile struct {
	path      string
	sizeBytes int64
	removedAt time.Time
}

// reusePool holds the files in the trash that Create may take, and that no batch frees.
type reusePool struct {
	mutex       sync.Mutex
	paths       map[fileKind][]string
	requestedAt map[fileKind]time.Time
}

// replaceFiles keeps those of files that are in demand, up to maxBytes, and returns the others.
// The newest are reused first, so that the excess reaches maxReuseDelay.
func (p *reusePool) replaceFiles(files []removedFile, maxBytes int64) (unused []removedFile) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	clear(p.paths)
	slices.SortStableFunc(files, func(a, b removedFile) int { return b.removedAt.Compare(a.removedAt) })
	for _, file := range files {
		kind := getFileKind(file.path)
		if time.Since(p.requestedAt[kind]) < reuseTimeout && time.Since(file.removedAt).Abs() < maxReuseDelay && file.sizeBytes <= maxBytes {
			p.paths[kind], maxBytes = append(p.paths[kind], file.path), maxBytes-file.sizeBytes
		} else {
			unused = append(unused, file)
		}
	}
	return unused
}

func (p *reusePool) takeFile(kind fileKind) (path string, found bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.requestedAt[kind] = time.Now(); len(p.paths[kind]) == 0 {
		return "", false
	}
	path, p.paths[kind] = p.paths[kind][0], p.paths[kind][1:]
	return path, true
}

// Create implements vfs.FS. A file of host.TableCategory overwrites a removed one
// where possible, which saves freeing those blocks and allocating others.
func (f *FileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != host.TableCategory {
		return f.FS.Create(path, category)
	}
	removedPath, found := f.reusable.takeFile(getFileKind(path))
	if !found {
		return f.FS.Create(path, category)
	}
	removed, sizeBytes, err := openUnreferencedFile(removedPath)
	if err != nil {
		return f.FS.Create(path, category)
	}
	if os.Rename(removedPath, path) != nil {
		_ = removed.Close() // It was not written.
		return f.FS.Create(path, category)
	}
	// A power loss must not keep the new content under the name in the trash.
	err = durable.SyncDirectory(f.FS, f.directory)
	var file vfs.File
	if err == nil {
		file, err = f.OpenReadWrite(path, category)
	}
	if err != nil {
		return nil, errors.Join(err, removed.Close())
	}
	return &reusedFile{File: file, resizable: removed, staleEnd: sizeBytes}, nil
}

// reusedFile holds its former content from writtenBytes to staleEnd.
type reusedFile struct {
	vfs.File
	resizable              *os.File
	writtenBytes, staleEnd int64
}

func (f *reusedFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.writtenBytes += int64(count)
	return count, err
}

func (f *reusedFile) Sync() error {
	if err := newTruncationSchedule(f.staleEnd-f.writtenBytes, maxSyncDelay).truncateFile(context.Background(), f.resizable, f.staleEnd, f.writtenBytes); err != nil {
		return err
	}
	f.staleEnd = 0
	return f.File.Sync()
}

func (f *reusedFile) Close() error {
	return errors.Join(f.File.Close(), f.resizable.Close())
}
