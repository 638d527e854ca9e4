package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestTimeInTheGapOfAClockJumpIsUncertain(t *testing.T) {
	for _, hasJumped := range []bool{false, true} {
		l := newTestLedger(t, 1, 1<<20, 1000)
		l.appendTransaction(ledger.Write{Key: []byte("container"), Value: []byte("A")})
		before := l.records[len(l.records)-1]
		l.timeOffset += ledger.Timestamp(time.Hour.Microseconds())
		l.appendTransaction(ledger.Write{Key: []byte("container"), Value: []byte("B")})
		var evidence ledger.TimeEvidence
		if hasJumped {
			evidence.UncertainPeriods = []ledger.UncertainPeriod{{Start: before.Time + 1000, End: before.Time + l.timeOffset}}
		}
		l.appendRetentionWrites(0, ledger.Write{Key: []byte(ledger.TimeEvidenceKey), Value: evidence.Encode()})
		l.appendCheckpoint(l.getLastVersion())
		source, instant := Source{Directory: l.writeDirectory(), Signatures: &SignatureOptions{Genesis: l.genesis}}, before.Time.GetTime().Add(time.Minute)
		version, lastErr := source.FindLastVersion(t.Context(), instant)
		_, firstErr := source.FindFirstVersion(t.Context(), instant)
		for _, err := range []error{lastErr, firstErr} {
			if hasJumped {
				require.ErrorIs(t, err, ledger.ErrTimeUncertain)
			} else {
				require.NoError(t, err)
				require.Equal(t, before.ID.Version, version)
			}
		}
	}
}
