package main

import (
	"slices"
	"strings"
	"time"
)

// retentionPrincipal deletes the keys from before a policy.
const retentionPrincipal = "(retention)"

// checkCut judges each key that has a value before record, and none after it.
func (c *checker) checkCut(record *transaction) {
	version, removedCount := record.ID.getVersion(), 0
	for _, put := range c.model.getItems(c.model.listKeys(expiringKeyPrefix), version-1) {
		if c.model.isExpired(put, version) {
			removedCount++
			c.checkExpiry(put, record)
		}
	}
	c.checkRule(ruleCutCount, removedCount == c.model.getSettings(systemKeyCuts, version).RemovedCount, record)
}

func (c *checker) checkExpiry(put item, removal *transaction) {
	age := removal.Time.Sub(c.model.byID[put.ID].Time)
	c.checkRule(ruleExpiryWasDue, slices.ContainsFunc(c.model.getSettings(systemKeyRetention, removal.ID.getVersion()).Policies, func(applied policy) bool {
		return strings.HasPrefix(put.Key, applied.Prefix) && age >= time.Duration(applied.Seconds)*time.Second
	}), []any{put, age, removal})
}

// checkDeletes judges a record that no writer sent: that of a backlog, or of a delete by prefix.
func (c *checker) checkDeletes(record *transaction) {
	version := record.ID.getVersion()
	c.checkRule(ruleRulesHeld, len(c.model.listViolations(record.Writes, version-1)) == 0, record)
	for _, change := range record.Writes {
		puts := c.model.getItems([]string{change.Key}, version-1)
		if !c.checkRule(ruleRecordWasSent, change.Delete && len(puts) == 1, record) {
			return
		}
		if record.Principal == retentionPrincipal {
			c.checkExpiry(puts[0], record)
			continue
		}
		c.checkRule(ruleDeleteWasRequested, record.Principal == c.options.adminName && slices.ContainsFunc(c.history.deletions, func(o *operation) bool {
			return strings.HasPrefix(change.Key, o.Keys[0]) && puts[0].ID.getVersion() <= o.ID.getVersion() && o.ID.getVersion() < version
		}), []any{puts[0], record})
	}
}

// checkDeletion reads the latest state that can have existed at the end of the successful request o.
func (c *checker) checkDeletion(o *operation) {
	if count := c.countPossibleRecords(o.EndTime); !o.Response.HasMore && count > 0 {
		remaining := c.model.getItems(c.model.listKeys(o.Keys[0]), c.model.records[count-1].ID.getVersion())
		c.checkRule(ruleDeletionCompletes, !slices.ContainsFunc(remaining, func(put item) bool { return put.ID.getVersion() <= o.ID.getVersion() }), o)
	}
}
