package cli

import (
	"crypto/rand"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// writeAuditFixture writes trust.json and the ledgers a and b to the working
// directory: genesis, a transaction, a snapshot and a checkpoint of version 3.
func writeAuditFixture(t *testing.T) (digest ledger.StateDigest) {
	genesis, signerKeys, err := ledger.NewGenesis("test", ledger.DefaultChunkSizeBytes, 3, []ledger.NodeID{1}, 0, rand.Reader)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile("trust.json", genesis.GetRecord().Payload, 0o600))
	signer, err := ledger.NewSigner(genesis, signerKeys[1])
	require.NoError(t, err)
	verifier, err := ledger.NewVerifier(genesis)
	require.NoError(t, err)

	store, err := chunkstore.Open(vfs.Default, "a", genesis)
	require.NoError(t, err)
	appendRecord := func(record ledger.Record) {
		record.ID = ledger.TransactionID{Term: 2, Version: store.GetLastID().Version + 1}
		digest.ApplyRecord(&record)
		require.NoError(t, store.AppendFrames(record.AppendFrame(nil)))
	}
	appendRecord(ledger.Record{Kind: ledger.KindTransaction, Writes: []ledger.Write{{Key: []byte("key"), Value: []byte("value")}}})
	appendRecord(ledger.Record{Kind: ledger.KindSnapshot, Payload: digest[:]})
	checkpoint := ledger.Checkpoint{Version: 3}
	checkpoint.Root, err = store.GetRootHash(checkpoint.Version)
	require.NoError(t, err)
	appendRecord(ledger.Record{
		Kind: ledger.KindCheckpoint, Payload: verifier.EncodeNote(checkpoint, map[ledger.NodeID][]byte{1: signer.SignCheckpoint(checkpoint)}),
	})
	require.NoError(t, store.Close())
	require.NoError(t, os.CopyFS("b", os.DirFS("a")))
	return digest
}

func runAuditCommand(t *testing.T, expectedStatus int, commandLine string) (stdout, stderr string) {
	t.Helper()
	var output, diagnostics strings.Builder
	status := Run(strings.Fields("audit "+commandLine), strings.NewReader(""), &output, &diagnostics)
	require.Equal(t, expectedStatus, status, "audit %s: %s", commandLine, &diagnostics)
	return output.String(), diagnostics.String()
}

func TestAuditCommandsSucceed(t *testing.T) {
	t.Chdir(t.TempDir())
	digest := writeAuditFixture(t).String()
	for _, testCase := range [][2]string{
		{"verify a --trust trust.json --save-checkpoint kept", "unsigned tail: versions 4 to 4"},
		{"verify b --trust trust.json --checkpoint kept --resume --save-checkpoint kept --json", `{"ok":true,"first_version":1,"last_version":4,`},
		{"verify b --trust trust.json --checkpoint kept --json", `"state_digest":"` + digest},
		{"compare a b", `"b" ends at version 4`},
		{"compare a b --json", `"common_version":4`},
		{"export a --from 2 --to 2 --prefix k", `"writes":[{"key":"key","value":"value"}]}`},
		{"export a --format csv", `put,"key","value",`},
		{"snapshots a", "3 " + digest + "\n"},
		{"snapshots a --json", `{"version":3,"transaction_id":"2.3","state_digest":"` + digest + "\"}\n"},
		{"replay a --to 2", `{"key":"key","value":"value","transaction_id":"2.2"}` + "\n"},
	} {
		stdout, _ := runAuditCommand(t, cmdline.ExitSuccess, testCase[0])
		require.Contains(t, stdout, testCase[1])
	}
}

func TestAuditCommandsReportDamage(t *testing.T) {
	t.Chdir(t.TempDir())
	writeAuditFixture(t)
	path := filepath.Join("b", ledger.ChunkName{FirstVersion: 1}.String())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)-1] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))

	for _, commandLine := range []string{"verify b --trust trust.json --save-checkpoint kept", "compare a b", "export b", "snapshots b", "replay b"} {
		_, stderr := runAuditCommand(t, cmdline.ExitFailure, commandLine)
		require.Regexp(t, `0001\.open", offset \d+, version 4: `, stderr)
	}
	require.NoFileExists(t, "kept")
	for _, commandLine := range []string{"verify b --trust trust.json --json", "compare a b --json"} {
		stdout, _ := runAuditCommand(t, cmdline.ExitFailure, commandLine)
		var report struct {
			OK    bool
			Error map[string]any
		}
		require.NoError(t, json.Unmarshal([]byte(stdout), &report))
		require.False(t, report.OK)
		require.Equal(t, path, report.Error["file"])
		require.EqualValues(t, 4, report.Error["version"])
	}
}

