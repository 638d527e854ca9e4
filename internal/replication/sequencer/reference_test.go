package sequencer

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/model/retention"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

// referenceStore executes requests one at a time, without speculation. It is
// both the committed store and the check of every batch that reaches it.
type referenceStore struct {
	smallReadCount, largeReadCount, scanCount int

	// scanCounts has the calls of ScanKeys for each prefix.
	scanCounts map[string]int

	salts    []uint64
	genesis  *ledger.Genesis
	base     Base
	entries  map[string]transaction.Entry
	outcomes map[requestKey]transaction.Outcome
	// requests holds every submitted request, by the fingerprint of its content.
	requests map[transaction.Fingerprint]transaction.Request
}

type requestKey struct {
	client string
	number uint64
}

func newReferenceStore(genesis *ledger.Genesis) *referenceStore {
	return &referenceStore{
		genesis:    genesis,
		scanCounts: map[string]int{},
		base:       Base{Index: 1, LastVersion: 1},
		entries:    map[string]transaction.Entry{},
		outcomes:   map[requestKey]transaction.Outcome{},
		requests:   map[transaction.Fingerprint]transaction.Request{},
	}
}

func getFingerprint(request *forward.Request) transaction.Fingerprint {
	return transaction.Fingerprint(xxhash.Sum64(request.Content))
}

func getRequestKey(request *forward.Request) requestKey {
	return requestKey{client: string(request.AppendClientKey(nil, ledger.MaxClusterVersion)), number: request.Number}
}

func (r *referenceStore) GetEntry(key []byte) (transaction.Entry, error) {
	r.largeReadCount++
	return r.entries[string(key)], nil
}

// StartLookups leaves half of the keys to a blocking read.
func (r *referenceStore) StartLookups(lookups []transaction.Lookup, _ func()) bool {
	for index := range lookups {
		if lookup := &lookups[index]; lookup.Key[len(lookup.Key)-1]%2 == 0 {
			lookup.Err = host.ErrNotCached
		} else {
			lookup.Entry, lookup.OmittedBytes, lookup.Err = r.GetSmallEntry(lookup.Key, nil)
		}
	}
	return true
}

// GetSmallEntry takes the values that begin with 0 for large ones, so that random tests have both kinds.
func (r *referenceStore) GetSmallEntry(key, _ []byte) (entry transaction.Entry, omittedBytes int, err error) {
	r.smallReadCount++
	if entry = r.entries[string(key)]; len(entry.Value) > 0 && entry.Value[0] == 0 {
		entry.Value, omittedBytes = nil, len(entry.Value)
	}
	return entry, omittedBytes, nil
}

// ScanKeys passes three rows at most, so that random tests have incomplete loads.
func (r *referenceStore) ScanKeys(prefix, start string, _ int) (keys []transaction.KeyVersion, end string, _ error) {
	r.scanCount++
	r.scanCounts[prefix]++
	rowCount := 0
	for _, key := range slices.Sorted(maps.Keys(r.entries)) {
		if key < start || !strings.HasPrefix(key, prefix) {
			continue
		}
		if rowCount++; rowCount > 3 {
			return keys, key, nil
		} else if r.entries[key].HasValue() {
			keys = append(keys, transaction.KeyVersion{Key: key, Version: r.entries[key].ID.Version})
		}
	}
	return keys, prefix + "\xff", nil
}

func (r *referenceStore) findEntryWithPrefix(prefix string) transaction.Entry {
	for key, entry := range r.entries {
		if entry.HasValue() && strings.HasPrefix(key, prefix) {
			return entry
		}
	}
	return transaction.Entry{}
}

func (r *referenceStore) GetOutcome(client []byte, number uint64) (transaction.RequestState, transaction.Outcome, error) {
	if outcome, found := r.outcomes[requestKey{string(client), number}]; found {
		return transaction.RequestDecided, outcome, nil
	}
	return transaction.RequestNew, transaction.Outcome{}, nil
}

func (r *referenceStore) GetActiveOutcome(client []byte, number uint64) (transaction.RequestState, transaction.Outcome, bool) {
	state, outcome, err := r.GetOutcome(client, number)
	return state, outcome, err == nil
}

func (r *referenceStore) GetLastNumber(client []byte) (number uint64, _ error) {
	for key := range r.outcomes {
		if key.client == string(client) {
			number = max(number, key.number)
		}
	}
	return number, nil
}

