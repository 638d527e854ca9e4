//go:build process

package tests

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func readOutboxLog(t *testing.T, directory string) []byte {
	content, err := os.ReadFile(filepath.Join(directory, "outbox.log"))
	require.NoError(t, err)
	return content
}

// restoreOutbox opens directory with content as its log. The directory keeps its inode, as in a disk image.
// The sync marker of a later log is removed, since it would report the older one as truncated.
func (d *driverProcess) restoreOutbox(directory string, content []byte) *driverProcess {
	require.NoError(d.t, os.RemoveAll(filepath.Join(directory, "outbox.synced")))
	require.NoError(d.t, os.WriteFile(filepath.Join(directory, "outbox.log"), content, 0o600))
	d.openOutbox(directory)
	return d
}

// replaceDirectoryInodes returns a log whose entries name another inode number than that of their directory.
func replaceDirectoryInodes(log []byte) (replaced []byte) {
	pattern := regexp.MustCompile(`"directory_inode":\d+`)
	for line := range bytes.Lines(log) {
		_, body, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
		body = pattern.ReplaceAll(body, []byte(`"directory_inode":0`))
		replaced = fmt.Appendf(replaced, "%08x %s\n", crc32.ChecksumIEEE(body), body)
	}
	return replaced
}

func TestConformanceOfOutboxCopies(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		startTerminal := func(t *testing.T) *driverProcess {
			return startDriver(ctx, t, program, conformance.Configuration{Credentials: cluster.AdminDirectory})
		}
		// Every entry of a subtest has the same content, so only its request ID distinguishes it.
		appendIncrements := func(d *driverProcess, count int) {
			d.appendEntries(slices.Repeat([]conformance.Entry{formatEntry(`{"writes":[{"key":%q,"add":1}]}`, d.t.Name())}, count)...)
		}
		requireCount := func(d *driverProcess, expected string) {
			require.Equal(d.t, expected, string(d.runCommand(conformance.Command{Operation: conformance.Get, Key: d.t.Name()})[0].Value))
		}
		startOriginal := func(t *testing.T, sentCount, pendingCount int) (d *driverProcess, directory string, backup []byte) {
			d, directory = startTerminal(t), t.TempDir()
			d.openOutbox(directory)
			appendIncrements(d, sentCount)
			d.runCommand(flushCommand)
			appendIncrements(d, pendingCount)
			return d, directory, readOutboxLog(t, directory)
		}

		t.Run("shared-entries-execute-once", func(t *testing.T) {
			d, directory, backup := startOriginal(t, 0, 40)
			expected := d.runCommand(flushCommand)
			d.killProcess()
			d = startTerminal(t).restoreOutbox(directory, backup)
			require.Equal(t, expected, d.runCommand(flushCommand))
			requireCount(d, "40")
		})
		t.Run("new-entries-all-execute", func(t *testing.T) {
			d, directory, backup := startOriginal(t, 1, 1)
			appendIncrements(d, 1)
			shared := d.runCommand(flushCommand)[0]
			for _, target := range []string{directory, t.TempDir()} {
				d.killProcess()
				d = startTerminal(t).restoreOutbox(target, backup)
				appendIncrements(d, 1)
				require.Equal(t, shared, d.runCommand(flushCommand)[0])
			}
			requireCount(d, "5")
		})
		t.Run("other-principal", func(t *testing.T) {
			d, _, backup := startOriginal(t, 1, 1)
			d.runCommand(flushCommand)
			credentials := issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "gate", "--grant", "read,write:Test")
			d = startDriver(ctx, t, program, conformance.Configuration{Credentials: credentials}).restoreOutbox(t.TempDir(), backup)
			appendIncrements(d, 1)
			require.Empty(t, d.requireFailure(flushCommand, "outbox_copied", ""))
			d.runCommand(conformance.Command{Operation: conformance.Abandon, Number: 2})
			require.Len(t, d.runCommand(flushCommand), 1)
			requireCount(d, "3")
		})
		t.Run("renumbered-directory", func(t *testing.T) {
			d, directory, backup := startOriginal(t, 0, 3)
			d.killProcess()
			d = startTerminal(t).restoreOutbox(directory, replaceDirectoryInodes(backup))
			require.Len(t, d.runCommand(flushCommand), 3, "results after a mount that renumbers inodes")
			requireCount(d, "3")
		})
		t.Run("changed-permissions", func(t *testing.T) {
			d, directory, _ := startOriginal(t, 0, 3)
			d.killProcess()
			require.NoError(t, os.Chmod(filepath.Join(directory, "outbox.origin"), 0o640))
			d = startTerminal(t)
			d.openOutbox(directory)
			require.Len(t, d.runCommand(flushCommand), 3)
		})
		t.Run("archive-copy", func(t *testing.T) {
			d, directory, _ := startOriginal(t, 0, 1)
			d.killProcess()
			time.Sleep(20 * time.Millisecond) // A change time can be as coarse as the kernel's tick.
			target := filepath.Join(t.TempDir(), "copy")
			require.NoError(t, exec.CommandContext(ctx, "cp", "-a", directory, target).Run())
			d = startTerminal(t)
			d.openOutbox(target)
			require.Empty(t, d.requireFailure(flushCommand, "outbox_copied", ""))
		})
		t.Run("expired-outcome", func(t *testing.T) {
			d, directory, backup := startOriginal(t, 0, 1)
			d.runCommand(flushCommand)
			d.killProcess()
			expireLastRequest(ctx, t, connectToCluster(t, cluster.GetClientOptions()), t.Name())
			d = startTerminal(t).restoreOutbox(directory, backup)
			require.Empty(t, d.requireFailure(flushCommand, "outbox_copied", "unknown"))
			requireCount(d, "1")
		})
	})
}