func TestAuditCommandsRejectWrongUsage(t *testing.T) {
	t.Chdir(t.TempDir())
	writeAuditFixture(t)
	ledgerID := strings.Repeat("0f", 16)
	require.NoError(t, os.Mkdir("ledger", 0o700))
	require.NoError(t, os.MkdirAll("backups/"+ledgerID, 0o700))
	require.NoError(t, os.WriteFile("backups/"+ledgerID+"/archive.json", nil, 0o600))
	for commandLine, expectedText := range map[string]string{
		"":                                     "missing subcommand",
		"check":                                "unknown command",
		"verify a":                             "--trust is required",
		"verify a --trust none":                "no such file",
		"verify none --trust trust.json":       "no such file",
		"verify a --trust trust.json --resume": "requires --checkpoint",
		"compare a":                            "at least 2",
		"compare a b ./a/":                     "same directory",
		"export .":                             `its ledger directory is "ledger"`,
		"export backups/" + ledgerID:           "name its parent with --archive",
		"export backups":                       "name it with --archive",
		"export --archive backups/" + ledgerID: `expected its parent "backups"`,
		"export a --to 2.3":                    "that of transaction 2.3 is 3",
		"export a --to 0x3":                    "expected a decimal integer",
		"export trust.json":                    "not a directory",
		"export a --format xml":                "--format",
		"export a --from 5 --to 4":             "--to is 4",
		"snapshots a --to 0":                   "--to is 0",
		"replay a --to 0":                      "--to is 0",
	} {
		_, stderr := runAuditCommand(t, cmdline.ExitUsage, commandLine)
		require.Contains(t, stderr, expectedText)
	}
}

func TestZeroPaddedVersionIsDecimal(t *testing.T) {
	t.Chdir(t.TempDir())
	writeAuditFixture(t)
	_, stderr := runAuditCommand(t, cmdline.ExitFailure, "replay a --to 00000000000000000010")
	require.Contains(t, stderr, "cannot replay to version 10:")
}

func TestSavingACheckpointFirstChecksTheOneThatItReplaces(t *testing.T) {
	t.Chdir(t.TempDir())
	writeAuditFixture(t)
	const commandLine = "verify a --trust trust.json --save-checkpoint "
	runAuditCommand(t, cmdline.ExitSuccess, commandLine+"kept")
	runAuditCommand(t, cmdline.ExitSuccess, commandLine+"kept")
	expected, err := os.ReadFile("kept")
	require.NoError(t, err)

	t.Chdir(t.TempDir())
	writeAuditFixture(t)
	require.NoError(t, os.WriteFile("kept", expected, 0o600))
	runAuditCommand(t, cmdline.ExitFailure, commandLine+"kept")
	actual, err := os.ReadFile("kept")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestAuditAcceptsFilesFromWindowsAndMacOS(t *testing.T) {
	t.Chdir(t.TempDir())
	writeAuditFixture(t)
	runAuditCommand(t, cmdline.ExitSuccess, "verify a --trust trust.json --save-checkpoint kept")
	for _, path := range []string{"trust.json", "kept"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(string(content), "\n", "\r\n"))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte(encoded), 0o600))
	}
	for _, name := range []string{".DS_Store", "Thumbs.db", "desktop.ini", "._" + ledger.ChunkName{FirstVersion: 1}.String()} {
		require.NoError(t, os.WriteFile(filepath.Join("a", name), []byte("metadata"), 0o600))
	}
	runAuditCommand(t, cmdline.ExitSuccess, "verify a --trust trust.json --checkpoint kept")
	runAuditCommand(t, cmdline.ExitSuccess, "compare a b")
}

func TestAuditFailsIfItsReportCannotBeWritten(t *testing.T) {
	t.Chdir(t.TempDir())
	writeAuditFixture(t)
	for _, commandLine := range []string{"verify a --trust trust.json", "compare a b", "snapshots a"} {
		var stderr strings.Builder
		status := Run(strings.Fields("audit "+commandLine), strings.NewReader(""), functionWriter(func([]byte) error { return syscall.ENOSPC }), &stderr)
		require.Equal(t, cmdline.ExitFailure, status, commandLine)
		require.Contains(t, stderr.String(), syscall.ENOSPC.Error())
	}
}

func TestAuditVerifyChecksEveryCheckpointFlag(t *testing.T) {
	t.Chdir(t.TempDir())
	writeAuditFixture(t)
	runAuditCommand(t, cmdline.ExitSuccess, "verify a --trust trust.json --save-checkpoint first.note")
	runAuditCommand(t, cmdline.ExitSuccess, "verify a --trust trust.json --save-checkpoint second.note")
	require.NoError(t, os.WriteFile("invalid.note", []byte("invalid"), 0o600))
	runAuditCommand(t, cmdline.ExitSuccess, "verify a --trust trust.json --checkpoint first.note --checkpoint second.note")
	runAuditCommand(t, cmdline.ExitFailure, "verify a --trust trust.json --checkpoint invalid.note --checkpoint second.note")
	runAuditCommand(t, cmdline.ExitFailure, "verify a --trust trust.json --checkpoint first.note --checkpoint invalid.note")
	runAuditCommand(t, cmdline.ExitUsage, "export a --checkpoint first.note --checkpoint second.note")
}
