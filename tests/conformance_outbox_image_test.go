//go:build process

package tests

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestConformanceOfOutboxImages(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		admin, other := cluster.AdminDirectory, issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "other", "--grant", "read,write")
		connection := connectToCluster(t, cluster.GetClientOptions())
		startTerminal := func(t *testing.T, credentials string) *driverProcess {
			return startDriver(ctx, t, program, conformance.Configuration{Credentials: credentials})
		}
		newIncrement := func(t *testing.T) conformance.Entry { return formatEntry(`{"writes":[{"key":%q,"add":1}]}`, t.Name()) }
		// sendOriginal sends two entries. The second is pending in image.
		sendOriginal := func(t *testing.T, credentials string) (d *driverProcess, directory string, image []byte) {
			d, directory = startTerminal(t, credentials), t.TempDir()
			d.openOutbox(directory)
			for range 2 {
				d.appendEntries(newIncrement(t))
				image = readOutboxLog(t, directory)
				d.runCommand(flushCommand)
			}
			return d, directory, image
		}

		t.Run("new-entry-does-not-expire", func(t *testing.T) {
			d, directory, _ := sendOriginal(t, admin)
			d.killProcess()
			image := readOutboxLog(t, directory)
			d = startTerminal(t, admin).restoreOutbox(directory, image)
			d.appendEntries(newIncrement(t))
			d.killProcess()
			offlineLog := readOutboxLog(t, directory)
			d = startTerminal(t, admin).restoreOutbox(directory, image)
			d.appendEntries(newIncrement(t))
			d.runCommand(flushCommand)
			d.expireOutboxEntries()
			d.killProcess()
			results := startTerminal(t, admin).restoreOutbox(directory, offlineLog).runCommand(flushCommand)
			require.Equal(t, map[string]int64{t.Name(): 4}, results[0].Sums)
		})
		t.Run("expired-under-another-principal", func(t *testing.T) {
			d, directory, image := sendOriginal(t, admin)
			d.expireOutboxEntries()
			d.killProcess()
			startTerminal(t, other).restoreOutbox(directory, image).requireFailure(flushCommand, "outbox_copied", "unknown")
		})
		t.Run("first-principal-lost-the-key", func(t *testing.T) {
			d, directory, image := sendOriginal(t, issueTerminalCredentials(ctx, t, admin, "moved", "--grant", "read,write"))
			d.killProcess()
			restrictPrincipal(ctx, t, connection, "moved")
			results := startTerminal(t, other).restoreOutbox(directory, image).runCommand(flushCommand)
			require.Equal(t, map[string]int64{t.Name(): 2}, results[0].Sums)
		})
	})
}

// restrictPrincipal leaves the principal name only the right to write other keys than those of the tests.
func restrictPrincipal(ctx context.Context, t *testing.T, admin *client.Client, name string) {
	principal, err := admin.GetPrincipal(ctx, name)
	require.NoError(t, err)
	principal.Grants = []client.Grant{{Prefix: "elsewhere/", Rights: []client.Right{client.RightWrite}}}
	_, err = admin.PutPrincipal(ctx, principal)
	require.NoError(t, err)
}
