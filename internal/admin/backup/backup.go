package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// minCompletionAttempts reaches several nodes through one load balancer.
const minCompletionAttempts = 5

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
	// UpgradeLocation continues a location with backups of a lower cluster version, which the previous release may then fail to restore.
	UpgradeLocation bool
	// KeptSnapshotCount is 0 to keep all snapshots, or at least 2.
	KeptSnapshotCount int
	// ScrubBytes is how much of the older history is read again, at least.
	ScrubBytes int64
	// Report receives each repair, and each failure that the run survives.
	Report func(message string)
}

// Result describes a complete backup.
type Result struct {
	LedgerID string               `json:"ledger_id"`
	LastID   ledger.TransactionID `json:"last_transaction_id"`
	// SignedVersion covers every write that was acknowledged before the backup began.
	SignedVersion ledger.Version `json:"signed_version"`
	// SnapshotVersion is the newest snapshot in the destination, or 0.
	SnapshotVersion ledger.Version `json:"snapshot_version"`
	// FirstRestorableVersion is the oldest snapshot in the destination that a restore accepts, or 0 if the ledger's records give its state without one.
	FirstRestorableVersion ledger.Version `json:"first_restorable_version,omitempty"`
	// FirstVersion is the first record that this run copied.
	FirstVersion    ledger.Version `json:"first_copied_version"`
	ReusedFileCount int            `json:"reused_file_count"`
	ReceivedBytes   int64          `json:"received_bytes"`
	// VerifiedBytes of earlier runs were read again. UnreadBytes of old chunks and UnreadSnapshotCount old snapshots wait for later runs.
	VerifiedBytes       int64 `json:"verified_bytes"`
	UnreadBytes         int64 `json:"unread_bytes"`
	UnreadSnapshotCount int   `json:"unread_snapshot_count"`
	// RepairCount counts the damaged objects and the missing ranges of records.
	RepairCount int `json:"repair_count"`
}

type copier struct {
	options     Options
	source      *transfer.Cluster
	plan        *archive.BackupPlan
	verifier    *ledger.Verifier
	destination archive.Destination
	listing     destinationListing
	// previous is the newest snapshot of an earlier backup, or zero.
	previous archive.Snapshot
	// isSnapshotNew is set if this run has stored the files of the plan's snapshot.
	isSnapshotNew bool
	verifiedFiles map[snapshotFileKey]bool
	result        Result
}

