package ledger

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCursorIsAcceptedOnlyWithinTheKeptHistory(t *testing.T) {
	restore := func(parent *Genesis, digit string, version Version) *Genesis {
		return &Genesis{LedgerID: strings.Repeat(digit, 32), Parent: &Parent{LedgerID: parent.LedgerID, TransactionID: TransactionID{Term: 2, Version: version}, Genesis: parent}}
	}
	first := &Genesis{LedgerID: strings.Repeat("a", 32)}
	second := restore(first, "b", 10)
	third, sibling := restore(second, "c", 20), restore(first, "d", 10)
	checkCursor := func(source *Genesis, version Version) error {
		return third.CheckCursor(Cursor{TransactionID{Term: 2, Version: version}, source.LedgerID})
	}
	require.Error(t, checkCursor(sibling, 5), "cursor of another ledger")
	require.Error(t, checkCursor(first, 11), "cursor after the first restore point")
	require.Error(t, checkCursor(second, 21), "cursor after the second restore point")
	require.NoError(t, checkCursor(first, 10))
	require.NoError(t, checkCursor(second, 20))
	require.NoError(t, checkCursor(third, 99))
	require.NoError(t, checkCursor(&Genesis{}, 99))
}

func FuzzCursor(f *testing.F) {
	for _, seed := range []string{"2.10", "2.10@" + strings.Repeat("a", 32), "2.10@", "@", "2.10@A"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var parsed, reparsed Cursor
		if parsed.UnmarshalText(text) == nil {
			require.Equal(t, strings.Contains(string(text), "@"), parsed.LedgerID != "")
			require.NoError(t, reparsed.UnmarshalText([]byte(parsed.String())))
			require.Equal(t, parsed, reparsed)
		}
	})
}
