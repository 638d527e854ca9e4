package ledger_test

import (
	"encoding/base64"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"

	"hubbard.example/ledgerkv/ledger"
)

var testCheckpoint = ledger.Checkpoint{Version: 1052, Root: ledger.Hash{1, 2, 3}}

// signCheckpoint returns the verifier of the ledger of seed, and signatures of testCheckpoint.
func signCheckpoint(t testing.TB, seed byte, ids ...ledger.NodeID) (*ledger.Verifier, map[ledger.NodeID][]byte) {
	t.Helper()
	genesis, keys := newGenesis(t, seed, 1024)
	signatures := map[ledger.NodeID][]byte{}
	for _, id := range ids {
		signer, err := ledger.NewSigner(genesis, keys[id])
		require.NoError(t, err)
		require.Equal(t, id, signer.GetNodeID())
		signatures[id] = signer.SignCheckpoint(testCheckpoint)
	}
	verifier, err := ledger.NewVerifier(genesis)
	require.NoError(t, err)
	return verifier, signatures
}

func TestNoteInteroperatesWithSumDB(t *testing.T) {
	genesis, keys := newGenesis(t, 1, 1024)
	var signers []note.Signer
	var verifiers []note.Verifier
	for _, member := range genesis.Members[1:4] {
		signer, err := note.NewSigner(keys[member.ID])
		require.NoError(t, err)
		verifier, err := note.NewVerifier(member.PublicKey)
		require.NoError(t, err)
		signers, verifiers = append(signers, signer), append(verifiers, verifier)
	}
	verifier, signatures := signCheckpoint(t, 1, 4, 2, 3)
	encoded := verifier.EncodeNote(testCheckpoint, signatures)

	opened, err := note.Open(encoded, note.VerifierList(verifiers...))
	require.NoError(t, err)
	require.Len(t, opened.Sigs, 3)
	root := base64.StdEncoding.EncodeToString(testCheckpoint.Root[:])
	require.Equal(t, "ledgerkv/göteborg/"+genesis.LedgerID+"\n1052\n"+root+"\n", opened.Text)

	signed, err := note.Sign(&note.Note{Text: opened.Text}, signers...)
	require.NoError(t, err)
	require.Equal(t, signed, encoded)
	actual, err := verifier.OpenNote(signed)
	require.NoError(t, err)
	require.Equal(t, testCheckpoint, actual)

	for _, text := range []string{"origin\n1\n" + root + "\n", opened.Text + "extension\n",
		strings.Replace(opened.Text, "\n1052", "\n01052", 1), strings.Replace(opened.Text, "\n1052", "\nx", 1),
		strings.Replace(opened.Text, root, "AAAA", 1)} {
		signed, err := note.Sign(&note.Note{Text: text}, signers...)
		require.NoError(t, err)
		_, err = verifier.OpenNote(signed)
		require.ErrorIs(t, err, ledger.ErrInvalidCheckpoint, text)
	}
}

func TestVerifySignature(t *testing.T) {
	verifier, signatures := signCheckpoint(t, 1, 1)
	require.True(t, verifier.VerifySignature(1, testCheckpoint, signatures[1]))
	require.False(t, verifier.VerifySignature(2, testCheckpoint, signatures[1]))
	require.False(t, verifier.VerifySignature(9, testCheckpoint, signatures[1]))
	require.False(t, verifier.VerifySignature(1, ledger.Checkpoint{Version: testCheckpoint.Version}, signatures[1]))
	require.False(t, verifier.VerifySignature(1, testCheckpoint, nil))
}

func TestNewSignerRejectsOtherKeys(t *testing.T) {
	genesis, _ := newGenesis(t, 1, 1024)
	_, foreignKeys := newGenesis(t, 2, 1024)
	_, err := ledger.NewSigner(genesis, foreignKeys[1])
	require.ErrorContains(t, err, "belongs to no member")
	_, err = ledger.NewSigner(genesis, "key")
	require.ErrorContains(t, err, "parse signing key")
}

func TestOpenNoteRejectsInvalidNotes(t *testing.T) {
	verifier, signatures := signCheckpoint(t, 1, 1, 2, 3)
	valid := string(verifier.EncodeNote(testCheckpoint, signatures))
	lines := strings.SplitAfter(valid, "\n")
	text := strings.Join(lines[:4], "")
	foreignVerifier, foreignSignatures := signCheckpoint(t, 2, 1, 2, 3)
	foreign := string(foreignVerifier.EncodeNote(testCheckpoint, foreignSignatures))
	for name, encoded := range map[string]string{
		"minority":           text + lines[4] + lines[5],
		"repeated signer":    text + lines[4] + lines[5] + lines[5],
		"reordered":          text + lines[5] + lines[4] + lines[6],
		"unknown signer":     valid + strings.SplitAfter(foreign, "\n")[4],
		"other ledger":       foreign,
		"modified tree size": strings.Replace(valid, "\n1052", "\n1053", 1),
		"empty":              "",
	} {
		_, err := verifier.OpenNote([]byte(encoded))
		require.ErrorIs(t, err, ledger.ErrInvalidCheckpoint, name)
	}
}

func FuzzOpenNote(f *testing.F) {
	verifier, signatures := signCheckpoint(f, 1, 1, 2, 3)
	valid := verifier.EncodeNote(testCheckpoint, signatures)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if _, err := verifier.OpenNote(encoded); err == nil {
			require.Equal(t, valid, encoded)
		}
	})
}
