//go:build process

package tests

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func TestBothVerifiersRefuseTheSameInputs(t *testing.T) {
	t.Parallel()
	interpreter, ctx := findPython(t), newContext(t)
	c := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	pair, node := verifierPair{t, interpreter, c.TrustPath}, c.Nodes[0]
	saveCheckpoint := func() string {
		for index := range 5 {
			putValue(ctx, t, node, fmt.Sprint("key/", index))
		}
		version, path := getStatus(ctx, t, node).Committed.Version, pair.writeFile(nil)
		// The last record may be a checkpoint, which no later one covers.
		waitUntil(ctx, t, "the writes are signed", func() bool { return getStatus(ctx, t, node).CheckpointVersion+1 >= version })
		runCommand(ctx, t, "checkpoint", "--trust", c.TrustPath, "--save-checkpoint", path, "--endpoints", node.Endpoint)
		return path
	}
	earlyNote, earlyCount := saveCheckpoint(), getStatus(ctx, t, node).Committed.Version
	lateNote := saveCheckpoint()
	require.NoError(t, c.Stop(ctx))
	records := readAllRecords(t, node.GetLedgerDirectory())
	genesis, err := ledger.ParseGenesis(records[0].Payload)
	require.NoError(t, err)

	truncated := writeLedger(t, genesis, records[:earlyCount])
	require.True(t, pair.verifyLedger("both checkpoints", node.GetLedgerDirectory(), "--checkpoint", lateNote, "--checkpoint", earlyNote).OK)
	require.False(t, pair.verifyLedger("the first checkpoint is later", truncated, "--checkpoint", lateNote, "--checkpoint", earlyNote).OK)

	directory := writeLedger(t, genesis, records)
	path := filepath.Join(directory, ledger.ChunkName{FirstVersion: 1}.String())
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	for offset, index := ledger.GetChunkHeaderSize(1), 0; index < len(records)-1; offset, index = offset+len(records[index].AppendFrame(nil)), index+1 {
		content := slices.Clone(original)
		binary.LittleEndian.PutUint32(content[offset:], binary.LittleEndian.Uint32(content[offset:])^uint32(1+random.IntN(255))^1<<16)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.False(t, pair.verifyLedger(fmt.Sprint("length of version ", index+1), directory).OK)
	}

	missing := filepath.Join(t.TempDir(), "missing")
	for _, arguments := range [][]string{
		{truncated, "--trust", missing},
		{truncated, "--trust", earlyNote},
		{truncated, "--trust", c.TrustPath, "--checkpoint", missing},
		{truncated, "--trust", c.TrustPath, "--child", missing},
		{truncated, "--trust", c.TrustPath, "--child", c.TrustPath, "--child", missing},
		{missing, "--trust", c.TrustPath},
		{node.DataDirectory, "--trust", c.TrustPath},
	} {
		runWithInput(ctx, t, 2, nil, append([]string{"audit", "verify"}, arguments...)...)
		require.ErrorContains(t, exec.CommandContext(ctx, interpreter, append([]string{"-B", "../verifier", "ledger"}, arguments...)...).Run(), "exit status 2", "%v", arguments)
	}
}

func TestBothVerifiersNameWhatARestoreBeforeAnEarlierOneDiscards(t *testing.T) {
	t.Parallel()
	interpreter, ctx, location := findPython(t), newContext(t), t.TempDir()
	first := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	putValue(ctx, t, first.Nodes[0], "kept")
	keptVersion := getStatus(ctx, t, first.Nodes[0]).Committed.Version
	putValue(ctx, t, first.Nodes[0], "discarded/1")
	runCommand(ctx, t, listBackupArguments(first, location)...)
	second, _ := startChildCluster(ctx, t, first, 1, "restore", location)
	runCommand(ctx, t, "put", "discarded/2", "value", "--endpoints", second.Nodes[0].Endpoint)
	runCommand(ctx, t, listBackupArguments(second, location)...)
	third, _ := startChildCluster(ctx, t, second, 1, "restore", location, "--to", fmt.Sprint(keptVersion))
	require.NoError(t, second.Stop(ctx))

	pair, directory := verifierPair{t, interpreter, second.TrustPath}, second.Nodes[0].GetLedgerDirectory()
	result := pair.verifyLedger("restored before its genesis record", directory, "--child", third.TrustPath)
	require.True(t, result.OK)
	require.Equal(t, 2, result.Discarded.SignedCount)
	for _, notAChild := range []string{first.TrustPath, second.TrustPath} {
		require.False(t, pair.runVerifier(binaryPath, "audit", "verify", "--json", directory, "--child", notAChild).OK)
		require.False(t, pair.runPython("ledger", directory, "--child", notAChild).OK)
	}
}
