//go:build process

package tests

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// Each outbox in testdata/outboxes was written by the client and the release of its name. Entry N adds 1 to "count".
// The entries through 2 are acknowledged, those through 34 were sent without a response, and those from 39 are of a second opening.
const (
	storedAcknowledgedCount = 2
	storedSentCount         = 34
	storedEntryCount        = 40
)

// loadStoredOutbox copies a fixture as if it had been used with the ledger of tag, and returns the requests of its sent entries.
func loadStoredOutbox(t *testing.T, name, tag string) (directory, sentLines string) {
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join("testdata/outboxes", name))))
	var log []byte
	for line := range bytes.Lines(readOutboxLog(t, directory)) {
		body := regexp.MustCompile(`@[0-9a-f]{8}`).ReplaceAll(bytes.TrimSpace(line[len("00000000 "):]), []byte(tag))
		log = fmt.Appendf(log, "%08x %s\n", crc32.ChecksumIEEE(body), body)
		var record struct {
			Type        string          `json:"type"`
			Sequence    int             `json:"sequence"`
			Transaction json.RawMessage `json:"transaction"`
			Identity    struct {
				ClientID      string `json:"client_id"`
				ClientIndex   int    `json:"client_index"`
				RequestNumber uint64 `json:"request_number"`
			} `json:"identity"`
		}
		require.NoError(t, json.Unmarshal(body, &record))
		if id := record.Identity; record.Type == "entry" && record.Sequence <= storedSentCount {
			sentLines += fmt.Sprintf(`{"client_id":"%s.%d%s","request_number":%d,%s`+"\n", id.ClientID, id.ClientIndex, tag, id.RequestNumber, record.Transaction[1:])
		}
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "outbox.log"), log, 0o600))
	return directory, sentLines
}

func TestConformanceOfStoredOutboxes(t *testing.T) {
	runWithClientsThatHave(t, featureOutboxUpgrade, func(ctx context.Context, t *testing.T, program []string) {
		for _, name := range []string{"0.2.0-go", "0.2.0-python", "0.2.0-dev-go", "0.2.0-dev-python"} {
			for _, isFinalized := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s,finalized=%t", name, isFinalized), func(t *testing.T) {
					sendStoredOutbox(ctx, t, program, name, isFinalized)
				})
			}
		}
	})
}

func sendStoredOutbox(ctx context.Context, t *testing.T, program []string, name string, isFinalized bool) {
	c := startCluster(ctx, t, localcluster.Options{Binary: getPreviousBinary(t), NodeCount: 1, UseTLS: true})
	tag := ledger.GetClientTag(getLedgerID(t, c))
	directory, sentLines := loadStoredOutbox(t, name, tag)
	var headers []string
	if !strings.Contains(name, "dev") {
		headers = []string{"Ledger-Match-Tags", "*", "Ledger-Match-Principals", "claimed", "Ledger-Batch-Tag", tag}
	}
	require.Equal(t, make([]string, storedSentCount), listCodes(newWireClient(ctx, t, c.GetClientOptions(), c.Nodes[0]).sendLines(streamPath, sentLines, headers...)))

	d := startDriver(ctx, t, program, conformance.Configuration{Credentials: c.AdminDirectory})
	require.Equal(t, conformance.Message{Sequence: storedEntryCount, Reference: strconv.Itoa(storedEntryCount)}, d.openOutbox(directory))
	d.appendEntries(formatEntry(`{"writes":[{"key":"count","add":1}]}`))
	require.Empty(t, d.requireFailure(flushCommand, "upgrade_required", "unknown"), "results from a node of the previous release")
	d.killProcess()
	image := readOutboxLog(t, directory)

	replaceBinaries(ctx, t, c, binaryPath, c.Nodes...)
	if isFinalized {
		finalizeUpgrade(ctx, t, c)
	}
	d = startDriver(ctx, t, program, conformance.Configuration{Credentials: c.AdminDirectory})
	d.openOutbox(directory)
	results := d.runCommand(flushCommand)
	require.Len(t, results, storedEntryCount+1-storedAcknowledgedCount)
	for index, result := range results {
		require.Equal(t, map[string]int64{"count": int64(storedAcknowledgedCount + index + 1)}, result.Sums)
	}
	d.killProcess()

	if !isFinalized {
		finalizeUpgrade(ctx, t, c)
	}
	other := issueTerminalCredentials(ctx, t, c.AdminDirectory, "other", "--grant", "read,write")
	d = startDriver(ctx, t, program, conformance.Configuration{Credentials: other}).restoreOutbox(directory, image)
	require.Equal(t, results, d.runCommand(flushCommand), "results of an image under another principal")
	require.Equal(t, strconv.Itoa(storedEntryCount+1), string(d.runCommand(conformance.Command{Operation: conformance.Get, Key: "count"})[0].Value))
}

