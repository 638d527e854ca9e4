package ledger_test

import (
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"

	"hubbard.example/ledgerkv/ledger"
)

func newGenesis(t testing.TB, seed byte, chunkSizeBytes int64) (*ledger.Genesis, map[ledger.NodeID]string) {
	t.Helper()
	genesis, keys, err := ledger.NewGenesis("göteborg", chunkSizeBytes, 100, []ledger.NodeID{5, 1, 2, 3, 4}, 1000, rand.NewChaCha8([32]byte{seed}))
	require.NoError(t, err)
	return genesis, keys
}

func TestGenesisRoundTrip(t *testing.T) {
	expected, _ := newGenesis(t, 1, ledger.DefaultChunkSizeBytes)
	repeated, _ := newGenesis(t, 1, ledger.DefaultChunkSizeBytes)
	require.Equal(t, expected, repeated, "the same random stream must give the same keys")
	require.Equal(t, []ledger.NodeID{1, 2, 3, 4, 5}, expected.GetMemberIDs())
	for version, isSnapshot := range map[ledger.Version]bool{0: false, 1: false, 99: false, 100: true, 300: true} {
		require.Equal(t, isSnapshot, expected.IsSnapshotVersion(version), version)
	}

	record := expected.GetRecord()
	require.Equal(t, ledger.GenesisID, record.ID)
	indented, err := json.MarshalIndent(expected, "", "  ")
	require.NoError(t, err)
	for _, encoded := range [][]byte{record.Payload, indented} {
		actual, err := ledger.ParseGenesis(encoded)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestValidateNamesInvalidParameter(t *testing.T) {
	for _, testCase := range []struct {
		expected string
		modify   func(*ledger.Genesis)
	}{
		{"format version is 99", func(g *ledger.Genesis) { g.FormatVersion = 99 }},
		{`name is ""`, func(g *ledger.Genesis) { g.Name = "" }},
		{"expected 1 to 64 letters", func(g *ledger.Genesis) { g.Name = strings.Repeat("é", 65) }},
		{`name is "a b"`, func(g *ledger.Genesis) { g.Name = "a b" }},
		{`name is "a+b"`, func(g *ledger.Genesis) { g.Name = "a+b" }},
		{`name is "a\n"`, func(g *ledger.Genesis) { g.Name = "a\n" }},
		{"ledger ID is", func(g *ledger.Genesis) { g.LedgerID = strings.Repeat("A", 32) }},
		{"creation time is -1", func(g *ledger.Genesis) { g.CreatedAt = -1 }},
		{"chunk size is 1023", func(g *ledger.Genesis) { g.ChunkSizeBytes = 1023 }},
		{"chunk size is 1073741825", func(g *ledger.Genesis) { g.ChunkSizeBytes = 1<<30 + 1 }},
		{"snapshot interval is 1", func(g *ledger.Genesis) { g.SnapshotInterval = 1 }},
		{"member count is 0", func(g *ledger.Genesis) { g.Members = nil }},
		{"member ID 0", func(g *ledger.Genesis) { g.Members[0].ID = 0 }},
		{"member ID 1", func(g *ledger.Genesis) { g.Members[1] = g.Members[0] }},
		{"public key of member 1:", func(g *ledger.Genesis) { g.Members[0].PublicKey = "key" }},
		{"member 2 has name", func(g *ledger.Genesis) { g.Members[1].PublicKey = g.Members[0].PublicKey }},
		{"members 1 and 2 have the same public key", func(g *ledger.Genesis) {
			for index := range 2 {
				keyName, _, _ := strings.Cut(g.Members[index].PublicKey, "+")
				g.Members[index].PublicKey, _ = note.NewEd25519VerifierKey(keyName, make([]byte, 32))
			}
		}},
	} {
		genesis, _ := newGenesis(t, 1, 1024)
		testCase.modify(genesis)
		require.ErrorContains(t, genesis.Validate(), testCase.expected)
	}
}

func TestParseGenesisRejectsInvalidInput(t *testing.T) {
	genesis, _ := newGenesis(t, 1, 1024)
	valid := string(genesis.GetRecord().Payload)
	for input, expected := range map[string]string{
		"":                                "unexpected end",
		valid + "{}":                      "after top-level value",
		`{"extra":1,` + valid[1:]:         `unknown field "extra"`,
		`{"format_version":99,"extra":1}`: "format version is 99, this release supports 1",
		strings.Repeat(" ", 17<<20):       "expected at most",
	} {
		_, err := ledger.ParseGenesis([]byte(input))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseGenesis(f *testing.F) {
	seed, _ := newGenesis(f, 1, 1024)
	f.Add(seed.GetRecord().Payload)
	f.Fuzz(func(t *testing.T, input []byte) {
		if expected, err := ledger.ParseGenesis(input); err == nil {
			actual, err := ledger.ParseGenesis(expected.GetRecord().Payload)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}
