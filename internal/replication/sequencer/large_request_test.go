package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/forward"
)

func TestSmallRequestsPrecedeALargeOneInTheirOwnBatch(t *testing.T) {
	const small, medium, large = 1, int(minSeparateCost / 2), int(minSeparateCost)
	for name, test := range map[string]struct{ valueSizes, expectedRecordCounts []int }{
		"small and large":                 {[]int{large, small, small, small}, []int{3, 1}},
		"a full pipeline delays no large": {[]int{large, small, small, small, small, small, small, small}, []int{7, 1}},
		"several large":                   {[]int{small, large, large}, []int{1, 2}},
		"only large":                      {[]int{large, large}, []int{2}},
		"small and medium":                {[]int{small, medium}, []int{2}},
		"large after other bulk":          {[]int{small, medium, large}, []int{3}},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPrincipalTest(t)
			for index, valueBytes := range test.valueSizes {
				number, request := uint64(index+1), newPutRequest("key", make([]byte, valueBytes))
				p.sequencer.Enqueue(1, []forward.Request{{
					CorrelationID: forward.CorrelationID{Submission: number}, ClientID: []byte("client"), Number: number, Content: request.AppendContent(nil),
				}})
				_, err := p.sequencer.Advance(p.now, 1, p.reportedIndex, false)
				require.NoError(t, err)
				p.runPrefetchTask()
				p.completePrefetchTask()
			}
			p.advanceSequencer()
			var recordCounts []int
			for _, batch := range p.unapplied {
				recordCounts = append(recordCounts, batch.RecordCount)
			}
			require.Equal(t, test.expectedRecordCounts, recordCounts)
			p.commitLog()
			require.Len(t, p.replies, len(test.valueSizes))
		})
	}
}
