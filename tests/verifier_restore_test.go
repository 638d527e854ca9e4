//go:build process

package tests

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func TestPythonVerifierFollowsARestore(t *testing.T) {
	t.Parallel()
	interpreter, location := findPython(t), t.TempDir()
	parent := startChangingCluster(t, localcluster.Options{NodeCount: 1, ChunkSizeBytes: 2 << 10, SnapshotInterval: 10})
	ctx, pair := parent.ctx, verifierPair{t, interpreter, parent.TrustPath}
	replaced := parent.Nodes[0]
	parent.addNode(replaced.ID)
	parent.requireRemoved(replaced)
	commitSigned := func(cluster *localcluster.Cluster, count int) (id ledger.TransactionID, receiptPath string) {
		writer := newClient(t, cluster.GetEndpoints()...)
		for index := range count {
			result, err := writer.Put(ctx, fmt.Sprint("container/", index%25), []byte{byte(index)})
			require.NoError(t, err)
			id = result.TransactionID
		}
		return id, pair.writeFile([]byte(runCommand(ctx, t, "receipt", "get", id.String(), "--endpoints", cluster.Nodes[0].Endpoint)))
	}
	_, keptReceipt := commitSigned(parent.Cluster, 80)
	chosen, _ := commitSigned(parent.Cluster, 1)
	_, discardedReceipt := commitSigned(parent.Cluster, 7)
	runCommand(ctx, t, listBackupArguments(parent.Cluster, location)...)
	restore := []string{"restore", location, "--to", fmt.Sprint(chosen.Version)}
	child, link := startChildCluster(ctx, t, parent.Cluster, 1, restore...)
	_, childReceipt := commitSigned(child, 1)
	partial, partialLink := startChildCluster(ctx, t, parent.Cluster, 1, append(restore, "--skip-history")...)
	for _, cluster := range []*localcluster.Cluster{parent.Cluster, child, partial} {
		stopAndAudit(ctx, t, cluster)
	}
	genesis, err := config.LoadGenesis(child.GetConfigDirectory())
	require.NoError(t, err)

	directory := parent.Nodes[0].GetLedgerDirectory()
	require.Equal(t, 7, pair.verifyLedger("link", directory, "--child", child.TrustPath).Discarded.SignedCount)
	pair.trustPath = partial.TrustPath
	require.Equal(t, partialLink.FirstVersion, pair.verifyLedger("without history", partial.Nodes[0].GetLedgerDirectory()).FirstVersion)

	pair.trustPath, directory = child.TrustPath, child.Nodes[0].GetLedgerDirectory()
	require.Equal(t, 82, pair.verifyLedger("restored", directory, "--checkpoint", keptReceipt).TransactionCount)
	for _, testCase := range []struct {
		isValid   bool
		arguments []string
	}{
		{true, []string{keptReceipt}},
		{false, []string{discardedReceipt}},
		{true, []string{childReceipt, "--checkpoint", keptReceipt}},
		{false, []string{keptReceipt, "--checkpoint", childReceipt}},
	} {
		require.Equal(t, testCase.isValid, pair.runPython(append([]string{"receipt"}, testCase.arguments...)...).OK, testCase)
		require.Equal(t, testCase.isValid, pair.runVerifier(binaryPath, append([]string{"receipt", "verify", "--json"}, testCase.arguments...)...).OK, testCase)
	}
	records := readAllRecords(t, directory)
	require.False(t, pair.verifyLedger("only the parent's records", writeLedger(t, genesis, records[:chosen.Version])).OK)
	// No checkpoint of the parent covers its last kept record.
	records[chosen.Version-1].Salt++
	require.Equal(t, chosen.Version+1, pair.verifyLedger("rewritten before the genesis record", writeLedger(t, genesis, records[:chosen.Version+1])).Error.Version)

	require.Contains(t, runCommand(ctx, t, "receipt", "verify", keptReceipt, "--trust", child.TrustPath), "("+link.LedgerID+")")
	// This trust.json has another root at the size that the receipt's checkpoint signs.
	forked, forkedLink := *genesis, *genesis.Parent
	forked.Parent, forkedLink.TransactionID.Version = &forkedLink, pair.runPython("receipt", keptReceipt).SignedVersion
	pair.trustPath = pair.writeFile(forked.GetRecord().Payload)
	require.Equal(t, keptReceipt, pair.runPython("receipt", keptReceipt).Error.File)
	require.Contains(t, runFailingCommand(ctx, t, 1, "receipt", "verify", keptReceipt, "--trust", pair.trustPath), "has forked")

	genesis.Parent.StateDigest, pair.trustPath = link.TreeRoot, parent.TrustPath
	require.False(t, pair.verifyLedger("wrong link", parent.Nodes[0].GetLedgerDirectory(), "--child", pair.writeFile(genesis.GetRecord().Payload)).OK)
}

func TestBothVerifiersCheckALedgerThatTheFirstReleaseRestored(t *testing.T) {
	t.Parallel()
	content, err := os.ReadFile("testdata/releases/0.1.0.zip")
	require.NoError(t, err)
	restored := filepath.Join(extractRelease(t, content), "restored")
	pair, directory := verifierPair{t, findPython(t), filepath.Join(restored, "config/trust.json")}, filepath.Join(restored, "node-1/ledger")
	verified := pair.verifyLedger("restored", directory)
	require.True(t, verified.OK)
	require.Len(t, verified.Warnings, 1)
	records := readAllRecords(t, directory)
	genesis, err := ledger.ParseGenesis(records[0].Payload)
	require.NoError(t, err)
	records = slices.DeleteFunc(records, func(record ledger.Record) bool { return record.ID.Term > genesis.Parent.FirstTerm })
	require.EqualValues(t, genesis.Parent.KeyCount, pair.verifyLedger("before the first start", writeLedger(t, genesis, records)).UnsignedCount)
	records = records[:5]
	require.False(t, pair.runPython("ledger", writeLedger(t, genesis, records)).OK, "restored records are missing")
	records[2].Principal = []byte("clerk")
	require.False(t, pair.verifyLedger("principal of a restored record", writeLedger(t, genesis, records)).OK)
}

func TestPythonVerifierReadsChunksUnderRanges(t *testing.T) {
	t.Parallel()
	content, err := os.ReadFile("testdata/releases/0.1.0.zip")
	require.NoError(t, err)
	cluster := filepath.Join(extractRelease(t, content), "restored")
	directory := filepath.Join(cluster, "node-1/ledger")
	pair := verifierPair{t, findPython(t), filepath.Join(cluster, "config/trust.json")}
	expected, name, ranged := pair.runPython("ledger", directory), readDirectoryNames(directory)[0], filepath.Join(directory, "ranges/0000000000/000/000")
	require.True(t, expected.OK)
	require.NoError(t, os.MkdirAll(ranged, 0o700))
	require.NoError(t, os.Rename(filepath.Join(directory, name), filepath.Join(ranged, name)))
	require.Equal(t, expected, pair.runPython("ledger", directory))
}
