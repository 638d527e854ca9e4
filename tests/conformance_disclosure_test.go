//go:build process

package tests

import (
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
)

// A client of release 0.3.0 that crashes in its first handler changes only the sync marker.
func TestConformanceOfABatchThatAnotherClientMayHaveDisclosed(t *testing.T) {
	const previousMarker = `{"type":"sync","sequence":0,"unsynced_bytes":0,"synced_bytes":1}`
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		for _, marker := range []string{fmt.Sprintf("%08x %s\n", crc32.ChecksumIEEE([]byte(previousMarker)), previousMarker), ""} {
			m, directory := startMockSuccession(t), t.TempDir()
			openOutbox := func() *driverProcess {
				d := startDriver(ctx, t, program, conformance.Configuration{Credentials: m.credentials})
				d.openOutbox(directory)
				return d
			}
			require.Equal(t, "predecessor", m.readOnce(ctx, t, program))
			d := openOutbox()
			d.appendEntries(newPutEntry("key", nil))
			d.runCommand(conformance.Command{Operation: conformance.StartSender})
			waitUntil(ctx, t, "the log has a batch", func() bool { return strings.Contains(string(readOutboxLog(t, directory)), "@aaaaaaaa") })
			d.killProcess()
			require.NoError(t, os.WriteFile(filepath.Join(directory, "outbox.synced"), []byte(marker), 0o600))
			// This process rewrites the marker, which must not make the batch undisclosed again.
			d = openOutbox()
			d.appendEntries(newPutEntry("later", nil))
			d.killProcess()
			m.isPromoted.Store(true)
			openOutbox().runCommand(flushCommand)
			successorBatch := regexp.MustCompile(`.*"batch".*@bbbbbbbb.*`).Find(readOutboxLog(t, directory))
			require.Contains(t, string(successorBatch), `"sequence":2,`, "the first batch for the successor, with marker %q", marker)
		}
	})
}
