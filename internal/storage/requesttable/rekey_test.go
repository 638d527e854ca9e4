package requesttable

import (
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const testOutboxID = "abcdefghijklmnop.0"

var (
	testSessionID = ledger.FormatSessionID("", "secret")
	testOutboxKey = "\x00" + string(transaction.AppendLegacySessionID(nil, []byte("abcdefghijklmnop")))
)

func (s *storedTable) rekeyRows(t *testing.T) {
	rows := maps.Clone(s.inactive)
	require.NoError(t, s.VisitActiveRows(func(name string, row InactiveClient) error {
		rows[name] = row
		return nil
	}))
	sources := map[string][]SourceRow{}
	for name, row := range rows {
		if key, isSource := AppendRekeyedName(nil, []byte(name)); isSource {
			require.True(t, IsRekeyedName(key))
			sources[string(key)] = append(sources[string(key)], SourceRow{[]byte(name), row.Encode()})
		}
	}
	s.RemoveRekeyedClients()
	for key, group := range sources {
		value, err := NewRowMerger([]string{"first"}).MergeRows(group)
		require.NoError(t, err)
		if value != nil {
			s.inactive[key], err = DecodeInactiveClient(value)
			require.NoError(t, err)
		}
	}
}

func TestRekeyingForgetsNoRequestInAnyOrder(t *testing.T) {
	const requestCount = 300
	for seed := range uint64(50) {
		// The order of the source rows is that of a map, so it differs between the two results.
		var results [2]map[string]InactiveClient
		for variant := range results {
			random, table := rand.New(rand.NewPCG(seed, 0)), newStoredTable(Limits{IdleTimeout: time.Hour, MaxActiveClients: 1 + int(seed), MaxOutcomes: requestCount})
			decided := map[string]map[uint64]string{}
			for number := uint64(1 << 32); number < 1<<32+requestCount; number++ {
				principal := []string{"", "first", "second"}[random.IntN(3)]
				clientID := []string{testOutboxID, testSessionID, testSessionID + ".7", "import.0123456789abcdef01234567", "gate-17"}[random.IntN(5)] + []string{"", "@0123abcd"}[random.IntN(2)]
				name, key := principal+"\x00"+clientID, string(transaction.AppendClientKey(nil, ledger.ClusterVersion3, []byte(principal), []byte(clientID)))
				if strings.HasPrefix(clientID, testOutboxID) {
					key = testOutboxKey
				}
				table.applyDecisions(t, 0, newDecision(name, number))
				if decided[key] == nil {
					decided[key] = map[uint64]string{}
				}
				decided[key][number] = name
			}
			lastExpired := map[string]uint64{}
			for key, names := range decided {
				for number, name := range names {
					if table.getState(t, name, number) == transaction.RequestEvicted {
						lastExpired[key] = max(lastExpired[key], number)
					}
				}
			}
			table.rekeyRows(t)
			table.flushPages()
			table.reloadPages(t)
			for key, names := range decided {
				for number := range names {
					expected := transaction.RequestDecided
					if number <= lastExpired[key] {
						expected = transaction.RequestEvicted
					}
					require.Equal(t, expected, table.getState(t, key, number), "state of %q, number %d, with seed %d", key, number, seed)
				}
				require.Equal(t, transaction.RequestNew, table.getState(t, key, 1<<33))
			}
			results[variant] = table.inactive
		}
		require.Equal(t, results[0], results[1], "rows with seed %d", seed)
	}
}

func TestRekeyingKeepsOnlyRetiredClaims(t *testing.T) {
	const number = 1 << 60
	table := newStoredTable(DefaultLimits)
	addClaim := func(number uint64, holder string) {
		outcome := transaction.Outcome{Fingerprint: transaction.ComputeClaimFingerprint([]byte(holder))}
		table.applyDecisions(t, 0, transaction.Decision{Client: []byte("(claim)@0123abcd\x00" + testOutboxID), Number: number, Outcome: outcome})
	}
	addClaim(number, "first(retired)")
	addClaim(number+1, "first(retired)")
	addClaim(number+2, "first")
	table.applyDecisions(t, 0, newDecision("first\x00"+testOutboxID+"@00000000", number))
	table.rekeyRows(t)
	require.Equal(t, transaction.RequestDecided, table.getState(t, testOutboxKey, number), "state of an entry that the restore kept")
	_, outcome := table.inactive[testOutboxKey].GetOutcome(number + 1)
	require.Equal(t, transaction.VoidOutcome, outcome, "outcome of an entry that got ledger_restored")
	require.Equal(t, transaction.RequestNew, table.getState(t, testOutboxKey, number+2), "state of an entry that was only claimed")
}

func TestRekeyingTakesASessionOnlyFromItsOwner(t *testing.T) {
	table := newStoredTable(DefaultLimits)
	newClaim := func(clientID, holder string) transaction.Decision {
		return transaction.Decision{Client: []byte("(claim)\x00" + clientID), Number: 1, Outcome: transaction.Outcome{Fingerprint: transaction.ComputeClaimFingerprint([]byte(holder))}}
	}
	table.applyDecisions(t, 0, newClaim(testSessionID, "first"), newDecision("first\x00"+testSessionID+".1", 1),
		newClaim(testSessionID+".2", "second"), newDecision("second\x00"+testSessionID+".2", 2))
	table.rekeyRows(t)
	require.EqualValues(t, 1, table.inactive["\x00"+testSessionID].GetLastNumber(), "last number of the session")
}

func TestInactiveSessionKeepsTheOutcomesOfABatch(t *testing.T) {
	const lastNumber = 100
	for hasClientKinds, retainedCount := range map[bool]uint64{false: 1, true: transaction.InactiveSessionOutcomeCount} {
		limits, name := DefaultLimits, "\x00"+testSessionID
		limits.HasClientKinds = hasClientKinds
		table := newStoredTable(limits)
		// The second round starts from the row of the first.
		for round := range uint64(2) {
			for number := 1 + round*(lastNumber-1); number < lastNumber+round; number++ {
				table.applyDecisions(t, time.Duration(round)*limits.IdleTimeout, newDecision(name, number))
			}
			table.applyDecisions(t, time.Duration(round+1)*limits.IdleTimeout)
			require.False(t, table.IsActive([]byte(name)))
		}
		require.Equal(t, transaction.RequestDecided, table.getState(t, name, lastNumber-retainedCount+1), "state of the lowest of %d outcomes", retainedCount)
		require.Equal(t, transaction.RequestEvicted, table.getState(t, name, lastNumber-retainedCount))
		require.EqualValues(t, lastNumber, table.inactive[name].GetLastNumber())
	}
}

func FuzzDecodeInactiveClient(f *testing.F) {
	f.Add(InactiveClient{lowerEntries: []entry{{number: 1}}, highest: entry{number: 2}, isRetired: true, forgetAfter: 5}.Encode())
	f.Add(ForgottenClient.Encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		if row, err := DecodeInactiveClient(value); err == nil {
			decoded, err := DecodeInactiveClient(row.Encode())
			require.NoError(t, err)
			require.Equal(t, row, decoded)
		}
	})
}

func TestRekeyingGivesALegacySessionToItsLastSender(t *testing.T) {
	table := newStoredTable(DefaultLimits)
	table.applyDecisions(t, 0, newDecision("first\x00"+testOutboxID, 1), newDecision("second\x00"+testOutboxID, 2))
	table.rekeyRows(t)
	_, owner := table.inactive[testOutboxKey].GetOutcome(ownerNumber)
	require.Equal(t, newOwnerEntry([]byte("second")).getOutcome(), owner, "owner of the session")
}
