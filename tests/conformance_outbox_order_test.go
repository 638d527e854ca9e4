//go:build process

package tests

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// startSlowUplink returns the URL of a TCP proxy whose pauses make the node divide a large batch into groups.
func startSlowUplink(t *testing.T, endpoint string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	forwardConnection := func(source net.Conn) {
		defer source.Close()
		target, err := net.Dial("tcp", strings.TrimPrefix(endpoint, "https://"))
		if err != nil {
			return
		}
		go func() {
			defer target.Close()
			for err := error(nil); err == nil; time.Sleep(20 * time.Millisecond) {
				_, err = io.CopyN(target, source, 16<<10)
			}
		}()
		_, _ = io.Copy(source, target) // The client sees an error as a closed connection.
	}
	go func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			go forwardConnection(source)
		}
	}()
	return "https://" + listener.Addr().String()
}

func TestConformanceOfTheOrderAfterACopiedEntry(t *testing.T) {
	const laterEntryCount = 20
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		endpoint := startSlowUplink(t, cluster.Nodes[0].Endpoint)
		for _, sharesLaterEntries := range []bool{false, true} {
			t.Run(fmt.Sprint("shares-later-entries=", sharesLaterEntries), func(t *testing.T) {
				laterEntries := slices.Repeat([]conformance.Entry{newPutEntry("position", make([]byte, 5000))}, laterEntryCount)
				laterEntries[0] = newPutEntry("position", nil) // It arrives in the group of the copied entry.
				original, directory := startDriver(ctx, t, program, conformance.Configuration{Credentials: cluster.AdminDirectory}), t.TempDir()
				original.openOutbox(directory)
				original.appendEntries(newPutEntry("installed", nil))
				sentImage := readOutboxLog(t, directory)
				if sharesLaterEntries {
					original.appendEntries(laterEntries...)
				}
				image := readOutboxLog(t, directory)
				original.killProcess()
				original = startDriver(ctx, t, program, conformance.Configuration{Credentials: cluster.AdminDirectory}).restoreOutbox(directory, sentImage)
				installed := original.runCommand(flushCommand)[0]
				original.killProcess()

				// New credentials have no discovered members, which would bypass the proxy.
				credentials := issueTerminalCredentials(ctx, t, cluster.AdminDirectory, fmt.Sprint("copy-", sharesLaterEntries), "--grant", "read,write")
				sender := startDriver(ctx, t, program, conformance.Configuration{Credentials: credentials, Endpoints: []string{endpoint}})
				if sender.restoreOutbox(directory, image); !sharesLaterEntries {
					sender.appendEntries(laterEntries...)
				}
				results := sender.runCommand(flushCommand)
				require.Len(t, results, 1+laterEntryCount)
				require.Equal(t, installed, results[0])
				var versions []ledger.Version
				for _, result := range results {
					id, err := ledger.ParseTransactionID(result.TransactionID)
					require.NoError(t, err)
					versions = append(versions, id.Version)
				}
				require.True(t, slices.IsSorted(versions), "execution order of the entries: %v", versions)
			})
		}
	})
}
