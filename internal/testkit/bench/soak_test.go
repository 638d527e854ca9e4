package bench

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func buildRecord(recorded *history, answered recordedTransaction, version ledger.Version) ledger.Record {
	record := ledger.Record{
		Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: version},
		ClientID: []byte(recorded.sessions[answered.writer.getSessionIndex()].clientID), RequestNumber: answered.writer.getRequestNumber(),
	}
	for _, write := range (&request{keys: recorded.keys}).rebuildWrites(answered) {
		record.Writes = append(record.Writes, ledger.Write{Key: write.Key, Value: write.Value})
	}
	return record
}

// newAnsweredHistory returns one terminal's writes of one key: 2.10, a refusal, 2.20 and 2.30.
func newAnsweredHistory() (recorded *history, records []ledger.Record) {
	recorded = &history{keys: newKeyspace(getTestOptions(WorkloadHotKey))}
	source, current := recorded.addSession(), writerID(0)
	for index, version := range []ledger.Version{10, 0, 20, 30} {
		if version == 0 {
			source.recordOutcome(ledger.TransactionID{}, []mutation{{expectedWriter: unusedWriter}})
			continue
		}
		source.recordOutcome(ledger.TransactionID{Term: 2, Version: version}, []mutation{{expectedWriter: current}})
		records, current = append(records, buildRecord(recorded, source.getTransaction(index), version)), source.getTransaction(index).writer
	}
	source.observations = []observation{{readAt: 30, version: 30, writer: current}}
	return recorded, records
}

func TestRecordStreamFindsEachDefect(t *testing.T) {
	type records = []ledger.Record
	for name, test := range map[string]struct {
		change          func(*history, records) records
		expectedMessage string
	}{
		"no defect":           {func(_ *history, r records) records { return r }, ""},
		"dropped record":      {func(_ *history, r records) records { return slices.Delete(r, 1, 2) }, "(acknowledged as 2.20) is not in the ledger"},
		"dropped last record": {func(_ *history, r records) records { return r[:2] }, "(acknowledged as 2.30) is not in the ledger"},
		"duplicated record":   {func(_ *history, r records) records { return append(r, r[0]) }, "in an earlier record"},
		"altered value":       {func(_ *history, r records) records { r[1].Writes[0].Value[30]++; return r }, "does not hold the writes"},
		"altered ID":          {func(_ *history, r records) records { r[1].ID.Term++; return r }, "record 3.20 holds"},
		"unsent request":      {func(_ *history, r records) records { r = append(r, r[2]); r[3].RequestNumber++; return r }, "has no answer"},
		"foreign client":      {func(_ *history, r records) records { r[1].ClientID = []byte("other"); return r }, "not part of this run"},
		"refused request": {func(recorded *history, r records) records {
			return slices.Insert(r, 1, buildRecord(recorded, recorded.sessions[0].getTransaction(1), 15))
		}, "(refused)"},
		"false condition": {func(recorded *history, r records) records {
			recorded.sessions[0].mutations[2].expectedWriter = 0
			return r
		}, "to hold no value"},
		"stale final state": {func(recorded *history, r records) records {
			recorded.sessions[0].observations[0] = observation{readAt: 30, version: 20, writer: newWriterID(0, 3)}
			return r
		}, "expected request 4 of terminal 0"},
	} {
		t.Run(name, func(t *testing.T) {
			recorded, valid := newAnsweredHistory()
			stream := newRecordStream(recorded, 0)
			stream.outcomeTimeout = 0
			var err error
			for _, record := range test.change(recorded, valid) {
				if err == nil {
					err = stream.addRecord(t.Context(), &record)
				}
			}
			if err == nil {
				err = stream.checkComplete()
			}
			if test.expectedMessage == "" {
				require.NoError(t, err)
				require.Empty(t, recorded.sessions[0].transactions, "checked outcomes are discarded")
				require.Empty(t, recorded.sessions[0].mutations)
				return
			}
			require.ErrorIs(t, err, ErrCheckFailed)
			require.ErrorContains(t, err, test.expectedMessage)
		})
	}
}