// applyBatch takes only the order of the requests from batch, and expects the
// same outcomes and the same ledger bytes as from serial execution.
func (r *referenceStore) applyBatch(t *testing.T, batch *transaction.Batch) {
	require.Equal(t, r.base.LastVersion+1, batch.FirstVersion)
	require.GreaterOrEqual(t, batch.Time, r.base.Time)
	require.LessOrEqual(t, len(batch.Decisions), MaxBatchRecords)
	r.base.Index, r.base.Time = r.base.Index+1, batch.Time
	frames := []byte{}
	appendRecord := func(record ledger.Record) {
		r.base.LastVersion++
		record.ID, record.Time = ledger.TransactionID{Term: batch.Term, Version: r.base.LastVersion}, batch.Time
		if record.Kind == ledger.KindTransaction {
			frame, _, err := ledger.CutFrame(batch.Frames[len(frames):])
			require.NoError(t, err)
			var actual ledger.Record
			require.NoError(t, actual.DecodeBody(frame[ledger.FrameHeaderBytes:]))
			require.False(t, slices.Contains(r.salts, actual.Salt), "a salt is used twice")
			record.Salt, r.salts = actual.Salt, append(r.salts, actual.Salt)
		}
		r.applySystemState(t, &record)
		frames = record.AppendFrame(frames)
	}
	appendSnapshot := func() (isAppended bool) {
		if isAppended = r.genesis.IsSnapshotVersion(r.base.LastVersion + 1); isAppended {
			digest := r.computeDigest()
			appendRecord(ledger.Record{Kind: ledger.KindSnapshot, Payload: digest[:]})
		}
		return isAppended
	}
	if cut := findCutWrite(t, batch); cut != nil {
		id := ledger.TransactionID{Term: batch.Term, Version: r.base.LastVersion + 1}
		appendRecord(ledger.Record{Kind: ledger.KindTransaction, Principal: []byte(ledger.RetentionPrincipal), Writes: r.applyWrites([]transaction.Write{{Key: cut.Key, Value: cut.Value}}, id)})
		appendSnapshot()
	}
	for index, decision := range batch.Decisions {
		key := requestKey{string(decision.Client), decision.Number}
		_, isDecided := r.outcomes[key]
		require.False(t, isDecided, "request %v is decided twice", key)
		request := r.requests[decision.Outcome.Fingerprint]
		expected := transaction.Outcome{Fingerprint: decision.Outcome.Fingerprint}
		if failedIndex := r.findFailedCondition(&request); failedIndex >= 0 {
			expected.ConditionIndex = uint32(failedIndex)
		} else {
			expected.ID = ledger.TransactionID{Term: batch.Term, Version: r.base.LastVersion + 1}
			appendRecord(ledger.Record{Kind: ledger.KindTransaction, ClientID: request.ClientID, RequestNumber: request.Number, Writes: r.applyWrites(request.Writes, expected.ID)})
		}
		require.Equal(t, expected, decision.Outcome)
		r.outcomes[key] = expected
		if appendSnapshot() {
			require.Len(t, batch.Decisions, index+1, "a snapshot record ends its batch")
		}
	}
	require.Equal(t, frames, batch.Frames)
	require.EqualValues(t, r.base.LastVersion+1-batch.FirstVersion, batch.RecordCount)
}

func findCutWrite(t *testing.T, batch *transaction.Batch) *ledger.Write {
	if batch.RecordCount == 0 {
		return nil
	}
	frame, _, err := ledger.CutFrame(batch.Frames)
	require.NoError(t, err)
	var first ledger.Record
	require.NoError(t, first.DecodeBody(frame[ledger.FrameHeaderBytes:]))
	if string(first.Principal) != ledger.RetentionPrincipal {
		return nil
	}
	return &first.Writes[0]
}

// applySystemState keeps the rules and the retention of r.base, and removes the keys that a cut covers.
func (r *referenceStore) applySystemState(t *testing.T, record *ledger.Record) {
	editor := retention.Editor{State: r.base.Retention}
	for index := range record.Writes {
		write := &record.Writes[index]
		var hash ledger.Hash
		if write.Expires = editor.State.IsExpiring(write, record.ID.Version); !write.Delete {
			hash = ledger.HashEntry(write.Key, record.ID.Version, write.Value)
		}
		change, err := editor.ApplyWrite(record, write, hash)
		require.NoError(t, err)
		if change == nil {
			continue
		}
		for key, entry := range r.entries {
			if change.Cuts.IsExpired([]byte(key), entry.ID.Version) {
				r.entries[key] = transaction.Entry{ID: entry.ID, Deleted: true}
			}
		}
	}
	r.base.Retention, r.base.Rules = editor.State, r.entries[ledger.RulesKey].Value
}

func (r *referenceStore) findFailedCondition(request *transaction.Request) int {
	for index, condition := range request.Conditions {
		entry := r.entries[string(condition.Key)]
		if condition.IsOnPrefix() {
			entry = r.findEntryWithPrefix(string(condition.Key))
		}
		if !condition.IsSatisfiedBy(entry) {
			return index
		}
	}
	rules, _ := ledger.DecodeRules(r.base.Rules)
	for index, write := range request.Writes {
		for _, rule := range rules {
			if prefix, matches := rule.AppendRequiredPrefix(nil, write.Key); matches && r.findEntryWithPrefix(string(prefix)).HasValue() {
				return transaction.RuleViolated.GetConditionIndex(index)
			}
		}
	}
	return -1
}

func (r *referenceStore) applyWrites(writes []transaction.Write, id ledger.TransactionID) (recorded []ledger.Write) {
	for _, write := range writes {
		previous := r.entries[string(write.Key)]
		record := ledger.Write{Key: write.Key, Value: write.Value, Delete: write.Delete, PreviousVersion: previous.ID.Version, Replaces: previous.HasValue()}
		if record.Replaces {
			record.ReplacedHash = ledger.HashEntry(write.Key, previous.ID.Version, previous.Value)
		}
		recorded = append(recorded, record)
		r.entries[string(write.Key)] = transaction.Entry{ID: id, Value: write.Value, Deleted: write.Delete}
	}
	return recorded
}

func (r *referenceStore) computeDigest() (digest ledger.StateDigest) {
	for key, entry := range r.entries {
		if entry.HasValue() {
			digest.AddHash(ledger.HashEntry([]byte(key), entry.ID.Version, entry.Value))
		}
	}
	return digest
}
