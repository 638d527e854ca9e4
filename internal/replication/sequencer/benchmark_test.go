package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

type taskList []stage.Task

func (l *taskList) Schedule(_ stage.Stage, task stage.Task) { *l = append(*l, task) }

// BenchmarkSequencer measures one handoff per operation: a value condition and
// two puts of 128 bytes, with 1% refused. The store is a map that is never
// updated. loop-ns/op excludes prefetch, which runs in parallel in production.
func BenchmarkSequencer(b *testing.B) {
	for _, messageRequests := range []int{8, 64, MaxBatchRecords} {
		b.Run(fmt.Sprintf("message_requests=%d", messageRequests), func(b *testing.B) {
			genesis := &ledger.Genesis{SnapshotInterval: ledger.DefaultSnapshotInterval}
			store := newReferenceStore(genesis)
			requests := generateHandoffs(store, 100*messageRequests)
			var tasks taskList
			lastIndex, replyCount := store.base.Index, 0
			sequencer := New(Options{
				Genesis: genesis, Committed: store, Scheduler: &tasks,
				Propose: func(ledger.Term, []byte) (cluster.LogIndex, error) { lastIndex++; return lastIndex, nil },
				Reply:   func(ledger.NodeID, forward.Reply) { replyCount++ },
			})
			sequencer.RollBack(2)
			sequencer.Activate(store.base)
			advanceSequencer := func() {
				sequencer.ReleaseCommittedBatches(lastIndex)
				if _, err := sequencer.Advance(time.Now(), 1, lastIndex, true); err != nil {
					b.Fatal(err)
				}
			}
			var prefetchTime time.Duration
			b.ReportAllocs()
			b.ResetTimer()
			for submittedCount := 0; submittedCount < b.N; submittedCount += messageRequests {
				sequencer.Enqueue(1, requests[submittedCount%len(requests):][:min(messageRequests, b.N-submittedCount)])
				advanceSequencer()
				startedAt := time.Now()
				for _, task := range tasks {
					if err := task()(); err != nil {
						b.Fatal(err)
					}
				}
				tasks, prefetchTime = tasks[:0], prefetchTime+time.Since(startedAt)
				advanceSequencer()
			}
			advanceSequencer()
			b.ReportMetric(float64(b.Elapsed()-prefetchTime)/float64(b.N), "loop-ns/op")
			require.Equal(b, b.N, replyCount)
		})
	}
}

func generateHandoffs(store *referenceStore, requestCount int) []forward.Request {
	const valueBytes, terminalCount = 128, 4000
	requests := make([]forward.Request, requestCount)
	for index := range requests {
		key, value := fmt.Appendf(nil, "container/%011d", index), fmt.Appendf(nil, "%0*d", valueBytes, index)
		store.entries[string(key)] = transaction.Entry{ID: ledger.GenesisID, Value: value}
		request := transaction.Request{
			Conditions: []transaction.Condition{{Kind: transaction.ValueEquals, Key: key, Value: value}},
			Writes:     []transaction.Write{{Key: key, Value: value}, {Key: fmt.Appendf(nil, "event/%011d/%d", index, index), Value: value}},
		}
		if index%100 == 0 {
			request.Conditions[0].Value = make([]byte, valueBytes)
		}
		requests[index] = forward.Request{CorrelationID: forward.CorrelationID{Submission: uint64(index)}, ClientID: fmt.Append(nil, "terminal-", index%terminalCount), Number: uint64(index + 1), Content: request.AppendContent(nil)}
	}
	return requests
}
