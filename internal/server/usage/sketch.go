package usage

const (
	// Keys that share their first maxKeyBytes count as one.
	maxKeyBytes = 128
	bucketCount = 512
	slotCount   = 4
)

// sketch finds the heaviest keys of one interval with the algorithm of Misra and Gries, in each bucket by itself.
// A key is kept if it has over 1/(slotCount+1) of its bucket's weight, which for evenly hashed other keys is 1/2,560 of all.
type sketch struct {
	interval int64
	buckets  [bucketCount]bucket
	// slots is parallel to buckets. It is separate, because most keys touch only their bucket.
	slots [bucketCount][slotCount]slot
}

type bucket struct {
	hashes [slotCount]uint64
	// A slot with the weight 0 may be taken by another key.
	weights [slotCount]int64
}

// slot counts the requests for a key since it took the slot.
type slot struct {
	counts   Counts
	keyBytes uint8
	key      [maxKeyBytes]byte
}

func (s *sketch) addKey(interval int64, key []byte, hash uint64, weight int64, counts Counts) {
	if s.interval < interval {
		s.interval, s.buckets = interval, [bucketCount]bucket{}
	}
	b, slots := &s.buckets[hash%bucketCount], &s.slots[hash%bucketCount]
	lightest := 0
	for index := range slotCount {
		if b.hashes[index] == hash {
			b.weights[index] += weight
			slots[index].counts.addCounts(counts)
			return
		}
		if b.weights[index] < b.weights[lightest] {
			lightest = index
		}
	}
	// The new key and each kept key lose the same weight.
	lostWeight := min(weight, b.weights[lightest])
	for index := range slotCount {
		b.weights[index] -= lostWeight
	}
	if weight > lostWeight {
		taken := &slots[lightest]
		b.hashes[lightest], b.weights[lightest] = hash, weight-lostWeight
		taken.counts, taken.keyBytes = counts, uint8(copy(taken.key[:], key))
	}
}

// raiseBounds raises each count in bounds to that of the key's slot.
func (s *sketch) raiseBounds(bounds map[string]Counts) {
	for bucketIndex := range s.buckets {
		slots := &s.slots[bucketIndex]
		for index, hash := range s.buckets[bucketIndex].hashes {
			if hash == 0 {
				continue
			}
			key := string(slots[index].key[:slots[index].keyBytes])
			counts := bounds[key]
			for metric, count := range slots[index].counts {
				counts[metric] = max(counts[metric], count)
			}
			bounds[key] = counts
		}
	}
}
