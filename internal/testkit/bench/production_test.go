package bench

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/ledger"
)

func newProductionKeyspace(keyCount int) *keyspace {
	options := GetDefaultOptions()
	options.KeyCount, options.DeletesEvents = keyCount, true
	return newKeyspace(options)
}

func TestEventKeysAreUniqueAndSpreadOverTheKeyRange(t *testing.T) {
	const eventCount = 25_000
	keys, countsByLetter := newProductionKeyspace(2*eventCount), map[byte]int{}
	getKey := keys.events.sortKeys(eventCount)
	var previous []byte
	for position := range eventCount {
		name := keys.appendKey(nil, getKey(position))
		parsed, isKnown := keys.parseKey(name)
		require.True(t, isKnown)
		require.Equal(t, getKey(position), parsed)
		require.Less(t, int(parsed), keys.initialCount)
		require.Positive(t, bytes.Compare(name, previous))
		previous = name
		countsByLetter[name[len(keys.events.prefix)]]++
	}
	for letter := byte('A'); letter < 'Z'; letter++ {
		require.InDelta(t, 1000, countsByLetter[letter], 150)
	}
}

func FuzzJSONValue(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(mixBits(seed), seed<<sessionBits, []byte(jsonValuePrefix+"00"))
	}
	f.Fuzz(func(t *testing.T, state, writer uint64, foreign []byte) {
		value := appendJSONValue(nil, state, writerID(writer))
		require.True(t, json.Valid(value), "%s", value)
		require.LessOrEqual(t, len(value), maxJSONValueBytes)
		require.Equal(t, content{writer: writerID(writer)}, decodeValue(value))
		require.NotPanics(t, func() { decodeValue(foreign) })
	})
}

// newHandoffHistory returns three handoffs of one container, their records, and the state at each version.
func newHandoffHistory(t *testing.T) (recorded *history, records []ledger.Record, states [][]client.Item) {
	t.Helper()
	recorded = &history{keys: newProductionKeyspace(8), hasPrincipals: true}
	keys, source := recorded.keys, recorded.addSession()
	items := map[string]client.Item{}
	for key := range keyIndex(keys.initialCount) {
		items[keys.formatKey(key)] = client.Item{Key: keys.formatKey(key), Value: keys.appendValue(nil, key, content{writer: datasetWriter})}
	}
	handoffs, previous := newHandoffWorkload(recorded, nil), datasetWriter
	states = append(states, nil)
	for version := ledger.Version(1); version <= 3; version++ {
		next, id := request{keys: keys}, ledger.TransactionID{Term: 2, Version: version}
		next.resetContent(newWriterID(0, uint64(version)))
		next.expectation = expectCommit
		next.addConditionalWrite(0, content{writer: previous}, 0)
		handoffs.replaceOldestEvent(&next)
		source.recordOutcome(id, next.mutations)
		record := buildRecord(recorded, source.getTransaction(int(version-1)), version)
		record.Principal = []byte(source.principal)
		for index, write := range record.Writes {
			items[string(write.Key)] = client.Item{Key: string(write.Key), Value: write.Value, TransactionID: id}
			if record.Writes[index].Delete = write.Value == nil; write.Value == nil {
				delete(items, string(write.Key))
			}
		}
		require.Len(t, items, keys.initialCount, "the live state is constant")
		records, previous = append(records, record), next.writer
		states = append(states, slices.SortedFunc(maps.Values(items), func(a, b client.Item) int { return strings.Compare(a.Key, b.Key) }))
	}
	return recorded, records, states
}

