package access

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// commitChange applies the writes with which record replaces its principal, and returns the pin keys among them.
func commitChange(t *testing.T, table *Table, record Record) (pinWrites []transaction.Write) {
	var previous *Record
	if principal := table.GetPrincipal(record.Name); principal != nil {
		previous = &principal.Record
	}
	request, id := newRecordRequest(&record), ledger.TransactionID{Term: 2, Version: table.GetVersion() + 1}
	AddPinWrites(&request, previous, &record)
	var items []transaction.Item
	for _, write := range request.Writes {
		items = append(items, transaction.Item{Key: write.Key, Value: write.Value, ID: id})
	}
	require.NoError(t, table.ApplyItems(items, id.Version))
	return request.Writes[2:]
}

func TestPinSupersedesOnlyItsCertificatesUseOfTheCommonName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		name, pinned, other := Credential{CommonName: "gates"}, Credential{CertificateSHA256: ComputeHash([]byte("pinned"))}, Credential{CertificateSHA256: ComputeHash([]byte("other"))}
		table := NewTable(Record{Name: "gates"})
		commitChange(t, table, Record{Name: "gates", Credentials: []Credential{name}})
		authenticate := func(certificate Credential) (Authentication, func() bool) {
			authentication := NewAuthentication(table, table.FindPrincipal(certificate, name), certificate, name)
			signal, stop := authentication.NewSupersededSignal()
			t.Cleanup(stop)
			return authentication, func() bool {
				synctest.Wait()
				select {
				case <-signal:
					return true
				default:
					return false
				}
			}
		}
		first, isFirstSignalled := authenticate(pinned)
		second, isSecondSignalled := authenticate(other)
		require.Equal(t, pinned.CertificateSHA256, first.CertificateSHA256)

		key := transaction.GetPinKey(pinned.CertificateSHA256)
		require.Equal(t, []transaction.Write{{Key: key, Value: []byte("gate-7")}}, commitChange(t, table, Record{Name: "gate-7", Credentials: []Credential{pinned, pinned}}))
		require.True(t, first.IsSuperseded() && isFirstSignalled(), "the pinned certificate keeps its common name")
		require.False(t, second.IsSuperseded() || isSecondSignalled(), "another certificate loses its common name")
		byPin, _ := authenticate(pinned)
		require.Equal(t, Authentication{Principal: table.GetPrincipal("gate-7")}, byPin)
		require.Empty(t, commitChange(t, table, Record{Name: "gate-7", Credentials: []Credential{pinned}}))
		require.Equal(t, 4, table.GetKeyCount())

		require.Equal(t, []transaction.Write{{Key: key, Delete: true}}, commitChange(t, table, Record{Name: "gate-7", Revoked: true}))
		require.Equal(t, 3, table.GetKeyCount())
		commitChange(t, table, Record{Name: "gates", Revoked: true})
		require.True(t, second.IsSuperseded() && isSecondSignalled())
	})
}
