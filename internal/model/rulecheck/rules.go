// Package rulecheck finds the transactions that violate a ledger.Rule, among writes that package writesort has sorted.
package rulecheck

import (
	"bytes"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/model/writesort"
	"hubbard.example/ledgerkv/ledger"
)

// A rule relates writes of different keys, and Replay sees one key at a time. So each write that a rule
// matches adds a probe to the sort. The probe sorts just before the keys under the required prefix, and has the write's version.
// Memory then follows the writes of one ID, and not the number of keys.

// probeSuffix replaces the final slash of a prefix. No UTF-8 key has it, or lies between it and the prefix.
const probeSuffix = ".\xff"

// ProbeSource derives the probes of consecutive records.
type ProbeSource struct {
	Rules []ledger.Rule
	// HasProbes and HasProbeLikeKey exclude each other.
	HasProbes, HasProbeLikeKey bool
	prefix                     []byte
}

// Checker checks that no transaction violates a rule.
type Checker struct {
	// open holds the required prefixes of the current key, shortest first.
	open []requiredPrefix
	// CreatedAt is the version since which the current key has had a value.
	CreatedAt ledger.Version
}

// requiredPrefix must have no key just before each of versions, which ascend.
type requiredPrefix struct {
	prefix   []byte
	versions []ledger.Version
}

func IsProbeKey(key []byte) bool {
	return bytes.HasSuffix(key, []byte(probeSuffix))
}

// AppendProbes takes the records in order, and appends each probe as a Write.
func (s *ProbeSource) AppendProbes(content []byte, record *ledger.Record) (_ []byte, err error) {
	rules, initialBytes, hasProbeLikeKey := s.Rules, len(content), false
	for index := range record.Writes {
		write := &record.Writes[index]
		for ruleIndex := range rules {
			if prefix, matches := rules[ruleIndex].AppendRequiredPrefix(s.prefix[:0], write.Key); matches {
				prefix = append(prefix[:len(prefix)-1], probeSuffix...)
				s.prefix = prefix
				content = writesort.AppendWrite(content, record.ID, &ledger.Write{Key: s.prefix, Delete: true})
			}
		}
		hasProbeLikeKey = hasProbeLikeKey || IsProbeKey(write.Key)
		if string(write.Key) == ledger.RulesKey {
			if s.Rules, err = ledger.DecodeRules(write.Value); err != nil {
				return nil, err
			}
		}
	}
	return content, s.AddKeyKinds(len(content) > initialBytes, hasProbeLikeKey)
}

func (s *ProbeSource) AddKeyKinds(hasProbes, hasProbeLikeKey bool) error {
	if s.HasProbes, s.HasProbeLikeKey = s.HasProbes || hasProbes, s.HasProbeLikeKey || hasProbeLikeKey; s.HasProbes && s.HasProbeLikeKey {
		return fmt.Errorf("a key through this version ends in %q, expected UTF-8", probeSuffix)
	}
	return nil
}

// IsProbe takes a key from the sort.
func (s *ProbeSource) IsProbe(key []byte) bool {
	return s.HasProbes && IsProbeKey(key)
}

// AddProbe takes the probes in the order of the sort.
func (c *Checker) AddProbe(key []byte, version ledger.Version) {
	prefix := slices.Concat(key[:len(key)-len(probeSuffix)], []byte("/"))
	if c.closePrefixes(prefix); len(c.open) == 0 || !bytes.Equal(c.open[len(c.open)-1].prefix, prefix) {
		c.open = append(c.open, requiredPrefix{prefix: prefix})
	}
	last := &c.open[len(c.open)-1]
	last.versions = append(last.versions, version)
}

// closePrefixes drops the prefixes that key lacks, and that no later key can therefore have.
func (c *Checker) closePrefixes(key []byte) {
	for len(c.open) > 0 && !bytes.HasPrefix(key, c.open[len(c.open)-1].prefix) {
		c.open = c.open[:len(c.open)-1]
	}
}

// FindViolation returns the version of a transaction that required key to be absent, among
// those after CreatedAt through lastVersion. A transaction's own writes do not count for it.
func (c *Checker) FindViolation(key []byte, lastVersion ledger.Version) (ledger.Version, error) {
	c.closePrefixes(key)
	for _, required := range c.open {
		if index, _ := slices.BinarySearch(required.versions, c.CreatedAt+1); index < len(required.versions) && required.versions[index] <= lastVersion {
			return required.versions[index], fmt.Errorf("a write violates a rule that requires no key under %.200q: key %.200q has existed since version %d", required.prefix, key, c.CreatedAt)
		}
	}
	return 0, nil
}
