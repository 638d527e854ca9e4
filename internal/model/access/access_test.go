package access

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

func newRecord(name string, grants ...Grant) Record {
	return Record{Name: name, Grants: grants, Credentials: []Credential{{CommonName: name}}}
}

func newItem(record Record, version ledger.Version) transaction.Item {
	return transaction.Item{Key: transaction.GetPrincipalKey(record.Name), Value: record.Encode(), ID: ledger.TransactionID{Term: 2, Version: version}}
}

func TestAllowsNeedsOneGrantWithTheRightAndThePrefix(t *testing.T) {
	clerk := &Principal{Record: newRecord("clerk", Grant{"container/", Read}, Grant{"event/", Write}, Grant{"c", Audit})}
	require.True(t, clerk.Allows(Read, []byte("container/")))
	require.True(t, clerk.Allows(Read|Write, []byte("event/1")))
	for _, key := range []string{"", "container", "event/1", "Container/1"} {
		require.False(t, clerk.Allows(Read, []byte(key)), key)
	}
	systemKey := transaction.GetPrincipalKey("clerk")
	require.False(t, clerk.Allows(AllRights, systemKey))
	require.False(t, Anonymous.Allows(Read|Write, systemKey))
	require.True(t, Anonymous.Allows(Read|Audit, systemKey))
}

func TestDecodeRecordNamesTheInvalidField(t *testing.T) {
	const valid = `{"format_version":1,"name":"a","grants":[{"prefix":"p","rights":["read"]}],"credentials":[{"common_name":"c"}],"revoked":false}`
	record, err := DecodeRecord([]byte(valid))
	require.NoError(t, err)
	require.Equal(t, valid, string(record.Encode()))
	for _, testCase := range []struct{ original, replacement, expected string }{
		{`:1,`, `:2,`, "format_version is 2"},
		{`"a"`, `"a\u0000"`, "name is"},
		{`"prefix":"p",`, ``, "prefix"},
		{`"p"`, `null`, "prefix"},
		{`"read"`, `"reed"`, `right is "reed"`},
		{`"read"`, ``, "rights: is empty"},
		{`"common_name":"c"`, ``, "exactly one"},
		{`"common_name":"c"`, `"token_sha256":"secret"`, "hash has 6 characters"},
		{`"common_name"`, `"token"`, "unknown"},
		{`false`, `true`, "revoked principal"},
	} {
		_, err := DecodeRecord([]byte(strings.Replace(valid, testCase.original, testCase.replacement, 1)))
		require.ErrorContains(t, err, testCase.expected)
		require.NotContains(t, err.Error(), "secret")
	}
}

func FuzzDecodeRecord(f *testing.F) {
	record := newRecord("clerk", Grant{"container/", Read | Write})
	f.Add(record.Encode())
	f.Add([]byte(`{"format_version":1,"name":"a","revoked":true}`))
	f.Fuzz(func(t *testing.T, value []byte) {
		if decoded, err := DecodeRecord(value); err == nil {
			again, err := DecodeRecord(decoded.Encode())
			require.NoError(t, err)
			require.True(t, decoded.IsEqual(&again))
		}
	})
}

// A table sees changes in order, again from an earlier version after a reopen,
// and ahead of that in a peer's copy. It must equal the latest state that it has seen.
func TestTableNeverMovesBackwards(t *testing.T) {
	const nameCount, changeCount = 4, 40
	for seed := range uint64(30) {
		random, first := rand.New(rand.NewPCG(seed, 0)), newRecord("0", Grant{Rights: AllRights})
		var changes [][]transaction.Item
		var tables []*Table
		for version := ledger.Version(1); version <= changeCount; {
			reference := NewTable(first)
			for _, change := range changes {
				require.NoError(t, reference.ApplyItems(change, 0))
			}
			record := Record{Name: fmt.Sprint(random.IntN(nameCount)), Credentials: []Credential{{CommonName: fmt.Sprint(random.IntN(2 * nameCount))}}}
			if version == 1 {
				record = first
			} else if reference.FindPrincipal(record.Credentials[0]) != nil {
				continue
			}
			item := newItem(record, version)
			changes = append(changes, []transaction.Item{item, {Key: []byte(transaction.PrincipalRevisionKey), ID: item.ID}})
			require.NoError(t, reference.ApplyItems(changes[version-1], 0))
			tables, version = append(tables, reference), version+1
		}

		table, latestIndex := NewTable(first), 0
		for index := 0; index < changeCount; index++ {
			previous := table.ListPrincipals()
			require.NoError(t, table.ApplyItems(changes[index], ledger.Version(index+1)))
			if latestIndex = max(latestIndex, index); random.IntN(10) == 0 {
				peerIndex := random.IntN(changeCount)
				require.NoError(t, table.ApplyItems(tables[peerIndex].GetItems(), 0))
				latestIndex, index = max(latestIndex, peerIndex), random.IntN(index+1)
			}
			require.ElementsMatch(t, tables[latestIndex].GetItems(), table.GetItems(), "seed %d", seed)
			require.Len(t, table.byCredential, len(table.byName), "seed %d", seed)
			for _, principal := range previous {
				require.Equal(t, table.GetPrincipal(principal.Name) != principal, principal.IsSuperseded())
				require.Equal(t, !principal.IsSuperseded(), table.FindPrincipal(principal.Credentials[0]) == principal)
			}
		}
	}
}