// extractPreviousClients returns a source tree of the previous release that also has its Go driver.
var extractPreviousClients = sync.OnceValues(func() (string, error) {
	directory := filepath.Join(filepath.Dir(binaryPath), "clients-"+previousRelease)
	const script = `mkdir "$1" && git -C .. archive 61fc396168bf907b9202ad3ca5dae99506cef45a | tar -x -C "$1" && go -C "$1" build -trimpath -buildvcs=false -o godriver ./internal/testkit/conformance/godriver`
	if output, err := exec.Command("sh", "-c", script, "sh", directory).CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, output)
	}
	return directory, nil
})

func getPreviousDriverCommand(t *testing.T, language string) []string {
	directory, err := extractPreviousClients()
	if err != nil {
		t.Skipf("needs release %s in the git history: %v", previousRelease, err)
	}
	if language == "go" {
		return []string{filepath.Join(directory, "godriver")}
	}
	command := getPythonCommand(t, filepath.Join(directory, "python/tests/conformance_driver.py"))
	return slices.Insert(command, len(command)-2, "PYTHONPATH="+filepath.Join(directory, "python"))
}

// upgradingTerminal appends and sends throughout an upgrade, and gets the current client at one of its steps.
type upgradingTerminal struct {
	language, prefix, directory string
	upgradeStep                 int
	driver                      *driverProcess
	results                     []conformance.Message
}

func (u *upgradingTerminal) recordResults(t *testing.T, messages []conformance.Message) {
	for _, message := range messages {
		require.Empty(t, message.Error, u.prefix)
		if !message.Done && message.Sequence == uint64(len(u.results)) {
			require.Equal(t, u.results[len(u.results)-1], message, "repeated result of %s", u.prefix)
		} else if !message.Done {
			u.results = append(u.results, message)
		}
	}
}

func TestUpgradeLosesAndRepeatsNoEntryOfOldAndNewOutboxes(t *testing.T) {
	t.Parallel()
	// The steps precede the upgrade of each node and the finalization. The last one follows it.
	const stepCount, entriesPerStep = 5, 70
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{Binary: getPreviousBinary(t), NodeCount: 3, UseTLS: true, SnapshotInterval: 500, ChunkSizeBytes: 1 << 20})
	var terminals []*upgradingTerminal
	for _, language := range []string{"go", "python"} {
		for upgradeStep := range stepCount + 1 {
			terminals = append(terminals, &upgradingTerminal{language: language, prefix: fmt.Sprintf("%s-%d/", language, upgradeStep), directory: t.TempDir(), upgradeStep: upgradeStep})
		}
	}
	for step := range stepCount {
		for _, u := range terminals {
			entries := newScanEntries(u.prefix, stepCount*entriesPerStep)[step*entriesPerStep:][:entriesPerStep]
			if u.driver != nil && step == u.upgradeStep {
				// The old client leaves a backlog, usually with an open batch.
				u.recordResults(t, u.driver.appendEntries(entries...))
				u.recordResults(t, u.driver.killProcess())
				u.driver, entries = nil, nil
			}
			if u.driver == nil {
				program := getDriverCommand(t, u.language)
				if step < u.upgradeStep {
					program = getPreviousDriverCommand(t, u.language)
				}
				u.driver = startDriver(ctx, t, program, conformance.Configuration{Credentials: c.AdminDirectory})
				u.driver.openOutbox(u.directory)
				u.recordResults(t, u.driver.runCommand(conformance.Command{Operation: conformance.StartSender}))
			}
			u.recordResults(t, u.driver.appendEntries(entries...))
		}
		if step < len(c.Nodes) {
			replaceBinaries(ctx, t, c, binaryPath, c.Nodes[step])
		} else if step == len(c.Nodes) {
			finalizeUpgrade(ctx, t, c)
		}
	}
	for _, u := range terminals {
		for len(u.results) < stepCount*entriesPerStep {
			u.recordResults(t, []conformance.Message{u.driver.readMessage()})
		}
		u.recordResults(t, u.driver.killProcess())
		requireScansInLedger(ctx, t, c, u.prefix, stepCount*entriesPerStep, u.results)
	}
}

// The previous client would ignore the session of an entry, and send it again under another ID.
func TestPreviousClientRefusesAnOutboxWithSessions(t *testing.T) {
	t.Parallel()
	ctx, configuration := newContext(t), conformance.Configuration{Endpoints: []string{startMockLedger(t, mockLedgerID, nil)}}
	for _, language := range []string{"go", "python"} {
		stored, _ := loadStoredOutbox(t, "0.2.0-"+language, ledger.GetClientTag(mockLedgerID))
		for _, directory := range []string{stored, t.TempDir()} {
			d := startDriver(ctx, t, getDriverCommand(t, language), configuration)
			d.openOutbox(directory)
			d.appendEntries(newPutEntry("key", nil))
			d.killProcess()
			expected := readOutboxLog(t, directory)
			_, completion := startDriver(ctx, t, getPreviousDriverCommand(t, language), configuration).tryCommand(conformance.Command{Operation: conformance.OpenOutbox, Key: directory})
			require.Contains(t, completion.Error, "format")
			require.Equal(t, expected, readOutboxLog(t, directory))
		}
	}
}
