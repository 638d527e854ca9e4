package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/forward"
)

func FuzzDecodeCommitOffer(f *testing.F) {
	offer := consensus.CommitOffer{Position: cluster.LogPosition{Term: 3, Index: 70}}
	f.Add(encodeCommitOffer(offer, nil)[1:])
	f.Add(encodeCommitOffer(offer, []forward.Reply{{Result: transaction.Result{Code: transaction.Committed}}})[1:])
	f.Fuzz(func(t *testing.T, body []byte) {
		held, err := decodeCommitOffer(1, body)
		if err != nil {
			return
		}
		encoding := encodeCommitOffer(held.offer, held.replies)
		again, err := decodeCommitOffer(1, encoding[1:])
		require.NoError(t, err)
		require.Equal(t, encoding, encodeCommitOffer(again.offer, again.replies))
	})
}
