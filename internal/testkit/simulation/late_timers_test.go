package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeWithoutLoadIsNotStarved(t *testing.T) {
	t.Parallel()
	s := startLoadScript(t, Config{})
	s.successor.SetDegradation(Degradation{IsThrottled: true})
	isStarved := func() bool { return !s.successor.IsReady() }
	for range 30 {
		s.leader.SubmitRequests(newHandoff(s.Cluster))
		require.False(t, s.RunUntilOrTimeout(100*time.Millisecond, isStarved), "an idle node with late rounds is not ready")
	}
	s.runLoad(faultDuration)
	require.Contains(t, s.successor.GetStatus().Detail, "starved")
}
