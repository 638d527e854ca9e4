package watch

import (
	"fmt"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

// MaxPrefixCount bounds the prefixes of one watcher.
const MaxPrefixCount = 32

// Filter selects the writes of a watcher: those in Partition whose key has one of Prefixes.
type Filter struct {
	Prefixes  [][]byte
	Partition transaction.Partition
}

// selector is a Filter in which no key has two prefixes. Watchers with equal names share their events.
type selector struct {
	name      string
	prefixes  []string
	partition transaction.Partition
}

func newSelector(filter Filter) *selector {
	var sorted []string
	for _, prefix := range filter.Prefixes {
		sorted = append(sorted, string(prefix))
	}
	slices.Sort(sorted)
	s := &selector{partition: transaction.Partition{Index: filter.Partition.Index, Count: max(filter.Partition.Count, 1)}}
	for _, prefix := range sorted {
		if len(s.prefixes) == 0 || !strings.HasPrefix(prefix, s.prefixes[len(s.prefixes)-1]) {
			s.prefixes = append(s.prefixes, prefix)
		}
	}
	s.name = fmt.Sprintf("%v %q", s.partition, s.prefixes)
	return s
}

// maxExemptShare is how often the live reader may encode a write for one prefix, without regard to the budget.
// It admits one watcher of the whole prefix beside a complete set of its partitions.
const maxExemptShare = 2.001

// prefixIndex finds the groups of a key with one lookup per distinct length of a prefix.
type prefixIndex struct {
	byPrefix map[string]subscriberList
	// lengths ascends.
	lengths     []int
	subscribers []subscriber
}

type subscriberList struct {
	// last is 1 plus the index of the newest subscriber.
	last int
	// exemptShare is the sum of the parts of the prefix that its exempt groups select.
	exemptShare float64
}

// subscriber is a group in the list of one prefix. previous is 0 at the end of the list.
type subscriber struct {
	groupIndex, previous int
	partition            transaction.Partition
}

// hasExemptShare reports whether a group of s keeps each of its prefixes within maxExemptShare.
func (x *prefixIndex) hasExemptShare(s *selector) bool {
	return !slices.ContainsFunc(s.prefixes, func(prefix string) bool {
		return x.byPrefix[prefix].exemptShare+1/float64(s.partition.Count) > maxExemptShare
	})
}

func (x *prefixIndex) addGroup(groupIndex int, s *selector, isExempt bool) {
	for _, prefix := range s.prefixes {
		list := x.byPrefix[prefix]
		x.subscribers = append(x.subscribers, subscriber{groupIndex: groupIndex, previous: list.last, partition: s.partition})
		if list.last = len(x.subscribers); isExempt {
			list.exemptShare += 1 / float64(s.partition.Count)
		}
		x.byPrefix[prefix] = list
		if index, isPresent := slices.BinarySearch(x.lengths, len(prefix)); !isPresent {
			x.lengths = slices.Insert(x.lengths, index, len(prefix))
		}
	}
}

// visitGroups passes the index of each group that selects key to visit, once.
func (x *prefixIndex) visitGroups(key []byte, visit func(groupIndex int)) {
	var hash uint32
	isHashed := false
	for _, length := range x.lengths {
		if length > len(key) {
			return
		}
		for next := x.byPrefix[string(key[:length])].last; next != 0; next = x.subscribers[next-1].previous {
			candidate := &x.subscribers[next-1]
			if candidate.partition.Count > 1 && !isHashed {
				hash, isHashed = transaction.HashKey(key), true
			}
			if candidate.partition.ContainsHash(hash) {
				visit(candidate.groupIndex)
			}
		}
	}
}

func (x *prefixIndex) removeGroups() {
	clear(x.byPrefix)
	x.lengths, x.subscribers = x.lengths[:0], x.subscribers[:0]
}
