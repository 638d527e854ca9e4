package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestChunkObjectNames(t *testing.T) {
	archived := New(nil, "id")
	early, late := ledger.ChunkName{FirstVersion: 99_999, LastVersion: 200_000}, ledger.ChunkName{FirstVersion: 123_456_789, LastVersion: 123_456_790}
	require.Equal(t, "id/ledger/"+late.String(), archived.GetChunkObjectName(late))
	archived.EnableChunkRanges(4096)
	require.Equal(t, "id/ledger/"+early.String(), archived.GetChunkObjectName(early))
	require.Equal(t, "id/ledger/ranges/0000000000/012/345/"+late.String(), archived.GetChunkObjectName(late))
}
