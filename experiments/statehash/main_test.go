//go:build process

package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestMultisetHashDependsOnlyOnTheSet(t *testing.T) {
	for _, candidate := range multisetHashes {
		left, right := candidate.newHash(), candidate.newHash()
		for index := range byte(20) {
			left.addElement(ledger.Hash{index})
			right.addElement(ledger.Hash{20 - index})
		}
		require.NotEqual(t, left.getHash(), right.getHash(), candidate.name)
		left.removeElement(ledger.Hash{0})
		right.removeElement(ledger.Hash{20})
		require.Equal(t, left.getHash(), right.getHash(), candidate.name)
	}
}

func TestGeneratedHandoffsGiveAValidState(t *testing.T) {
	require.NoError(t, measureNewStore(t.TempDir(), 1))
}
