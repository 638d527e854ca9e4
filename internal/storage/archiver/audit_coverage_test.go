package archiver

import (
	"context"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// hidingBucket lacks the objects in hiddenNames.
type hidingBucket struct {
	objectstore.Bucket
	hiddenNames map[string]bool
}

func (b hidingBucket) ListObjects(ctx context.Context, directory, startAfter string, limit int) ([]objectstore.Object, error) {
	objects, err := b.Bucket.ListObjects(ctx, directory, startAfter, limit+len(b.hiddenNames))
	objects = slices.DeleteFunc(objects, func(object objectstore.Object) bool { return b.hiddenNames[object.Name] })
	return objects[:min(limit, len(objects))], err
}

// TestComparisonMatchesAModelOfTheRange draws lost chunks, lost attestations and a range. The comparison must pass exactly if
// the archive has each chunk of the range, somebody has attested each, and every voter has attested it or a later one.
func TestComparisonMatchesAModelOfTheRange(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(10)
	sealed, names := c.nodes[0].Chunks.ListSealedChunks(), c.nodes[0].archive
	for _, node := range c.nodes {
		node.archiveAndPrune()
	}
	random, verdictCounts := rand.New(rand.NewPCG(387, 1)), map[bool]int{}
	for range 150 {
		bucket := hidingBucket{c.bucket.Bucket, map[string]bool{}}
		first := random.IntN(len(sealed))
		last := first + random.IntN(len(sealed)-first)
		versions := audit.Range{From: sealed[first].FirstVersion + 1, To: sealed[last].LastVersion}
		if first == 0 {
			versions.From = 0
		}
		expected, hasAttested := true, map[ledger.NodeID]bool{}
		for index, name := range slices.Backward(sealed) {
			isLost, isAttested := random.IntN(12) == 0, false
			if bucket.hiddenNames[names.GetChunkObjectName(name)] = isLost; isLost {
				clear(hasAttested) // No later header can be compared with the records before a lost chunk.
			}
			for _, id := range c.liveIDs {
				isHidden := isLost || random.IntN(3) == 0
				bucket.hiddenNames[names.GetAttestationName(archive.AttestationKey{LastVersion: name.LastVersion, NodeID: id})] = isHidden
				hasAttested[id], isAttested = hasAttested[id] || !isHidden, isAttested || !isHidden
			}
			if first <= index && index <= last {
				expected = expected && isAttested && hasAttested[1] && hasAttested[2] && hasAttested[3]
			}
		}
		source := archiveaudit.NewSource(t.Context(), archive.New(bucket, c.genesis.LedgerID), c.directory)
		source.LastComparedVersion = versions.To
		report, err := source.CompareAttestations(c.genesis, versions.From)
		require.Equal(t, expected, err == nil && len(report.Missing) == 0, "wrong verdict for %+v: %v, %+v", versions, err, report)
		verdictCounts[expected]++
	}
	require.Greater(t, min(verdictCounts[true], verdictCounts[false]), 20)
}

func TestReadsOfARangeBeyondTheEndFail(t *testing.T) {
	c := newTestCluster(t, 8<<20, 100)
	c.commitSigned(30)
	require.NoError(t, c.nodes[0].archiveRecordsAtLag(testMaxLag))
	source := audit.Source{Archive: archiveaudit.NewSource(t.Context(), c.nodes[0].archive, c.directory)}
	last := c.nodes[0].Chunks.GetLastID().Version
	for versions, isCovered := range map[audit.Range]bool{{To: last}: true, {From: last + 1}: true, {To: last + 1}: false, {From: last + 2}: false} {
		for command, err := range map[string]error{
			"export":    source.Export(t.Context(), audit.ExportOptions{Range: versions}, io.Discard),
			"members":   source.ReadMemberships(t.Context(), versions, func(audit.MembershipRecord) error { return nil }),
			"snapshots": source.ReadSnapshots(t.Context(), versions, func(audit.Snapshot) error { return nil }),
		} {
			require.Equal(t, isCovered, err == nil, "wrong verdict of %s for %+v: %v", command, versions, err)
		}
	}
}

func TestSnapshotThatExpiresDuringAnAuditIsNoDamage(t *testing.T) {
	c := newTestCluster(t, 4096, 600)
	c.commitSnapshots(3)
	node := c.nodes[0]
	node.archiveAndPrune()
	require.NoError(t, node.runUntilIdle(newSnapshotter(t.Context(), node.session).archiveSnapshotIfDue))
	stored, err := node.archive.ReadNewestSnapshot(t.Context())
	require.NoError(t, err)
	signers, err := node.getVerifier()
	require.NoError(t, err)
	opened, err := archiveaudit.NewSource(t.Context(), node.archive, c.directory).OpenSnapshot(c.genesis, signers, stored.GetVersion())
	require.NoError(t, err)
	isReportedAsDamage := func() bool {
		_, err := opened.ReadRows(func(*audit.SnapshotRow) error { return nil })
		require.Error(t, err)
		return strings.Contains(err.Error(), archive.ErrDamaged.Error())
	}
	require.NoError(t, os.RemoveAll(c.getObjectPath(node.archive.GetObjectName(archive.SnapshotFileDirectory))))
	require.True(t, isReportedAsDamage(), "a kept snapshot without its files passes for an expired one")
	require.NoError(t, os.Remove(c.getObjectPath(node.archive.GetSnapshotName(stored.GetVersion()))))
	require.False(t, isReportedAsDamage(), "an expired snapshot is reported as damage")
}
