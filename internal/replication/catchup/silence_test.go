package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilenceIsMeasuredPerPeerFromItsFirstFailedSurvey(t *testing.T) {
	var tracker SilenceTracker
	start := time.Now()
	require.Zero(t, tracker.recordSurvey(1, true, start))
	require.Equal(t, time.Minute, tracker.recordSurvey(1, true, start.Add(time.Minute)))
	require.Zero(t, tracker.recordSurvey(2, true, start.Add(time.Minute)))
	require.Zero(t, tracker.recordSurvey(1, false, start.Add(time.Minute)))
	require.Zero(t, tracker.recordSurvey(1, true, start.Add(time.Hour)))
}