func TestUndecodableRecordCountsAsRevoked(t *testing.T) {
	first := newRecord("admin", Grant{Rights: AllRights})
	table, item := NewTable(first), newItem(first, 2)
	item.Value = []byte(`{"format_version":2}`)
	require.ErrorContains(t, table.ApplyItems([]transaction.Item{item}, 2), "format_version is 2")
	require.Nil(t, table.FindPrincipal(first.Credentials[0]))
}

func TestRevocationDependsOnOtherPrincipalsOnlyForAClusterAdmin(t *testing.T) {
	admin := newRecord("admin", Grant{Rights: AllRights})
	items := []transaction.Item{newItem(admin, 2), newItem(newRecord("manager", Grant{"a/", Admin}), 3), newItem(newRecord("second", Grant{Rights: AllRights}), 4)}
	revision := transaction.Item{Key: []byte(transaction.PrincipalRevisionKey), ID: items[2].ID}
	table := NewTable(admin)
	require.NoError(t, table.ApplyItems(append(items, revision), 4))
	for name, expected := range map[string][2]transaction.Item{"manager": {items[1], items[0]}, "second": {items[2], revision}} {
		request, err := table.PlanChange(table.GetPrincipal("admin"), table.GetPrincipal(name), &Record{Name: name, Revoked: true})
		require.NoError(t, err)
		require.Equal(t, []transaction.Condition{newUnchangedCondition(expected[0]), newUnchangedCondition(expected[1])}, request.Conditions, "conditions for %s", name)
	}
}

func TestPlanChangeRefusesUnsafeChanges(t *testing.T) {
	admin, manager := newRecord("admin", Grant{Rights: AllRights}), newRecord("manager", Grant{"a/", Admin})
	table := NewTable(admin)
	require.NoError(t, table.ApplyItems([]transaction.Item{newItem(admin, 2), newItem(manager, 3), newItem(Record{Name: "former", Revoked: true}, 4)}, 4))
	for _, testCase := range []struct {
		caller   string
		record   Record
		expected string
	}{
		{"manager", newRecord("new", Grant{"a/b", AllRights}), ""},
		{"manager", newRecord("new", Grant{"a/b", Read}, Grant{"a", Read}), "not managed"},
		{"manager", newRecord("new"), "not managed"},
		{"manager", newRecord("admin", Grant{"a/", Read}), "not managed"},
		{"admin", Record{Name: "manager", Revoked: true}, ""},
		{"admin", newRecord("former"), "never issued again"},
		{"admin", Record{Name: "new", Credentials: manager.Credentials}, "belongs to another principal"},
		{"admin", Record{Name: "admin", Revoked: true}, "last principal"},
		{"admin", newRecord("admin", Grant{"a/", Admin}), "last principal"},
	} {
		_, err := table.PlanChange(table.GetPrincipal(testCase.caller), table.GetPrincipal(testCase.record.Name), &testCase.record)
		if testCase.expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, testCase.expected)
		}
	}
}

func BenchmarkAuthorizeHandoff(b *testing.B) {
	table, tokens := NewTable(newRecord("admin")), make([][]byte, 4000)
	for index := range tokens {
		tokens[index] = fmt.Appendf(nil, "lkv_%043d", index)
		record := newRecord(fmt.Sprint("gate-", index), Grant{"container/", Read | Write}, Grant{"event/", Write})
		record.Credentials[0] = Credential{TokenSHA256: ComputeHash(tokens[index])}
		require.NoError(b, table.ApplyItems([]transaction.Item{newItem(record, 2)}, 2))
	}
	container, event := []byte("container/MSCU1234566"), []byte("event/MSCU1234566/1")
	for index := 0; b.Loop(); index++ {
		principal := table.FindPrincipal(Credential{TokenSHA256: ComputeHash(tokens[index%len(tokens)])})
		if !principal.Allows(Read, container) || !principal.Allows(Write, container) || !principal.Allows(Write, event) {
			b.Fatal("the handoff was refused")
		}
	}
}
