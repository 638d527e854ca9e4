// Package trash frees large files gradually. Freeing blocks occupies a disk, above
// all with online discard: removing half a gigabyte at once delays every WAL sync
// for 100 ms or more. journal/45-background-work-and-the-tail.md has the figures.
//
// Invariants:
//  1. A removed name is gone when Remove returns, as with the wrapped file system.
//  2. A file that has another link, or is open in any process, is never truncated or reused.
//  3. Nothing reads the trash directory's files, so any of them may be deleted at any time.
package trash

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/timing"
)

// DirectoryName is the name of the trash directory in the data directory.
const DirectoryName = "trash"

const (
	// fileSuffix marks this package's files, since an operator's directory may have the same name.
	fileSuffix = ".ledgerkv-removed"
	// stepBytes is the most that one truncation frees.
	stepBytes = 1 << 20
	// maxStepInterval sets the lowest rate of truncation.
	maxStepInterval = 20 * time.Millisecond
	// drainDuration raises the rate for a large batch, which bounds the backlog.
	drainDuration = 10 * time.Second
	// closeDelay lets readers close a removed file, and calls that resolved its former name finish.
	closeDelay = time.Second
	// startDelay lets a restarted node show which files it can reuse.
	startDelay = 3 * time.Second
	// Below minFreeBytes, space matters more than latency, and files are freed at once.
	minFreeBytes = 4 << 30
)

// FileSystem is an operating system's file system whose Remove and RemoveAll move
// large files to the trash directory, where a goroutine frees them.
type FileSystem struct {
	vfs.FS
	directory string
	// hasNewFiles has a capacity of 1.
	hasNewFiles chan struct{}
	cancel      context.CancelFunc
	worker      sync.WaitGroup
	reusable    reusePool
}

// Start wraps base, and starts to free what an earlier process left in the trash.
func Start(base vfs.FS, dataDirectory string) *FileSystem {
	f := newFileSystem(base, dataDirectory)
	var ctx context.Context
	ctx, f.cancel = context.WithCancel(context.Background())
	f.worker.Go(func() {
		for delay := startDelay; ; delay = closeDelay {
			if f.isDiskLow() {
				delay = closeDelay
			}
			if hasReusableFiles := f.freeBatch(ctx, delay); hasReusableFiles {
				continue
			}
			select {
			case <-f.hasNewFiles:
			case <-ctx.Done():
				return
			}
		}
	})
	return f
}

func newFileSystem(base vfs.FS, dataDirectory string) *FileSystem {
	return &FileSystem{
		FS: base, directory: filepath.Join(dataDirectory, DirectoryName), hasNewFiles: make(chan struct{}, 1),
		reusable: reusePool{paths: map[fileKind][]string{}, requestedAt: map[fileKind]time.Time{}},
	}
}

// Stop ends the goroutine. The remaining files wait for the next Start.
func (f *FileSystem) Stop() {
	f.cancel()
	f.worker.Wait()
}

// Remove implements vfs.FS.
func (f *FileSystem) Remove(path string) error {
	if f.moveToTrash(path) {
		return nil
	}
	return f.FS.Remove(path)
}

// RemoveAll implements vfs.FS.
func (f *FileSystem) RemoveAll(path string) error {
	_ = filepath.WalkDir(path, func(path string, _ fs.DirEntry, _ error) error {
		f.moveToTrash(path)
		return nil // RemoveAll reports what cannot be removed.
	})
	return f.FS.RemoveAll(path)
}

// moveToTrash reports false if the caller has to remove path itself.
func (f *FileSystem) moveToTrash(path string) bool {
	info, err := os.Lstat(path)
	if err != nil || !isLastLinkOfLargeFile(info) || f.isDiskLow() {
		return false
	}
	_ = os.Mkdir(f.directory, 0o700) // If it is missing, Rename fails.
	// No other file in the trash has this inode number.
	if os.Rename(path, filepath.Join(f.directory, fmt.Sprintf("%d.%s%s", info.Sys().(*syscall.Stat_t).Ino, getFileKind(path), fileSuffix))) != nil {
		return false
	}
	select {
	case f.hasNewFiles <- struct{}{}:
	default:
	}
	return true
}

func isLastLinkOfLargeFile(info fs.FileInfo) bool {
	return info.Mode().IsRegular() && info.Size() > stepBytes && info.Sys().(*syscall.Stat_t).Nlink == 1
}

func (f *FileSystem) isDiskLow() bool {
	usage, err := f.GetDiskUsage(filepath.Dir(f.directory))
	return err != nil || usage.AvailBytes < minFreeBytes
}

// freeBatch frees the files that are in the trash now, starting after delay, apart from those
// that wait for reuse. The next batch retries a file that cannot be removed.
func (f *FileSystem) freeBatch(ctx context.Context, delay time.Duration) (hasReusableFiles bool) {
	files := f.listFiles()
	if len(files) == 0 || !timing.SleepContext(ctx, delay) {
		return false
	}
	reusableBytes := int64(maxReusableBytes)
	if f.isDiskLow() {
		reusableBytes = 0
	}
	unused := f.reusable.replaceFiles(files, reusableBytes)
	if len(unused) > 0 {
		f.freeFiles(ctx, unused)
	}
	return len(unused) < len(files)
}

func (f *FileSystem) listFiles() (files []removedFile) {
	entries, _ := os.ReadDir(f.directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && strings.HasSuffix(entry.Name(), fileSuffix) {
			files = append(files, removedFile{filepath.Join(f.directory, entry.Name()), info.Size()})
		}
	}
	return files
}

func (f *FileSystem) freeFiles(ctx context.Context, files []removedFile) {
	// A power loss must not keep a truncation and undo the rename before it.
	isDurable := durable.SyncDirectory(f.FS, f.directory) == nil
	stepCount := int64(1)
	for _, file := range files {
		stepCount += file.sizeBytes / stepBytes
	}
	stepInterval, stepTime := min(maxStepInterval, drainDuration/time.Duration(stepCount)), time.Now()
	for _, file := range files {
		// Where truncation is too slow for the schedule, the backlog would grow without bound.
		if isDurable && time.Since(stepTime) < drainDuration && !f.isDiskLow() {
			truncateInSteps(file.path, func() bool {
				stepTime = stepTime.Add(stepInterval)
				return timing.SleepContext(ctx, time.Until(stepTime))
			})
		}
		if ctx.Err() != nil {
			return
		}
		_ = os.Remove(file.path)
	}
}

// openUnreferencedFile opens a large file for writing. It returns nil if anything else refers to the file.
func openUnreferencedFile(path string) (_ *os.File, sizeBytes int64) {
	info, err := os.Lstat(path)
	if err != nil || !isLastLinkOfLargeFile(info) {
		return nil, 0
	}
	file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return nil, 0
	}
	if !isOnlyOpenHandle(file) {
		_ = file.Close() // It was not written.
		return nil, 0
	}
	return file, info.Size()
}

// truncateInSteps empties the file at path, if nothing else refers to it, and
// until waitForStep reports false. A failure costs latency only.
func truncateInSteps(path string, waitForStep func() bool) {
	file, sizeBytes := openUnreferencedFile(path)
	if file == nil {
		return
	}
	defer func() { _ = file.Close() }()
	for stepIndex, err := (sizeBytes-1)/stepBytes, error(nil); stepIndex >= 0 && err == nil && waitForStep(); stepIndex-- {
		err = file.Truncate(stepIndex * stepBytes)
	}
}
