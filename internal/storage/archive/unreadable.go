package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"sync"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

// maxRetriedBlockCount unreadable blocks of one object get retries, each of which takes seconds.
const maxRetriedBlockCount = 4

// confirmingBucket repeats a read that fails with objectstore.ErrUnreadable, and adds ErrDamaged if every attempt fails.
type confirmingBucket struct {
	objectstore.Bucket
	// probeDirectory, unless empty, makes each verdict wait for probeReads there.
	probeDirectory string
	mutex          sync.Mutex
	// unreadableBlocks holds, by object name, the indexes of the blocks at which every attempt failed.
	unreadableBlocks map[string][]int64
}

// ConfirmUnreadable returns a view of bucket in which a block that stays unreadable is ErrDamaged, like one with other bytes.
func ConfirmUnreadable(bucket objectstore.Bucket) objectstore.Bucket {
	return &confirmingBucket{Bucket: bucket, unreadableBlocks: map[string][]int64{}}
}

// NewProbingBucket is ConfirmUnreadable for a node, which acts on a verdict at once, and so must rule out an outage.
func NewProbingBucket(bucket objectstore.Bucket, ledgerID string) objectstore.Bucket {
	return &confirmingBucket{Bucket: bucket, probeDirectory: ledgerID, unreadableBlocks: map[string][]int64{}}
}

// probeReads writes, reads and deletes a new object in directory. It fails in an outage, in which every read does.
func probeReads(ctx context.Context, bucket objectstore.Bucket, directory string) error {
	name := path.Join(directory, "read-probe-"+rand.Text())
	if err := objectstore.CreateSmallObject(ctx, bucket, name, []byte(name)); err != nil {
		return err
	}
	return errors.Join(bucket.ReadObject(ctx, name, 0, objectstore.ToEnd, io.Discard), bucket.DeleteObject(ctx, name))
}

// isConfirmedUnreadable reports whether err is the verdict of a confirmingBucket.
func isConfirmedUnreadable(err error) bool {
	return errors.Is(err, ErrDamaged) && errors.Is(err, objectstore.ErrUnreadable)
}

// ReadObject implements objectstore.Bucket. With an error, output has received the bytes before the unreadable block.
func (b *confirmingBucket) ReadObject(ctx context.Context, name string, offset, lengthBytes int64, output io.Writer) error {
	output = io.MultiWriter(output, pacing.Throttle(func(copiedBytes int) error {
		if offset += int64(copiedBytes); lengthBytes != objectstore.ToEnd {
			lengthBytes -= int64(copiedBytes)
		}
		return nil
	}))
	return b.confirmFailure(ctx, name, &offset, func() error { return b.Bucket.ReadObject(ctx, name, offset, lengthBytes, output) })
}

// GetObjectSize implements objectstore.Bucket.
func (b *confirmingBucket) GetObjectSize(ctx context.Context, name string) (sizeBytes int64, err error) {
	err = b.confirmFailure(ctx, name, new(int64), func() (err error) {
		sizeBytes, err = b.Bucket.GetObjectSize(ctx, name)
		return err
	})
	return sizeBytes, err
}

// MoveObject implements objectstore.Bucket.
func (b *confirmingBucket) MoveObject(ctx context.Context, name, newName string) error {
	b.mutex.Lock()
	delete(b.unreadableBlocks, name)
	b.mutex.Unlock()
	return b.Bucket.MoveObject(ctx, name, newName)
}

// confirmFailure runs request, which advances offset. The attempts are counted for each block.
func (b *confirmingBucket) confirmFailure(ctx context.Context, name string, offset *int64, request func() error) error {
	for attempt, previousBlockIndex := 1, int64(-1); ; attempt++ {
		err := request()
		if !errors.Is(err, objectstore.ErrUnreadable) {
			return err
		}
		blockIndex := *offset / iofault.BlockBytes
		if blockIndex != previousBlockIndex {
			attempt, previousBlockIndex = 1, blockIndex
		}
		if !b.recordFailure(name, blockIndex, attempt) {
			if !waitForRetry(ctx, attempt) {
				return ctx.Err()
			}
			continue
		}
		if b.probeDirectory != "" {
			if probeErr := probeReads(ctx, b.Bucket, b.probeDirectory); probeErr != nil {
				return fmt.Errorf("%w; a new object failed too: %s", err, probeErr.Error())
			}
			if err = request(); !errors.Is(err, objectstore.ErrUnreadable) {
				return err
			}
		}
		return fmt.Errorf("%w: offset %d: %w", ErrDamaged, *offset, err)
	}
}

// recordFailure reports whether the block needs no further attempt.
func (b *confirmingBucket) recordFailure(name string, blockIndex int64, attempt int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	blockIndexes := b.unreadableBlocks[name]
	if len(blockIndexes) == maxRetriedBlockCount || slices.Contains(blockIndexes, blockIndex) {
		return true
	}
	if attempt == maxAttemptCount {
		b.unreadableBlocks[name] = append(blockIndexes, blockIndex)
	}
	return attempt == maxAttemptCount
}
