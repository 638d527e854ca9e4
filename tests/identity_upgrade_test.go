//go:build process

package tests

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

const outboxBatchEntries = 4

// wireOutbox counts in one key. It keeps every batch, as images of its directory would.
type wireOutbox struct {
	// formatLine takes the number of the entry, and its field after, which is empty before the finalize step.
	formatLine func(number uint64, afterField string) (line string, headers []string)
	key        string
	headers    []string
	// orderedBatches are batches with after in each line.
	batches, orderedBatches []string
	results                 [][]wireResult
	// sentOrderedCount is the number of batches that executed with after.
	sentOrderedCount int
}

// sendBatch tries the nodes in turn until one commits the whole batch. Like an outbox, it omits after only once a node has refused that.
func (o *wireOutbox) sendBatch(ctx context.Context, senders []*wireClient, firstNumber uint64) error {
	var unorderedBody, orderedBody string
	for index, after := uint64(0), uint64(0); index < outboxBatchEntries; index++ {
		number := firstNumber + uint64(len(o.batches))*outboxBatchEntries + index
		orderedLine, _ := o.formatLine(number, fmt.Sprintf(`"after":"%d",`, after))
		line, headers := o.formatLine(number, "")
		unorderedBody, orderedBody, after, o.headers = unorderedBody+line, orderedBody+orderedLine, number, headers
	}
	body := orderedBody
	for attempt := len(o.batches); ctx.Err() == nil; attempt++ {
		results := senders[attempt%len(senders)].sendOnce(streamPath, body, o.headers...)
		// A node of release 0.2.0 rejects a session without naming a part.
		if len(results) != outboxBatchEntries || results[0].Error.Code == "invalid_request" && results[0].Error.Part == "" {
			time.Sleep(5 * time.Millisecond)
			continue
		}
		if results[0].Error.Code == "upgrade_required" && body != unorderedBody {
			body = unorderedBody
			continue
		}
		for index, result := range results {
			if expected := strconv.Itoa(len(o.batches)*outboxBatchEntries + index + 1); result.Sums[o.key] != expected {
				return fmt.Errorf("result of %s is %+v, expected the sum %s", o.key, result, expected)
			}
		}
		o.batches, o.results = append(o.batches, body), append(o.results, results)
		if o.orderedBatches = append(o.orderedBatches, orderedBody); body == orderedBody {
			o.sentOrderedCount++
		}
		return nil
	}
	return ctx.Err()
}

// requireSameResults sends the recent batches again. It follows the finalize step, so it also sends each with after.
func (o *wireOutbox) requireSameResults(t *testing.T, sender *wireClient) {
	for index := max(len(o.batches)-200, 0); index < len(o.batches); index++ {
		require.Equal(t, o.results[index], sender.sendLines(streamPath, o.batches[index], o.headers...), "results of a copy of %s", o.key)
		require.Equal(t, o.results[index], sender.sendLines(streamPath, o.orderedBatches[index], o.headers...), "results of an ordered copy of %s", o.key)
	}
}

