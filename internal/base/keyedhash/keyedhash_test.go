package keyedhash

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryInputBitChangesTheTag(t *testing.T) {
	content := make([]byte, 300)
	isSeen := map[uint64]bool{}
	requireNewTag := func(hash Hash) {
		require.False(t, isSeen[hash.Tag])
		isSeen[hash.Tag] = true
	}
	for bit := range 8 * len(content) {
		content[bit/8] ^= 1 << (bit % 8)
		requireNewTag(HashBytes(1<<40, content))
		content[bit/8] = 0
	}
	for size := range content {
		requireNewTag(HashBytes(1<<40, content[:size]))
		requireNewTag(ProcessKey.HashPair(content[:size], content[size:]))
	}
}

func TestSetContainsOnlyAddedHashes(t *testing.T) {
	const capacity = 10_000
	set, containedCount := NewSet(capacity), 0
	for number := range uint64(capacity) {
		set.AddHash(HashBytes(number, nil))
	}
	for number := range uint64(capacity) {
		require.False(t, set.ContainsHash(HashBytes(capacity+number, nil)))
		if set.ContainsHash(HashBytes(number, nil)) {
			containedCount++
		}
	}
	require.Greater(t, containedCount, capacity*9/10)
	require.False(t, NewSet(1).ContainsHash(Hash{}))
	require.False(t, Set{}.ContainsHash(HashBytes(0, nil)))
}

func BenchmarkHash(b *testing.B) {
	content := make([]byte, 4096)
	for name, compute := range map[string]func(){
		"block": func() { HashBytes(0, content) }, "block-sha256": func() { sha256.Sum256(content) },
		"row": func() { ProcessKey.HashPair(content[:23], content[:128]) }, "row-sha256": func() { sha256.Sum256(content[:164]) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				compute()
			}
		})
	}
}
