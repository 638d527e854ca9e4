//go:build process

package tests

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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

func TestConformanceOfOutboxCopies(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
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
			shared := d.runCommand(flushCommand)[0]
			credentials := issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "gate", "--grant", "read,write:Test")
			d = startDriver(ctx, t, program, conformance.Configuration{Credentials: credentials}).restoreOutbox(t.TempDir(), backup)
			appendIncrements(d, 1)
			require.Equal(t, shared, d.runCommand(flushCommand)[0])
			requireCount(d, "3")
		})
		t.Run("archive-copy", func(t *testing.T) {
			original, directory, _ := startOriginal(t, 0, 3)
			target := filepath.Join(t.TempDir(), "copy")
			require.NoError(t, exec.CommandContext(ctx, "cp", "-a", directory, target).Run())
			d := startTerminal(t)
			d.openOutbox(target)
			expected := d.runCommand(flushCommand)
			require.Len(t, expected, 3)
			require.Equal(t, expected, original.runCommand(flushCommand))
			requireCount(d, "3")
		})
		t.Run("abandoned-by-the-original", func(t *testing.T) {
			d, _, backup := startOriginal(t, 0, 2)
			d.runCommand(conformance.Command{Operation: conformance.Abandon, Number: 1})
			second := d.runCommand(flushCommand)[0]
			d = startTerminal(t).restoreOutbox(t.TempDir(), backup)
			require.Equal(t, []conformance.Message{{Sequence: 1, Code: "request_superseded", Outcome: "refused"}, second}, d.runCommand(flushCommand))
			requireCount(d, "1")
		})
		t.Run("expired-outcome", func(t *testing.T) {
			d, directory, backup := startOriginal(t, 0, 1)
			d.runCommand(flushCommand)
			d.expireOutboxEntries()
			d.killProcess()
			d = startTerminal(t).restoreOutbox(directory, backup)
			require.Empty(t, d.requireFailure(flushCommand, "outbox_copied", "unknown"))
			requireCount(d, "1")
		})
	})
}

// expireOutboxEntries evicts the outcomes of an outbox's entries with later ones of the same opening.
func (d *driverProcess) expireOutboxEntries() {
	d.appendEntries(slices.Repeat([]conformance.Entry{newPutEntry("later", nil)}, transaction.RetainedOutcomeCount)...)
	d.runCommand(flushCommand)
}

func TestConformanceOfOutboxCrashAfterAbandoning(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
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
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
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
