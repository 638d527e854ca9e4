package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/transfer"
)

const (
	// maxSnapshotAttempts bounds how often a snapshot starts again, on the next node.
	maxSnapshotAttempts = 10
	// maxTemporaryFileCount files are downloaded, verified or stored at a time.
	maxTemporaryFileCount = 4
)

// copySnapshotFromAnyNode starts again after a failure, because replicas' tables differ.
func (c *copier) copySnapshotFromAnyNode(ctx context.Context) error {
	for attempt := 1; ; attempt++ {
		if err := c.upgradeDestination(ctx); err != nil {
			return err
		}
		isStored, err := c.isSnapshotStored(ctx)
		if c.isSnapshotNew = !isStored; isStored || err != nil {
			return err
		}
		if err = c.copySignedSnapshot(ctx); err == nil {
			if err = c.checkSnapshotState(ctx, c.plan.Snapshot); !ledgercopy.IsDamage(err) {
				return err
			}
			// The previous description may have named other files than the node's.
			c.previous.Files = nil
		}
		err = fmt.Errorf("copy the snapshot of version %d from node %d: %w", c.plan.Snapshot.GetVersion(), c.plan.Snapshot.NodeID, err)
		if attempt == maxSnapshotAttempts || errors.Is(err, transfer.ErrRefused) || ctx.Err() != nil {
			return err
		}
		c.options.Report(fmt.Sprintf("continuing on another node: %v", err))
		c.source.SelectNextNode()
		// Under load, the voters may drop the oldest snapshot before they are asked for it.
		if c.source.Header.Get(headerSnapshot) == string(archive.SelectOldest) && attempt == maxSnapshotAttempts/2 {
			selectSnapshot(c.source, archive.SelectNewest)
		}
		if err := c.requestPlan(ctx); err != nil {
			return err
		}
	}
}

// copySnapshot passes each file that the destination lacks through a temporary directory.
func (c *copier) copySnapshot(ctx context.Context) (err error) {
	directory, err := os.MkdirTemp("", "ledgerkv-backup-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	upload, downloader := c.destination.NewSnapshotUpload(c.previous, c.plan.Snapshot.NodeID), transfer.NewFileDownloader(c.source)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var copies errgroup.Group
	copies.SetLimit(min(c.source.Concurrency+1, maxTemporaryFileCount))
	c.result.ReusedFileCount = 0
	for index := 0; index < len(c.plan.Snapshot.Files) && ctx.Err() == nil; index++ {
		file, id := &c.plan.Snapshot.Files[index], c.plan.GetFileID(index)
		// Files of different directories may have one base name.
		filePath := filepath.Join(directory, fmt.Sprintf("%d-%s", index, path.Base(file.Name)))
		if isReused, err := c.reuseFile(ctx, upload, file); err != nil {
			cancel(err)
		} else if !isReused {
			copies.Go(func() error {
				err := downloader.DownloadFile(ctx, id, file.SizeBytes, filePath)
				if err == nil {
					err = errors.Join(upload.UploadFile(ctx, file, vfs.Default, filePath, nil), os.Remove(filePath))
				}
				if err != nil {
					cancel(fmt.Errorf("file %.128q: %w", file.Name, err))
				}
				return nil
			})
		}
	}
	return cmp.Or(copies.Wait(), context.Cause(ctx))
}

// reuseFile completes file and reports true if the previous snapshot has its content intact.
func (c *copier) reuseFile(ctx context.Context, upload *archive.SnapshotUpload, file *archive.SnapshotFile) (bool, error) {
	previous, isKnown := upload.FindReusableFile(*file)
	if !isKnown {
		return false, nil
	}
	if err := c.checkSnapshotFile(ctx, previous); ledgercopy.IsDamage(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	file.SHA256, file.Generation = previous.SHA256, previous.Generation
	c.result.ReusedFileCount++
	return true, nil
}
