//go:build process

package tests

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
)

// getJavaCheckCommand returns the command line of a class in java/src/test.
func getJavaCheckCommand(t *testing.T, className string, arguments ...string) []string {
	driver := getDriverCommand(t, "java")
	return slices.Concat(driver[:len(driver)-1], []string{"example.hubbard.ledgerkv." + className}, arguments)
}

func requireProgramSucceeds(ctx context.Context, t *testing.T, command []string) {
	output, err := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestJavaOutboxMatchesAQueue(t *testing.T) {
	t.Parallel()
	for seed := range 2 {
		requireProgramSucceeds(newContext(t), t, getJavaCheckCommand(t, "OutboxModelCheck", filepath.Join(t.TempDir(), "outbox"), fmt.Sprint(seed), "400"))
	}
}

func TestJavaOutboxDrainsAFullVolume(t *testing.T) {
	t.Parallel()
	ctx, directory := newContext(t), t.TempDir()
	onVolume := []string{"unshare", "--map-root-user", "--mount", "sh", "-c", `mount -t tmpfs -o size=1m tmpfs "$0" && exec "$@"`, directory}
	if exec.CommandContext(ctx, onVolume[0], append(onVolume[1:], "true")...).Run() != nil {
		t.Skip("needs a user namespace in which to mount a tmpfs")
	}
	requireProgramSucceeds(ctx, t, slices.Concat(onVolume, getJavaCheckCommand(t, "OutboxModelCheck", directory, "1", "5", "full")))
}

func TestJavaHandlerCanCloseButNotFlushItsOutbox(t *testing.T) {
	t.Parallel()
	endpoint := startMockLedger(t, mockLedgerID, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `{"transaction_id":"2.2","status":"committed"}`)
	})
	requireProgramSucceeds(newContext(t), t, getJavaCheckCommand(t, "OutboxHandlerCheck", endpoint, t.TempDir()))
}

func TestConformanceOfOutboxLocksBetweenClients(t *testing.T) {
	t.Parallel()
	ctx, directory := newContext(t), t.TempDir()
	configuration := conformance.Configuration{Endpoints: []string{startMockEndpoint(t, http.NotFound)}}
	for _, holderLanguage := range listDriverLanguages(featureOutbox) {
		holder := startDriver(ctx, t, getDriverCommand(t, holderLanguage), configuration)
		holder.openOutbox(directory)
		holder.appendEntries(newPutEntry("key", nil))
		for _, language := range listDriverLanguages(featureOutbox) {
			d := startDriver(ctx, t, getDriverCommand(t, language), configuration)
			_, completion := d.tryCommand(conformance.Command{Operation: conformance.OpenOutbox, Key: directory})
			require.Contains(t, completion.Error, "another outbox", "%s opens the outbox of %s", language, holderLanguage)
			d.killProcess()
		}
		holder.killProcess()
	}
}

// The Java client of release 0.3.0 wrote such a log after a flush inside a handler.
func TestConformanceOfOutboxWithARepeatedAcknowledgement(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		directory, configuration := t.TempDir(), conformance.Configuration{Endpoints: []string{startMockEndpoint(t, http.NotFound)}}
		d := startDriver(ctx, t, program, configuration)
		d.openOutbox(directory)
		d.appendEntries(newPutEntry("a", nil), newPutEntry("b", nil))
		d.runCommand(conformance.Command{Operation: conformance.Abandon, Number: 1})
		d.killProcess()
		content := bytes.NewBuffer(readOutboxLog(t, directory))
		const record = `{"type":"acknowledgement","sequence":1,"unsynced_bytes":0}`
		fmt.Fprintf(content, "%08x %s\n", crc32.ChecksumIEEE([]byte(record)), record)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "outbox.log"), content.Bytes(), 0o600))
		d = startDriver(ctx, t, program, configuration)
		_, completion := d.tryCommand(conformance.Command{Operation: conformance.OpenOutbox, Key: directory})
		require.Empty(t, completion.Error, "opening after a repeated acknowledgement")
		d.runCommand(conformance.Command{Operation: conformance.Abandon, Number: 2})
	})
}
