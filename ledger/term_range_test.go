package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoresOfOneSourceGetDistantTerms(t *testing.T) {
	const highestTerm, pairCount = 7, 10_000
	nearCount := 0
	for range pairCount {
		first, second := DrawFirstTerm(highestTerm), DrawFirstTerm(highestTerm)
		require.Greater(t, first, new(Genesis).GetTermLimit(highestTerm), "the source's ledger can reach the term")
		if restored := (Genesis{Parent: &Parent{FirstTerm: min(first, second)}}); max(first, second) <= restored.GetTermLimit(GenesisID.Term) {
			nearCount++
		}
	}
	// The mean is 5.
	require.Less(t, nearCount, 50, "two restores of one source share terms")
}

func TestThousandsOfRestoresKeepTermsExactInJSON(t *testing.T) {
	// Release 0.2.0 derived this term from a time in 2027.
	term := Term(180e12)
	for range 3900 {
		term = DrawFirstTerm(term)
	}
	require.LessOrEqual(t, term, Term(maxFirstTerm))
}