func TestRecordStreamResumesAtARecordWhoseAnswerIsLate(t *testing.T) {
	recorded := &history{keys: newKeyspace(getTestOptions(WorkloadHotKey))}
	source, mutations := recorded.addSession(), []mutation{{expectedWriter: anyWriter}}
	stream, record := newRecordStream(recorded, 0), buildRecord(recorded, recordedTransaction{writer: newWriterID(0, 1), mutations: mutations}, 10)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, stream.addRecord(ctx, &record), context.Canceled)
	require.Zero(t, stream.version)

	id := record.ID
	time.AfterFunc(2*outcomePollInterval, func() { source.recordOutcome(id, mutations) })
	require.NoError(t, stream.addRecord(t.Context(), &record))
	require.Equal(t, id.Version, stream.version)
}

func TestCompareChunkCopiesFindsADifferentReplica(t *testing.T) {
	name := ledger.ChunkName{FirstVersion: 1, LastVersion: 9}
	nodes := []*localcluster.Node{{DataDirectory: t.TempDir()}, {DataDirectory: t.TempDir()}, {DataDirectory: t.TempDir()}}
	writeCopy := func(node *localcluster.Node, content string) {
		require.NoError(t, os.Mkdir(node.GetLedgerDirectory(), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(node.GetLedgerDirectory(), name.String()), []byte(content), 0o600))
	}
	writeCopy(nodes[0], "records")
	writeCopy(nodes[2], "records")
	copyCount, err := compareChunkCopies(nodes, name, strings.NewReader("records"))
	require.NoError(t, err)
	require.Equal(t, 2, copyCount)

	writeCopy(nodes[1], "recordz")
	_, err = compareChunkCopies(nodes, name, strings.NewReader("records"))
	require.ErrorIs(t, err, ErrCheckFailed)
	require.ErrorContains(t, err, nodes[1].DataDirectory)
}

func TestCheckGrowth(t *testing.T) {
	for name, test := range map[string]struct {
		// changeSample applies to the last quarter.
		changeSample    func(ResourceSample)
		lateLatency     time.Duration
		expectedMessage string
	}{
		"flat":                       {func(ResourceSample) {}, 0, ""},
		"terminals on another node":  {func(s ResourceSample) { s[0].SocketCount, s[1].SocketCount = 2000, 0 }, 0, ""},
		"older process of node 2":    {func(s ResourceSample) { s[1].PrivateBytes *= 2 }, 0, ""},
		"memory of node 1":           {func(s ResourceSample) { s[0].PrivateBytes *= 2 }, 0, "node-1, Private memory, MiB: 1024, then 2048"},
		"memory of the soak process": {func(s ResourceSample) { s[2].PrivateBytes *= 2 }, 0, "soak, Private memory"},
		"files":                      {func(s ResourceSample) { s[0].FileCount *= 2 }, 0, "node-1, Open files"},
		"sockets":                    {func(s ResourceSample) { s[0].SocketCount *= 2 }, 0, "all nodes, Open sockets"},
		"disk of node 2":             {func(s ResourceSample) { s[1].DiskBytes *= 2 }, 0, "node-2, Disk"},
		"latency":                    {func(ResourceSample) {}, 5 * time.Millisecond, "write wait p99"},
	} {
		t.Run(name, func(t *testing.T) {
			const sampleCount = 8
			var samples []ResourceSample
			writes := NewRecorder(0, sampleCount*time.Second)
			for index := range sampleCount {
				var sample ResourceSample
				for _, name := range []string{"node-1", "node-2", "soak"} {
					sample = append(sample, ProcessSample{Name: name, PrivateBytes: 1 << 30, FileCount: 100, SocketCount: 1000, DiskBytes: 4 << 30})
				}
				scheduledTime, latency := time.Duration(index)*time.Second, 2*time.Millisecond
				if index >= sampleCount*3/4 {
					test.changeSample(sample)
					latency = max(latency, test.lateLatency)
				}
				samples = append(samples, sample)
				writes.RecordOperation(scheduledTime, scheduledTime+latency, AnswerSuccess, 0)
			}
			result := &Result{Soak: &SoakResult{Growths: computeGrowth(samples, writes, true), IsGrowthChecked: true}}
			if err := result.CheckGrowth(); test.expectedMessage == "" {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, ErrCheckFailed)
				require.ErrorContains(t, err, test.expectedMessage)
			}
		})
	}
}
