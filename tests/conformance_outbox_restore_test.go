//go:build process

package tests

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// restoreWholeCluster returns a one-node cluster with every record of parent.
func restoreWholeCluster(ctx context.Context, t *testing.T, parent *localcluster.Cluster, flags ...string) *localcluster.Cluster {
	location := t.TempDir()
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	child, _ := startChildCluster(ctx, t, parent, 1, append([]string{"restore", location}, flags...)...)
	return child
}

// The images never learn the tag of the second ledger, in which the originals send their entries.
func TestConformanceOfOutboxImageAfterTwoRestores(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		startTerminal := func(cluster *localcluster.Cluster) *driverProcess {
			return startDriver(ctx, t, program, conformance.Configuration{Endpoints: cluster.GetEndpoints()})
		}
		first, increment := startCluster(ctx, t, localcluster.Options{NodeCount: 1}), formatEntry(`{"writes":[{"key":"count","add":1}]}`)
		directories := []string{t.TempDir(), t.TempDir()}
		var images [][]byte
		for index, directory := range directories {
			d := startTerminal(first)
			if index == 1 {
				d.putValue("count", []byte("0")) // Only this outbox knows a ledger ID when it appends.
			}
			d.openOutbox(directory)
			d.appendEntries(increment, increment, increment)
			d.killProcess()
			images = append(images, readOutboxLog(t, directory))
		}
		flushImages := func(cluster *localcluster.Cluster) (results []conformance.Message) {
			for index, directory := range directories {
				d := startTerminal(cluster).restoreOutbox(directory, images[index])
				results = append(results, d.runCommand(flushCommand)...)
				d.killProcess()
			}
			return results
		}
		second := restoreWholeCluster(ctx, t, first)
		expected := flushImages(second)
		require.Equal(t, map[string]int64{"count": 6}, expected[5].Sums)
		for _, flags := range [][]string{nil, {"--keep-client-ids"}} {
			require.Equal(t, expected, flushImages(restoreWholeCluster(ctx, t, second, flags...)), "entries executed again")
		}
	})
}

func TestConformanceOfOutboxImageUnderAnotherPrincipal(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		credentials := map[string]string{}
		for _, name := range []string{"old", "new"} {
			credentials[name] = issueTerminalCredentials(ctx, t, cluster.AdminDirectory, name, "--grant", "read,write")
		}
		startTerminal := func(name string) *driverProcess {
			return startDriver(ctx, t, program, conformance.Configuration{Credentials: credentials[name]})
		}
		// The first copy sends a backlog that was appended as "old". The second is an image in the same directory.
		for _, test := range []struct{ key, first, second string }{{"forward", "old", "new"}, {"backward", "new", "old"}} {
			d, directory, increment := startTerminal("old"), t.TempDir(), formatEntry(`{"writes":[{"key":%q,"add":1}]}`, test.key)
			d.openOutbox(directory)
			d.appendEntries(newPutEntry("sent", nil))
			d.runCommand(flushCommand)
			d.appendEntries(increment, increment)
			d.killProcess()
			image := readOutboxLog(t, directory)
			d = startTerminal(test.first).restoreOutbox(directory, image)
			expected := d.runCommand(flushCommand)
			d.killProcess()

			d = startTerminal(test.second).restoreOutbox(directory, image)
			d.appendEntries(increment)
			results := d.runCommand(flushCommand)
			require.Len(t, results, 3)
			require.Equal(t, expected, results[:2], test.key)
			require.Equal(t, map[string]int64{test.key: 3}, results[2].Sums)
		}
	})
}

// The entry has the tag of a ledger that is no ancestor of the last one.
func TestConformanceOfOutboxEntryFromADiscardedLedger(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		startTerminal := func(cluster *localcluster.Cluster) *driverProcess {
			return startDriver(ctx, t, program, conformance.Configuration{Endpoints: cluster.GetEndpoints()})
		}
		first, directory := startCluster(ctx, t, localcluster.Options{NodeCount: 1}), t.TempDir()
		startTerminal(first).putValue("count", []byte("0"))
		d := startTerminal(restoreWholeCluster(ctx, t, first))
		d.putValue("count", []byte("0")) // The response has the ledger ID.
		d.openOutbox(directory)
		d.appendEntries(formatEntry(`{"writes":[{"key":"count","add":1}]}`))
		d.killProcess()
		image, second := readOutboxLog(t, directory), restoreWholeCluster(ctx, t, first)
		d = startTerminal(second).restoreOutbox(directory, image)
		expected := d.runCommand(flushCommand)
		d.killProcess()

		d = startTerminal(restoreWholeCluster(ctx, t, second, "--keep-client-ids")).restoreOutbox(directory, image)
		require.Equal(t, expected, d.runCommand(flushCommand), "result under the tag of a discarded ledger")
	})
}

func TestConformanceOfOutboxImageAfterLedgerRestored(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		parent, directory := startCluster(ctx, t, localcluster.Options{NodeCount: 1}), t.TempDir()
		d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: parent.GetEndpoints()})
		increment := formatEntry(`{"writes":[{"key":"count","add":1}]}`)
		d.putValue("count", []byte("0"))
		child := restoreWholeCluster(ctx, t, parent)
		configuration := conformance.Configuration{Endpoints: child.GetEndpoints()}
		d.openOutbox(directory)
		d.appendEntries(increment, increment)
		image := readOutboxLog(t, directory)
		d.runCommand(flushCommand)
		d.killProcess()
		original, _, _ := bytes.Cut(readOutboxLog(t, directory)[len(image):], []byte("\n"))
		require.Contains(t, string(original), `"batch"`)
		original = slices.Concat(image, original, []byte("\n"))

		expected := []conformance.Message{{Sequence: 1, Code: "ledger_restored", Outcome: "unknown"}, {Sequence: 2, Code: "ledger_restored", Outcome: "unknown"}}
		for restoreCount := 1; restoreCount <= 2; restoreCount++ {
			if restoreCount == 2 {
				configuration.Endpoints = restoreWholeCluster(ctx, t, child).GetEndpoints()
			}
			for _, log := range [][]byte{original, image, original, image} {
				d = startDriver(ctx, t, program, configuration).restoreOutbox(directory, log)
				require.Equal(t, expected, d.runCommand(flushCommand), "results after %d restores, with a log of %d bytes", restoreCount, len(log))
				d.killProcess()
			}
		}
		d = startDriver(ctx, t, program, configuration)
		d.openOutbox(directory)
		d.appendEntries(increment)
		require.Equal(t, map[string]int64{"count": 1}, d.runCommand(flushCommand)[0].Sums)
	})
}
