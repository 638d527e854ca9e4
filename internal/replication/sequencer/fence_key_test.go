package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

func TestNoRequestIsDecidedAfterAFence(t *testing.T) {
	for _, isInherited := range []bool{false, true} {
		p := newPrincipalTest(t)
		p.enqueueWrite(1, "other", 1, []byte("before"))
		p.evaluateRequests()
		p.enqueueWrite(2, "clerk", 1, []byte(succession.FenceKey))
		p.evaluateRequests()
		if isInherited {
			p.commitLog()
			p.storeLog()
			p.term++
			p.sequencer.RollBack(p.term)
			p.store.base.IsFenced = true
			p.sequencer.Activate(p.store.base)
		}
		p.enqueueWrite(3, "other", 1000, []byte("after"))
		p.evaluateRequests()
		p.commitLog()
		require.Equal(t, map[uint64]transaction.ResultCode{1: transaction.Committed, 2: transaction.Committed, 3: transaction.Timeout}, p.replies, "a request passed the fence")
	}
}

func TestSuspendedLeaderDecidesNoRequest(t *testing.T) {
	p, isSuspended := newPrincipalTest(t), false
	p.sequencer.options.IsSuspended = func() bool { return isSuspended }
	p.enqueueWrite(1, "other", 1, []byte("queued"))
	isSuspended = true
	p.evaluateRequests()
	isSuspended = false
	p.enqueueWrite(2, "other", 1, []byte("later"))
	p.evaluateRequests()
	p.commitLog()
	require.Equal(t, map[uint64]transaction.ResultCode{1: transaction.Timeout, 2: transaction.Committed}, p.replies, "a suspended leader decided a request")
}
