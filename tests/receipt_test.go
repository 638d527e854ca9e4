//go:build process

package tests

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// foreignProof is a receipt or a consistency proof, read without this project's code.
type foreignProof struct {
	Record           []byte      `json:"record"`
	InclusionProof   []tlog.Hash `json:"inclusion_proof"`
	ConsistencyProof []tlog.Hash `json:"consistency_proof"`
	Checkpoint       string      `json:"checkpoint"`
}

// openForeignProof verifies the checkpoint of a proof with x/mod/sumdb alone.
func openForeignProof(t *testing.T, trustPath, body string) (proof foreignProof, tree tlog.Tree) {
	t.Helper()
	var trust struct {
		Members []struct {
			PublicKey string `json:"public_key"`
		}
	}
	content, err := os.ReadFile(trustPath)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &trust))
	require.NoError(t, json.Unmarshal([]byte(body), &proof))
	var keys []note.Verifier
	for _, member := range trust.Members {
		key, err := note.NewVerifier(member.PublicKey)
		require.NoError(t, err)
		keys = append(keys, key)
	}
	opened, err := note.Open([]byte(proof.Checkpoint), note.VerifierList(keys...))
	require.NoError(t, err, body)
	require.Greater(t, 2*len(opened.Sigs), len(keys))
	lines := strings.Split(opened.Text, "\n")
	tree.N, err = strconv.ParseInt(lines[1], 10, 64)
	require.NoError(t, err)
	tree.Hash, err = tlog.ParseHash(lines[2])
	require.NoError(t, err)
	return proof, tree
}

func TestProofsVerifyWithSumDBAcrossElections(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, ChunkSizeBytes: 4 << 10})
	getProof := func(index int, path string) (foreignProof, tlog.Tree) {
		return openForeignProof(t, cluster.TrustPath, sendUntilAnswered(ctx, t, cluster.Nodes[index%len(cluster.Nodes)], http.MethodGet, path, "").body)
	}
	first, err := newClient(t, cluster.GetEndpoints()...).Put(ctx, "first", nil)
	require.NoError(t, err)
	_, oldTree := getProof(0, fmt.Sprint("/v1/transactions/", first.TransactionID, "/receipt"))

	entries, _ := writeCustody(ctx, t, cluster, 90)
	require.NoError(t, cluster.WaitUntilReady(ctx))
	for index, entry := range entries {
		receipt, tree := getProof(index, fmt.Sprint("/v1/transactions/", entry.TransactionID, "/receipt"))
		require.NoError(t, tlog.CheckRecord(receipt.InclusionProof, tree.N, tree.Hash, int64(entry.TransactionID.Version-1), tlog.RecordHash(receipt.Record)))
		require.Contains(t, string(receipt.Record), custodyKey)
	}
	for index := range cluster.Nodes {
		proof, tree := getProof(index, fmt.Sprint("/v1/checkpoint/consistency?from=", oldTree.N))
		require.Greater(t, tree.N, oldTree.N)
		require.NoError(t, tlog.CheckTree(proof.ConsistencyProof, tree.N, tree.Hash, oldTree.N, oldTree.Hash))
	}
}

func TestReceiptAndCheckpointCommands(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	node, keptPath := cluster.Nodes[0], filepath.Join(t.TempDir(), "kept.note")
	endpoints, trust, writer := "--endpoints="+node.Endpoint, "--trust="+cluster.TrustPath, newClient(t, node.Endpoint)
	// commitSigned returns the receipt of the last of count transactions.
	commitSigned := func(count int, value string) (id ledger.TransactionID, receipt string) {
		for range count {
			result, err := writer.Put(ctx, "container/A", []byte(value))
			require.NoError(t, err)
			id = result.TransactionID
		}
		return id, runCommand(ctx, t, "receipt", "get", id.String(), endpoints)
	}
	restartNode := func(changeDisk func() error) {
		require.NoError(t, node.Terminate(ctx))
		require.NoError(t, changeDisk())
		require.NoError(t, node.Start())
		require.NoError(t, cluster.WaitUntilReady(ctx))
	}
	checkKept := func(expectedStatus int) string {
		return runWithInput(ctx, t, expectedStatus, nil, "checkpoint", trust, endpoints, "--json", "--checkpoint", keptPath, "--save-checkpoint", keptPath)
	}
	commitSigned(1, "held by A")
	runCommand(ctx, t, "checkpoint", trust, endpoints, "--save-checkpoint", keptPath)
	restartNode(node.SaveDisk)
	id, receipt := commitSigned(5, "held by B\x1b[2J")
	require.Contains(t, checkKept(0), `"ok":true`)
	runCommand(ctx, t, "audit", "verify", node.GetLedgerDirectory(), trust, "--checkpoint", keptPath)

	// The operator returns the ledger to an earlier state, removes the sync marker that would reveal it, and then continues it differently.
	restartNode(func() error { return errors.Join(node.RestoreDisk(), node.ClearRuntimeDirectory()) })
	require.Contains(t, checkKept(1), "truncated")
	commitSigned(20, "held by C")
	require.Contains(t, checkKept(1), "rewritten")
	require.Contains(t, runWithInput(ctx, t, 1, nil, "checkpoint", trust, endpoints, "--json", "--save-checkpoint", keptPath), "rewritten")

	require.NoError(t, cluster.Stop(ctx))
	verifyReceipt := func(expectedStatus int, content string, flags ...string) string {
		return runWithInput(ctx, t, expectedStatus, strings.NewReader(content), append([]string{"receipt", "verify", "-", trust}, flags...)...)
	}
	output := verifyReceipt(0, "\ufeff"+receipt+"\r\n")
	require.Contains(t, output, "ok: transaction "+id.String()+" is committed")
	require.Contains(t, output, "put\tcontainer/A\t\"held by B\\x1b[2J\"\n")
	require.Contains(t, verifyReceipt(0, receipt, "--json"), `"writes":[{"key":"container/A","value":"held by B\u001b[2J"}]`)

	parsed, err := ledger.ParseReceipt([]byte(receipt))
	require.NoError(t, err)
	changed := strings.Replace(string(parsed.Record), "held by B", "held by X", 1)
	require.Empty(t, verifyReceipt(1, strings.Replace(receipt, base64.StdEncoding.EncodeToString(parsed.Record), base64.StdEncoding.EncodeToString([]byte(changed)), 1)))
	require.Contains(t, verifyReceipt(1, receipt[:len(receipt)/2], "--json"), `"ok":false`)
	runWithInput(ctx, t, 2, nil, "receipt", "verify", "-")
}
