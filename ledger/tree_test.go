package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"
	"golang.org/x/mod/sumdb/tlog"

	"hubbard.example/ledgerkv/ledger"
)

// referenceTree stores every node of a tree that x/mod/sumdb/tlog computes.
type referenceTree struct {
	hashes []tlog.Hash
	size   int64
}

func (r *referenceTree) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, index := range indexes {
		hashes = append(hashes, r.hashes[index])
	}
	return hashes, nil
}

func (r *referenceTree) appendLeaf(t *testing.T, body []byte) {
	t.Helper()
	hashes, err := tlog.StoredHashes(r.size, body, r)
	require.NoError(t, err)
	r.hashes, r.size = append(r.hashes, hashes...), r.size+1
}

func TestTreeMatchesSumDB(t *testing.T) {
	var tree, blockTree ledger.Tree
	var reference referenceTree
	require.Equal(t, ledger.Hash(rfc6962.DefaultHasher.EmptyRoot()), tree.GetRootHash())
	for size := int64(1); size <= 1100; size++ {
		body := fmt.Append(nil, size)
		tree.AppendLeaf(body)
		reference.appendLeaf(t, body)
		proof, err := tlog.ProveRecord(size, size/2, &reference)
		require.NoError(t, err)
		leafHash := ledger.HashLeaf(fmt.Append(nil, size/2+1))
		require.NoError(t, tlog.CheckRecord(proof, size, tlog.Hash(tree.GetRootHash()), size/2, tlog.Hash(leafHash)))

		if size%ledger.BlockVersions == 0 {
			blockTree.CompleteBlock(ledger.Hash(reference.hashes[tlog.StoredHashIndex(6, size/ledger.BlockVersions-1)]))
			require.Equal(t, tree, blockTree)
		} else if size%100 == 0 {
			blockTree = tree
		}
	}
}

func TestAppendLeafDoesNotAllocate(t *testing.T) {
	var tree ledger.Tree
	body := make([]byte, 400)
	require.Zero(t, testing.AllocsPerRun(1000, func() { tree.AppendLeaf(body) }))
}

func BenchmarkAppendLeaf(b *testing.B) {
	body := make([]byte, 400)
	b.Run("Tree", func(b *testing.B) {
		var tree ledger.Tree
		for b.Loop() {
			tree.AppendLeaf(body)
		}
	})
	b.Run("CompactRange", func(b *testing.B) {
		tree := (&compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}).NewEmptyRange(0)
		for b.Loop() {
			if err := tree.Append(rfc6962.DefaultHasher.HashLeaf(body), nil); err != nil {
				b.Fatal(err)
			}
		}
	})
}
