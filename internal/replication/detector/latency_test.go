package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTwoShortCommitsEndALongCommitLatency(t *testing.T) {
	d := newThreeNodeDetector(1)
	d.RecordCommitLatency(8 * time.Second)
	d.RecordCommitLatency(8 * time.Second)
	d.RecordCommitLatency(time.Millisecond)
	require.Greater(t, d.GetCommitLatency(), 4*time.Second, "the latency after one short commit")
	d.RecordCommitLatency(time.Millisecond)
	require.LessOrEqual(t, d.GetCommitLatency(), maxLatencySample, "the latency after two short commits")
}
