package catchup

import (
	"context"
	"encoding/json"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measuredHolder adds up the bytes that its Holder reads.
type measuredHolder struct {
	Holder
	readBytes int64
}

func (h *measuredHolder) OpenHolding(ctx context.Context, query HoldingQuery) (io.ReadCloser, error) {
	holding, err := queryHolding(ctx, h.Holder, query)
	if err != nil {
		return nil, err
	}
	h.readBytes += holding.ReadBytes
	encoding, err := json.Marshal(holding)
	return newMemoryStream(encoding), err
}

// A file's size and time do not show damage, so only the reads of one decision may count for it.
func TestOnlyAResumedCheckUsesEarlierReads(t *testing.T) {
	f := newCopyFixture(t)
	staying := &measuredHolder{Holder: f.holders[0].Holder}
	measureCheck := func(resumesFrom time.Time) int64 {
		staying.readBytes = 0
		check := CopyCheck{Members: []Member{newMember(staying, 1)}, RequiredCount: 1, FirstAvailableVersion: 1, ResumesFrom: resumesFrom}
		require.NoError(t, check.CheckRemoval(t.Context(), f.holders[1], f.last))
		return staying.readBytes
	}
	allBytes := measureCheck(time.Time{})
	require.Positive(t, allBytes)
	require.Equal(t, allBytes, measureCheck(time.Time{}), "a new check relies on earlier reads")
	require.Equal(t, allBytes, measureCheck(time.Now()), "a check relies on reads from before its first attempt")
	require.Zero(t, measureCheck(time.Now().Add(-time.Hour)), "a repeated check starts again")
}
