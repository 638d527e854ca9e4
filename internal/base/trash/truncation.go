package trash

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/timing"
)

const (
	// stepBytes is the most that one truncation frees. Smaller steps cost the disk more in all.
	stepBytes = 1 << 20
	// maxStepInterval sets the lowest rate of truncation, which is about that of a busy ledger's growth.
	maxStepInterval = 50 * time.Millisecond
	// maxUnlinkedFileCount bounds the descriptors of RemoveGradually, and unlinkedFileDuration their lifetime.
	maxUnlinkedFileCount = 8
	unlinkedFileDuration = 2 * time.Second
)

// errOpenElsewhere means that a file has another descriptor or a mapping, in any process.
var errOpenElsewhere = errors.New("file is open elsewhere")

var unlinkedFileSlots = make(chan struct{}, maxUnlinkedFileCount)

// truncationSchedule spaces the steps that free some bytes.
type truncationSchedule struct {
	stepInterval time.Duration
	stepTime     time.Time
}

func newTruncationSchedule(totalBytes int64, maxDuration time.Duration) *truncationSchedule {
	return &truncationSchedule{min(maxStepInterval, maxDuration/time.Duration(1+max(totalBytes, 0)/stepBytes)), time.Now()}
}

// truncateFile shortens file from sizeBytes to endOffset, unless ctx ends.
func (s *truncationSchedule) truncateFile(ctx context.Context, file *os.File, sizeBytes, endOffset int64) (err error) {
	for err == nil && sizeBytes > endOffset {
		if s.stepTime = s.stepTime.Add(s.stepInterval); !timing.SleepContext(ctx, time.Until(s.stepTime)) {
			return ctx.Err()
		}
		sizeBytes = max((sizeBytes-1)/stepBytes*stepBytes, endOffset)
		err = file.Truncate(sizeBytes)
	}
	return err
}

func countLinks(info fs.FileInfo) int {
	_, linkCount := host.GetInode(info)
	return linkCount
}

func isLastLinkOfLargeFile(info fs.FileInfo) bool {
	return info.Mode().IsRegular() && info.Size() > stepBytes && countLinks(info) == 1
}

// openUnreferencedFile opens a large file for writing. It fails if anything else refers to the file.
func openUnreferencedFile(path string) (_ *os.File, sizeBytes int64, err error) {
	info, err := os.Lstat(path)
	if err != nil || !isLastLinkOfLargeFile(info) {
		return nil, 0, errors.Join(err, fs.ErrInvalid)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|host.NoFollowFlag, 0)
	if err != nil {
		return nil, 0, err
	}
	if err := checkOnlyOpenHandle(file); err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	// Another goroutine may have reused the file since it was opened.
	if current, err := os.Lstat(path); err != nil || !os.SameFile(info, current) {
		return nil, 0, errors.Join(fs.ErrNotExist, file.Close())
	}
	return file, info.Size(), nil
}

// RemoveGradually is for a directory without a trash. It calls remove, which unlinks path. If that was
// the last reference to a large file, it frees the blocks in the background, once syncDirectory has succeeded.
func RemoveGradually(path string, remove, syncDirectory func() error) error {
	file, sizeBytes, err := openUnreferencedFile(path)
	if err != nil {
		return remove()
	}
	err = remove()
	if info, statErr := file.Stat(); statErr == nil && countLinks(info) == 0 && syncDirectory() == nil {
		select {
		case unlinkedFileSlots <- struct{}{}:
			go func() {
				if time.Sleep(closeDelay); checkOnlyOpenHandle(file) == nil {
					_ = newTruncationSchedule(sizeBytes, unlinkedFileDuration).truncateFile(context.Background(), file, sizeBytes, 0)
				}
				_ = file.Close() // It frees whatever remains.
				<-unlinkedFileSlots
			}()
			return err
		default:
		}
	}
	_ = file.Close() // It was not written.
	return err
}
