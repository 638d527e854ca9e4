// Package trash frees large files gradually. Freeing blocks occupies a disk, above
// all with online discard: removing half a gigabyte at once delays every WAL sync
// for 100 ms or more. journal/decisions/45-background-work-and-the-tail.md has the figures.
//
// Invariants:
//  1. A removed name is gone when Remove returns, as with the wrapped file system.
//  2. A file that has another link, or is open in any process, is never truncated or reused. Nor is
//     one to which a power loss could bring back a link.
//  3. Nothing reads the trash directory's files, so any of them may be deleted at any time.
package trash

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/timing"
)

// DirectoryName is the name of the trash directory in the data directory.
const DirectoryName = "trash"

const (
	// fileSuffix marks this package's files, since an operator's directory may have the same name.
	fileSuffix = ".ledgerkv-removed"
	// drainDuration raises the rate for a large batch, which bounds the backlog.
	drainDuration = 30 * time.Second
	// A batch ends with the first file after maxBatchDuration, so that newly removed files can be reused.
	maxBatchDuration = 5 * time.Second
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
	// directorySyncs is owned by the goroutine.
	directorySyncs map[string]directorySync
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
			if hasKeptFiles := f.freeBatch(ctx, delay); hasKeptFiles {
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
		reusable: reusePool{demands: map[fileKind]fileDemand{}},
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
	inode, _ := host.GetInode(info)
	name := fmt.Sprintf("%d-%d.%s%s", inode, time.Now().Unix(), getFileKind(path), fileSuffix)
	if os.Rename(path, filepath.Join(f.directory, name)) != nil {
		return false
	}
	select {
	case f.hasNewFiles <- struct{}{}:
	default:
	}
	return true
}

// getSpareBytes returns the free space above minFreeBytes. It is negative if that is unknown.
func (f *FileSystem) getSpareBytes() int64 {
	usage, _ := f.GetDiskUsage(filepath.Dir(f.directory))
	return int64(usage.AvailBytes) - minFreeBytes
}

func (f *FileSystem) isDiskLow() bool {
	return f.getSpareBytes() < 0
}

// freeBatch frees the files that are in the trash now, starting after delay, apart from those
// that are open or wait for reuse. The next batch retries a file that cannot be removed.
func (f *FileSystem) freeBatch(ctx context.Context, delay time.Duration) (hasKeptFiles bool) {
	files := f.listFiles()
	if len(files) == 0 || !timing.SleepContext(ctx, delay) {
		return false
	}
	// A power loss must not keep a truncation or new content, and undo a removal before it.
	isDurable, reusableBytes := f.syncChangedDirectories() == nil, int64(-1)
	if isDurable {
		reusableBytes = min(maxReusableBytes, f.getSpareBytes()/spareShareDivisor)
	}
	unused := f.reusable.replaceFiles(files, reusableBytes)
	return len(unused) > 0 && f.freeFiles(ctx, unused, isDurable) || len(unused) < len(files)
}

func (f *FileSystem) listFiles() (files []removedFile) {
	entries, _ := os.ReadDir(f.directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && strings.HasSuffix(entry.Name(), fileSuffix) {
			var inode, removedSeconds uint64
			_, _ = fmt.Sscanf(entry.Name(), "%d-%d.", &inode, &removedSeconds) // A file of an earlier release counts as old.
			files = append(files, removedFile{filepath.Join(f.directory, entry.Name()), info.Size(), time.Unix(int64(removedSeconds), 0)})
		}
	}
	return files
}

// freeFiles keeps a file that is open, whose last close would free it at once.
func (f *FileSystem) freeFiles(ctx context.Context, files []removedFile, isDurable bool) (hasKeptFiles bool) {
	var totalBytes int64
	files = slices.DeleteFunc(files, func(removed removedFile) bool {
		file, _, err := openUnreferencedFile(removed.path)
		if err == nil {
			totalBytes, _ = totalBytes+removed.sizeBytes, file.Close()
		}
		isKept := errors.Is(err, errOpenElsewhere) && !f.isDiskLow()
		hasKeptFiles = hasKeptFiles || isKept
		return isKept
	})
	schedule := newTruncationSchedule(totalBytes, drainDuration)
	deadline := schedule.stepTime.Add(maxBatchDuration)
	for _, removed := range files {
		if schedule.stepTime.After(deadline) && !f.isDiskLow() {
			return true
		}
		// Where truncation is too slow for the schedule, the backlog would grow without bound.
		if isDurable && time.Since(schedule.stepTime) < drainDuration && !f.isDiskLow() {
			if file, sizeBytes, err := openUnreferencedFile(removed.path); err == nil {
				_, _ = schedule.truncateFile(ctx, file, sizeBytes, 0), file.Close() // A failure costs latency only.
			}
		}
		if ctx.Err() != nil {
			break
		}
		_ = os.Remove(removed.path)
	}
	return hasKeptFiles
}
