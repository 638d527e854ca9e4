//go:build process

package tests

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestKeysAndValuesSurviveEveryExportAndImport(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	node := startCluster(ctx, t, localcluster.Options{NodeCount: 1}).Nodes[0]
	connection := newClient(t, node.Endpoint)
	textParts := []string{
		"\r", "\n", "\r\n", "\x00", "\t", " ", "=", "+", "-", "@", "'", `"`, ",", ";", "|", `\`, `\u0041`, `\ud800`, "base64:", "＝", "\ufeff", "\ufffd",
		"\u2028", "\u200b", "007", "3.10", "1e400", "18446744073709551617", "null", "Total", "key", "港😀",
	}
	byteParts := append([]string{"\xff", "\xfe", "\xc3", "\xed\xa0\x80"}, textParts...)
	random := rand.New(rand.NewPCG(1, 2))
	joinParts := func(parts []string, count int) (text string) {
		for range count {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	expectedState := map[string]string{}
	var expectedWrites []string
	var lastID client.TransactionID
	stream := connection.NewStream(ctx, func(result client.Result, err error) {
		assert.NoError(t, err)
		lastID = result.TransactionID
	})
	for range 1500 {
		key := joinParts(textParts, 1+random.IntN(3))
		writes := []client.Write{{Key: key, Value: []byte(joinParts(byteParts, random.IntN(4)))}}
		expectedState[key] = string(writes[0].Value)
		if deleted := joinParts(textParts, 1); deleted != key && random.IntN(10) == 0 {
			writes = append(writes, client.Write{Key: deleted, Delete: true})
			delete(expectedState, deleted)
		}
		expectedWrites = append(expectedWrites, fmt.Sprint(writes))
		require.NoError(t, stream.Send(client.Transaction{Writes: writes}))
	}
	require.NoError(t, stream.Close())

	// A commit is acknowledged before its record is in the chunk file, which is all that an export reads.
	waitUntil(ctx, t, "the chunk files hold a signature of the last transaction", func() bool {
		signed, _ := audit.Source{Directory: node.GetLedgerDirectory()}.FindSignedVersion(ctx, audit.Range{})
		return signed >= lastID.Version
	})
	exportedCSV := runCommand(ctx, t, "audit", "export", node.GetLedgerDirectory(), "--format", "csv")
	exportedJSON := runCommand(ctx, t, "audit", "export", node.GetLedgerDirectory())
	for _, exported := range []string{exportedCSV, exportedJSON} {
		var actualWrites []string
		for row, err := range client.ReadImportRows(strings.NewReader(exported), client.ImportOptions{}) {
			require.NoError(t, err)
			actualWrites = append(actualWrites, fmt.Sprint(row.Transaction.Writes))
		}
		require.Equal(t, expectedWrites, actualWrites)
	}
	for prefix, exported := range map[string]string{
		"csv/":     exportedCSV,
		"json/":    exportedJSON,
		"dry-run/": runWithInput(ctx, t, 0, strings.NewReader(exportedCSV), "import", "-", "--dry-run", "--value-column", "value"),
		"scan/":    runCommand(ctx, t, "scan", "--json", "--endpoints", node.Endpoint),
		"replay/":  runCommand(ctx, t, "audit", "replay", node.GetLedgerDirectory()),
	} {
		runWithInput(ctx, t, 0, strings.NewReader(exported), "import", "-", "--key-prefix", prefix, "--endpoints", node.Endpoint)
		actualState := map[string]string{}
		for item, err := range connection.ScanAll(ctx, client.ScanOptions{Prefix: prefix}) {
			require.NoError(t, err)
			actualState[strings.TrimPrefix(item.Key, prefix)] = string(item.Value)
		}
		require.Equal(t, expectedState, actualState, prefix)
	}
}

func TestRepeatedImportReportsTheOutcomesThatExpired(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	endpoint := startCluster(ctx, t, localcluster.Options{NodeCount: 1}).Nodes[0].Endpoint
	var rows strings.Builder
	rows.WriteString("key,value\n0,first\n")
	for index := range 1999 {
		fmt.Fprintf(&rows, "%d,v\n", index)
	}
	runImport := func(expectedStatus int, flags ...string) string {
		return runWithInput(ctx, t, expectedStatus, strings.NewReader(rows.String()), append([]string{"import", "-", "--endpoints", endpoint}, flags...)...)
	}
	require.Contains(t, runImport(1, "--if-absent"), "1999 committed, 0 executed by an earlier run, 1 refused")
	require.Regexp(t, `^line 3: request_expired.*\n.*1999 executed by an earlier run, 0 refused, 1 with an unknown outcome`, runImport(3, "--if-absent"))
	runImport(0)
	require.Contains(t, runImport(0), "2000 executed by an earlier run, 0 refused (")
}
