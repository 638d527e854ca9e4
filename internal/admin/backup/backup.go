package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// maxSnapshotAttempts bounds how often a snapshot starts again, on the next node.
	maxSnapshotAttempts = 10
	// maxFileAttempts requests for one page go to the node that holds the snapshot.
	maxFileAttempts = 3
)

// Options configures Run.
type Options struct {
	// Client supplies Endpoints, LedgerID, Token and TLSConfig.
	Client client.Options
	Bucket objectstore.Bucket
	// Genesis is the expected trust.json. If nil, that of the node is taken.
	Genesis        *ledger.Genesis
	BytesPerSecond int64
	// OutageTimeout is how long no node may answer.
	OutageTimeout time.Duration
	// SkipHistory omits the chunks before the snapshot.
	SkipHistory bool
	// KeptSnapshotCount is 0 to keep all snapshots, or at least 2.
	KeptSnapshotCount int
	// ReportRetry receives each failure after which the snapshot starts again.
	ReportRetry func(error)
}

// Result describes a complete backup.
type Result struct {
	LedgerID string               `json:"ledger_id"`
	LastID   ledger.TransactionID `json:"last_transaction_id"`
	// SignedVersion covers every write that was acknowledged before the backup began.
	SignedVersion ledger.Version `json:"signed_version"`
	// SnapshotVersion is the newest snapshot in the destination, or 0.
	SnapshotVersion ledger.Version `json:"snapshot_version"`
	// FirstVersion is the first record that this run copied.
	FirstVersion    ledger.Version `json:"first_copied_version"`
	ReusedFileCount int            `json:"reused_file_count"`
	ReceivedBytes   int64          `json:"received_bytes"`
}

type copier struct {
	options     Options
	source      *clusterSource
	plan        *archive.BackupPlan
	destination *archive.Archive
	// previous is the newest snapshot of an earlier backup, or zero.
	previous archive.Snapshot
	result   Result
}

// Run copies a snapshot and the ledger to options.Bucket, except what that holds
// already. After an error the earlier backups there remain valid.
func Run(ctx context.Context, options Options) (*Result, error) {
	// The client also checks the endpoints, and that the token may be sent to them.
	connection, err := client.New(options.Client)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	c := &copier{options: options, source: newClusterSource(options)}
	defer c.source.httpClient.CloseIdleConnections()
	c.source.sortEndpoints(ctx, connection, 0)
	if err := c.requestPlan(ctx); err != nil {
		return nil, err
	}
	if err := c.openDestination(ctx); err != nil {
		return nil, fmt.Errorf("open the destination: %w", err)
	}
	if c.isSnapshotNew() && c.previous.NodeID != 0 && c.previous.NodeID != c.plan.Snapshot.NodeID {
		c.source.sortEndpoints(ctx, connection, c.previous.NodeID)
		if err := c.requestPlan(ctx); err != nil {
			return nil, err
		}
	}
	if err := c.copySnapshotFromAnyNode(ctx); err != nil {
		return nil, err
	}
	if err := c.copyLedger(ctx); err != nil {
		return nil, fmt.Errorf("copy the ledger: %w", err)
	}
	if c.isSnapshotNew() {
		if err := c.destination.WriteSnapshot(ctx, c.plan.Snapshot, options.KeptSnapshotCount); err != nil {
			return nil, fmt.Errorf("complete the snapshot: %w", err)
		}
	}
	c.result.LedgerID, c.result.ReceivedBytes = c.plan.Genesis.LedgerID, c.source.receivedBytes
	c.result.SnapshotVersion = max(c.previous.GetVersion(), c.plan.Snapshot.GetVersion())
	return &c.result, nil
}

func (c *copier) isSnapshotNew() bool {
	return c.plan.Snapshot.GetVersion() > c.previous.GetVersion()
}

func (c *copier) requestPlan(ctx context.Context) error {
	content, err := c.source.readPageFromAnyNode(ctx, fmt.Sprintf("/v1/backup?timeout=%v", requestTimeout))
	if err == nil {
		c.plan, err = archive.ParseBackupPlan(content)
	}
	if err != nil {
		return fmt.Errorf("start the backup: %w", err)
	}
	if c.options.Genesis == nil {
		c.options.Genesis = c.plan.Genesis
	}
	c.source.ledgerID = c.options.Genesis.LedgerID
	return checkSameGenesis(c.source.endpoints[0], c.plan.Genesis, c.options.Genesis)
}

func checkSameGenesis(holder string, actual, expected *ledger.Genesis) error {
	if !bytes.Equal(actual.GetRecord().Payload, expected.GetRecord().Payload) {
		return fmt.Errorf("%s has another trust.json: ledger %s of cluster %q, expected ledger %s of cluster %q with the same keys",
			holder, actual.LedgerID, actual.Name, expected.LedgerID, expected.Name)
	}
	return nil
}

func (c *copier) openDestination(ctx context.Context) error {
	c.destination = archive.New(c.options.Bucket, c.plan.Genesis.LedgerID)
	if isArchive, err := c.destination.IsWrittenByNodes(ctx); err != nil {
		return err
	} else if isArchive {
		return errors.New("it is this cluster's archive; a backup needs a location of its own")
	}
	if err := c.destination.Initialize(ctx, c.plan.Genesis); err != nil {
		return err
	}
	stored, err := c.destination.ReadGenesis(ctx)
	if err == nil {
		err = checkSameGenesis("it", stored, c.plan.Genesis)
	}
	if err == nil {
		c.previous, err = c.destination.ReadNewestSnapshot(ctx)
	}
	return err
}

// copySnapshotFromAnyNode starts again after a failure, because replicas' tables differ.
func (c *copier) copySnapshotFromAnyNode(ctx context.Context) error {
	for attempt := 1; c.isSnapshotNew(); attempt++ {
		err := c.copySnapshot(ctx)
		if err == nil {
			return nil
		}
		err = fmt.Errorf("copy the snapshot of version %d from node %d: %w", c.plan.Snapshot.GetVersion(), c.plan.Snapshot.NodeID, err)
		if attempt == maxSnapshotAttempts || errors.Is(err, errRefused) || ctx.Err() != nil {
			return err
		}
		c.options.ReportRetry(err)
		c.source.selectNextNode()
		if err := c.requestPlan(ctx); err != nil {
			return err
		}
	}
	return nil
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
		if upload.ReuseFile(ctx, file) {
			c.result.ReusedFileCount++
			continue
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
