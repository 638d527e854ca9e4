package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTrustFileWithTwoValuesOfAFieldIsRefused(t *testing.T) {
	valid := newProvingLedger(t, 1, "").genesis.GetRecord().Payload
	for _, start := range []string{`{"members":[],`, `{"Members":[],`} {
		_, err := ParseGenesis(append([]byte(start), valid[1:]...))
		require.ErrorContains(t, err, "embers")
	}
}
