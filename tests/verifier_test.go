//go:build process

package tests

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// verdict is the part of the JSON result that both verifiers print.
type verdict struct {
	OK               bool           `json:"ok"`
	FirstVersion     ledger.Version `json:"first_version"`
	LastVersion      ledger.Version `json:"last_version"`
	SignedVersion    ledger.Version `json:"signed_version"`
	TransactionCount int            `json:"transaction_count"`
	UnsignedCount    int            `json:"unsigned_transaction_count"`
	AcceptedVersion  ledger.Version `json:"accepted_version"`
	AcceptedCount    int            `json:"accepted_transaction_count"`
	ExtendsKept      bool           `json:"extends_kept"`
	Warnings         []string       `json:"warnings"`
	Error            audit.Location `json:"error"`
	Discarded        struct {
		SignedCount   int `json:"signed_count"`
		UnsignedCount int `json:"unsigned_count"`
	} `json:"discarded"`
}

// verifierPair runs ledgerkv and the Python verifier on the same input.
type verifierPair struct {
	t                      *testing.T
	interpreter, trustPath string
}

func findPython(t *testing.T) string {
	for _, interpreter := range []string{"/usr/bin/python3", "python3"} {
		if exec.CommandContext(t.Context(), interpreter, "-c", "import cryptography, sys; sys.exit(sys.version_info < (3, 10))").Run() == nil {
			return interpreter
		}
	}
	t.Skip("needs Python 3.10 or later with the package cryptography (python3-cryptography)")
	return ""
}

func (p verifierPair) runVerifier(program string, arguments ...string) (result verdict) {
	p.t.Helper()
	var stderr bytes.Buffer
	command := exec.CommandContext(p.t.Context(), program, append(arguments, "--trust", p.trustPath)...)
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(p.t, json.Unmarshal(output, &result), "%s %v: %s", program, arguments, &stderr)
	require.Equal(p.t, result.OK, err == nil)
	return result
}

func (p verifierPair) runPython(arguments ...string) verdict {
	p.t.Helper()
	return p.runVerifier(p.interpreter, append([]string{"-B", "../verifier"}, arguments...)...)
}

// verifyLedger requires equal verdicts. In a header or footer, one names the field's offset and the other the byte's.
func (p verifierPair) verifyLedger(description string, arguments ...string) verdict {
	p.t.Helper()
	expected := p.runVerifier(binaryPath, append([]string{"audit", "verify", "--json"}, arguments...)...)
	actual := p.runPython(append([]string{"ledger"}, arguments...)...)
	actual.Error.Offset = expected.Error.Offset
	require.Equal(p.t, expected, actual, description)
	return actual
}

func (p verifierPair) writeFile(content []byte) string {
	path := filepath.Join(p.t.TempDir(), "input")
	require.NoError(p.t, os.WriteFile(path, content, 0o600))
	return path
}

// writeLedger encodes records with valid checksums, headers and footers, whatever they hold.
func writeLedger(t *testing.T, genesis *ledger.Genesis, records []ledger.Record) string {
	directory, header := t.TempDir(), &ledger.ChunkHeader{}
	builder, content := ledger.NewChunkBuilder(genesis, header), header.AppendEncoding(nil, genesis)
	writeChunk := func(lastVersion ledger.Version, content []byte) {
		name := ledger.ChunkName{FirstVersion: header.GetFirstVersion(), LastVersion: lastVersion}
		require.NoError(t, os.WriteFile(filepath.Join(directory, name.String()), content, 0o600))
	}
	for index := range records {
		frame := records[index].AppendFrame(nil)
		if !builder.HasCapacity(len(frame)) {
			writeChunk(builder.GetLastID().Version, builder.AppendFooter(content))
			header = builder.GetNextHeader()
			builder, content = ledger.NewChunkBuilder(genesis, header), header.AppendEncoding(nil, genesis)
		}
		require.NoError(t, builder.AddFrame(frame))
		content = append(content, frame...)
	}
	writeChunk(0, content)
	return directory
}

func readAllRecords(t *testing.T, directory string) (records []ledger.Record) {
	require.NoError(t, audit.Source{Directory: directory}.ReadUnverifiedRecords(t.Context(), audit.Range{}, func(record *ledger.Record) error {
		records = append(records, ledger.Record{})
		return records[len(records)-1].DecodeBody(record.AppendFrame(nil)[ledger.FrameHeaderBytes:])
	}))
	return records
}