// expireLastRequest evicts the outcome of the last write of key with later requests of its client.
func expireLastRequest(ctx context.Context, t *testing.T, connection *client.Client, key string) {
	page, err := connection.GetHistory(ctx, key, client.HistoryOptions{Limit: 1})
	require.NoError(t, err)
	requestID, stream := page.Entries[0].RequestID, connection.NewStream(ctx, func(client.Result, error) {})
	for range transaction.RetainedOutcomeCount {
		requestID.Number++
		require.NoError(t, stream.Send(client.Transaction{RequestID: requestID, Writes: []client.Write{{Key: "later"}}}))
	}
	require.NoError(t, stream.Close())
}

func TestConformanceOfOutboxCrashAfterAbandoning(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		configuration := conformance.Configuration{Endpoints: startCluster(ctx, t, localcluster.Options{NodeCount: 1}).GetEndpoints()}
		d, directory := startDriver(ctx, t, program, configuration), t.TempDir()
		d.openOutbox(directory)
		d.appendEntries(newPutEntry("abandoned", nil), newPutEntry("sent", nil))
		expected := d.runCommand(conformance.Command{Operation: conformance.Abandon, Number: 1})[0]
		d.killProcess()

		// A power loss tears the acknowledgement, which was not synced.
		content := readOutboxLog(t, directory)
		d = startDriver(ctx, t, program, configuration).restoreOutbox(directory, content[:len(content)-1])
		results := d.runCommand(flushCommand)
		require.Len(t, results, 2)
		require.Equal(t, expected, results[0])
		require.Equal(t, []conformance.Message{{Key: "sent", TransactionID: results[1].TransactionID}}, d.runCommand(conformance.Command{Operation: conformance.Scan}))
	})
}

func TestConformanceOfOutboxImageAfterARestore(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		parent, directory, location := startCluster(ctx, t, localcluster.Options{NodeCount: 1}), t.TempDir(), t.TempDir()
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: parent.GetEndpoints()})
		increment := formatEntry(`{"writes":[{"key":"count","add":1}]}`)
		d.putValue("count", []byte("0"))
		d.openOutbox(directory)
		d.appendEntries(increment, increment, increment)
		image := readOutboxLog(t, directory)
		kept := d.runCommand(flushCommand)[:2]
		d.killProcess()
		runCommand(ctx, t, listBackupArguments(parent, location)...)
		_, keptVersion, _ := strings.Cut(kept[1].TransactionID, ".")
		child, _ := startChildCluster(ctx, t, parent, 1, "restore", location, "--to", keptVersion)

		d = startDriver(ctx, t, program, conformance.Configuration{Endpoints: child.GetEndpoints()}).restoreOutbox(directory, image)
		d.appendEntries(increment)
		results := d.runCommand(flushCommand)
		require.Len(t, results, 4)
		require.Equal(t, kept, results[:2])
		expected := conformance.Message{Key: "count", Value: []byte("4"), TransactionID: results[3].TransactionID}
		require.Equal(t, expected, d.runCommand(conformance.Command{Operation: conformance.Get, Key: "count"})[0])
	})
}
