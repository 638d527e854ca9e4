package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/archiver"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// ledgerFollower checks the ledger of a running cluster, and discards the archived chunks that it has checked.
//
// Invariant: a chunk is discarded only after it was verified, matched with the
// outcomes and compared across the replicas, and after every node has pruned it.
type ledgerFollower struct {
	cluster *localcluster.Cluster
	genesis *ledger.Genesis
	records *recordStream

	// checkpoint is the signed note of signedVersion.
	checkpoint []byte
	// archivedVersions and prunedVersions hold the highest that each node has reported.
	archivedVersions, prunedVersions []ledger.Version
	signedVersion, comparedVersion   ledger.Version
	discardedVersion                 ledger.Version
	counts                           ChunkCounts
	// checkedVersion has passed every check. Other goroutines read it.
	checkedVersion atomic.Uint64
}

// ChunkCounts counts the sealed chunks that a soak checked while the nodes ran.
type ChunkCounts struct {
	Compared int `json:"compared"`
	// ReadCopies counts the replicas' files that were read. The others had been pruned or skipped.
	ReadCopies int `json:"read_copies"`
	Discarded  int `json:"discarded"`
}

func newLedgerFollower(cluster *localcluster.Cluster) (*ledgerFollower, error) {
	genesis, err := config.LoadGenesis(cluster.GetConfigDirectory())
	return &ledgerFollower{
		cluster: cluster, genesis: genesis,
		archivedVersions: make([]ledger.Version, len(cluster.Nodes)), prunedVersions: make([]ledger.Version, len(cluster.Nodes)),
	}, err
}

// checkNewChunks checks what has been added since the last call, and discards what it can.
func (f *ledgerFollower) checkNewChunks(ctx context.Context) error {
	for _, step := range []func(context.Context) error{f.readArchiveStatuses, f.compareNewChunks, f.verifyNewRecords, f.discardChunks} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	f.checkedVersion.Store(uint64(min(f.signedVersion, f.comparedVersion, f.records.version)))
	return nil
}

// readArchiveStatuses skips the nodes that do not answer.
func (f *ledgerFollower) readArchiveStatuses(ctx context.Context) error {
	for index, node := range f.cluster.Nodes {
		status, err := node.GetStatus(ctx)
		if err != nil || status.Archive == nil {
			continue
		}
		if hasUnexpectedAlarm(status.Archive.AlarmCount, status.Archive.Alarms) {
			return newCheckError("node %d has %d archive alarms: %q", node.ID, status.Archive.AlarmCount, status.Archive.Alarms)
		}
		f.archivedVersions[index] = max(f.archivedVersions[index], status.Archive.ArchivedVersion)
		// The node still compares its detached chunks with archived ones before its pruned version.
		if detached, _ := os.ReadDir(node.GetLedgerDirectory() + ".detached"); len(detached) == 0 {
			f.prunedVersions[index] = max(f.prunedVersions[index], status.Archive.PrunedVersion)
		}
	}
	return nil
}

// hasUnexpectedAlarm permits only the alarm about the setting of acceptArchiveLoss.
func hasUnexpectedAlarm(alarmCount int, alarms []string) bool {
	if acceptsFutureLoss(alarms) {
		alarmCount--
	}
	return alarmCount > 0
}

func acceptsFutureLoss(alarms []string) bool {
	return len(alarms) > 0 && strings.HasPrefix(alarms[0], archiver.ErrFutureLossAccepted.Error())
}

// listArchivedChunks returns the chunks that end after version after, through version through.
func (f *ledgerFollower) listArchivedChunks(after, through ledger.Version) ([]ledger.ChunkName, error) {
	if through <= after {
		return nil, nil
	}
	names, err := f.cluster.Archive.Chunks.ListChunks(after + 1)
	return slices.DeleteFunc(names, func(name ledger.ChunkName) bool { return name.LastVersion <= after || name.LastVersion > through }), err
}

// compareNewChunks compares the chunks that every node has attested with the attestations and with the nodes' files.
func (f *ledgerFollower) compareNewChunks(ctx context.Context) error {
	var snapshotDirectories []string
	for _, node := range f.cluster.Nodes {
		snapshotDirectories = append(snapshotDirectories, node.GetSnapshotDirectory())
	}
	names, err := f.listArchivedChunks(f.comparedVersion, slices.Min(f.archivedVersions))
	if err := errors.Join(err, compareManifests(snapshotDirectories)); err != nil || len(names) == 0 {
		return err
	}
	if _, err := f.cluster.Archive.Chunks.CompareAttestations(f.genesis, f.comparedVersion+1); err != nil {
		return fmt.Errorf("%w: compare the attestations: %w", ErrCheckFailed, err)
	}
	for _, name := range names {
		if name.FirstVersion != f.comparedVersion+1 {
			return newCheckError("archived chunk %s does not follow version %d", name, f.comparedVersion)
		}
		archived, err := f.cluster.Archive.Chunks.OpenChunk(name)
		if err != nil {
			return err
		}
		copyCount, err := compareChunkCopies(f.cluster.Nodes, name, archived)
		if err != nil {
			return err
		}
		f.comparedVersion, f.counts.Compared, f.counts.ReadCopies = name.LastVersion, f.counts.Compared+1, f.counts.ReadCopies+copyCount
	}
	return ctx.Err()
}

