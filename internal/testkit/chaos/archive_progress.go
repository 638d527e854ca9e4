package chaos

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	archivePollInterval = 100 * time.Millisecond
	// firstPrunableFlushCount is the number of flush points before a node may prune.
	firstPrunableFlushCount = snapshot.BaseIntervalFlushes + snapshot.BaseOverlapFlushes
	// maxExtraWriteCount and extraWritesPerPoll bound and pace writeUntilPrunable.
	maxExtraWriteCount = 2000
	extraWritesPerPoll = 20
)

// archiveProgress is what a node has archived and pruned, and what its files allow.
type archiveProgress struct {
	cluster.ArchiveStatus
	ArchivableVersion, PrunableVersion ledger.Version
}

// readProgress may fail if the node replaces a file meanwhile.
func (a *archiveCycle) readProgress(ctx context.Context, node *localcluster.Node) (progress archiveProgress, err error) {
	state, err := store.ReadPruningState(store.Options{DataDirectory: node.DataDirectory, Genesis: a.genesis})
	if err != nil {
		return progress, err
	}
	entries, err := os.ReadDir(node.GetLedgerDirectory())
	if err != nil {
		return progress, err
	}
	// The status comes last, so that it covers each chunk that was pruned before the listing.
	status, err := node.GetStatus(ctx)
	if err != nil {
		return progress, err
	}
	progress = archiveProgress{ArchiveStatus: *status.Archive, PrunableVersion: status.Archive.PrunedVersion}
	for _, entry := range entries {
		name, _ := ledger.ParseChunkName(entry.Name())
		if name.LastVersion <= status.CheckpointVersion {
			progress.ArchivableVersion = max(progress.ArchivableVersion, name.LastVersion)
		}
		if name.LastVersion <= state.LastPrunableVersion {
			progress.PrunableVersion = max(progress.PrunableVersion, name.LastVersion)
		}
	}
	return progress, nil
}

// writeUntilPrunable extends a ledger that is less than maxExtraWriteCount versions
// too short for pruning, so that a short run checks pruning on a slow host too.
func (a *archiveCycle) writeUntilPrunable(ctx context.Context, writer *worker) error {
	hasNothingToPrune := func(node *localcluster.Node) bool {
		progress, err := a.readProgress(ctx, node)
		return err != nil || progress.PrunableVersion == 0
	}
	for writeCount := range maxExtraWriteCount {
		if writeCount%extraWritesPerPoll == 0 && !slices.ContainsFunc(a.cluster.Nodes, hasNothingToPrune) {
			break
		}
		id, err := writer.commitWrite(ctx, writer.chooseSingleNode())
		if err != nil || (id.Version+maxExtraWriteCount)/firstPrunableFlushCount < a.genesis.SnapshotInterval {
			return err
		}
	}
	return nil
}

func (a *archiveCycle) waitForArchiving(ctx context.Context, node *localcluster.Node) (prunedVersion ledger.Version, err error) {
	for {
		progress, err := a.readProgress(ctx, node)
		if err == nil {
			if progress.Failure == "" && progress.ArchivedVersion >= progress.ArchivableVersion && progress.PrunedVersion >= progress.PrunableVersion {
				return progress.PrunedVersion, nil
			}
			err = fmt.Errorf("archiving or pruning is incomplete: %+v", progress)
		}
		if !timing.SleepContext(ctx, archivePollInterval) {
			return 0, err
		}
	}
}

// waitForSnapshot waits for a first archived snapshot if one is due. A timeout is
// no failure, because a killed uploader's claim may outlast ctx.
func (a *archiveCycle) waitForSnapshot(ctx context.Context) {
	for {
		versions, listErr := a.cluster.Archive.ListSnapshots(ctx)
		status, statusErr := a.cluster.Nodes[0].GetStatus(ctx)
		if listErr == nil && len(versions) > 0 || statusErr == nil && status.CheckpointVersion < a.genesis.SnapshotInterval ||
			!timing.SleepContext(ctx, archivePollInterval) {
			return
		}
	}
}
