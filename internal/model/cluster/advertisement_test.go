package cluster

import (
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseAdvertisement(f *testing.F) {
	for header, expected := range map[string]bool{
		NewAdvertisement(7, []string{"db-1.example:7401", "[fd00::1]:7401"}).FormatHeader(): true,

		"7.a db:1 removed=1,20": true, "7.a db:1 removed=": false, "7.a removed=1": false, "7.a db:1 removed=1" + strings.Repeat(",1", MaxRemovedIDs): false,

		"7.a": false, "7.a db": false, "7.a user@db:1": false, "7.a db:1/path": false, "7.a db:1\n": false, "x.a db:1": false,
		"7.a" + strings.Repeat(" db:1", MaxAdvertisedAddresses+1): false,
	} {
		_, isValid := ParseAdvertisement(header)
		require.Equal(f, expected, isValid, header)
		f.Add(header)
	}
	f.Fuzz(func(t *testing.T, header string) {
		if advertisement, isValid := ParseAdvertisement(header); isValid {
			require.Equal(t, header, advertisement.FormatHeader())
			for _, address := range advertisement.Addresses {
				_, _, err := net.SplitHostPort(address)
				require.NoError(t, err)
			}
		}
	})
}
