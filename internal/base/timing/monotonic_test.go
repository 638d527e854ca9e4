package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAPastWallTimeBecomesMonotonic(t *testing.T) {
	now := time.Now()
	wallTime := now.UTC().Add(-time.Hour)
	instant := ConvertToMonotonic(wallTime, now)
	require.Contains(t, instant.String(), " m=")
	require.Equal(t, wallTime, ConvertToWall(instant, now))
	require.Zero(t, ConvertToMonotonic(wallTime.Add(2*time.Hour), now))
	require.Zero(t, ConvertToWall(ConvertToMonotonic(time.Time{}, now), now))
}
