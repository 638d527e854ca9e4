//go:build process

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
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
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
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		d, readTrace := startTracedDriver(ctx, t, program, "-e", "trace=fsync,fdatasync")
		d.openOutbox(t.TempDir())
		const appendCount = 10
		for range appendCount {
			d.appendEntries(newPutEntry("key", nil))
		}
		d.stopProcess()
		require.GreaterOrEqual(t, bytes.Count(readTrace(), []byte("outbox.synced>")), appendCount, "syncs of the marker")
	})
}

func TestConformanceOfOutboxAfterAFailedSync(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		parent, err := filepath.EvalSymlinks(t.TempDir())
		require.NoError(t, err)
		healthy, failing := filepath.Join(parent, "healthy"), filepath.Join(parent, "failing")
		d, _ := startTracedDriver(ctx, t, program, "-P", filepath.Join(failing, "outbox.log"), "-e", "inject=fsync,fdatasync:error=ENOSPC")
		d.openOutbox(healthy)
		d.appendEntries(newPutEntry("confirmed", nil))
		require.NoError(t, os.Rename(healthy, failing))
		// A client that checks the path of its log must still reach the sync.
		require.NoError(t, os.Symlink(failing, healthy))
		_, completion := d.tryCommand(conformance.Command{Operation: conformance.Append, Entries: []conformance.Entry{newPutEntry("failed", nil)}})
		require.NotEmpty(t, completion.Error)
		d.stopProcess()
		d, _ = startTracedDriver(ctx, t, program, "-e", "trace=none")
		require.EqualValues(t, 1, d.openOutbox(failing).Sequence, "the failed append must change nothing")
		d.stopProcess()
	})
}

// Linux marks a page clean after a failed writeback, so a sync alone would not make the tail durable.
func TestConformanceOfOutboxWithAnUnsyncedTail(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		directory := t.TempDir()
		markerPath := filepath.Join(directory, "outbox.synced")
		d, _ := startTracedDriver(ctx, t, program, "-e", "trace=none")
		d.openOutbox(directory)
		marker, err := os.ReadFile(markerPath)
		require.NoError(t, err)
		d.appendEntries(newPutEntry("unsynced-key", nil))
		d.stopProcess()
		require.NoError(t, os.WriteFile(markerPath, marker, 0o600))

		d, readTrace := startTracedDriver(ctx, t, program, "-s", "4096", "-e", "trace=write,pwrite64")
		require.EqualValues(t, 1, d.openOutbox(directory).Sequence)
		d.stopProcess()
		require.Regexp(t, `outbox\.log.*unsynced-key`, string(readTrace()), "the tail must be written again")
	})
}

// startTracedDriver runs program under strace with flags. stopProcess must precede readTrace.
func startTracedDriver(ctx context.Context, t *testing.T, program []string, flags ...string) (d *driverProcess, readTrace func() []byte) {
	if exec.CommandContext(ctx, "strace", "-o", os.DevNull, "true").Run() != nil {
		t.Skip("needs strace")
	}
	path := filepath.Join(t.TempDir(), "trace")
	d = startDriver(ctx, t, slices.Concat([]string{"strace", "-f", "-y", "-o", path}, flags, program), conformance.Configuration{Endpoints: []string{startMockLedger(t, mockLedgerID, nil)}})
	// Killing strace would leave the driver running.
	t.Cleanup(func() { _ = d.input.Close() })
	return d, func() []byte {
		trace, err := os.ReadFile(path)
		require.NoError(t, err)
		return trace
	}
}