func TestUpgradeRepeatsNoEntryOfAnOutbox(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{Binary: getPreviousBinary(t), NodeCount: 3, UseTLS: true, SnapshotInterval: 200})
	ledgerID, firstNumber := getLedgerID(t, c), getOutboxNumber(time.Now())
	replaceBinaries(ctx, t, c, binaryPath, c.Nodes[0])
	options := addWriter(ctx, t, c, "gate")
	var senders []*wireClient
	for _, node := range c.Nodes {
		senders = append(senders, newWireClient(ctx, t, options, node))
	}
	copySender := newWireClient(ctx, t, c.GetClientOptions(), c.Nodes[0])
	newOutboxes := func(name string) []*wireOutbox {
		opening := strings.Repeat(name, 16)
		return []*wireOutbox{
			{key: opening, formatLine: func(number uint64, _ string) (string, []string) {
				return formatOutboxEntry(opening, int(number%outboxBatchEntries), number, ledgerID, ledgerID)
			}},
			{key: name, formatLine: func(number uint64, afterField string) (string, []string) {
				return formatAddition(name, `"session":%q,"request_number":"%d",%s"first_ledger":%q,`, name+testSecret, number, afterField, ledgerID), nil
			}},
		}
	}
	require.Equal(t, "upgrade_required", copySender.sendTransaction(formatOrderedAddition(2, 1, ledgerID)).Error.Code, "code of an order across requests")
	require.Equal(t, "upgrade_required", copySender.sendTransaction(formatOrderedAddition(2, 0, ledgerID)).Error.Code, "code of an order across requests without a predecessor")
	// These outboxes send one batch beside nodes of the previous release, and are then offline.
	offline, busy := newOutboxes("a"), append(newOutboxes("b"), newOutboxes("c")...)
	for _, outbox := range offline {
		require.NoError(t, outbox.sendBatch(ctx, []*wireClient{senders[1], senders[0]}, firstNumber))
		require.Equal(t, "upgrade_required", copySender.sendLines(streamPath, outbox.batches[0], outbox.headers...)[0].Error.Code, "code of a second principal at version 2")
	}
	require.Equal(t, "upgrade_required", copySender.sendTransaction(formatAddition("count", ""), "Idempotency-Key", "key").Error.Code)

	var isStopped atomic.Bool
	var writers errgroup.Group
	for _, outbox := range busy {
		writers.Go(func() (err error) {
			for isLast := false; !isLast && err == nil; {
				isLast = isStopped.Load()
				err = outbox.sendBatch(ctx, senders, firstNumber)
			}
			return err
		})
	}
	runEachAsLeader(ctx, t, c)
	replaceBinaries(ctx, t, c, binaryPath, c.Nodes[1:]...)
	restored := restoreCurrentState(ctx, t, c)
	finalizeUpgrade(ctx, t, c)
	isStopped.Store(true)
	require.NoError(t, writers.Wait())
	require.NoError(t, errors.Join(c.Nodes[1].Kill(), c.Nodes[1].Start(), c.WaitUntilReady(ctx)))
	for _, outbox := range busy {
		require.NoError(t, outbox.sendBatch(ctx, []*wireClient{copySender}, firstNumber))
		require.Positive(t, outbox.sentOrderedCount, "batches of %s with after", outbox.key)
	}
	for _, outbox := range append(busy, offline...) {
		outbox.requireSameResults(t, copySender)
	}
	// One restore starts from version 2, and the other replays the upgrade record.
	for _, child := range []*localcluster.Cluster{restored, restoreCurrentState(ctx, t, c)} {
		for _, outbox := range offline {
			outbox.requireSameResults(t, newWireClient(ctx, t, child.GetClientOptions(), child.Nodes[0]))
		}
	}
	line, _ := formatOutboxEntry(strings.Repeat("d", 16), 0, firstNumber, ledgerID, ledgerID)
	require.Equal(t, "upgrade_required", copySender.sendTransaction(line).Error.Code, "code of an outbox of 0.2.0-dev")
	waitUntilFilesAreEqual(ctx, t, c)
	stopAndAudit(ctx, t, c)
}

