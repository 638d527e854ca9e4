package backup

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/timing"
)

const (
	// maxSnapshotAttempts bounds how often a snapshot starts again, on the next node.
	maxSnapshotAttempts = 10
	// maxFileAttempts requests for one page pass the nodes behind a load balancer that cannot relay it.
	maxFileAttempts = 16
)

// copySnapshotFromAnyNode starts again after a failure, because replicas' tables differ.
func (c *copier) copySnapshotFromAnyNode(ctx context.Context) error {
	for attempt := 1; ; attempt++ {
		isStored, err := c.isSnapshotStored(ctx)
		if c.isSnapshotNew = !isStored; isStored || err != nil {
			return err
		}
		if err = c.copySignedSnapshot(ctx); err == nil {
			if err = c.checkSnapshotState(ctx, c.plan.Snapshot); !isDamage(err) {
				return err
			}
			// The previous description may have named other files than the node's.
			c.previous.Files = nil
		}
		err = fmt.Errorf("copy the snapshot of version %d from node %d: %w", c.plan.Snapshot.GetVersion(), c.plan.Snapshot.NodeID, err)
		if attempt == maxSnapshotAttempts || errors.Is(err, errRefused) || ctx.Err() != nil {
			return err
		}
		c.options.Report(fmt.Sprintf("continuing on another node: %v", err))
		c.source.selectNextNode()
		if err := c.requestPlan(ctx); err != nil {
			return err
		}
	}
}

// copySnapshot holds one file at a time in a temporary directory.
func (c *copier) copySnapshot(ctx context.Context) (err error) {
	directory, err := os.MkdirTemp("", "ledgerkv-backup-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	upload := c.destination.NewSnapshotUpload(c.previous, c.plan.Snapshot.NodeID)
	c.result.ReusedFileCount = 0
	for index := range c.plan.Snapshot.Files {
		file := &c.plan.Snapshot.Files[index]
		if previous, isKnown := upload.FindReusableFile(*file); isKnown {
			if err := c.checkSnapshotFile(ctx, previous); err == nil {
				file.SHA256, file.Generation = previous.SHA256, previous.Generation
				c.result.ReusedFileCount++
				continue
			} else if !isDamage(err) {
				return err
			}
		}
		filePath := filepath.Join(directory, path.Base(file.Name))
		err := c.downloadFile(ctx, c.plan.GetFileID(index), file.SizeBytes, filePath)
		if err == nil {
			err = errors.Join(upload.UploadFile(ctx, file, vfs.Default, filePath, nil), os.Remove(filePath))
		}
		if err != nil {
			return fmt.Errorf("file %.128q: %w", file.Name, err)
		}
	}
	return nil
}

func (c *copier) downloadFile(ctx context.Context, id string, sizeBytes int64, filePath string) (err error) {
	file, err := os.Create(filePath)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for offset, failureCount := int64(0), 0; offset < sizeBytes; {
		page, err := c.source.readPage(ctx, fmt.Sprintf("/v1/backup/files/%s?offset=%d", url.PathEscape(id), offset))
		if err != nil {
			c.source.httpClient.CloseIdleConnections()
			if failureCount++; failureCount == maxFileAttempts || !timing.SleepContext(ctx, retryDelay) {
				return err
			}
			continue
		}
		if offset, failureCount = offset+int64(len(page)), 0; len(page) == 0 || offset > sizeBytes {
			return fmt.Errorf("received %d bytes, expected %d", offset, sizeBytes)
		}
		if _, err := file.Write(page); err != nil {
			return err
		}
	}
	return nil
}
