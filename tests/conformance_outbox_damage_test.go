//go:build process

package tests

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestConformanceOfOutboxWithAcceptedDamage(t *testing.T) {
	// Entries 1 and 2 are sent, 3 is abandoned, and 4 through 7 are pending. The log is zeroed from the
	// first occurrence of firstText through the next one of lastText. A result with "!" is abandoned.
	cases := []struct{ name, firstText, lastText, expectedResults string }{
		{"header", "header", "header", "4 5 6 7"},
		{"acknowledged-entry", "scan-1", "scan-1", "4 5 6 7"},
		{"batch", "batch", "batch", "4 5 6 7"},
		{"header-through-abandonment", "header", "abandonment", "4 5 6 7"},
		{"pending-entry", "scan-5", "scan-5", "4 5! 6 7"},
		{"two-pending-entries", "scan-4", "scan-5", "4! 5! 6 7"},
		{"last-append", "scan-6", "scan-6", "4 5 6! 7"},
		{"line-end", "scan-5", "\n", "4 5! 6 7"},
	}
	runWithClientsThatHave(t, featureOutboxRepair, func(ctx context.Context, t *testing.T, program []string) {
		configuration := conformance.Configuration{Endpoints: startCluster(ctx, t, localcluster.Options{NodeCount: 1}).GetEndpoints()}
		for _, damage := range cases {
			t.Run(damage.name, func(t *testing.T) {
				d, directory := startDriver(ctx, t, program, configuration), t.TempDir()
				d.openOutbox(directory)
				var entries []conformance.Entry
				for sequence := 1; sequence <= 7; sequence++ {
					entry := formatEntry(`{"writes":[{"key":%q,"add":1}]}`, "count/"+strings.ToUpper(damage.name))
					entry.Reference = fmt.Sprint("scan-", sequence)
					if entries = append(entries, entry); sequence == 6 {
						continue // No later record shows that the last append was synced.
					}
					d.appendEntries(entries...)
					switch entries = nil; sequence {
					case 2:
						d.runCommand(flushCommand)
					case 3:
						d.runCommand(conformance.Command{Operation: conformance.Abandon, Number: 3})
					}
				}
				d.killProcess()
				content := readOutboxLog(t, directory)
				start := bytes.Index(content, []byte(damage.firstText))
				clear(content[start : start+bytes.Index(content[start:], []byte(damage.lastText))+len(damage.lastText)])
				require.NoError(t, os.WriteFile(filepath.Join(directory, "outbox.log"), content, 0o600))

				d = startDriver(ctx, t, program, configuration)
				for range 2 { // A failed open must not count as consent.
					_, completion := d.tryCommand(conformance.Command{Operation: conformance.OpenOutbox, Key: directory})
					require.Contains(t, completion.Error, "is damaged")
				}
				d.restoreOutbox(directory, content).killProcess()
				d = startDriver(ctx, t, program, configuration)
				require.Equal(t, conformance.Message{Sequence: 7, Reference: "scan-7"}, d.openOutbox(directory))
				var results []string
				expectedSum := int64(2)
				for _, result := range d.runCommand(flushCommand) {
					if result.Code == "abandoned" {
						results = append(results, fmt.Sprint(result.Sequence, "!"))
						continue
					}
					results, expectedSum = append(results, fmt.Sprint(result.Sequence)), expectedSum+1
					require.Equal(t, map[string]int64{"count/" + strings.ToUpper(damage.name): expectedSum}, result.Sums)
				}
				require.Equal(t, damage.expectedResults, strings.Join(results, " "))
			})
		}
	})
}

func TestConformanceOfOutboxReferenceAfterAcceptedDamage(t *testing.T) {
	// The log is zeroed from the reference of the newest entry through lastText.
	cases := []struct {
		name, lastText string
		commands       []conformance.Command
	}{
		{"acknowledged", "scan-2", []conformance.Command{flushCommand}},
		{"acknowledged-without-batch", "batch", []conformance.Command{flushCommand}},
		{"abandoned", "scan-2", []conformance.Command{{Operation: conformance.Abandon, Number: 1}, {Operation: conformance.Abandon, Number: 2}}},
	}
	runWithClientsThatHave(t, featureOutboxRepair, func(ctx context.Context, t *testing.T, program []string) {
		configuration := conformance.Configuration{Endpoints: startCluster(ctx, t, localcluster.Options{NodeCount: 1}).GetEndpoints()}
		for _, damage := range cases {
			d, directory := startDriver(ctx, t, program, configuration), t.TempDir()
			d.openOutbox(directory)
			for _, reference := range []string{"scan-1", "scan-2"} {
				entry := newPutEntry("key", nil)
				entry.Reference = reference
				d.appendEntries(entry)
			}
			for _, command := range damage.commands {
				d.runCommand(command)
			}
			d.killProcess()
			content := readOutboxLog(t, directory)
			start := bytes.Index(content, []byte("scan-2"))
			clear(content[start : start+bytes.Index(content[start:], []byte(damage.lastText))+len(damage.lastText)])
			logs := [][]byte{content}
			if damage.name != "acknowledged-without-batch" {
				// Without the last acknowledgement, the entry is pending.
				logs = append(logs, content[:bytes.LastIndexByte(content[:len(content)-1], '\n')+1])
			}
			for _, log := range logs {
				startDriver(ctx, t, program, configuration).restoreOutbox(directory, log).killProcess()
				d = startDriver(ctx, t, program, configuration)
				require.Equal(t, conformance.Message{Sequence: 2, Reference: "scan-2"}, d.openOutbox(directory), damage.name)
				d.killProcess()
			}
		}
	})
}

func TestConformanceOfOutboxReferenceAfterDamageToACompactedLog(t *testing.T) {
	runWithClientsThatHave(t, featureOutboxRepair, func(ctx context.Context, t *testing.T, program []string) {
		configuration := conformance.Configuration{Endpoints: []string{startMockEndpoint(t, http.NotFound)}}
		d, directory := startDriver(ctx, t, program, configuration), t.TempDir()
		d.openOutbox(directory)
		for index, valueBytes := range []int{600 << 10, 600 << 10, 1, 1, 1} {
			entry := newPutEntry("key", bytes.Repeat([]byte{'v'}, valueBytes))
			entry.Reference = fmt.Sprint("scan-", index+1)
			d.appendEntries(entry)
		}
		for sequence := range uint64(3) {
			d.runCommand(conformance.Command{Operation: conformance.Abandon, Number: sequence + 1})
		}
		d.killProcess()
		compacted := readOutboxLog(t, directory)
		require.Less(t, len(compacted), 600<<10)
		// requireStatus opens log as after an accepted loss, and returns the resulting file.
		requireStatus := func(log []byte, sequence uint64) []byte {
			startDriver(ctx, t, program, configuration).restoreOutbox(directory, log).killProcess()
			d := startDriver(ctx, t, program, configuration)
			status := d.openOutbox(directory)
			d.killProcess()
			require.Equal(t, sequence, status.Sequence)
			require.Equal(t, fmt.Sprint("scan-", sequence), status.Reference)
			return readOutboxLog(t, directory)
		}
		getHeader := func(log []byte) []byte { return log[:bytes.IndexByte(log, '\n')+1] }
		requireStatus(compacted, 5)
		requireStatus(getHeader(compacted), 2)
		// A salvage writes a header too.
		damaged := bytes.Clone(compacted)
		damaged[bytes.LastIndex(damaged, []byte("scan-4"))] = 0
		requireStatus(getHeader(requireStatus(damaged, 5)), 3)
	})
}
