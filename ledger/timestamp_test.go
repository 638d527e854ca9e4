package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParseTime(t *testing.T) {
	for _, text := range []string{"2027-01-15T08:30:00Z", "2027-01-15t08:30:00.000z", "2027-01-15T09:30:00+01:00", "2027-01-15 09:30:00 01:00", "2027-01-15T03:00:00-05:30"} {
		actual, err := ParseTime(text)
		require.NoError(t, err)
		require.Equal(t, time.Date(2027, 1, 15, 8, 30, 0, 0, time.UTC), actual.UTC())
	}
	for _, text := range []string{"2027-01-15T08:30:00", "2027-01-15", "09:30", "2027-02-30T08:30:00Z", "2027-01-15T08:30:00+24:00", "0001-01-01T00:00:00Z"} {
		_, err := ParseTime(text)
		require.ErrorContains(t, err, text)
	}
}

func FuzzParseTime(f *testing.F) {
	f.Add("2027-01-15T09:30:00.5+01:00")
	f.Fuzz(func(t *testing.T, text string) {
		if instant, err := ParseTime(text); err == nil {
			again, err := ParseTime(instant.UTC().Format(time.RFC3339Nano))
			require.NoError(t, err)
			require.True(t, again.Equal(instant) && ResemblesTime(text) && !instant.IsZero())
		}
	})
}