func TestReplayFindsEachWrongAnswer(t *testing.T) {
	// answers is a scan and a read at version 2.
	type answers struct {
		records []ledger.Record
		states  [][]client.Item
		page    client.Page
		read    observation
	}
	for name, test := range map[string]struct {
		change          func(*answers)
		expectedMessage string
	}{
		"no defect":             {func(*answers) {}, ""},
		"unfinished scan":       {func(a *answers) { a.page = client.Page{Items: a.states[2][:6], NextStartAfter: a.states[2][5].Key} }, ""},
		"key before the cursor": {func(a *answers) { a.page = client.Page{Items: a.states[2][:6], NextStartAfter: a.states[2][6].Key} }, "the scan has 6 keys"},
		"omitted key":           {func(a *answers) { a.page.Items = a.page.Items[1:] }, "the scan has 8 keys"},
		"newer value":           {func(a *answers) { a.page.Items[0] = a.states[3][0] }, "the scan has 9 keys"},
		"wrong version":         {func(a *answers) { a.page.Items[0].TransactionID.Version-- }, "the scan has 9 keys"},
		"repeated key":          {func(a *answers) { a.page.Items[1] = a.page.Items[0] }, "does not follow"},
		"altered value":         {func(a *answers) { a.page.Items[1].Value[30]++ }, "no request wrote"},
		"stale read":            {func(a *answers) { a.read.readAt = 3 }, "at version 3 shows"},
		"read after the ledger": {func(a *answers) { a.read.readAt = 4 }, "not in the ledger"},
		"other principal":       {func(a *answers) { a.records[0].Principal = []byte("admin") }, `has principal "admin"`},
		"lost delete":           {func(a *answers) { a.records[0].Writes = a.records[0].Writes[:2] }, "does not hold the writes"},
	} {
		t.Run(name, func(t *testing.T) {
			recorded, records, states := newHandoffHistory(t)
			actual := answers{records, states, client.Page{Items: states[2]}, observation{readAt: 2, version: 2, writer: newWriterID(0, 2)}}
			test.change(&actual)
			recorded.sessions[0].observations = []observation{actual.read}
			scan := stateScan{keys: recorded.keys}
			_, err := scan.addPage(actual.page)
			if err == nil {
				err = replayLedger(t.Context(), recorded, func(visit func(*ledger.Record) error) (err error) {
					for index := 0; err == nil && index < len(records); index++ {
						err = visit(&records[index])
					}
					return err
				}, []stateCheck{newDigestCheck("the scan", 2, scan.remaining.StartAfter, scan.digest)})
			}
			if test.expectedMessage == "" {
				require.NoError(t, err)
				return
			}
			require.ErrorIs(t, err, ErrCheckFailed)
			require.ErrorContains(t, err, test.expectedMessage)
		})
	}
}

func TestMetricsTrackerSumsAcrossRestarts(t *testing.T) {
	tracker := newMetricsTracker(client.Options{Endpoints: []string{"node"}})
	for _, sample := range []metricValues{
		{processStartMetric: 1, "bytes": 100}, {processStartMetric: 1, "bytes": 110}, nil,
		{processStartMetric: 2, "bytes": 200}, {processStartMetric: 2, "bytes": 3},
	} {
		tracker.addSamples([]metricValues{sample})
	}
	require.EqualValues(t, 10+200+3, tracker.increases["bytes"])
}

func TestStageTimeInterpolatesWithinABucket(t *testing.T) {
	const series = stageMetric + "{stage=apply}"
	actual := computeStageTime(metricValues{series: 2, series + "<=0.001": 985, series + "<=0.003": 995, series + "<=+Inf": 1000}, stage.StepApply)
	require.InDeltaSlice(t, []float64{2, 2, 3}, []float64{float64(actual.Mean), float64(actual.P99), float64(actual.P999)}, 1e-9)
}

func TestDebtIsStableOnlyWithoutATrend(t *testing.T) {
	for slope, expected := range map[float64]bool{-40: false, 0: true, 40: false} {
		var debts []float64
		for index := range 2 * settleSampleCount {
			require.False(t, isDebtStable(debts))
			debts = append(debts, 1000+slope*float64(index)+float64(index%5*200))
		}
		require.Equal(t, expected, isDebtStable(debts), "slope %v", slope)
	}
}

func TestCacheLimiterReportsALimitThatDidNotHold(t *testing.T) {
	limiter := &cacheLimiter{result: CacheResult{StoreCacheBytes: 100e6}}
	limiter.setLimit(250e6)
	limiter.addSample(151e6, nil)
	_, err := limiter.getResult()
	require.ErrorContains(t, err, "1 of 1 samples exceed 250 MB")

	limiter.resetSamples()
	limiter.addSample(150e6, nil)
	_, err = limiter.getResult()
	require.NoError(t, err)

	limiter.setLimit(100e6)
	_, err = limiter.getResult()
	require.ErrorContains(t, err, "raise --keys")
}
