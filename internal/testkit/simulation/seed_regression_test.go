package simulation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestSeedsThatOnceFailed runs schedules beyond the default range. Their configurations and faults stay the same while
// RunSeed draws the same values, so a new kind of fault needs a function of its own. The interleavings follow the product's code.
func TestSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	for cause, seeds := range map[string][]uint64{
		"late timers":            {18138, 19058, 29312, 38949, 47265, 47910, 58443, 58467, 63368, 63409},
		"summarized damage":      {3589, 4401, 44287},
		"flush without a record": {73626},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprintf("%s, %d", cause, seed), func(t *testing.T) {
				t.Parallel()
				_, err := RunSeed(seed, nil)
				require.NoError(t, err)
			})
		}
	}
}
