package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"hubbard.example/ledgerkv/internal/base/timing"
)

const (
	// filePageBytes is the size of a node's pages. Another size costs only time.
	filePageBytes = 1 << 20
	// MaxPageAttempts requests for one page pass the nodes behind a load balancer that cannot relay it.
	MaxPageAttempts = 16
	// serialPageCount pages are requested one at a time after a failure.
	serialPageCount = 256
)

// FileDownloader reads the files of one lease. It is safe for concurrent use.
//
// A node that is cut off from the lease's holder relays no page. Through a load balancer, only serial
// requests are sure to reach that holder in turn, and to keep its connection.
type FileDownloader struct {
	source *Cluster
	// A serial request holds all requestSlots.
	requestSlots         *semaphore.Weighted
	remainingSerialPages atomic.Int64
}

// NewFileDownloader returns a downloader that stays on the node that source has in use.
func NewFileDownloader(source *Cluster) *FileDownloader {
	return &FileDownloader{source: source, requestSlots: semaphore.NewWeighted(int64(source.Concurrency))}
}

// DownloadFile writes the unverified file id of a backup plan to filePath.
func (d *FileDownloader) DownloadFile(ctx context.Context, id string, sizeBytes int64, filePath string) error {
	file, err := os.Create(filePath)
	if err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(d.source.Concurrency)
	for start := int64(0); start < sizeBytes && groupContext.Err() == nil; start += filePageBytes {
		group.Go(func() error {
			for offset, end := start, min(start+filePageBytes, sizeBytes); offset < end; {
				page, err := d.readPage(groupContext, fmt.Sprintf("/v1/backup/files/%s?offset=%d", url.PathEscape(id), offset))
				if err != nil {
					return err
				}
				pageEnd := offset + int64(len(page))
				if len(page) == 0 || pageEnd > sizeBytes {
					return fmt.Errorf("received %d bytes at offset %d, expected a file of %d bytes", len(page), offset, sizeBytes)
				}
				if _, err := file.WriteAt(page[:min(pageEnd, end)-offset], offset); err != nil {
					return err
				}
				offset = pageEnd
			}
			return nil
		})
	}
	return errors.Join(cmp.Or(group.Wait(), ctx.Err()), file.Close())
}

func (d *FileDownloader) readPage(ctx context.Context, target string) ([]byte, error) {
	if d.remainingSerialPages.Add(-1) < 0 {
		if err := d.requestSlots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		page, err := d.source.ReadPage(ctx, target)
		if d.requestSlots.Release(1); err == nil {
			return page, nil
		}
		d.remainingSerialPages.Store(serialPageCount)
	}
	if err := d.requestSlots.Acquire(ctx, int64(d.source.Concurrency)); err != nil {
		return nil, err
	}
	defer d.requestSlots.Release(int64(d.source.Concurrency))
	for attempt := 1; ; attempt++ {
		page, err := d.source.ReadPage(ctx, target)
		if err == nil {
			return page, nil
		}
		d.source.HTTPClient.CloseIdleConnections()
		if attempt == MaxPageAttempts || !timing.SleepContext(ctx, RetryDelay) {
			return nil, err
		}
	}
}
