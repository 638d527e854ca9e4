package succession

import (
	"bytes"
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

var (
	testKey       = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	testStatement = Statement{
		PredecessorID: strings.Repeat("a", 32), SuccessorID: strings.Repeat("b", 32), LastKeptID: ledger.TransactionID{Term: 2, Version: 10},
		GenesisHash: strings.Repeat("c", 64), Addresses: []string{"db1:7400", "[::1]:7400"},
	}
)

func TestOnlyTheSignedStatementOpens(t *testing.T) {
	signed, publicKey := testStatement.Sign(testKey), GetPublicKey(testKey)
	opened, err := signed.Open(publicKey, testStatement.PredecessorID)
	require.NoError(t, err)
	require.Equal(t, testStatement, opened)

	_, err = signed.Open(publicKey, testStatement.SuccessorID)
	require.ErrorIs(t, err, ErrInvalidStatement, "a statement of another predecessor")
	for _, key := range []PublicKey{"", GetPublicKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))} {
		_, err = signed.Open(key, testStatement.PredecessorID)
		require.ErrorIs(t, err, ErrInvalidStatement, "a statement of another key")
	}
	for index := strings.IndexByte(string(signed), ' '); index < len(signed); index++ {
		altered := []byte(signed)
		altered[index] ^= 1
		_, err = SignedStatement(altered).Open(publicKey, testStatement.PredecessorID)
		require.ErrorIs(t, err, ErrInvalidStatement, "byte %d", index)
	}
}

func TestProofNamesOneSuccessor(t *testing.T) {
	proof := SignProof(testKey, testStatement.SuccessorID)
	require.True(t, GetPublicKey(testKey).VerifyProof(proof, testStatement.SuccessorID))
	require.False(t, GetPublicKey(testKey).VerifyProof(proof, testStatement.PredecessorID))
}

func TestSettingsKeepTheNewestStatements(t *testing.T) {
	settings, statement := Settings{PublicKey: GetPublicKey(testKey), StandbyAddresses: []string{"db1:7400"}}, testStatement
	for range 2 * MaxStatementCount {
		statement.LastKeptID.Version++
		settings = settings.AddStatement(statement.Sign(testKey))
	}
	decoded, err := DecodeSettings(settings.Encode())
	require.NoError(t, err)
	require.Empty(t, decoded.StandbyAddresses)
	require.Len(t, decoded.Statements, MaxStatementCount)
	require.Equal(t, statement.Sign(testKey), decoded.Statements[MaxStatementCount-1])
}

func FuzzParse(f *testing.F) {
	f.Add(string(testStatement.Sign(testKey)))
	f.Add(Announcement{Version: 7, PublicKey: GetPublicKey(testKey), StandbyAddresses: testStatement.Addresses}.Format())
	f.Fuzz(func(t *testing.T, text string) {
		if opened, err := SignedStatement(text).Open(GetPublicKey(testKey), testStatement.PredecessorID); err == nil {
			require.Equal(t, testStatement, opened)
		}
		if parsed, err := ParseAnnouncement(text); err == nil {
			reparsed, err := ParseAnnouncement(parsed.Format())
			require.NoError(t, err)
			require.Equal(t, parsed, reparsed)
		}
	})
}
