//go:build process

package tests

import (
	"encoding/json"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestPythonVerifierPrintsBinaryValuesAsBase64(t *testing.T) {
	t.Parallel()
	pair := verifierPair{t: t, interpreter: findPython(t)}
	for value, expectedField := range map[string]string{"": `"value":""`, "é": `"value":"é"`, "\xff\xfe\x80": `"value_base64":"//6A"`, "a\xed\xb2\x80": `"value_base64":"Ye2ygA=="`} {
		branch := newLedgerBranch(t, value)
		hashes, err := branch.tree.InclusionProof(4, 12)
		require.NoError(t, err)
		receipt, err := json.Marshal(ledger.Receipt{
			FormatVersion: ledger.ProofFormatVersion, TransactionID: branch.records[4].ID, Record: branch.records[4].AppendFrame(nil)[ledger.FrameHeaderBytes:],
			InclusionProof: hashes, SignedCheckpoint: ledger.SignedCheckpoint{Note: string(branch.signTree(12))},
		})
		require.NoError(t, err)
		output, err := exec.CommandContext(t.Context(), pair.interpreter, "-B", "../verifier", "receipt", pair.writeFile(receipt), "--trust", pair.writeFile(branch.genesis.GetRecord().Payload)).Output()
		require.NoError(t, err)
		var fields map[string]json.RawMessage
		require.NoError(t, json.Unmarshal(output, &fields))
		require.JSONEq(t, `[{"key":"f",`+expectedField+`}]`, string(fields["writes"]))
	}
}
