package audit

import (
	"bytes"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

// A rule relates writes of different keys, and Replay sees one key at a time. So each write that a rule
// matches adds a probe to the sort. The probe sorts just before the keys under the required prefix, and has the write's version.
// Memory then follows the writes of one ID, and not the number of keys.

// probeSuffix replaces the final slash of a prefix. No UTF-8 key has it, or lies between it and the prefix.
const probeSuffix = ".\xff"

// probeSource derives the probes of consecutive records.
type probeSource struct {
	rules []ledger.Rule
	// hasProbes and hasProbeLikeKey exclude each other.
	hasProbes, hasProbeLikeKey bool
	prefix                     []byte
}

// ruleChecker checks that no transaction violates a rule.
type ruleChecker struct {
	// open holds the required prefixes of the current key, shortest first.
	open []requiredPrefix
	// createdAt is the version since which the current key has had a value.
	createdAt ledger.Version
}

// requiredPrefix must have no key just before each of versions, which ascend.
type requiredPrefix struct {
	prefix   []byte
	versions []ledger.Version
}

func isProbeKey(key []byte) bool {
	return bytes.HasSuffix(key, []byte(probeSuffix))
}

// appendProbes takes the records in order, and appends each probe as a sortedWrite.
func (s *probeSource) appendProbes(content []byte, record *ledger.Record) (_ []byte, err error) {
	rules, initialBytes, hasProbeLikeKey := s.rules, len(content), false
	for index := range record.Writes {
		write := &record.Writes[index]
		for ruleIndex := range rules {
			if prefix, matches := rules[ruleIndex].AppendRequiredPrefix(s.prefix[:0], write.Key); matches {
				prefix = append(prefix[:len(prefix)-1], probeSuffix...)
				s.prefix = prefix
				content = appendSortedWrite(content, record.ID, &ledger.Write{Key: s.prefix, Delete: true})
			}
		}
		hasProbeLikeKey = hasProbeLikeKey || isProbeKey(write.Key)
		if string(write.Key) == ledger.RulesKey {
			if s.rules, err = ledger.DecodeRules(write.Value); err != nil {
				return nil, err
			}
		}
	}
	return content, s.addKeyKinds(len(content) > initialBytes, hasProbeLikeKey)
}

func (s *probeSource) addKeyKinds(hasProbes, hasProbeLikeKey bool) error {
	if s.hasProbes, s.hasProbeLikeKey = s.hasProbes || hasProbes, s.hasProbeLikeKey || hasProbeLikeKey; s.hasProbes && s.hasProbeLikeKey {
		return fmt.Errorf("a key through this version ends in %q, expected UTF-8", probeSuffix)
	}
	return nil
}

// isProbe takes a key from the sort.
func (s *probeSource) isProbe(key []byte) bool {
	return s.hasProbes && isProbeKey(key)
}

// addProbe takes the probes in the order of the sort.
func (c *ruleChecker) addProbe(key []byte, version ledger.Version) {
	prefix := slices.Concat(key[:len(key)-len(probeSuffix)], []byte("/"))
	if c.closePrefixes(prefix); len(c.open) == 0 || !bytes.Equal(c.open[len(c.open)-1].prefix, prefix) {
		c.open = append(c.open, requiredPrefix{prefix: prefix})
	}
	last := &c.open[len(c.open)-1]
	last.versions = append(last.versions, version)
}

// closePrefixes drops the prefixes that key lacks, and that no later key can therefore have.
func (c *ruleChecker) closePrefixes(key []byte) {
	for len(c.open) > 0 && !bytes.HasPrefix(key, c.open[len(c.open)-1].prefix) {
		c.open = c.open[:len(c.open)-1]
	}
}

// findViolation returns the version of a transaction that required key to be absent, among
// those after createdAt through lastVersion. A transaction's own writes do not count for it.
func (c *ruleChecker) findViolation(key []byte, lastVersion ledger.Version) (ledger.Version, error) {
	c.closePrefixes(key)
	for _, required := range c.open {
		if index, _ := slices.BinarySearch(required.versions, c.createdAt+1); index < len(required.versions) && required.versions[index] <= lastVersion {
			return required.versions[index], fmt.Errorf("a write violates a rule that requires no key under %.200q: key %.200q has existed since version %d", required.prefix, key, c.createdAt)
		}
	}
	return 0, nil
}