func TestPythonVerifierAgreesWithAuditVerify(t *testing.T) {
	t.Parallel()
	interpreter := findPython(t)
	c := startChangingCluster(t, localcluster.Options{NodeCount: 3, ChunkSizeBytes: 4 << 10, SnapshotInterval: 40, UseTLS: true})
	pair := verifierPair{t, interpreter, c.TrustPath}
	runClient := func(arguments ...string) string {
		return runCommand(c.ctx, t, append(arguments, "--credentials", c.AdminDirectory, "--timeout", "1m")...)
	}
	// commitSigned returns the receipt of its last write, and a checkpoint that covers it.
	commitSigned := func() (receiptPath, keptPath string) {
		writer := c.connectClient()
		var id ledger.TransactionID
		for index := range 70 {
			result, err := writer.Put(c.ctx, fmt.Sprint("container/", index%9), bytes.Repeat([]byte{0xff, 0}, index*index%97))
			require.NoError(t, err)
			id = result.TransactionID
		}
		receiptPath, keptPath = pair.writeFile([]byte(runClient("receipt", "get", id.String()))), pair.writeFile(nil)
		runClient("checkpoint", "--trust", c.TrustPath, "--save-checkpoint", keptPath)
		return receiptPath, keptPath
	}
	oldReceipt, oldKept := commitSigned()
	runClient("delete", "container/1")
	runClient("principal", "add", "clerk")
	c.runMember(0, "transfer-leader")
	replaced := c.Nodes[0]
	c.addNode(replaced.ID)
	c.requireRemoved(replaced)
	c.requireVoters()
	receipt, kept := commitSigned()

	options := c.GetClientOptions()
	request, err := http.NewRequestWithContext(c.ctx, http.MethodGet,
		fmt.Sprint(c.Nodes[0].Endpoint, "/v1/checkpoint/consistency?from=", pair.runPython("receipt", oldReceipt).SignedVersion), nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+options.Token)
	response, err := localcluster.NewHTTPClient(options, false).Do(request)
	require.NoError(t, err)
	var proof ledger.ConsistencyProof
	require.NoError(t, json.NewDecoder(response.Body).Decode(&proof))
	require.NoError(t, response.Body.Close())
	stopAndAudit(c.ctx, t, c.Cluster)
	directory := c.Nodes[0].GetLedgerDirectory()

	for _, keptPath := range []string{oldKept, kept} {
		require.True(t, pair.verifyLedger("intact", directory, "--checkpoint", keptPath).OK)
	}
	keptContent, err := os.ReadFile(kept)
	require.NoError(t, err)
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(directory)))
	require.NoError(t, os.WriteFile(filepath.Join(copied, ".DS_Store"), nil, 0o600))
	for _, saved := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		content, err := saved.NewEncoder().Bytes(bytes.ReplaceAll(keptContent, []byte("\n"), []byte("\r\n")))
		require.NoError(t, err)
		require.True(t, pair.verifyLedger("saved on Windows", copied, "--checkpoint", pair.writeFile(content)).OK)
	}
	pair.checkProofs(proof, oldReceipt, oldKept, receipt, kept)
	pair.checkDamagedFiles(directory)
	pair.checkRewrittenRecords(directory, kept)
}

func (p verifierPair) checkProofs(proof ledger.ConsistencyProof, oldReceipt, oldKept, receipt, kept string) {
	writeJSON := func(value any) string {
		content, err := json.Marshal(value)
		require.NoError(p.t, err)
		return p.writeFile(content)
	}
	require.True(p.t, p.runPython("consistency", writeJSON(proof), "--checkpoint", oldKept).OK)
	proof.Hashes[0][0]++
	require.False(p.t, p.runPython("consistency", writeJSON(proof), "--checkpoint", oldKept).OK)

	requireReceipt := func(expected bool, arguments ...string) {
		p.t.Helper()
		require.Equal(p.t, expected, p.runPython(append([]string{"receipt"}, arguments...)...).OK)
		require.Equal(p.t, expected, p.runVerifier(binaryPath, append([]string{"receipt", "verify", "--json"}, arguments...)...).OK)
	}
	requireReceipt(true, oldReceipt)
	requireReceipt(true, receipt, "--checkpoint", kept)
	requireReceipt(false, oldReceipt, "--checkpoint", kept)
	content, err := os.ReadFile(receipt)
	require.NoError(p.t, err)
	for _, change := range []func(*ledger.Receipt){
		func(r *ledger.Receipt) { r.Record[len(r.Record)-1]++ },
		func(r *ledger.Receipt) { r.TransactionID.Term++ },
		func(r *ledger.Receipt) { r.InclusionProof = r.InclusionProof[1:] },
		func(r *ledger.Receipt) { r.Chain = r.Chain[1:] },
	} {
		parsed, err := ledger.ParseReceipt(content)
		require.NoError(p.t, err)
		change(parsed)
		requireReceipt(false, writeJSON(parsed))
	}
}

