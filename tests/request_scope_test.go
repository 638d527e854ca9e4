//go:build process

package tests

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func TestIdempotencyKeyFollowsItsCredential(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	admin, options := connectToCluster(t, c.GetClientOptions()), addWriter(ctx, t, c, "gate0")
	holder, err := admin.GetPrincipal(ctx, "gate0")
	require.NoError(t, err)
	w, line := newWireClient(ctx, t, options, c.Nodes[0]), formatAddition("count", "")
	var expected []wireResult
	for index := range 3 {
		// Each attempt has one more line, so each holder executes one.
		results := w.sendLines(streamPath, strings.Repeat(line, index+1), "Idempotency-Key", "stream")
		expected = append(expected, results[index])
		require.Equal(t, expected, results, "results under holder %d", index)
		require.Equal(t, fmt.Sprint(index+1), results[index].Sums["count"])

		_, err = admin.RevokePrincipal(ctx, holder.Name)
		require.NoError(t, err)
		holder = client.Principal{Name: fmt.Sprint("gate", index+1), Grants: holder.Grants, Credentials: holder.Credentials}
		_, err = admin.PutPrincipal(ctx, holder)
		require.NoError(t, err)
	}
	// After the restart, the moves are behind more changes than one read covers.
	for index := range 70 {
		_, credential := client.GenerateToken()
		_, err = admin.PutPrincipal(ctx, client.Principal{Name: fmt.Sprint("other", index), Credentials: []client.Credential{credential}})
		require.NoError(t, err)
	}
	require.NoError(t, errors.Join(c.Nodes[0].Kill(), c.Nodes[0].Start(), c.WaitUntilReady(ctx)))
	require.Equal(t, expected[0], w.sendTransaction(line, "Idempotency-Key", "stream"), "results under holder 3")
	require.Equal(t, "request_conflict", w.sendTransaction(formatAddition("other", ""), "Idempotency-Key", "stream").Error.Code)
	require.Equal(t, "4", w.sendTransaction(line, "Idempotency-Key", "new").Sums["count"])
	history, err := admin.GetHistory(ctx, "count", client.HistoryOptions{Limit: 1})
	require.NoError(t, err)
	require.Equal(t, holder.Name, history.Entries[0].Principal, "record of the last holder")
	stranger := newWireClient(ctx, t, addWriter(ctx, t, c, "stranger"), c.Nodes[0])
	require.Equal(t, "5", stranger.sendTransaction(line, "Idempotency-Key", "stream").Sums["count"], "sum under another credential")
}

func TestOnlyARetryUnderAMovedCredentialWaitsForTheArchive(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), filepath.Join(t.TempDir(), "archive")
	c := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true, ChunkSizeBytes: 16 << 10, SnapshotInterval: 20, Archive: config.ArchiveOptions{Location: location, LocalRetention: "0"}})
	admin, line := connectToCluster(t, c.GetClientOptions()), formatAddition("count", "")
	w := newWireClient(ctx, t, addWriter(ctx, t, c, "former"), c.Nodes[0])
	first := w.sendTransaction(line, "Idempotency-Key", "first")
	former, err := admin.GetPrincipal(ctx, "former")
	require.NoError(t, err)
	_, err = admin.RevokePrincipal(ctx, "former")
	require.NoError(t, err)
	moveID, err := admin.PutPrincipal(ctx, client.Principal{Name: "current", Grants: former.Grants, Credentials: former.Credentials})
	require.NoError(t, err)
	waitUntil(ctx, t, "the move is pruned", func() bool {
		_, err := admin.Put(ctx, "padding", make([]byte, 1<<10))
		require.NoError(t, err)
		status, err := c.Nodes[0].GetStatus(ctx)
		return err == nil && status.Archive != nil && status.Archive.PrunedVersion > moveID.Version
	})
	require.NoError(t, errors.Join(c.Nodes[0].Terminate(ctx), os.Rename(location, location+".offline"), c.Nodes[0].Start(), c.WaitUntilReady(ctx)))
	require.Nil(t, w.sendOnce(transactionsPath, line, "Idempotency-Key", "first"), "final result of a retry without the archive")
	require.Equal(t, "2", w.sendTransaction(line, "Idempotency-Key", "second").Sums["count"])
	require.NoError(t, os.Rename(location+".offline", location))
	require.Equal(t, first, w.sendTransaction(line, "Idempotency-Key", "first"))
}

