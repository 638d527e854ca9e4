package standby

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/transfer"
)

func TestSilentMemberFailsAtThePageTimeout(t *testing.T) {
	member := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	defer member.Close()
	var selector memberSelector
	var err error
	for _, err = range selector.iteratePages(t.Context(), transfer.NewCluster(member.Client(), []string{member.URL}, 1<<20), 1, 2) {
	}
	require.ErrorIs(t, err, errPageTimeout)
}

func TestSlowMembersAreLeftAndSlowLinksStillWork(t *testing.T) {
	var selector memberSelector
	var leftRounds []int
	for round := 1; round <= 40; round++ {
		if selector.waitDuration = 2 * slowRoundDuration; selector.finishRound(nil, 3) {
			leftRounds = append(leftRounds, round)
		}
	}
	require.Equal(t, []int{1, 2, slowRoundPeriod}, leftRounds)
	var timeouts []time.Duration
	for range 4 {
		timeouts = append(timeouts, selector.getPageTimeout(3))
		selector.finishRound(errPageTimeout, 3)
	}
	require.Equal(t, []time.Duration{positionTimeout, positionTimeout, positionTimeout, 2 * positionTimeout}, timeouts)
	require.False(t, selector.finishRound(nil, 3))
	require.Equal(t, positionTimeout, selector.getPageTimeout(3))
}
