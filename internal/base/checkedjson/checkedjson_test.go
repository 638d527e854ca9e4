package checkedjson_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/checkedjson"
)

type testFile struct {
	Version int            `json:"version"`
	Address string         `json:"address"`
	Nested  map[string]int `json:"nested"`
}

func TestNoInvertedBitChangesTheValue(t *testing.T) {
	expected := testFile{Version: 1109, Address: "db 1:7400", Nested: map[string]int{"checksum": 3}}
	content, err := checkedjson.Marshal(expected)
	require.NoError(t, err)
	for bitIndex := range 8 * len(content) {
		damaged := bytes.Clone(content)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		var actual testFile
		if checkedjson.Unmarshal(damaged, &actual) == nil {
			require.Equal(t, expected, actual, "%s", damaged)
		}
	}
}

func TestFileOfAnEarlierReleaseIsAccepted(t *testing.T) {
	hasChecksum, err := checkedjson.Verify([]byte(`{"version":1}`))
	require.NoError(t, err)
	require.False(t, hasChecksum)
}

func FuzzIndentedFileKeepsItsChecksum(f *testing.F) {
	f.Add(`","checksum":"00000000"}`)
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = checkedjson.Verify([]byte(text))
		content, err := checkedjson.Marshal(testFile{Address: text})
		require.NoError(t, err)
		var indented bytes.Buffer
		require.NoError(t, json.Indent(&indented, content, "", "  "))
		hasChecksum, err := checkedjson.Verify(indented.Bytes())
		require.NoError(t, err)
		require.True(t, hasChecksum)
	})
}
