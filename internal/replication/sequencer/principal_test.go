package sequencer

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

// principalTest drives a testLeader with requests of the principals "clerk" and "other".
type principalTest struct {
	*testLeader
	replies map[uint64]transaction.ResultCode
	// credential is that of the next requests.
	credential transaction.Credential
}

func newPrincipalTest(t *testing.T) *principalTest {
	p := &principalTest{testLeader: newTestLeader(t, 1, 1000), replies: map[uint64]transaction.ResultCode{}}
	p.sequencer.options.Reply = func(_ ledger.NodeID, reply forward.Reply) {
		p.replies[reply.CorrelationID.Submission] = reply.Result.Code
	}
	p.reportApplied()
	p.sequencer.Activate(p.store.base)
	return p
}

func (p *principalTest) enqueueWrite(number uint64, principal string, authorizedAt ledger.Version, key []byte) {
	request := transaction.Request{Writes: []transaction.Write{{Key: key, Value: []byte{byte(number)}}}}
	forwarded := forward.Request{
		CorrelationID: forward.CorrelationID{Submission: number}, Principal: []byte(principal), AuthorizedAt: authorizedAt, Credential: p.credential,
		ClientID: []byte("client"), Number: number, Content: request.AppendContent(nil),
	}
	p.sequencer.Enqueue(1, []forward.Request{forwarded})
	p.advanceSequencer()
}

func (p *principalTest) advanceSequencer() {
	p.now = p.now.Add(maxBatchDelay)
	_, err := p.sequencer.Advance(p.now, 1, p.reportedIndex, true)
	require.NoError(p.t, err)
}

// evaluateRequests completes every prefetch, and proposes.
func (p *principalTest) evaluateRequests() {
	for len(p.tasks)+len(p.events) > 0 {
		p.runPrefetchTask()
		p.completePrefetchTask()
	}
	p.advanceSequencer()
}

func (p *principalTest) commitLog() {
	p.commitIndex = p.getLastIndex()
	p.sequencer.ReleaseCommittedBatches(p.commitIndex)
}

// storeLog moves the committed batches to the store, and out of the speculative layer.
func (p *principalTest) storeLog() {
	for ; len(p.unapplied) > 0; p.store.base.Index++ {
		for frames := popFront(&p.unapplied).Frames; len(frames) > 0; {
			var record ledger.Record
			frame, remainder, err := ledger.CutFrame(frames)
			require.NoError(p.t, err)
			require.NoError(p.t, record.DecodeBody(frame[ledger.FrameHeaderBytes:]))
			p.store.entries[string(record.Writes[0].Key)] = transaction.Entry{ID: record.ID, Value: record.Writes[0].Value}
			p.store.base.LastVersion, frames = record.ID.Version, remainder
		}
	}
	p.reportApplied()
	p.advanceSequencer()
}

func TestRequestNeverFollowsAChangeOfItsPrincipal(t *testing.T) {
	for name, afterChange := range map[string]func(*principalTest){
		"change is speculative": func(*principalTest) {},
		"change is stored":      func(p *principalTest) { p.commitLog(); p.storeLog() },
		"leader is new": func(p *principalTest) {
			p.commitLog()
			p.storeLog()
			p.term++
			p.sequencer.RollBack(p.term)
			p.sequencer.Activate(p.store.base)
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPrincipalTest(t)
			before := p.store.base.LastVersion
			p.enqueueWrite(1, "admin", before, transaction.GetPrincipalKey("clerk"))
			p.evaluateRequests()
			afterChange(p)
			isChangeCommitted := p.replies[1] == transaction.Committed
			p.enqueueWrite(2, "clerk", before, []byte("key"))
			p.enqueueWrite(3, "other", before, []byte("key"))
			p.enqueueWrite(4, "clerk", before+1, []byte("key"))
			p.evaluateRequests()
			require.Equal(t, isChangeCommitted, p.replies[2] != 0, "the refusal must wait for the commit of the change, and no longer")
			p.commitLog()
			require.Equal(t, map[uint64]transaction.ResultCode{
				1: transaction.Committed, 2: transaction.PrincipalChanged, 3: transaction.Committed, 4: transaction.Committed,
			}, p.replies)

			// The refusal used no request number.
			p.enqueueWrite(2, "clerk", before+1, []byte("key"))
			p.evaluateRequests()
			p.commitLog()
			require.Equal(t, transaction.Committed, p.replies[2])
		})
	}
}

func TestChangeDuringPrefetchRefusesTheRequest(t *testing.T) {
	p := newPrincipalTest(t)
	before := p.store.base.LastVersion
	p.enqueueWrite(2, "clerk", before, []byte("key"))
	p.runPrefetchTask()
	delayed := p.events
	p.events = nil
	p.enqueueWrite(1, "admin", before, transaction.GetPrincipalKey("clerk"))
	p.evaluateRequests()
	p.commitLog()
	p.storeLog()
	p.events = delayed
	p.evaluateRequests()
	require.Equal(t, transaction.PrincipalChanged, p.replies[2])
}

func TestRetryOfACommittedRequestKeepsItsOutcome(t *testing.T) {
	p := newPrincipalTest(t)
	before := p.store.base.LastVersion
	p.enqueueWrite(2, "clerk", before, []byte("key"))
	p.evaluateRequests()
	p.enqueueWrite(1, "admin", before, transaction.GetPrincipalKey("clerk"))
	p.evaluateRequests()
	p.commitLog()
	clear(p.replies)
	p.enqueueWrite(2, "clerk", before, []byte("key"))
	p.evaluateRequests()
	require.Equal(t, transaction.Committed, p.replies[2])
}

func TestWriteByCommonNameNeverFollowsAPin(t *testing.T) {
	pinned, other := transaction.Credential{IsStated: true, CertificateSHA256: "aa"}, transaction.Credential{IsStated: true, CertificateSHA256: "bb"}
	for _, clusterVersion := range []ledger.ClusterVersion{ledger.ClusterVersion2, ledger.ClusterVersion3} {
		for _, isStored := range []bool{false, true} {
			p := newPrincipalTest(t)
			p.term++
			p.store.base.ClusterVersion = clusterVersion
			p.sequencer.RollBack(p.term)
			p.sequencer.Activate(p.store.base)
			before := p.store.base.LastVersion
			p.enqueueWrite(1, "admin", 0, transaction.GetPinKey(pinned.CertificateSHA256))
			p.enqueueWrite(2, "admin", 0, []byte(transaction.PrincipalRevisionKey))
			if p.evaluateRequests(); isStored {
				p.commitLog()
				p.storeLog()
			}
			for index, credential := range []transaction.Credential{pinned, other, {IsStated: true}, {}} {
				p.credential = credential
				p.enqueueWrite(uint64(3+index), "clerk", before, []byte("key"))
			}
			p.enqueueWrite(7, "clerk", before+2, []byte("key"))
			p.evaluateRequests()
			p.commitLog()
			expected := map[uint64]transaction.ResultCode{3: transaction.PrincipalChanged}
			if clusterVersion >= ledger.ClusterVersion3 {
				expected[6] = transaction.PrincipalChanged
			}
			for number := uint64(1); number <= 7; number++ {
				require.Equal(t, cmp.Or(expected[number], transaction.Committed), p.replies[number], "request %d at cluster version %d, isStored=%t", number, clusterVersion, isStored)
			}
		}
	}
}