// compareChunkCopies returns the number of nodes that have the chunk.
func compareChunkCopies(nodes []*localcluster.Node, name ledger.ChunkName, archived io.Reader) (copyCount int, err error) {
	expected := objectstore.NewDigestWriter()
	if _, err := io.Copy(expected, archived); err != nil {
		return 0, err
	}
	for _, node := range nodes {
		file, err := os.Open(filepath.Join(node.GetLedgerDirectory(), name.String()))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return 0, err
		}
		actual := objectstore.NewDigestWriter()
		_, err = io.Copy(actual, file)
		if err := errors.Join(err, file.Close()); err != nil {
			return 0, err
		}
		if actual.GetDigest() != expected.GetDigest() {
			return 0, newCheckError("%s differs from the archived chunk: read %s, expected %s", file.Name(), actual.GetDigest(), expected.GetDigest())
		}
		copyCount++
	}
	return copyCount, nil
}

// verifyNewRecords reads the first node, because no restart rewrites the end of its ledger.
func (f *ledgerFollower) verifyNewRecords(ctx context.Context) error {
	source := f.cluster.GetLedger(f.cluster.Nodes[0])
	verified, err := source.Verify(ctx, audit.VerifyOptions{Genesis: f.genesis, Checkpoint: f.checkpoint, Resume: f.checkpoint != nil})
	if err != nil {
		return fmt.Errorf("%w: verify the ledger after version %d: %w", ErrCheckFailed, f.signedVersion, err)
	}
	if verified.SignedVersion > 0 {
		f.checkpoint, f.signedVersion = verified.Checkpoint, verified.SignedVersion
	}
	if verified.LastVersion <= f.records.version {
		return nil
	}
	newVersions := audit.Range{From: f.records.version + 1, To: verified.LastVersion}
	return source.ReadUnverifiedRecords(ctx, newVersions, func(record *ledger.Record) error { return f.records.addRecord(ctx, record) })
}

func (f *ledgerFollower) discardChunks(ctx context.Context) error {
	// The next verification resumes at the last snapshot that the checkpoint covers.
	resumeVersion := f.signedVersion - f.signedVersion%f.genesis.SnapshotInterval
	names, err := f.listArchivedChunks(f.discardedVersion, min(max(resumeVersion, 1)-1, f.records.version, f.comparedVersion, slices.Min(f.prunedVersions)))
	if err != nil {
		return err
	}
	var nodeIDs []ledger.NodeID
	for _, node := range f.cluster.Nodes {
		nodeIDs = append(nodeIDs, node.ID)
	}
	for _, name := range names {
		if err := f.cluster.Archive.DiscardChunk(context.WithoutCancel(ctx), name, nodeIDs); err != nil {
			return fmt.Errorf("discard chunk %s: %w", name, err)
		}
		f.discardedVersion, f.counts.Discarded = name.LastVersion, f.counts.Discarded+1
	}
	return nil
}

// checkStoppedCluster checks the rest of the ledger, which ends at committed or later on every node.
func (f *ledgerFollower) checkStoppedCluster(ctx context.Context, committed ledger.Version) error {
	f.records.outcomeTimeout = 0
	if err := f.checkNewChunks(ctx); err != nil {
		return err
	}
	if err := f.compareLedgers(ctx, f.discardedVersion+1, committed); err != nil {
		return err
	}
	return f.records.checkComplete()
}

// compareLedgers compares the stopped nodes' ledgers from version from. Each must reach committed.
func (f *ledgerFollower) compareLedgers(ctx context.Context, from, committed ledger.Version) error {
	var sources []audit.Source
	for _, node := range f.cluster.Nodes {
		sources = append(sources, f.cluster.GetLedger(node))
	}
	compared, err := audit.Compare(ctx, sources, from)
	if err != nil {
		return fmt.Errorf("%w: compare the ledgers: %w", ErrCheckFailed, err)
	}
	if compared.CommonVersion < committed {
		return newCheckError("the shortest ledger ends at version %d, expected at least %d", compared.CommonVersion, committed)
	}
	return nil
}
