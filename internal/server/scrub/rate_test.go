package scrub

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScrubRateRisesWithALargeStoreOrLedger(t *testing.T) {
	require.EqualValues(t, 8<<20, getScrubRate(8<<20, 10e9, 100<<30))
	require.EqualValues(t, 50e6, getScrubRate(8<<20, 180e9, 0))
	require.InEpsilon(t, 50e6, float64(getScrubRate(8<<20, 0, 30e12)), 0.01)
}
