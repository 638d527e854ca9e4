package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// archiveRandomStream separates the outages from the other uses of the seed.
	archiveRandomStream = 0xa2c417e
	// alarmLogText is in the log line of every archive alarm.
	alarmLogText = "archive alarm"
)

// getArchiveOptions prunes as early, and archives snapshots as often, as a node can.
func getArchiveOptions(directory string) config.ArchiveOptions {
	return config.ArchiveOptions{Location: filepath.Join(directory, "archive"), LocalRetention: "0", SnapshotEvery: "2s"}
}

// archiveCycle is the part of a run that concerns the archive.
type archiveCycle struct {
	cluster     *localcluster.Cluster
	genesis     *ledger.Genesis
	outageCount int
	failure     error
	// prunedVersion is what every node had pruned, and served a receipt from, at the end.
	prunedVersion ledger.Version
}

// shortenWALRetention takes effect at each node's next start. A node that is far
// behind then catches up from a pruned peer, and not from the log.
func (a *archiveCycle) shortenWALRetention() error {
	paths, err := filepath.Glob(filepath.Join(a.cluster.GetConfigDirectory(), "node-*", "config.toml"))
	for _, path := range paths {
		content, readErr := os.ReadFile(path)
		if readErr != nil {
			return readErr
		}
		err = errors.Join(err, durable.ReplaceFile(vfs.Default, path, append([]byte("wal_retention = \"64 KiB\"\n"), content...)))
	}
	return err
}

// runOutages disconnects the archive repeatedly, and leaves it connected.
func (a *archiveCycle) runOutages(ctx context.Context, seed uint64) {
	random := rand.New(rand.NewPCG(seed, archiveRandomStream))
	a.failure = a.shortenWALRetention()
	for a.failure == nil && timing.SleepContext(ctx, drawDuration(random, time.Second, 5*time.Second)) {
		var reconnect func() error
		if reconnect, a.failure = a.cluster.Archive.Disconnect(); a.failure == nil {
			timing.SleepContext(ctx, drawDuration(random, 100*time.Millisecond, 2*time.Second))
			a.outageCount, a.failure = a.outageCount+1, reconnect()
		}
	}
}

// requireRecovery requires every node to archive and prune what it can, and to answer from the pruned chunks.
func (a *archiveCycle) requireRecovery(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for index, node := range a.cluster.Nodes {
		prunedVersion, err := a.waitForArchiving(ctx, node)
		if err == nil && prunedVersion > 0 {
			err = a.checkPrunedReceipt(ctx, node, prunedVersion)
		}
		if err != nil {
			a.failure = errors.Join(a.failure, fmt.Errorf("node %d: %w", node.ID, err))
		}
		if index == 0 || prunedVersion < a.prunedVersion {
			a.prunedVersion = prunedVersion
		}
	}
	a.waitForSnapshot(ctx)
}

// checkPrunedReceipt asks node for the status and the receipt of a pruned record.
func (a *archiveCycle) checkPrunedReceipt(ctx context.Context, node *localcluster.Node, prunedVersion ledger.Version) error {
	var id ledger.TransactionID
	version := 1 + rand.N(prunedVersion)
	if err := (audit.Source{Archive: a.cluster.Archive.Chunks}).ReadUnverifiedRecords(ctx, audit.Range{From: version, To: version}, func(record *ledger.Record) error {
		id = record.ID
		return nil
	}); err != nil {
		return err
	}
	connection, err := client.New(node.GetClientOptions())
	if err != nil {
		return err
	}
	defer connection.Close()
	receipt, err := connection.GetReceipt(ctx, id)
	if err != nil {
		return fmt.Errorf("get the receipt of the pruned record %s: %w", id, err)
	}
	record, _, err := receipt.Verify(a.genesis)
	if err == nil && record.ID != id {
		err = fmt.Errorf("receipt is for record %s, expected %s", record.ID, id)
	}
	return err
}

// addArchiveChecks runs on the stopped cluster.
func (r *run) addArchiveChecks(ctx context.Context, h *historyChecker, source audit.Source) {
	cycle := r.archive
	if cycle == nil {
		return
	}
	detail := fmt.Sprintf("%d archive outages; every node pruned through version %d and proves a pruned record", cycle.outageCount, cycle.prunedVersion)
	if cycle.prunedVersion == 0 {
		detail = "nothing to check on some node, which pruned no chunk; lower --snapshot-interval and --chunk-size, or run longer"
	}
	r.result.addCheck("archiving resumes without an alarm", errors.Join(cycle.failure, cycle.checkNoAlarm()), detail)

	report, err := r.cluster.Archive.Chunks.CompareAttestations(cycle.genesis, 0)
	if err == nil {
		detail = fmt.Sprintf("%d chunks, %d nodes", report.ChunkCount, len(report.Replicas))
	}
	r.result.addCheck("P3 attestations match the archive", err, detail)
	detail, err = r.checkArchivedSnapshots(ctx, h, cycle.genesis, source)
	r.result.addCheck("archived snapshots restore", err, detail)
}

func (a *archiveCycle) checkNoAlarm() error {
	for _, node := range a.cluster.Nodes {
		log, err := os.ReadFile(node.LogPath)
		if err != nil {
			return err
		}
		if start := bytes.Index(log, []byte(alarmLogText)); start >= 0 {
			line, _, _ := bytes.Cut(log[start:], []byte("\n"))
			return fmt.Errorf("node %d logged: %s", node.ID, line)
		}
	}
	return nil
}

// checkArchivedSnapshots restores each snapshot, and compares its state digest with the ledger's.
func (r *run) checkArchivedSnapshots(ctx context.Context, h *historyChecker, genesis *ledger.Genesis, source audit.Source) (detail string, err error) {
	versions, err := r.cluster.Archive.ListSnapshots(ctx)
	if err != nil || len(versions) == 0 {
		return "nothing to check, because none was archived; lower --snapshot-interval or run longer", err
	}
	for _, version := range versions {
		if err := r.checkArchivedSnapshot(ctx, h, genesis, source, version); err != nil {
			return "", fmt.Errorf("snapshot of version %d: %w", version, err)
		}
	}
	return fmt.Sprintf("%d snapshots, with the ledger's digests and no refused write", len(versions)), nil
}

func (r *run) checkArchivedSnapshot(ctx context.Context, h *historyChecker, genesis *ledger.Genesis, source audit.Source, version ledger.Version) error {
	directory := filepath.Join(r.options.Cluster.Directory, "restored")
	filesDirectory := filepath.Join(directory, "downloaded")
	stored, err := r.cluster.Archive.ReadSnapshot(ctx, version)
	if err == nil {
		err = r.cluster.Archive.DownloadSnapshot(ctx, stored, vfs.Default, filesDirectory, nil)
	}
	if err == nil {
		_, err = h.checkFileValues(ctx, []string{filesDirectory})
	}
	if err != nil {
		return err
	}
	restored, err := store.RestoreSnapshot(store.Options{DataDirectory: directory, Genesis: genesis}, filesDirectory, version)
	if err != nil {
		return err
	}
	actual := restored.GetPosition().Digest
	var expected ledger.StateDigest
	err = errors.Join(restored.Close(), source.ReadSnapshots(ctx, audit.Range{From: version, To: version}, func(recorded audit.Snapshot) error {
		expected = recorded.StateDigest
		return nil
	}))
	if err == nil && actual != expected {
		err = fmt.Errorf("restored state has digest %s, and the ledger records %s", actual, expected)
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(directory)
}
