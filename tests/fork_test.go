//go:build process

package tests

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// ledgerBranch is a ledger of 13 records. All branches have the same key, and differ from version 5 on.
type ledgerBranch struct {
	t         *testing.T
	genesis   *ledger.Genesis
	signerKey string
	records   []ledger.Record
	tree      *testonly.Tree
}

func newLedgerBranch(t *testing.T, value string) *ledgerBranch {
	genesis, signerKeys, err := ledger.NewGenesis("test", 1<<20, 1000, []ledger.NodeID{1}, 0, rand.NewChaCha8([32]byte{}))
	require.NoError(t, err)
	b := &ledgerBranch{t: t, genesis: genesis, signerKey: signerKeys[1], records: []ledger.Record{genesis.GetRecord()}, tree: testonly.New(rfc6962.DefaultHasher)}
	for version := ledger.Version(2); version <= 13; version++ {
		write := ledger.Write{Key: []byte{'a' + byte(version)}, Value: []byte("v")}
		if version == 5 {
			write.Value = []byte(value)
		}
		b.records = append(b.records, ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: version}, Writes: []ledger.Write{write}})
	}
	for _, record := range b.records {
		b.tree.AppendData(record.AppendFrame(nil)[ledger.FrameHeaderBytes:])
	}
	return b
}

func (b *ledgerBranch) signTree(size uint64) []byte {
	signer, err := ledger.NewSigner(b.genesis, b.signerKey)
	require.NoError(b.t, err)
	verifier, err := ledger.NewVerifier(b.genesis)
	require.NoError(b.t, err)
	checkpoint := ledger.Checkpoint{Version: ledger.Version(size), Root: ledger.Hash(b.tree.HashAt(size))}
	return verifier.EncodeNote(checkpoint, map[ledger.NodeID][]byte{1: signer.SignCheckpoint(checkpoint)})
}

func TestCheckpointRelatesAReceiptToAKeptCheckpoint(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	runClient := func(arguments ...string) string {
		return runCommand(ctx, t, append(arguments, "--endpoints", cluster.Nodes[0].Endpoint)...)
	}
	writeReceipt := func() string {
		result, err := newClient(t, cluster.Nodes[0].Endpoint).Put(ctx, "a", nil)
		require.NoError(t, err)
		return verifierPair{t: t}.writeFile([]byte(runClient("receipt", "get", result.TransactionID.String())))
	}
	keptPath := writeReceipt()
	require.Contains(t, runClient("checkpoint", "--trust", cluster.TrustPath), "compared with no kept checkpoint")
	output := runClient("checkpoint", "--trust", cluster.TrustPath, "--checkpoint", writeReceipt(), "--save-checkpoint", keptPath)
	require.Equal(t, 2, strings.Count(output, "it extends the kept checkpoint"))
}

func TestBothVerifiersRefuseAReceiptOfAFork(t *testing.T) {
	t.Parallel()
	original, fork := newLedgerBranch(t, "held by A"), newLedgerBranch(t, "held by B")
	pair := verifierPair{t: t, interpreter: findPython(t)}
	pair.trustPath = pair.writeFile(original.genesis.GetRecord().Payload)
	hashes, err := original.tree.InclusionProof(4, 12)
	require.NoError(t, err)
	receipt, err := json.Marshal(ledger.Receipt{
		FormatVersion: ledger.ProofFormatVersion, TransactionID: original.records[4].ID, Record: original.records[4].AppendFrame(nil)[ledger.FrameHeaderBytes:],
		InclusionProof: hashes, SignedCheckpoint: ledger.SignedCheckpoint{Note: string(original.signTree(12))},
	})
	require.NoError(t, err)
	receiptPath := pair.writeFile(receipt)
	for size, expected := range map[uint64]verdict{4: {OK: true, ExtendsKept: true}, 5: {}, 7: {OK: true}, 8: {}, 12: {}, 13: {OK: true}} {
		keptPath := pair.writeFile(fork.signTree(size))
		for _, actual := range []verdict{
			pair.runPython("receipt", receiptPath, "--checkpoint", keptPath),
			pair.runVerifier(binaryPath, "receipt", "verify", "--json", receiptPath, "--checkpoint", keptPath),
		} {
			require.Equal(t, expected, verdict{OK: actual.OK, ExtendsKept: actual.ExtendsKept}, "size %d", size)
		}
	}
	forkDirectory := writeLedger(t, fork.genesis, fork.records)
	require.EqualValues(t, 12, pair.verifyLedger("receipt", writeLedger(t, original.genesis, original.records), "--checkpoint", receiptPath).AcceptedVersion)
	require.False(t, pair.verifyLedger("receipt of a fork", forkDirectory, "--checkpoint", receiptPath).OK)

	// The file that would be replaced is evidence, also beside another --checkpoint.
	savedPath := pair.writeFile(original.signTree(9))
	require.False(t, pair.runVerifier(binaryPath, "audit", "verify", "--json", forkDirectory, "--checkpoint", pair.writeFile(fork.signTree(13)), "--save-checkpoint", savedPath).OK)
	saved, err := os.ReadFile(savedPath)
	require.NoError(t, err)
	require.Equal(t, original.signTree(9), saved)
}
