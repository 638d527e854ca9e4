package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/ledger"
)

func TestAuthorsReceiptDisclosesNoEarlierWrite(t *testing.T) {
	gate := access.NewPrincipal(access.Record{Name: "gate", Grants: []access.Grant{{Prefix: "event/", Rights: access.Write}}}, ledger.GenesisID)
	checkWrite := func(author string, write ledger.Write) *Error {
		write.Key = []byte("event/1")
		return checkRecordRights(gate, &ledger.Record{Principal: []byte(author), Writes: []ledger.Write{write}})
	}
	require.Nil(t, checkWrite("gate", ledger.Write{}))
	require.NotNil(t, checkWrite("crane", ledger.Write{}), "refusal of another author's record")
	require.NotNil(t, checkWrite("gate", ledger.Write{Replaces: true, PreviousVersion: 5}), "refusal of a replaced value")
	require.NotNil(t, checkWrite("gate", ledger.Write{PreviousVersion: 5}), "refusal of an earlier delete")
}
