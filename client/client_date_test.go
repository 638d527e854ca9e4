package client

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

func TestGeneratedClientIDKeepsARecentDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		identity := generateIdentity("gate")
		first := RequestID{ClientID: identity.getClientID()}
		require.Regexp(t, `^gate\.[a-z2-7]{16}`+ledger.FormatClientDate(time.Now())+`$`, first.ClientID)
		time.Sleep(maxClientIDAge)
		require.Equal(t, first.ClientID, identity.getClientID())
		time.Sleep(time.Second)
		require.Equal(t, identity.base+ledger.FormatClientDate(time.Now()), identity.getClientID())
		require.True(t, identity.isTaggable(first))

		require.False(t, identity.isTaggable(RequestID{ClientID: identity.addTag("12345678")}))
		time.Sleep(ledger.DatedClientLifetime)
		require.Equal(t, identity.base+ledger.FormatClientDate(time.Now())+"@12345678", identity.getClientID())
	})
	for nameBytes := 80; nameBytes <= 102; nameBytes++ {
		require.LessOrEqual(t, len(generateIdentity(strings.Repeat("n", nameBytes)).addTag("12345678")), transaction.MaxClientIDBytes)
	}
}
