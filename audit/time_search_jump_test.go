package audit

import (
	"slices"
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

func TestTimeBetweenOppositeClockJumpsIsUncertain(t *testing.T) {
	for _, isEndDamaged := range []bool{false, true} {
		l := newTestLedger(t, 1, 4096, 1000)
		appendLoad := func() ledger.Record {
			for range 100 {
				l.appendTransaction(ledger.Write{Key: []byte("load"), Value: make([]byte, 100)})
			}
			l.appendCheckpoint(l.getLastVersion())
			return l.records[len(l.records)-50]
		}
		stateJumps := func(periods ...ledger.UncertainPeriod) {
			evidence := ledger.TimeEvidence{UncertainPeriods: periods}
			l.appendRetentionWrites(0, ledger.Write{Key: []byte(ledger.TimeEvidenceKey), Value: evidence.Encode()})
		}
		before, firstJump := appendLoad(), appendLoad()
		stateJumps(ledger.UncertainPeriod{Start: firstJump.Time, End: firstJump.Time})
		between, secondJump := appendLoad(), appendLoad()
		stateJumps(ledger.UncertainPeriod{Start: firstJump.Time, End: secondJump.Time})
		after := appendLoad()
		appendLoad()
		appendLoad()
		chunks := l.encodeChunks()
		if isEndDamaged {
			chunks = slices.Delete(chunks, len(chunks)-2, len(chunks)-1)
		}
		source := Source{Directory: writeChunks(t, chunks), Signatures: &SignatureOptions{Genesis: l.genesis}}
		_, err := source.FindLastVersion(t.Context(), between.Time.GetTime())
		require.ErrorIs(t, err, ledger.ErrTimeUncertain, "the audit trusts a misdated record")
		_, err = source.FindFirstVersion(t.Context(), between.Time.GetTime())
		require.ErrorIs(t, err, ledger.ErrTimeUncertain)
		for _, record := range []ledger.Record{before, after} {
			version, err := source.FindLastVersion(t.Context(), record.Time.GetTime())
			require.NoError(t, err)
			require.Equal(t, record.ID.Version, version)
		}
	}
}
