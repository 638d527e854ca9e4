package tests

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestConformanceOfOutboxWithMissingRecords(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		configuration := conformance.Configuration{Endpoints: startCluster(ctx, t, localcluster.Options{NodeCount: 1}).GetEndpoints()}
		d, directory := startDriver(ctx, t, program, configuration), t.TempDir()
		d.openOutbox(directory)
		d.appendEntries(newPutEntry("compacted", make([]byte, 1<<20)))
		beforeCompaction := readOutboxLog(t, directory)
		d.runCommand(flushCommand)
		d.appendEntries(newPutEntry("a", nil), newPutEntry("b", nil))
		d.killProcess()
		path, content := filepath.Join(directory, "outbox.log"), readOutboxLog(t, directory)

		d = startDriver(ctx, t, program, configuration)
		requireOpenFails := func(fault string) {
			for range 2 { // A failed open must keep the evidence.
				_, completion := d.tryCommand(conformance.Command{Operation: conformance.OpenOutbox, Key: directory})
				require.Contains(t, completion.Error, "outbox.synced", fault)
			}
		}
		require.NoError(t, os.WriteFile(path, content[:bytes.LastIndexByte(content[:len(content)-1], '\n')+1], 0o600))
		requireOpenFails("truncation at a line end")
		require.NoError(t, os.WriteFile(path, beforeCompaction, 0o600))
		requireOpenFails("an older log")
		require.NoError(t, os.Remove(path))
		requireOpenFails("a missing log")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.EqualValues(t, 3, d.openOutbox(directory).Sequence)
	})
}

// Without this sync, a power loss can revert the marker, and damage of the last append then equals a torn write.
func TestConformanceOfOutboxMarkerSync(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		if exec.CommandContext(ctx, "strace", "-o", os.DevNull, "true").Run() != nil {
			t.Skip("needs strace")
		}
		tracePath := filepath.Join(t.TempDir(), "trace")
		tracer := []string{"strace", "-f", "-y", "-o", tracePath, "-e", "trace=fsync,fdatasync"}
		d := startDriver(ctx, t, slices.Concat(tracer, program), conformance.Configuration{Endpoints: []string{startMockLedger(t, mockLedgerID, nil)}})
		d.openOutbox(t.TempDir())
		const appendCount = 10
		for range appendCount {
			d.appendEntries(newPutEntry("key", nil))
		}
		d.stopProcess()
		trace, err := os.ReadFile(tracePath)
		require.NoError(t, err)
		require.GreaterOrEqual(t, bytes.Count(trace, []byte("outbox.synced>")), appendCount, "syncs of the marker")
	})
}