func (p verifierPair) checkDamagedFiles(directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.chunk"))
	require.NoError(p.t, err)
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 20 {
		path := paths[random.IntN(len(paths))]
		original, err := os.ReadFile(path)
		require.NoError(p.t, err)
		content, offset := bytes.Clone(original), random.IntN(len(original))
		switch index % 5 {
		case 0:
			content = slices.Delete(content, offset, offset+1)
		case 1:
			content = append(content, 0)
		case 2:
			content[offset%60]++
		case 3:
			content[len(content)-1-offset%84]++
		default:
			content[offset]++
		}
		require.NoError(p.t, os.Remove(path))
		require.NoError(p.t, os.WriteFile(path, content, 0o600))
		require.Equal(p.t, path, p.verifyLedger(fmt.Sprintf("damage %d, offset %d", index, offset), directory).Error.File)
		require.NoError(p.t, os.WriteFile(path, original, 0o600))
	}
}

func (p verifierPair) checkRewrittenRecords(directory, keptPath string) {
	original := readAllRecords(p.t, directory)
	genesis, err := ledger.ParseGenesis(original[0].Payload)
	require.NoError(p.t, err)
	require.True(p.t, p.verifyLedger("encoded again", writeLedger(p.t, genesis, original)).OK)
	truncated := writeLedger(p.t, genesis, original[:len(original)/2])
	require.True(p.t, p.verifyLedger("truncated", truncated, "--allow-unsigned").OK)
	require.False(p.t, p.verifyLedger("truncated below the kept checkpoint", truncated, "--checkpoint", keptPath).OK)

	// Without a key, anyone can append transactions to the genesis record, or to a checkpoint record.
	appendForgery := func(kept []ledger.Record) string {
		last := kept[len(kept)-1]
		forgery := ledger.Record{Kind: ledger.KindTransaction, ID: last.ID, Time: last.Time, Writes: []ledger.Write{{Key: []byte("forged")}}}
		forgery.ID.Version++
		return writeLedger(p.t, genesis, append(slices.Clone(kept), forgery))
	}
	unsigned := appendForgery(original[:1])
	require.False(p.t, p.verifyLedger("no signature", unsigned).OK)
	require.Equal(p.t, 1, p.verifyLedger("no signature, allowed", unsigned, "--allow-unsigned").UnsignedCount)
	require.True(p.t, p.verifyLedger("no transaction", writeLedger(p.t, genesis, original[:1]), "--require-signed").OK)
	tail := appendForgery(original[:1+slices.IndexFunc(original, func(r ledger.Record) bool {
		return r.Kind == ledger.KindCheckpoint && !genesis.IsSnapshotVersion(r.ID.Version+1)
	})])
	require.Positive(p.t, p.verifyLedger("unsigned tail", tail).UnsignedCount)
	require.False(p.t, p.verifyLedger("unsigned tail, refused", tail, "--require-signed").OK)

	changePayload := func(r *ledger.Record) { r.Payload[len(r.Payload)-5] ^= 1 }
	for description, test := range map[string]struct {
		kind   ledger.RecordKind
		change func(*ledger.Record)
	}{
		"genesis":          {ledger.KindGenesis, changePayload},
		"digest":           {ledger.KindSnapshot, changePayload},
		"signature":        {ledger.KindCheckpoint, changePayload},
		"minority":         {ledger.KindCheckpoint, func(r *ledger.Record) { r.Payload = r.Payload[:bytes.LastIndex(r.Payload, []byte("—"))] }},
		"address":          {ledger.KindMembership, changePayload},
		"principal":        {ledger.KindTransaction, func(r *ledger.Record) { r.Principal = []byte("other") }},
		"time":             {ledger.KindTransaction, func(r *ledger.Record) { r.Time = 0 }},
		"term":             {ledger.KindTransaction, func(r *ledger.Record) { r.ID.Term += 100 }},
		"repeated key":     {ledger.KindTransaction, func(r *ledger.Record) { r.Writes = append(r.Writes, r.Writes[0]) }},
		"previous version": {ledger.KindTransaction, func(r *ledger.Record) { r.Writes[0].PreviousVersion = r.ID.Version }},
		"replaces nothing": {ledger.KindTransaction, func(r *ledger.Record) { r.Writes[0] = ledger.Write{Replaces: true} }},
	} {
		records := readAllRecords(p.t, directory)
		test.change(&records[slices.IndexFunc(records, func(r ledger.Record) bool { return r.Kind == test.kind })])
		require.False(p.t, p.verifyLedger(description, writeLedger(p.t, genesis, records)).OK, description)
	}
}
