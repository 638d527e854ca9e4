package sequencer

import (
	"strings"

	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/keyrange"
	"hubbard.example/ledgerkv/ledger"
)

// The presence of keys under a prefix is decided from a keyrange.Cache of the speculative state. A submission that needs prefixes
// which the cache lacks waits while the Prefetch stage loads them, each into a window of its own that follows the speculative writes.
//
// Invariant: a window lasts until the requests that waited for it are evaluated. Only a rollback, or the removal of all its loaded
// keys, makes its prefix unknown again; the cache's evictions and other requests do not. journal/decisions/375-progress-of-prefix-checks.md has the reasons.

// PrefixLimits bounds the memory and the work for conditions on a prefix and for rules. Every field is positive.
type PrefixLimits struct {
	CacheBytes int
	// WaitBytes bounds the windows of the waiting submissions of one priority. One submission may exceed it.
	WaitBytes int
	// StepPrefixCount bounds the prefixes that one suspension adds, and those that one call of Advance takes from their queues.
	StepPrefixCount int
	// TaskCount tasks of each priority load up to TaskPrefixCount prefixes each, and PageCount tasks read ahead.
	TaskCount, TaskPrefixCount, PageCount int
	// A prefix needs one key. Its first load reads FirstLoadKeys, which outlast some deletes, and later ones up to MaxLoadKeys.
	FirstLoadKeys, MaxLoadKeys, PageKeys int
}

var defaultPrefixLimits = PrefixLimits{
	CacheBytes: 64 << 20, WaitBytes: 8 << 20, StepPrefixCount: 8192,
	TaskCount: 8, TaskPrefixCount: 32, PageCount: 4,
	FirstLoadKeys: 8, MaxLoadKeys: 512, PageKeys: 16 << 10,
}

// prefixState is the part of a speculation that decides prefixes.
type prefixState struct {
	limits PrefixLimits
	cache  *keyrange.Cache
	// tracked has each prefix that a waiting submission has missed.
	tracked btree.Map[string, *trackedPrefix]
	queues  [priorityCount]prefixQueue
	pages   []*pageLoad
	// missing is a buffer for suspendForPrefixes.
	missing []string
}

// trackedPrefix is shared by the submissions that need the prefix.
type trackedPrefix struct {
	prefix string
	// window is nil until its first load.
	window         *keyrange.Window
	referenceCount int
	// waits are told when the prefix is next known.
	waits     []*prefixWait
	isQueued  [priorityCount]bool
	isLoading bool
	// keyLimit is that of the last load. The window then keeps keptKeyCount, which grows only if all its keys were removed.
	keyLimit, keptKeyCount int
	// The cache may forget the prefix again, so it ends the waits at most once, and after a bounded number of pages.
	hasUsedCache     bool
	awaitedPageCount int
}

// visitPrefixes calls visit for each element of prefixes with which key begins.
func visitPrefixes(prefixes *btree.Map[string, *trackedPrefix], key string, visit func(*trackedPrefix)) {
	for key != "" && prefixes.Len() > 0 {
		var previous *trackedPrefix
		prefixes.Descend(key, func(_ string, candidate *trackedPrefix) bool {
			previous = candidate
			return false
		})
		if previous == nil {
			return
		}
		length := 0
		for length < len(previous.prefix) && previous.prefix[length] == key[length] {
			length++
		}
		if length == len(previous.prefix) {
			visit(previous)
			length--
		}
		key = key[:length]
	}
}

// getPutVersion returns 0 for a delete.
func getPutVersion(entry *transaction.Entry) ledger.Version {
	if entry.Deleted {
		return 0
	}
	return entry.ID.Version
}

// applyWrite follows every speculative write.
func (p *prefixState) applyWrite(keyBytes []byte, entry *transaction.Entry) {
	key, version := keyrange.AliasString(keyBytes), getPutVersion(entry)
	p.cache.ApplyWrite(key, version)
	for _, page := range p.pages {
		page.window.ApplyWrite(key, version)
	}
	visitPrefixes(&p.tracked, key, func(tracked *trackedPrefix) {
		if tracked.window != nil {
			tracked.window.ApplyWrite(key, version)
		}
	})
}

// findPresence adds an unknown prefix to p.missing.
func (p *prefixState) findPresence(prefixBytes []byte, cuts ledger.Cuts) keyrange.Presence {
	prefix := keyrange.AliasString(prefixBytes)
	presence, _ := p.cache.FindPresence(prefix, cuts)
	if presence != keyrange.Unknown {
		return presence
	}
	if tracked, found := p.tracked.Get(prefix); found {
		presence = tracked.window.FindPresence(cuts)
	}
	if presence == keyrange.Unknown {
		p.missing = append(p.missing, strings.Clone(prefix))
	}
	return presence
}

// checkPrefixes looks up the prefixes of the conditions and then those of the rules, until one fails or p.missing is full.
// It returns the condition index of that failure, or -1. That decides the request only if no prefix was missing.
func (s *speculation) checkPrefixes(request *preparedRequest) (failedIndex, checkCount int) {
	p, cuts := &s.prefixes, s.retention.State.GetCuts()
	for index := 0; index < len(request.Conditions) && len(p.missing) < p.limits.StepPrefixCount; index++ {
		if condition := &request.Conditions[index]; condition.IsOnPrefix() {
			checkCount++
			if presence := p.findPresence(condition.Key, cuts); presence != keyrange.Unknown && (presence == keyrange.Present) != (condition.Kind == transaction.PrefixExists) {
				return index, checkCount
			}
		}
	}
	for index := 0; index < len(request.Writes) && len(p.missing) < p.limits.StepPrefixCount; index++ {
		for ruleIndex := range s.rules.rules {
			if prefix, matches := s.rules.buildPrefix(ruleIndex, request.Writes[index].Key); matches {
				if checkCount++; p.findPresence(prefix, cuts) == keyrange.Present {
					return transaction.RuleViolated.GetConditionIndex(index), checkCount
				}
			}
		}
	}
	return -1, checkCount
}
