package objectstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/base/trash"
)

const (
	// temporaryDirectory holds incomplete objects. Listings omit it.
	temporaryDirectory = ".incomplete"
	// temporaryFileLifetime without a write marks the file of a writer that crashed.
	temporaryFileLifetime = 24 * time.Hour
	directoryMode         = 0o750
	copyBufferBytes       = 128 << 10
	// Each upload waits for the disk after writebackBytes, in case it shares that with a WAL. At a latency of 5 ms, it still writes 50 MB/s.
	writebackBytes = 256 << 10
	// evictionBytes are transferred between two evictions. Smaller objects stay in the page cache.
	evictionBytes = 1 << 20
	// A range of minUncachedRangeBytes within an object bypasses the page cache. It is a segment of a chunk, which its reader caches itself.
	minUncachedRangeBytes = 32 << 10
)

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferBytes]byte) }}

// directoryBucket keeps each object in a file. Several machines may share it, so
// an object is published by a hard link, which unlike a rename never replaces.
type directoryBucket struct {
	path        string
	cleanupOnce sync.Once
	lister      directoryLister
}

func newDirectoryBucket(path string) *directoryBucket {
	return &directoryBucket{path: path, lister: directoryLister{windowNameCount: defaultWindowNameCount}}
}

// useRoot opens the directory for each call, so that a missing directory is
// neither created nor taken for a missing object.
func (b *directoryBucket) useRoot(use func(*os.Root) error) error {
	root, err := os.OpenRoot(b.path)
	if err != nil {
		return err
	}
	return errors.Join(use(root), root.Close())
}

// explainCorruption adds the remedy to the error of a change that corrupt metadata prevents. A name whose
// inode is corrupt fails at its lookup, so no system call can remove, rename or replace it.
func explainCorruption(err error) error {
	if !iofault.IsCorruptionError(err) {
		return err
	}
	return fmt.Errorf("%w; the file system has corrupt metadata, such as this file's inode: "+
		"unmount it and repair it with fsck or xfs_repair, or use a new location", err)
}

// modifyRoot is useRoot for a call that creates or removes a name.
func (b *directoryBucket) modifyRoot(modify func(*os.Root) error) error {
	return explainCorruption(b.useRoot(modify))
}

func translateFileError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return ErrNotFound
	} else if iofault.IsCorruptionError(err) {
		return MarkUnreadable(err)
	}
	return err
}

func (b *directoryBucket) CreateObject(_ context.Context, name string, content io.Reader, _ Digest) error {
	return b.modifyRoot(func(root *os.Root) error {
		if err := errors.Join(root.MkdirAll(temporaryDirectory, directoryMode), root.MkdirAll(path.Dir(name), directoryMode)); err != nil {
			return err
		}
		b.cleanupOnce.Do(func() { removeAbandonedFiles(root) })
		temporaryName := path.Join(temporaryDirectory, rand.Text())
		defer func() { _ = root.Remove(temporaryName) }() // A later process removes what remains.
		if err := b.writeFile(temporaryName, content); err != nil {
			return err
		}
		if err := root.Link(temporaryName, name); errors.Is(err, fs.ErrExist) {
			return cmp.Or(syncAncestors(root, name), ErrExists)
		} else if err != nil {
			return err
		}
		return syncAncestors(root, name)
	})
}

