//go:build process

package tests

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
)

// driverProcess is a running client.
type driverProcess struct {
	t       *testing.T
	process *exec.Cmd
	input   io.WriteCloser
	output  *json.Decoder
}

func startDriver(ctx context.Context, t *testing.T, program []string, configuration conformance.Configuration) *driverProcess {
	configuration.TimeoutSeconds = cmp.Or(configuration.TimeoutSeconds, testTimeout.Seconds())
	configuration.AttemptTimeoutSeconds = cmp.Or(configuration.AttemptTimeoutSeconds, 5)
	configuration.DiscoveryIntervalSeconds = cmp.Or(configuration.DiscoveryIntervalSeconds, 3600)
	argument, err := json.Marshal(configuration)
	require.NoError(t, err)
	d := &driverProcess{t: t, process: exec.CommandContext(ctx, program[0], append(slices.Clone(program[1:]), string(argument))...)}
	d.process.Stderr = t.Output()
	d.input, err = d.process.StdinPipe()
	require.NoError(t, err)
	output, err := d.process.StdoutPipe()
	require.NoError(t, err)
	d.output = json.NewDecoder(output)
	require.NoError(t, d.process.Start())
	t.Cleanup(func() { d.killProcess() })
	return d
}

// killProcess returns the unread messages.
func (d *driverProcess) killProcess() (messages []conformance.Message) {
	_ = d.process.Process.Kill() // It may have exited.
	for {
		var message conformance.Message
		if d.output.Decode(&message) != nil {
			_ = d.process.Wait()
			return messages
		}
		messages = append(messages, message)
	}
}

func (d *driverProcess) stopProcess() {
	require.NoError(d.t, d.input.Close())
	require.NoError(d.t, d.process.Wait())
}

func (d *driverProcess) sendCommand(command conformance.Command) {
	d.t.Helper()
	require.NoError(d.t, json.NewEncoder(d.input).Encode(command))
}

func (d *driverProcess) readMessage() (message conformance.Message) {
	d.t.Helper()
	require.NoError(d.t, d.output.Decode(&message))
	if len(message.Value) == 0 {
		message.Value = nil
	}
	return message
}

func (d *driverProcess) tryCommand(command conformance.Command) (messages []conformance.Message, completion conformance.Message) {
	d.t.Helper()
	for d.sendCommand(command); ; messages = append(messages, completion) {
		if completion = d.readMessage(); completion.Done {
			return messages, completion
		}
	}
}

func (d *driverProcess) runCommand(command conformance.Command) []conformance.Message {
	d.t.Helper()
	messages, completion := d.tryCommand(command)
	require.Empty(d.t, completion.Error, command.Operation)
	return messages
}

func (d *driverProcess) requireFailure(command conformance.Command, expectedCode, expectedOutcome string) []conformance.Message {
	d.t.Helper()
	messages, completion := d.tryCommand(command)
	require.Equal(d.t, []string{expectedCode, expectedOutcome}, []string{completion.Code, completion.Outcome}, completion.Error)
	return messages
}

// putValue returns the item that a read of key must now return.
func (d *driverProcess) putValue(key string, value []byte) conformance.Message {
	d.t.Helper()
	return conformance.Message{Key: key, Value: value, TransactionID: d.runCommand(newCommit(newPutEntry(key, value)))[0].TransactionID}
}

func (d *driverProcess) openOutbox(directory string) conformance.Message {
	d.t.Helper()
	return d.runCommand(conformance.Command{Operation: conformance.OpenOutbox, Key: directory})[0]
}

func (d *driverProcess) appendEntries(entries ...conformance.Entry) []conformance.Message {
	d.t.Helper()
	return d.runCommand(conformance.Command{Operation: conformance.Append, Entries: entries})
}

func (d *driverProcess) getEndpoints() (urls []string) {
	for _, message := range d.runCommand(conformance.Command{Operation: conformance.GetEndpoints}) {
		urls = append(urls, message.Key)
	}
	return urls
}

var flushCommand = conformance.Command{Operation: conformance.Flush}

func newCommit(entries ...conformance.Entry) conformance.Command {
	return conformance.Command{Operation: conformance.Commit, Entries: entries}
}

func formatEntry(format string, arguments ...any) conformance.Entry {
	return conformance.Entry{Transaction: fmt.Appendf(nil, format, arguments...)}
}

func newPutEntry(key string, value []byte) conformance.Entry {
	write, _ := json.Marshal(map[string]any{"key": key, "value_base64": append([]byte{}, value...)}) // Strings and bytes always encode.
	return formatEntry(`{"writes":[%s]}`, write)
}

func issueTerminalCredentials(ctx context.Context, t *testing.T, adminDirectory, name string, flags ...string) string {
	directory := filepath.Join(t.TempDir(), name)
	runCommand(ctx, t, append([]string{"principal", "add", name, "--output-dir", directory, "--credentials", adminDirectory}, flags...)...)
	return directory
}
