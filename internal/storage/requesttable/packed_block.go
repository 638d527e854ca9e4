package requesttable

import (
	"encoding/binary"
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// A block has fewer than twice packedEntryCount entries, which bounds the work of a lookup or an insertion in it.
	packedEntryCount    = 64
	maxPackedEntryBytes = 8 + 3*binary.MaxVarintLen64
)

// packedBlock holds adjacent entries of a window in about 13 bytes each. It is never empty, and is only in memory.
type packedBlock struct {
	// content has the fingerprint of each entry, and the differences of its other fields from the preceding entry, or from previous.
	content    []byte
	previous   entry
	lastNumber uint64
}

// appendPackedBlocks takes entries in the order of their numbers.
func appendPackedBlocks(blocks []packedBlock, entries []entry) []packedBlock {
	var scratch [2 * packedEntryCount * maxPackedEntryBytes]byte
	for len(entries) > 0 {
		count := len(entries)
		if count >= 2*packedEntryCount {
			count = packedEntryCount
		}
		content, previous := scratch[:0], entries[0]
		for _, next := range entries[:count] {
			content = binary.AppendUvarint(binary.LittleEndian.AppendUint64(content, uint64(next.fingerprint)), next.number-previous.number)
			content = binary.AppendVarint(binary.AppendVarint(content, int64(next.term-previous.term)), int64(next.detail-previous.detail))
			previous = next
		}
		blocks, entries = append(blocks, packedBlock{content: slices.Clone(content), previous: entries[0], lastNumber: previous.number}), entries[count:]
	}
	return blocks
}

// takeLowestEntry removes the result from b. It changes no byte of content, so a copy of a block can be read in this way.
func (b *packedBlock) takeLowestEntry() entry {
	fingerprint, content := binary.LittleEndian.Uint64(b.content), b.content[8:]
	numberStep, numberBytes := binary.Uvarint(content)
	termStep, termBytes := binary.Varint(content[numberBytes:])
	detailStep, detailBytes := binary.Varint(content[numberBytes+termBytes:])
	b.content, b.previous = content[numberBytes+termBytes+detailBytes:], entry{
		number: b.previous.number + numberStep, fingerprint: transaction.Fingerprint(fingerprint),
		term: b.previous.term + ledger.Term(termStep), detail: b.previous.detail + uint64(detailStep),
	}
	return b.previous
}

func (b packedBlock) appendEntries(entries []entry) []entry {
	for len(b.content) > 0 {
		entries = append(entries, b.takeLowestEntry())
	}
	return entries
}

// findEntry requires a number that is at most b.lastNumber.
func (b packedBlock) findEntry(number uint64) (_ entry, found bool) {
	for {
		if next := b.takeLowestEntry(); next.number >= number {
			return next, next.number == number
		}
	}
}