func (b *directoryBucket) writeFile(name string, content io.Reader) error {
	file, err := host.NewPacedFileSystem(writebackBytes).Create(filepath.Join(b.path, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = io.CopyBuffer(&evictingWriter{output: file, descriptor: file.Fd()}, content, make([]byte, copyBufferBytes)); err == nil {
		err = file.Sync()
	}
	host.EvictPages(file.Fd(), 0, 0)
	return errors.Join(err, file.Close())
}

// evictingWriter follows a sequential transfer to or from a file, and evicts the pages before
// its position. They would displace those of a node's store from the page cache.
type evictingWriter struct {
	output     io.Writer
	descriptor uintptr
	// cachedBytes before offset were transferred since the last eviction.
	offset, cachedBytes int64
}

func (w *evictingWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data)
	if w.offset, w.cachedBytes = w.offset+int64(count), w.cachedBytes+int64(count); w.cachedBytes >= evictionBytes {
		// The range starts at 0, because the kernel keeps a large folio that it covers in part.
		host.EvictPages(w.descriptor, 0, w.offset)
		w.cachedBytes = 0
	}
	return count, err
}

// uncachingReader reads around the page cache from directOffset on.
type uncachingReader struct {
	file         *os.File
	descriptor   uintptr
	directOffset int64
}

func (r *uncachingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset >= r.directOffset && host.ReadWithoutCaching(r.descriptor, buffer, offset) {
		return len(buffer), nil
	}
	return r.file.ReadAt(buffer, offset)
}

// findDirectOffset returns the directOffset of an uncachingReader. A lengthBytes beyond the end of file only limits the read of a whole object.
func findDirectOffset(file *os.File, offset, lengthBytes int64) int64 {
	if lengthBytes >= minUncachedRangeBytes {
		if info, err := file.Stat(); err == nil && lengthBytes <= info.Size()-offset {
			return offset
		}
	}
	return offset + evictionBytes
}

// syncAncestors syncs every level, because the writer that created one may have crashed before its sync.
func syncAncestors(root *os.Root, name string) error {
	for name != "." {
		name = path.Dir(name)
		directory, err := root.Open(name)
		if err != nil {
			return err
		}
		if err := errors.Join(directory.Sync(), directory.Close()); err != nil {
			return err
		}
	}
	return nil
}

// removeAbandonedFiles ignores failures, which cost only space.
func removeAbandonedFiles(root *os.Root) {
	entries, _ := fs.ReadDir(root.FS(), temporaryDirectory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > temporaryFileLifetime {
			_ = root.Remove(path.Join(temporaryDirectory, entry.Name()))
		}
	}
}

func (b *directoryBucket) ReadObject(ctx context.Context, name string, offset, lengthBytes int64, output io.Writer) error {
	return b.useRoot(func(root *os.Root) error {
		file, err := root.Open(name)
		if err != nil {
			return translateFileError(err)
		}
		host.DisableReadahead(file.Fd())
		buffer := copyBuffers.Get().(*[copyBufferBytes]byte)
		defer copyBuffers.Put(buffer)
		// A section of negative length extends to the end.
		input := io.NewSectionReader(&uncachingReader{file: file, descriptor: file.Fd(), directOffset: findDirectOffset(file, offset, lengthBytes)}, offset, lengthBytes)
		copiedBytes, err := io.CopyBuffer(&evictingWriter{output: output, descriptor: file.Fd(), offset: offset}, input, buffer[:])
		// A network file system that does not answer also gives EIO, but then fails to open the file.
		err = MarkUnreadable(err)
		if copiedBytes >= evictionBytes {
			host.EvictPages(file.Fd(), 0, offset+copiedBytes)
		}
		if err == nil && NeedsDurableRead(ctx) {
			// An operator's copy of the object may not be synced either.
			err = errors.Join(file.Sync(), syncAncestors(root, name))
		}
		return errors.Join(err, file.Close())
	})
}

func (b *directoryBucket) GetObjectSize(_ context.Context, name string) (sizeBytes int64, err error) {
	err = b.useRoot(func(root *os.Root) error {
		info, err := root.Stat(name)
		if err == nil {
			sizeBytes = info.Size()
		}
		return translateFileError(err)
	})
	return sizeBytes, err
}

// ListObjects reads only the directories that hold the result.
func (b *directoryBucket) ListObjects(ctx context.Context, directory, startAfter string, limit int) (objects []Object, err error) {
	var visitDirectory func(directory string) error
	visitDirectory = func(directory string) error {
		for name, err := range b.lister.iterateNames(b.path, directory, startAfter, RequiresCompleteListing(ctx)) {
			if err != nil {
				return b.confirmRemoval(directory, err)
			}
			recordListingProgress(ctx)
			var info fs.FileInfo
			if subdirectory, isDirectory := strings.CutSuffix(name, "/"); isDirectory {
				err = visitDirectory(subdirectory)
			} else if info, err = os.Stat(filepath.Join(b.path, name)); err == nil {
				objects = append(objects, Object{Name: name, SizeBytes: info.Size(), ModifiedAt: info.ModTime(), Revision: getFileRevision(info)})
			} else if iofault.IsCorruptionError(err) {
				// The object has no size, and each read of it fails.
				objects, err = append(objects, Object{Name: name}), nil
			} else if err = b.confirmRemoval(name, err); err == nil && RequiresCompleteListing(ctx) {
				objects = append(objects, Object{Name: name, IsDeleted: true})
			}
			if err != nil || len(objects) >= limit {
				return err
			}
		}
		return nil
	}
	err = visitDirectory(directory)
	return objects, err
}

// confirmRemoval returns cause, unless it only means that name does not exist in a reachable bucket.
func (b *directoryBucket) confirmRemoval(name string, cause error) error {
	return b.useRoot(func(root *os.Root) error {
		if _, err := root.Lstat(cmp.Or(name, ".")); errors.Is(err, fs.ErrNotExist) && hasReachableAncestor(filepath.Join(b.path, name)) {
			return nil
		}
		return cause
	})
}

func (b *directoryBucket) MoveObject(_ context.Context, name, newName string) error {
	return b.useRoot(func(root *os.Root) error {
		if err := root.MkdirAll(path.Dir(newName), directoryMode); err != nil {
			return err
		}
		if err := root.Rename(name, newName); err != nil {
			return translateFileError(explainCorruption(err))
		}
		return errors.Join(syncAncestors(root, newName), syncAncestors(root, name))
	})
}

func (b *directoryBucket) DeleteObject(_ context.Context, name string) error {
	return b.modifyRoot(func(root *os.Root) error {
		removeName, syncRemoval := func() error { return root.Remove(name) }, func() error { return syncAncestors(root, name) }
		if err := trash.RemoveGradually(filepath.Join(b.path, name), removeName, syncRemoval); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}
