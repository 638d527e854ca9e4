package audit

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestVerifyAndCompareOfARangeFindEachDamageInIt(t *testing.T) {
	l, random := generateLedger(t, 1, 400), rand.New(rand.NewPCG(1, 0))
	l.appendCheckpoint(l.getLastVersion())
	chunks, intact := l.encodeChunks(), l.writeDirectory()
	passedCount := 0
	for range 150 {
		from := 1 + ledger.Version(random.IntN(400))
		versions, directory := Range{From: from, To: min(from+ledger.Version(random.IntN(60)), 400)}, writeChunks(t, chunks)
		result, err := Source{Directory: directory}.Verify(t.Context(), VerifyOptions{Genesis: l.genesis, Range: versions})
		require.NoError(t, err)
		require.True(t, result.FirstVersion <= versions.From && result.SignedVersion >= versions.To, "versions=%v result=%+v", versions, result)
		require.Equal(t, generateLedger(t, 1, int(result.SignedVersion)).digest, result.SignedStateDigest)

		damaged := chunks[random.IntN(len(chunks)-1)]
		damaged.writeContent(t, directory, flipByte(damaged.content, random.IntN(len(damaged.content)), 1))
		_, err = Source{Directory: directory}.Verify(t.Context(), VerifyOptions{Genesis: l.genesis, Range: versions})
		isRead := damaged.name.LastVersion >= result.FirstVersion && damaged.name.FirstVersion <= result.LastVersion
		require.Equal(t, isRead, err != nil, "versions=%v damaged=%s err=%v", versions, damaged.name, err)
		_, err = CompareRange(t.Context(), newSources(intact, directory), versions)
		require.Equal(t, damaged.name.LastVersion >= versions.From && damaged.name.FirstVersion <= versions.To, err != nil, "versions=%v damaged=%s err=%v", versions, damaged.name, err)
		if !isRead {
			passedCount++
		}
	}
	require.True(t, passedCount > 10 && passedCount < 140, "passedCount=%d", passedCount)
	for versions, expectedText := range map[Range]string{{To: 999}: "ledger ends at", {From: 999}: "ledger ends at", {To: 401}: "the checkpoints cover version 400"} {
		_, err := Source{Directory: intact}.Verify(t.Context(), VerifyOptions{Genesis: l.genesis, Range: versions})
		require.ErrorContains(t, err, expectedText)
	}
}
