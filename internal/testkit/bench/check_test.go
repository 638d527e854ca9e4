package bench

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// TestCheckHistory extends a valid history of one key, written at 2.10 and
// 2.20, with one more answer.
func TestCheckHistory(t *testing.T) {
	first, second, third := newWriterID(0, 1), newWriterID(0, 2), newWriterID(1, 1)
	write := func(term ledger.Term, version ledger.Version, expectedWriter writerID, amount int32) func(*session) {
		return func(s *session) {
			s.recordOutcome(ledger.TransactionID{Term: term, Version: version}, []mutation{{expectedWriter: expectedWriter, amount: amount}})
		}
	}
	read := func(readAt ledger.Version, writer writerID, version ledger.Version) func(*session) {
		return func(s *session) {
			s.observations = append(s.observations, observation{readAt: readAt, writer: writer, version: version})
		}
	}
	type steps = []func(*session)
	for name, test := range map[string]struct {
		steps           steps
		expectedMessage string
	}{
		"reads at each version":    {steps{read(9, 0, 0), read(10, first, 10), read(19, first, 10), read(20, second, 20)}, ""},
		"delete and create":        {steps{write(2, 30, second, deletedAmount), read(30, 0, 0), write(3, 31, 0, 0)}, ""},
		"justified refusal":        {steps{write(0, 0, first, 0)}, ""},
		"lost update":              {steps{write(2, 30, first, 0)}, "required container/AAAA0000000 to hold"},
		"create over a value":      {steps{write(2, 30, 0, 0)}, "to hold no value"},
		"duplicate version":        {steps{write(3, 20, anyWriter, 0)}, "with one version"},
		"decreasing term":          {steps{write(1, 30, anyWriter, 0)}, "term decreases"},
		"unjustified refusal":      {steps{write(0, 0, second, 0)}, "refused although"},
		"refusal before its cause": {steps{write(0, 0, second, 0), write(2, 30, anyWriter, 0)}, "refused although"},
		"stale read":               {steps{read(20, first, 10)}, "expected request 2 of terminal 0"},
		"read of a later write":    {steps{read(19, second, 20)}, "expected request 1 of terminal 0"},
		"read with a wrong ID":     {steps{read(20, second, 19)}, "with version 19"},
		"missing key":              {steps{read(20, 0, 0)}, "shows no value"},
		"read of a refused write":  {steps{write(0, 0, first, 0), read(20, third, 20)}, "(refused)"},
		"read of a deleted value":  {steps{write(2, 30, second, deletedAmount), read(30, second, 20)}, "expected no value"},
	} {
		t.Run(name, func(t *testing.T) {
			recorded := &history{keys: newKeyspace(getTestOptions(WorkloadHotKey))}
			base, extension := recorded.addSession(), recorded.addSession()
			write(2, 10, anyWriter, 0)(base)
			write(2, 20, first, 0)(base)
			for _, step := range test.steps {
				step(extension)
			}
			if err := checkHistory(recorded); test.expectedMessage == "" {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, ErrCheckFailed)
				require.ErrorContains(t, err, test.expectedMessage)
			}
		})
	}
}

func TestObserveItemRejectsAlteredValuesAndKeysOutOfRange(t *testing.T) {
	keys := newKeyspace(getTestOptions(WorkloadGet))
	reader := &terminal{keys: keys, session: &session{}}
	item := Item{Key: keys.appendKey(nil, 7), Value: keys.appendValue(nil, 7, content{writer: newWriterID(1, 1)})}
	next, err := reader.observeItem(item, 9, 5, 8)
	require.NoError(t, err)
	require.EqualValues(t, 8, next)
	require.Len(t, reader.session.observations, 3, "keys 5 and 6 are observed as absent")

	_, err = reader.observeItem(item, 9, 8, 9)
	require.ErrorContains(t, err, "outside the requested range")
	for index := range item.Value {
		item.Value[index]++
		_, err = reader.observeItem(item, 9, 7, 8)
		require.ErrorContains(t, err, "no request wrote")
		item.Value[index]--
	}
}

func TestCompareManifests(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	writeManifest := func(replica int, name, text string) {
		require.NoError(t, os.WriteFile(filepath.Join(directories[replica], name), []byte(text), 0o600))
	}
	writeManifest(0, "1.manifest", "a")
	writeManifest(1, "1.manifest", "a")
	writeManifest(1, "2.manifest", "b")
	require.NoError(t, compareManifests(directories))
	writeManifest(2, "2.manifest", "c")
	require.ErrorIs(t, compareManifests(directories), ErrCheckFailed)
}
