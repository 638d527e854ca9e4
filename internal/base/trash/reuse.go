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

// fileDemand describes the latest files of one kind.
type fileDemand struct {
	requestedAt time.Time
	// sizeBytes is that of the last one that was closed, or 0.
	sizeBytes int64
}

func (d fileDemand) getSizeError(file removedFile) int64 {
	return max(file.sizeBytes-d.sizeBytes, d.sizeBytes-file.sizeBytes)
}

// acceptsFile allows a file of another kind if its size is similar: a delta is often removed last under its name as a table.
func (d fileDemand) acceptsFile(kind fileKind, file removedFile) bool {
	const toleranceDivisor = 4
	return time.Since(d.requestedAt) < reuseTimeout && (getFileKind(file.path) == kind || d.getSizeError(file) <= d.sizeBytes/toleranceDivisor)
}

// reusePool holds the files in the trash that Create may take, and that no batch frees.
type reusePool struct {
	mutex sync.Mutex
	// files is newest first.
	files   []removedFile
	demands map[fileKind]fileDemand
}

// replaceFiles keeps those of files that are in demand, up to maxBytes, and returns the others.
func (p *reusePool) replaceFiles(files []removedFile, maxBytes int64) (unused []removedFile) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.files = nil
	slices.SortStableFunc(files, func(a, b removedFile) int { return b.removedAt.Compare(a.removedAt) })
	for _, file := range files {
		if p.isInDemandLocked(file) && time.Since(file.removedAt).Abs() < maxReuseDelay && file.sizeBytes <= maxBytes {
			p.files, maxBytes = append(p.files, file), maxBytes-file.sizeBytes
		} else {
			unused = append(unused, file)
		}
	}
	return unused
}

func (p *reusePool) isInDemandLocked(file removedFile) bool {
	// A removed file of a kind that Create never makes, such as a chunk, is no table.
	if _, isTable := p.demands[getFileKind(file.path)]; !isTable {
		return false
	}
	for kind, demand := range p.demands {
		if demand.acceptsFile(kind, file) {
			return true
		}
	}
	return false
}

// takeFile returns the file whose size is nearest to that of the kind's last one, which leaves the fewest blocks to allocate or to free.
func (p *reusePool) takeFile(kind fileKind) (path string, found bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	demand, nearest := fileDemand{time.Now(), p.demands[kind].sizeBytes}, -1
	p.demands[kind] = demand
	for index, file := range p.files {
		if demand.acceptsFile(kind, file) && (nearest < 0 || demand.getSizeError(file) < demand.getSizeError(p.files[nearest])) {
			nearest = index
		}
	}
	if nearest < 0 {
		return "", false
	}
	path = p.files[nearest].path
	p.files = slices.Delete(p.files, nearest, nearest+1)
	return path, true
}

func (p *reusePool) recordSize(kind fileKind, sizeBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.demands[kind] = fileDemand{p.demands[kind].requestedAt, sizeBytes}
}

// Create implements vfs.FS. A file of host.TableCategory overwrites a removed one
// where possible, which saves freeing those blocks and allocating others.
func (f *FileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != host.TableCategory {
		return f.FS.Create(path, category)
	}
	file, err := f.createOrReuseFile(path, category)
	if err != nil {
		return nil, err
	}
	return &measuredFile{File: file, pool: &f.reusable, kind: getFileKind(path)}, nil
}

func (f *FileSystem) createOrReuseFile(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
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

// measuredFile reports its final size to the pool.
type measuredFile struct {
	vfs.File
	pool *reusePool
	kind fileKind
}

func (f *measuredFile) Close() error {
	if info, err := f.Stat(); err == nil {
		f.pool.recordSize(f.kind, info.Size())
	}
	return f.File.Close()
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
