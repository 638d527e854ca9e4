package writesort

import (
	"encoding/binary"
	"math/bits"
)

// A comparison sort would miss the cache at each comparison, since the writes of a run exceed it. orderWrites instead
// sorts an array of small items by a few bytes of each key, and reads the next bytes only of the keys that tie.
const (
	// A word holds wordKeyBytes of a key, and then the number of its remaining bytes, capped at keyContinues.
	wordKeyBytes = 7
	keyContinues = wordKeyBytes + 1
	// A radix pass costs more than an insertion sort of fewer than minRadixItemCount items.
	minRadixItemCount = 32
)

// orderItem stands for the write at index.
type orderItem struct {
	word  uint64
	index int
}

// orderWrites returns writes in the order of compareWrites.
func orderWrites(writes []Write) []Write {
	items := make([]orderItem, 2*len(writes))
	items, scratch := items[:len(writes)], items[len(writes):]
	for index := range items {
		items[index].index = index
	}
	orderItems(writes, items, scratch, 0)
	ordered := make([]Write, len(writes))
	for position, item := range items {
		ordered[position] = writes[item.index]
	}
	return ordered
}

// orderItems sorts items, whose keys have the same first offset bytes. scratch is at least as long.
func orderItems(writes []Write, items, scratch []orderItem, offset int) {
	for position, item := range items {
		items[position].word = getKeyWord(writes[item.index].GetKey()[offset:])
	}
	sortByWord(items, scratch)
	for len(items) > 0 {
		count := 1
		for count < len(items) && items[count].word == items[0].word {
			count++
		}
		tied := items[:count]
		switch items = items[count:]; {
		case count == 1:
		case byte(tied[0].word) == keyContinues:
			orderItems(writes, tied, scratch, offset+wordKeyBytes)
		default:
			for position, item := range tied {
				tied[position].word = uint64(writes[item.index].GetVersion())
			}
			sortByWord(tied, scratch)
		}
	}
}

// getKeyWord orders keys as bytes.Compare does, unless both have more than wordKeyBytes and tie in those.
func getKeyWord(key []byte) uint64 {
	var word [wordKeyBytes + 1]byte
	copy(word[:wordKeyBytes], key)
	word[wordKeyBytes] = byte(min(len(key), keyContinues))
	return binary.BigEndian.Uint64(word[:])
}

// sortByWord is a radix sort that starts at the highest bit in which two words differ.
func sortByWord(items, scratch []orderItem) {
	if len(items) < minRadixItemCount {
		for end := 1; end < len(items); end++ {
			for position := end; position > 0 && items[position].word < items[position-1].word; position-- {
				items[position], items[position-1] = items[position-1], items[position]
			}
		}
		return
	}
	var differences uint64
	for _, item := range items {
		differences |= item.word ^ items[0].word
	}
	if differences == 0 {
		return
	}
	shift := max(bits.Len64(differences)-8, 0)
	// ends[digit] is first the size of that digit's bucket, then its start, and after the distribution its end.
	var ends [256]int
	for _, item := range items {
		ends[byte(item.word>>shift)]++
	}
	start := 0
	for digit, count := range ends {
		ends[digit], start = start, start+count
	}
	for _, item := range items {
		end := &ends[byte(item.word>>shift)]
		scratch[*end] = item
		*end++
	}
	copy(items, scratch)
	start = 0
	for _, end := range ends {
		if end-start > 1 {
			sortByWord(items[start:end], scratch)
		}
		start = end
	}
}
