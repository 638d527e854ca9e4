package host

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLimitExcludesUncountedPagesOnlyNearTheBudget(t *testing.T) {
	l := &residentLimiter{budgetBytes: 640 << 20}
	for _, sample := range []struct{ residentMiB, countedMiB, expectedMiB int64 }{{590, 300, 640}, {620, 556, 576}, {590, 100, 480}, {500, 100, 640}} {
		l.addSample(sample.residentMiB<<20, sample.countedMiB<<20)
		require.Equal(t, sample.expectedMiB, l.limitBytes>>20, "limit after %+v", sample)
	}
	residentBytes, err := readAnonymousBytes()
	require.NoError(t, err)
	require.Positive(t, residentBytes)
}
