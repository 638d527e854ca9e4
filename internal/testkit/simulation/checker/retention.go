package checker

import (
	"fmt"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// The model has no buckets. It gives each key that a cut removes a delete at the cut's version, and sums those keys itself.

// retentionModel holds the policies and the cuts after the last record.
type retentionModel struct {
	settings ledger.RetentionSettings
	// since has the version that set each policy.
	since map[string]ledger.Version
	cuts  ledger.Cuts
	// removedPuts has the version of the put of each key whose last entry is that of a cut.
	removedPuts map[string]ledger.Version
}

// GetRetention returns the policies, and the version that set the one of prefix.
func (c *Checker) GetRetention(prefix string) (ledger.RetentionSettings, ledger.Version) {
	settings := c.retention.settings
	settings.Policies = slices.Clone(settings.Policies)
	return settings, c.retention.since[prefix]
}

func (m *retentionModel) applySettings(value []byte, id ledger.TransactionID) {
	previous := m.since
	m.settings, m.since = ledger.GetRetentionInForce(value, id), map[string]ledger.Version{}
	for _, policy := range m.settings.Policies {
		if m.since[policy.Prefix] = previous[policy.Prefix]; previous[policy.Prefix] == 0 {
			m.since[policy.Prefix] = id.Version
		}
	}
}

func (m *retentionModel) isExpiring(write *ledger.Write, version ledger.Version) bool {
	return !write.Delete && slices.ContainsFunc(m.settings.Policies, func(policy ledger.RetentionPolicy) bool {
		return strings.HasPrefix(string(write.Key), policy.Prefix) && m.since[policy.Prefix] < version
	})
}

// resolveRemoval returns the entry that write must link to, if a cut has removed the key, and otherwise previous.
func (c *Checker) resolveRemoval(write *ledger.Write, previous transaction.Entry) transaction.Entry {
	putVersion, isRemoved := c.retention.removedPuts[string(write.Key)]
	if !isRemoved {
		return previous
	}
	delete(c.retention.removedPuts, string(write.Key))
	c.WriteAfterCutCount++
	isDropped := slices.ContainsFunc(c.retention.cuts, func(cut ledger.Cut) bool {
		return strings.HasPrefix(string(write.Key), cut.Prefix) && putVersion <= min(cut.Dropped, c.horizon)
	})
	if isDropped && write.PreviousVersion == 0 {
		return transaction.Entry{}
	}
	// The term 0 marks an entry whose link the horizon alone does not excuse.
	return transaction.Entry{ID: ledger.TransactionID{Version: putVersion}, Deleted: true}
}

// commitCut checks and applies a record that the leader wrote by itself.
func (c *Checker) commitCut(record *ledger.Record) error {
	if len(record.Writes) != 1 || string(record.Writes[0].Key) != ledger.CutsKey {
		return fmt.Errorf("P2: no client submitted it, and it is no cut")
	}
	change, err := ledger.DecodeCutChange(record.Writes[0].Value, record.ID.Version)
	if err != nil {
		return err
	}
	var removedDigest ledger.StateDigest
	var removedCount uint64
	for key, entries := range c.state {
		put := entries[len(entries)-1]
		index := slices.IndexFunc(change.Cuts, func(cut ledger.Cut) bool { return strings.HasPrefix(key, cut.Prefix) && put.ID.Version <= cut.Through })
		if index < 0 || !hasValue(put) {
			continue
		}
		policy := c.retention.settings.GetPolicy(change.Cuts[index].Prefix)
		if age := record.Time.Subtract(c.GetRecordTime(put.ID.Version)); policy.Seconds == 0 || age < policy.GetDuration() || put.ID.Version <= c.retention.since[policy.Prefix] {
			return fmt.Errorf("P1: it removes key %q of version %d after %v, under the policy %+v", key, put.ID.Version, age, policy)
		}
		if submissionTime := c.records[put.ID.Version-1].request.submissionTime; c.GetTrueTime != nil && c.GetTrueTime().Subtract(submissionTime) < policy.GetDuration() {
			return fmt.Errorf("P1: it removes key %q after %v of true time, under the policy %+v", key, c.GetTrueTime().Subtract(submissionTime), policy)
		}
		removedDigest.AddHash(ledger.HashEntry([]byte(key), put.ID.Version, put.Value))
		removedCount++
		c.state[key], c.retention.removedPuts[key] = append(entries, transaction.Entry{ID: record.ID, Deleted: true}), put.ID.Version
	}
	if removedDigest != change.RemovedDigest || removedCount != change.RemovedCount {
		return fmt.Errorf("P3: it has removed_count=%d removed_digest=%v, expected %d and %v", change.RemovedCount, change.RemovedDigest, removedCount, removedDigest)
	}
	c.digest.SubtractHash(ledger.Hash(removedDigest))
	c.retention.cuts, c.RemovedKeyCount = change.Cuts, c.RemovedKeyCount+int(removedCount)
	return c.applyWrite(record.Writes[0], record.ID)
}
