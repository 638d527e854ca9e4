package bench

import "math/rand/v2"

// Partition selects the containers and events whose offset in their class is Index modulo Count. Runs with one Count
// and different indexes share no key, so each checks its answers alone. The zero value selects all keys.
type Partition struct {
	Index int `json:"index"`
	Count int `json:"count"`
}

// getClassOffset converts an offset among the selected keys to one in their class.
func (p Partition) getClassOffset(offset int) keyIndex {
	return keyIndex(offset*max(p.Count, 1) + p.Index)
}

// newKeyChooser draws uniformly from the selected keys of class.
func (p Partition) newKeyChooser(class *keyClass) keyChooser {
	return func(random *rand.Rand) keyIndex {
		return class.first + p.getClassOffset(random.IntN(class.count/p.Count))
	}
}
