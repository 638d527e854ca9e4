package audit

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// appendPolicy sets one second on "e/".
func (l *testLedger) appendPolicy() {
	settings := ledger.RetentionSettings{Policies: []ledger.RetentionPolicy{{Prefix: "e/", Seconds: 1}}}
	l.appendTransaction(ledger.Write{Key: []byte(ledger.RetentionKey), Value: settings.Encode()})
}

// appendCut removes the keys with prefix through version through, two seconds later. modify may change the record's value.
func (l *testLedger) appendCut(prefix string, through ledger.Version, modify func(*ledger.CutChange)) {
	change := ledger.CutChange{Cuts: ledger.Cuts{{Prefix: prefix, Since: 1, Through: through}}}
	for key, entry := range maps.Clone(l.entries) {
		if entry.Value != nil && change.Cuts.IsExpired([]byte(key), entry.TransactionID.Version) {
			change.RemovedDigest.AddHash(ledger.HashEntry(entry.Key, entry.TransactionID.Version, entry.Value))
			change.RemovedCount++
			l.entries[key] = Entry{Key: entry.Key, TransactionID: entry.TransactionID}
		}
	}
	l.timeOffset += 2_000_000
	modify(&change)
	l.appendTransaction(ledger.Write{Key: []byte(ledger.CutsKey), Value: change.Encode()})
}

func newExpiringPut(key string) ledger.Write {
	return ledger.Write{Key: []byte(key), Value: []byte("value"), Expires: true}
}

func keepChange(*ledger.CutChange) {}

func TestReplayInStepsFollowsTheCuts(t *testing.T) {
	for seed := range uint64(3) {
		l, random := generateLedger(t, 1, 1), rand.New(rand.NewPCG(seed, 0))
		l.appendPolicy()
		var state []byte
		for through := l.getLastVersion(); l.getLastVersion() < 200; {
			for range 1 + random.IntN(8) {
				key := fmt.Sprint("e/", random.IntN(12))
				l.appendTransaction([]ledger.Write{newExpiringPut(key), newExpiringPut(key), {Key: []byte(key), Delete: true}}[random.IntN(3)])
			}
			if random.IntN(2) == 0 {
				through += 1 + ledger.Version(random.IntN(int(l.getLastVersion()-through)))
				l.appendCut("e/", through, keepChange)
			}
			if to, expected := l.getLastVersion(), l.getLiveEntries(); random.IntN(3) == 0 {
				l.appendCheckpoint(to)
				entries, saved, _, err := replayFromState(t, Source{Directory: l.writeDirectory(), Signatures: &SignatureOptions{Genesis: l.genesis}}, state, to, 1<<random.IntN(20))
				require.NoError(t, err, "seed=%d to=%d", seed, to)
				require.Equal(t, expected, entries)
				state = saved
			}
		}
	}
}

// listingHook has no snapshot. Each search for a write lists the snapshots first.
type listingHook struct {
	SnapshotReader
	onListing func()
}

func (h *listingHook) ListSnapshots() ([]ledger.Version, error) {
	h.onListing()
	return nil, nil
}

// The ledger grows between the search for the put and that for the cuts. The key has a value at every version.
func TestFindValueReadsThePutAndTheCutsAtOneVersion(t *testing.T) {
	for _, includesUnsigned := range []bool{false, true} {
		l := newTestLedger(t, 1, 1<<20, 1000)
		l.appendPolicy()
		l.appendTransaction(newExpiringPut("e/1"), newExpiringPut("e/2"))
		firstPut := l.getLastVersion()
		l.appendCheckpoint(firstPut)
		source := Source{Directory: l.writeDirectory(), Signatures: &SignatureOptions{Genesis: l.genesis, IncludeUnsigned: includesUnsigned}}
		l.appendTransaction(newExpiringPut("e/1"))
		l.appendCut("e/", firstPut, keepChange)
		l.appendCheckpoint(l.getLastVersion())
		chunk, listingCount := l.encodeChunks()[0], 0
		source.Snapshots = &listingHook{onListing: func() {
			if listingCount++; listingCount == 2 {
				chunk.writeContent(t, source.Directory, chunk.content)
			}
		}}
		record, isExpired, err := source.FindValue(t.Context(), []byte("e/1"), 0)
		require.NoError(t, err)
		require.Equal(t, firstPut, record.ID.Version)
		require.False(t, isExpired, "a cut after the searched records was applied")

		_, isExpired, err = source.FindValue(t.Context(), []byte("e/2"), 0)
		require.NoError(t, err)
		require.True(t, isExpired)
	}
}

func TestReplayFindsAWrongCut(t *testing.T) {
	rules := ledger.Write{Key: []byte(ledger.RulesKey), Value: ledger.EncodeRules([]ledger.Rule{{Name: "a", Write: "c/{id}", RequiresAbsent: "e/{id}/"}})}
	protected := ledger.Write{Key: []byte("c/1"), Value: []byte("value")}
	for expected, appendRecords := range map[string]func(l *testLedger, put ledger.Version){
		"": func(l *testLedger, put ledger.Version) {
			l.appendCut("e/", put, keepChange)
			l.appendTransaction(rules)
			l.appendTransaction(protected)
		},
		"violates a rule": func(l *testLedger, put ledger.Version) {
			l.appendTransaction(rules)
			l.appendTransaction(protected)
			l.appendCut("e/", put, keepChange)
		},
		"removed_count=0": func(l *testLedger, put ledger.Version) {
			l.appendCut("e/", put, func(change *ledger.CutChange) { *change = ledger.CutChange{Cuts: change.Cuts} })
		},
		"removes version": func(l *testLedger, put ledger.Version) {
			l.appendCut("e/", put, func(*ledger.CutChange) { l.timeOffset -= 1_500_000 })
		},
		"without a retention policy": func(l *testLedger, put ledger.Version) { l.appendCut("e/1", put, keepChange) },
		"expected at least": func(l *testLedger, put ledger.Version) {
			l.appendCut("e/", put, keepChange)
			l.appendCut("e/", put-1, keepChange)
		},
		"lacks the flag expires": func(l *testLedger, _ ledger.Version) {
			l.appendTransaction(ledger.Write{Key: []byte("e/2"), Value: []byte("value")})
			l.appendCut("e/", l.getLastVersion(), keepChange)
		},
		"replaces flag is true": func(l *testLedger, put ledger.Version) {
			live := l.entries["e/1/a"]
			l.appendCut("e/", put, keepChange)
			l.entries["e/1/a"] = live
			l.appendTransaction(newExpiringPut("e/1/a"))
		},
	} {
		l := newTestLedger(t, 1, 1<<20, 1000)
		l.appendPolicy()
		l.appendTransaction(newExpiringPut("e/1/a"))
		appendRecords(l, l.getLastVersion())
		l.appendCheckpoint(l.getLastVersion())
		_, err := Source{Directory: l.writeDirectory()}.Replay(t.Context(), ReplayOptions{}, func(entry *Entry) error {
			require.True(t, expected != "" || !bytes.HasPrefix(entry.Key, []byte("e/")))
			return nil
		})
		if expected == "" {
			require.NoError(t, err)
		} else {
			requireCheckError(t, err, expected)
		}
	}
}