func TestUpgradeKeepsTheAnswersOfARestoredLedger(t *testing.T) {
	t.Parallel()
	const importLine = `"client_id":"import.0123456789abcdef01234567%s","request_number":1,`
	ctx, oldBinary, location := newContext(t), getPreviousBinary(t), t.TempDir()
	parent := startCluster(ctx, t, localcluster.Options{Binary: oldBinary, NodeCount: 1, UseTLS: true})
	waitUntil(ctx, t, "the backup succeeds", func() bool {
		return exec.CommandContext(ctx, oldBinary, listBackupArguments(parent, location)...).Run() == nil
	})
	parentID, number := getLedgerID(t, parent), getOutboxNumber(time.Now())
	c := startCluster(ctx, t, localcluster.Options{Binary: oldBinary, NodeCount: 1, UseTLS: true, CreateCommand: []string{"restore", location, "--trust", parent.TrustPath}})
	childID, w := getLedgerID(t, c), newWireClient(ctx, t, c.GetClientOptions(), c.Nodes[0])
	sendEntry := func(opening, entryLedgerID, batchLedgerID string) wireResult {
		line, headers := formatOutboxEntry(strings.Repeat(opening, 16), 0, number, entryLedgerID, batchLedgerID)
		return w.sendTransaction(line, headers...)
	}
	// The name of the first admin contains the tag, so the terminal needs a principal of its own.
	replaceBinaries(ctx, t, c, binaryPath, c.Nodes...)
	options := addWriter(ctx, t, c, "gate")
	replaceBinaries(ctx, t, c, oldBinary, c.Nodes...)
	w = newWireClient(ctx, t, options, c.Nodes[0])
	require.Equal(t, "ledger_restored", sendEntry("a", parentID, parentID).Error.Code)
	committed, imported := sendEntry("b", childID, childID), w.sendTransaction(formatAddition("row", importLine, "@"+childID[:8]))
	require.Equal(t, []string{"", ""}, listCodes([]wireResult{committed, imported}))

	replaceBinaries(ctx, t, c, binaryPath, c.Nodes...)
	for name, result := range map[string]wireResult{
		"entry with the parent's tag": sendEntry("b", parentID, childID), "entry without its first tag": sendEntry("a", childID, childID),
		"ordered request": w.sendTransaction(formatOrderedAddition(2, 0, childID)), "import": w.sendTransaction(formatAddition("row", importLine, "")),
	} {
		require.Equal(t, "upgrade_required", result.Error.Code, "code at version 2 of the %s", name)
	}

	finalizeUpgrade(ctx, t, c)
	require.Equal(t, "ledger_restored", sendEntry("a", parentID, childID).Error.Code, "code of an image without the batch")
	require.Equal(t, committed, sendEntry("b", parentID, childID), "result under another tag")
	require.Equal(t, imported, w.sendTransaction(formatAddition("row", importLine, "")))
	require.Equal(t, "1", w.sendTransaction(formatOrderedAddition(2, 0, childID)).Sums["count"])
	require.Empty(t, sendEntry("c", parentID, childID).Error.Code, "code of an entry that was never in a batch")
}

func TestOtherPrincipalCannotExpireAnEntryOfAnEarlierOutbox(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true, SnapshotInterval: 1 << 20})
	ledgerID, number := getLedgerID(t, c), getOutboxNumber(time.Now())
	ownerOptions, otherOptions := addWriter(ctx, t, c, "gate"), addWriter(ctx, t, c, "other")
	formatEntry := func(number uint64) (string, []string) {
		return formatOutboxEntry(strings.Repeat("a", 16), 0, number, ledgerID, ledgerID)
	}
	first, headers := formatEntry(number)
	require.Empty(t, newWireClient(ctx, t, ownerOptions, c.Nodes[0]).sendTransaction(first, headers...).Error.Code)
	var foreignLines []string
	for index := range uint64(transaction.RetainedOutcomeCount + 1) {
		line, _ := formatEntry(number + 100 + index)
		foreignLines = append(foreignLines, line)
	}
	foreignResults := newWireClient(ctx, t, otherOptions, c.Nodes[0]).sendLines(streamPath, strings.Join(foreignLines, ""), headers...)
	require.Equal(t, make([]string, len(foreignLines)), listCodes(foreignResults))

	pending, _ := formatEntry(number + 1)
	// This restore precedes the backup's snapshot, so it rebuilds the outcomes from the records.
	_, lastVersion, _ := strings.Cut(foreignResults[len(foreignResults)-1].TransactionID, ".")
	for _, target := range []*localcluster.Cluster{restoreCurrentState(ctx, t, c, "--to", lastVersion), c} {
		options := target.GetClientOptions()
		options.Token = ownerOptions.Token
		owner := newWireClient(ctx, t, options, target.Nodes[0])
		expectedCode := map[bool]string{true: "", false: "ledger_restored"}[target == c]
		require.Equal(t, expectedCode, owner.sendTransaction(pending, headers...).Error.Code, "code of the pending entry")
		require.Equal(t, foreignResults[0], owner.sendTransaction(foreignLines[0], headers...), "result of a copy of a foreign entry")
	}
}