func TestRequestOfAnUnrelatedLedgerNeverExecutes(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	w := newWireClient(ctx, t, c.GetClientOptions(), c.Nodes[0])
	otherID := strings.Map(func(digit rune) rune { return map[bool]rune{true: '1', false: '0'}[digit == '0'] }, getLedgerID(t, c))
	require.Equal(t, "ledger_restored", w.sendTransaction(formatOrderedAddition(1, 0, otherID)).Error.Code, "code under another first_ledger")
	require.Equal(t, "1", w.sendTransaction(formatOrderedAddition(2, 1, getLedgerID(t, c))).Sums["count"])
}

func TestRestoredLedgerServesNewSessionsBeforeTheFinalizeStep(t *testing.T) {
	t.Parallel()
	ctx, oldBinary, location := newContext(t), getPreviousBinary(t), t.TempDir()
	parent := startCluster(ctx, t, localcluster.Options{Binary: oldBinary, NodeCount: 1})
	replaceBinaries(ctx, t, parent, binaryPath, parent.Nodes...)
	formatRequest := func(session string) string {
		return formatAddition("count", `"session":%q,"request_number":1,`, session+testSecret)
	}
	w := newWireClient(ctx, t, parent.GetClientOptions(), parent.Nodes[0])
	inherited := w.sendTransaction(formatRequest("inherited"))
	inheritedID, err := ledger.ParseTransactionID(inherited.TransactionID)
	require.NoError(t, err)
	_, err = newClient(t, parent.GetEndpoints()...).GetReceipt(ctx, inheritedID)
	require.NoError(t, err)
	refusal := w.sendTransaction(formatAddition("count", ""), "Idempotency-Key", "key")
	require.Equal(t, []string{"upgrade_required", "unknown"}, []string{refusal.Error.Code, refusal.Outcome}, "answer to an Idempotency-Key, which an old node may have ignored")
	replaceBinaries(ctx, t, parent, oldBinary, parent.Nodes...)
	waitUntil(ctx, t, "the backup succeeds", func() bool {
		return exec.CommandContext(ctx, oldBinary, listBackupArguments(parent, location)...).Run() == nil
	})
	c := startCluster(ctx, t, localcluster.Options{Binary: oldBinary, NodeCount: 1, CreateCommand: []string{"restore", location, "--trust", parent.TrustPath}})
	replaceBinaries(ctx, t, c, binaryPath, c.Nodes...)
	w = newWireClient(ctx, t, c.GetClientOptions(), c.Nodes[0])
	require.Equal(t, "upgrade_required", w.sendTransaction(formatRequest("inherited")).Error.Code, "code of a session from before the restore")
	created := w.sendTransaction(formatRequest("created"))
	require.Equal(t, "2", created.Sums["count"], "sum of a new session")
	require.Equal(t, created, w.sendTransaction(formatRequest("created")))

	finalizeUpgrade(ctx, t, c)
	require.Equal(t, []wireResult{inherited, created}, w.sendLines(streamPath, formatRequest("inherited")+formatRequest("created")), "results after the finalize step")
}

func TestConformanceOfOutboxBeforeTheFinalizeStep(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		c := startCluster(ctx, t, localcluster.Options{Binary: getPreviousBinary(t), NodeCount: 1})
		replaceBinaries(ctx, t, c, binaryPath, c.Nodes...)
		d, increment := startDriver(ctx, t, program, conformance.Configuration{Endpoints: c.GetEndpoints()}), formatEntry(`{"writes":[{"key":"count","add":1}]}`)
		d.openOutbox(t.TempDir())
		var sums []int64
		for _, entryCount := range []int{1, 3} {
			d.appendEntries(slices.Repeat([]conformance.Entry{increment}, entryCount)...)
			for _, result := range d.runCommand(flushCommand) {
				sums = append(sums, result.Sums["count"])
			}
		}
		require.Equal(t, []int64{1, 2, 3, 4}, sums)
	})
}
