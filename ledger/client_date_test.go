package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzParseClientDate(f *testing.F) {
	for clientID, expected := range map[string]Timestamp{
		"gate~t1800000000": 1_800_000_000e6, "~t1~t1800000001@12345678": 1_800_000_001e6, "gate": 0, "~t180000000": 0, "~t18000000000": 0, "~t-800000000": 0,
	} {
		actual, isDated := ParseClientDate([]byte(clientID))
		require.Equal(f, expected, actual, clientID)
		require.Equal(f, expected != 0, isDated, clientID)
		f.Add(clientID)
	}
	f.Fuzz(func(t *testing.T, clientID string) {
		if date, isDated := ParseClientDate([]byte(clientID)); isDated {
			require.Contains(t, clientID, FormatClientDate(time.UnixMicro(int64(date))))
		}
	})
}
