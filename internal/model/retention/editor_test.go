package retention

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/ledger"
)

// testLedger applies each record with a new Editor, as a store applies each entry.
type testLedger struct {
	t      testing.TB
	state  *State
	record ledger.Record
}

func (l *testLedger) advanceTime(duration time.Duration) {
	l.record.Time = addDuration(l.record.Time, duration)
}

func (l *testLedger) tryWrite(write ledger.Write) (*ledger.CutChange, error) {
	l.record.ID, l.record.Writes = ledger.TransactionID{Term: 1, Version: l.record.ID.Version + 1}, []ledger.Write{write}
	editor, before := Editor{State: l.state}, l.state.AppendEncoding(nil)
	change, err := editor.ApplyWrite(&l.record, &write, ledger.HashEntry(write.Key, l.record.ID.Version, write.Value))
	require.Equal(l.t, before, l.state.AppendEncoding(nil), "the editor has changed a shared state")
	if err == nil {
		l.state = editor.State
	}
	return change, err
}

func (l *testLedger) commitWrite(write ledger.Write) *ledger.CutChange {
	write.Expires = l.state.IsExpiring(&write, l.record.ID.Version+1)
	change, err := l.tryWrite(write)
	require.NoError(l.t, err)
	return change
}

func (l *testLedger) setPolicy(duration time.Duration, hasBacklog bool) {
	settings := ledger.RetentionSettings{Policies: []ledger.RetentionPolicy{{Prefix: "e/", Seconds: int64(duration / time.Second), HasBacklog: hasBacklog}}}
	l.commitWrite(ledger.Write{Key: []byte(ledger.RetentionKey), Value: settings.Encode()})
}

func (l *testLedger) putKey() {
	l.commitWrite(ledger.Write{Key: fmt.Append(nil, "e/", l.record.ID.Version)})
}

func TestKeysExpireWithinOneBucketOfTheirDuration(t *testing.T) {
	const duration = 6 * time.Hour
	l, random := &testLedger{t: t}, rand.New(rand.NewPCG(1, 0))
	l.setPolicy(duration, false)
	var putTimes []ledger.Timestamp
	for cutCount := 0; cutCount < 200; {
		if l.advanceTime(time.Duration(random.IntN(60)) * time.Second); l.state.GetNextCutTime() > l.record.Time {
			l.putKey()
			putTimes = append(putTimes, l.record.Time)
			continue
		}
		removedCount := l.commitWrite(l.state.BuildCutWrite(l.record.Time)).RemovedCount
		require.NotZero(t, removedCount, "steady writes need no record that only drops")
		require.GreaterOrEqual(t, l.record.Time.Subtract(putTimes[removedCount-1]), duration)
		require.Less(t, l.record.Time.Subtract(putTimes[0]), duration+duration/bucketsPerDuration+time.Minute)
		putTimes, cutCount = putTimes[removedCount:], cutCount+1
		require.Zero(t, l.state.GetLag(l.record.Time))
	}
}

func TestBacklogKeepsTheBucketsBoundedAndEveryKey(t *testing.T) {
	const putCount = 10 * maxBucketCount
	l := &testLedger{t: t}
	l.setPolicy(time.Minute, true)
	for range putCount {
		l.advanceTime(time.Second)
		l.putKey()
	}
	require.Len(t, l.state.Policies[0].buckets, maxBucketCount)
	require.Equal(t, Never, l.state.GetNextCutTime())
	require.Equal(t, putCount*time.Second-time.Minute, l.state.GetLag(l.record.Time))

	decoder := codec.NewDecoder(l.state.AppendEncoding(nil))
	require.Equal(t, l.state, ReadState(&decoder))
	require.NoError(t, decoder.Finish())

	l.setPolicy(time.Minute, false)
	l.advanceTime(time.Minute)
	require.EqualValues(t, putCount, l.commitWrite(l.state.BuildCutWrite(l.record.Time)).RemovedCount)
	// One more record lets the stores drop those rows, and then none is due.
	l.record.Time = l.state.GetNextCutTime()
	cut := l.commitWrite(l.state.BuildCutWrite(l.record.Time)).Cuts[0]
	require.Equal(t, cut.Through, cut.Dropped)
	require.Equal(t, Never, l.state.GetNextCutTime())
}

func TestWideTimeBoundDelaysItsPutUntilALaterRecordNarrowsIt(t *testing.T) {
	l := &testLedger{t: t}
	l.setPolicy(time.Minute, false)
	l.record.TimeBound = 1000 * time.Hour
	l.putKey()
	require.Equal(t, addDuration(0, 1000*time.Hour+time.Minute), l.state.GetNextCutTime())
	l.advanceTime(time.Hour)
	l.record.TimeBound = 0
	l.putKey()
	require.Equal(t, addDuration(0, time.Hour+time.Minute), l.state.GetNextCutTime())
}

func TestRecordThatContradictsTheStateIsRefused(t *testing.T) {
	l := &testLedger{t: t}
	_, err := l.tryWrite(ledger.Write{Key: []byte("e/1"), Expires: true})
	require.ErrorContains(t, err, "expires=true, expected false")
	l.setPolicy(time.Minute, false)
	_, err = l.tryWrite(ledger.Write{Key: []byte("e/1")})
	require.ErrorContains(t, err, "expires=false, expected true")
	l.putKey()
	due := l.state.BuildCutWrite(l.state.GetNextCutTime())
	_, err = l.tryWrite(due)
	require.ErrorContains(t, err, "does not follow from the retention policies")
	l.advanceTime(time.Minute)
	l.commitWrite(ledger.Write{Key: []byte("e/4"), Delete: true, Replaces: true, PreviousVersion: 4, ReplacedHash: ledger.HashEntry([]byte("e/3"), 4, nil)})
	_, err = l.tryWrite(due)
	require.ErrorContains(t, err, "does not follow from the retention policies")
}

func FuzzReadState(f *testing.F) {
	l := &testLedger{t: f}
	l.setPolicy(time.Second, false)
	l.putKey()
	l.advanceTime(time.Second)
	l.commitWrite(l.state.BuildCutWrite(l.record.Time))
	l.putKey()
	f.Add(l.state.AppendEncoding(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoder := codec.NewDecoder(encoded)
		if state := ReadState(&decoder); decoder.Finish() == nil {
			require.Equal(t, encoded, state.AppendEncoding([]byte{}))
		}
	})
}

// BenchmarkApplyWrite applies batches of 60 puts, each of which is under the last of policyCount policies.
func BenchmarkApplyWrite(b *testing.B) {
	for _, policyCount := range []int{0, 1, ledger.MaxRetentionPrefixCount} {
		b.Run(fmt.Sprint(policyCount, " policies"), func(b *testing.B) {
			l := &testLedger{t: b}
			var settings ledger.RetentionSettings
			for index := range policyCount {
				settings.Policies = append(settings.Policies, ledger.RetentionPolicy{Prefix: fmt.Sprintf("event-%02d/", policyCount-1-index), Seconds: 64, HasBacklog: true})
			}
			if policyCount > 0 {
				l.commitWrite(ledger.Write{Key: []byte(ledger.RetentionKey), Value: settings.Encode()})
			}
			write, editor := ledger.Write{Key: []byte("event-00/MSCU1234566"), Expires: policyCount > 0}, Editor{State: l.state}
			for b.Loop() {
				if l.record.ID.Version++; l.record.ID.Version%60 == 0 {
					editor = Editor{State: editor.State}
					l.advanceTime(2 * time.Millisecond)
				}
				if _, err := editor.ApplyWrite(&l.record, &write, ledger.Hash{1}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