// Run copies a snapshot and the ledger to options.Bucket, except what that holds
// intact. After an error the earlier backups there remain valid.
func Run(ctx context.Context, options Options) (*Result, error) {
	// The client also checks the endpoints, and that the token may be sent to them.
	connection, err := client.New(options.Client)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	c := &copier{options: options, source: newClusterSource(options), verifiedFiles: map[snapshotFileKey]bool{}}
	c.followSuccessor(ctx, connection)
	defer c.source.HTTPClient.CloseIdleConnections()
	sortEndpoints(ctx, c.source, connection, 0)
	if err := c.requestPlan(ctx); err != nil {
		return nil, err
	}
	if err = c.openDestination(ctx, options.Genesis != nil); err == nil {
		c.previous, err = c.findPreviousSnapshot(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("open the destination: %w", err)
	}
	if err := c.selectPreviousNode(ctx, connection); err != nil {
		return nil, err
	}
	if err := c.selectOldestSnapshot(ctx); err != nil {
		return nil, err
	}
	if err := c.copySnapshotFromAnyNode(ctx); err != nil {
		return nil, err
	}
	c.destination.EnableChunkRanges(c.plan.Genesis.ChunkSizeBytes)
	check, err := c.copyLedger(ctx)
	if err == nil {
		err = check.checkRestorePath(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("copy the ledger: %w", err)
	}
	if err := c.completeRun(ctx, check); err != nil {
		return nil, fmt.Errorf("version %d is restorable, but the older part of the location was not confirmed: %w", c.result.SignedVersion, err)
	}
	if err := ledgercopy.CheckChainFits(c.plan.Genesis, c.plan.Chain); err != nil {
		return nil, fmt.Errorf("the location holds version %d, but cannot be restored to it: %w", c.result.SignedVersion, err)
	}
	if err := c.checkSuperseded(ctx); err != nil {
		return nil, err
	}
	c.reportCompletion(ctx)
	c.result.LedgerID, c.result.ReceivedBytes, c.result.SnapshotVersion = c.plan.Genesis.LedgerID, c.source.ReceivedBytes.Load(), c.plan.Snapshot.GetVersion()
	return &c.result, nil
}

// selectPreviousNode seeks a plan of the node whose tables the destination has. A load balancer needs several requests.
func (c *copier) selectPreviousNode(ctx context.Context, connection *client.Client) error {
	isOffered := map[ledger.NodeID]bool{}
	for c.previous.NodeID != 0 && c.plan.Snapshot.GetVersion() > c.previous.GetVersion() {
		id := c.plan.Snapshot.NodeID
		if id == c.previous.NodeID || isOffered[id] {
			break
		}
		if isOffered[id] = true; len(c.source.Endpoints) > 1 {
			sortEndpoints(ctx, c.source, connection, c.previous.NodeID)
		}
		c.source.HTTPClient.CloseIdleConnections()
		if err := c.requestPlan(ctx); err != nil {
			return err
		}
	}
	return nil
}

// selectOldestSnapshot applies to the first run for a ledger that no replay from version 1 restores. No version before its oldest snapshot is restorable.
func (c *copier) selectOldestSnapshot(ctx context.Context) error {
	if !c.plan.NeedsSnapshot() || c.plan.Genesis.GetContinuedGenesis() == nil || c.options.SkipHistory || c.listing.lastRun.Number != 0 {
		return nil
	}
	selectSnapshot(c.source, archive.SelectOldest)
	return c.requestPlan(ctx)
}

// completeRun deletes nothing before the older objects are checked.
func (c *copier) completeRun(ctx context.Context, check *chunkCheck) error {
	if err := check.checkTails(ctx); err != nil {
		return err
	}
	scrubVersion, err := check.scrubHistory(ctx)
	if err != nil {
		return err
	}
	run := c.listing.lastRun.NewSuccessor(c.plan.Genesis, cmp.Or(check.unbrokenStart, check.next), c.plan.LastVersion)
	run.ScrubVersion, run.CompletedAt = scrubVersion, time.Now().UTC()
	if err := c.destination.WriteRun(ctx, run); err != nil {
		return err
	}
	if c.options.KeptSnapshotCount != 0 {
		versions, err := c.destination.ListSnapshots(ctx)
		if err != nil {
			return err
		}
		keptCount, restorableCount := 0, 0
		for ; keptCount < len(versions) && restorableCount < c.options.KeptSnapshotCount; keptCount++ {
			if c.hasRecord(versions[len(versions)-1-keptCount]) {
				restorableCount++
			}
		}
		// A concurrent run may have deleted a snapshot of the listing. The next run deletes the files.
		if err := c.destination.ExpireSnapshots(ctx, max(keptCount, c.options.KeptSnapshotCount)); err != nil && !ledgercopy.IsDamage(err) {
			return err
		}
	}
	if c.plan.NeedsSnapshot() {
		if c.result.FirstRestorableVersion, err = c.findFirstRestorableVersion(ctx); err != nil {
			return err
		}
	}
	return c.destination.ExpireTails(ctx)
}

// findFirstRestorableVersion returns the oldest snapshot that has its record, and a statement of the current voters.
func (c *copier) findFirstRestorableVersion(ctx context.Context) (ledger.Version, error) {
	versions, err := c.destination.ListSnapshots(ctx)
	for _, version := range versions {
		if version >= c.plan.Snapshot.GetVersion() || !c.hasRecord(version) {
			continue
		}
		stored, err := c.destination.ReadSnapshot(ctx, version)
		if err == nil {
			stored, err = c.destination.SelectStatement(ctx, stored, c.verifier)
		}
		if ledgercopy.IsDamage(err) {
			continue
		} else if err != nil {
			return 0, err
		}
		if _, err := stored.OpenStatement(c.verifier); err == nil {
			return version, nil
		}
	}
	return c.plan.Snapshot.GetVersion(), err
}

// hasRecord reports whether this run or an earlier one has stored version. The snapshot of a failed or a
// concurrent run may lack its record, and must then not replace one that can be restored.
func (c *copier) hasRecord(version ledger.Version) bool {
	return version <= c.plan.LastVersion && (version >= c.result.FirstVersion ||
		slices.ContainsFunc(c.listing.chunks, func(chunk archive.StoredChunk) bool {
			return chunk.Name.FirstVersion <= version && version <= chunk.Name.LastVersion
		}) ||
		slices.ContainsFunc(c.listing.tails, func(tail archive.Tail) bool { return tail.Name.FirstVersion <= version && version <= tail.LastVersion }))
}

// reportCompletion sets the cluster's backup age. The backup is valid without that.
func (c *copier) reportCompletion(ctx context.Context) {
	var err error
	for range max(len(c.source.Endpoints), minCompletionAttempts) {
		if _, err = c.source.SendRequest(ctx, http.MethodPut, fmt.Sprintf("/v1/backup/completions/%d", c.result.SignedVersion)); err == nil {
			return
		}
		c.source.SelectNextNode()
		timing.SleepContext(ctx, transfer.RetryDelay)
	}
	c.options.Report(fmt.Sprintf("the backup is complete, but the cluster did not record its time: %v", err))
}

func (c *copier) reportRepair(description string) {
	c.result.RepairCount++
	c.options.Report("repair: " + description)
}

func (c *copier) requestPlan(ctx context.Context) error {
	err := c.source.TryNodes(ctx, func() error {
		content, err := c.source.ReadPage(ctx, fmt.Sprintf("/v1/backup?timeout=%v", transfer.RequestTimeout))
		if err == nil {
			c.plan, err = archive.ParseBackupPlan(content)
		}
		if err == nil && c.plan.ClusterVersion < ledger.MinServedClusterVersion {
			// Release 0.1.0 could no longer restore a location with this build's objects.
			err = fmt.Errorf("%w: it is at cluster version 1; back it up with the binary that its nodes run", transfer.ErrRefused)
		}
		if err == nil && c.plan.NeedsSnapshot() && c.plan.Snapshot.GetVersion() == 0 {
			err = errors.New("the node has no signed snapshot of this restored ledger")
		}
		return err
	})
	if err == nil {
		c.verifier, err = ledger.NewVerifier(c.plan.Genesis, c.plan.Chain...)
	}
	if err != nil {
		return fmt.Errorf("start the backup: %w", err)
	}
	if c.options.Genesis == nil {
		c.options.Genesis = c.plan.Genesis
	}
	c.source.LedgerID = c.options.Genesis.LedgerID
	return checkSameGenesis(c.source.Endpoints[0], c.plan.Genesis, c.options.Genesis)
}

func checkSameGenesis(holder string, actual, expected *ledger.Genesis) error {
	if !bytes.Equal(actual.GetRecord().Payload, expected.GetRecord().Payload) {
		return fmt.Errorf("%s has another trust.json: ledger %s of cluster %q, expected ledger %s of cluster %q with the same keys",
			holder, actual.LedgerID, actual.Name, expected.LedgerID, expected.Name)
	}
	return nil
}
