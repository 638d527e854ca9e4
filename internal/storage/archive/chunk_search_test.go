package archive

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// nameListBucket lists sorted names, and counts its requests and their results.
type nameListBucket struct {
	objectstore.Bucket
	names                     []string
	requestCount, objectCount int
}

func (b *nameListBucket) ListObjects(_ context.Context, directory, startAfter string, limit int) (objects []objectstore.Object, _ error) {
	for _, name := range b.names[sort.SearchStrings(b.names, max(directory+"/", startAfter+"\x00")):] {
		if len(objects) == limit || !strings.HasPrefix(name, directory+"/") {
			break
		}
		objects = append(objects, objectstore.Object{Name: name})
	}
	b.requestCount, b.objectCount = b.requestCount+1, b.objectCount+len(objects)
	return objects, nil
}

// The chunks span both layouts, and their numbers of versions differ by up to four orders of magnitude.
func TestSearchesListFewChunksOfAnyArchive(t *testing.T) {
	for seed, chunkCount := range []int{0, 1, probeChunkCount, probeChunkCount + 1, probeChunkCount + 2, 1000, 100_000} {
		random, bucket := rand.New(rand.NewPCG(uint64(seed), 0)), &nameListBucket{}
		archived := New(bucket, "id")
		archived.EnableChunkRanges(4096)
		var starts []ledger.Version
		next := ledger.Version(1)
		for range chunkCount {
			name := ledger.ChunkName{FirstVersion: next, LastVersion: next + ledger.Version(random.IntN(1<<(4+random.IntN(15))))}
			starts, bucket.names, next = append(starts, next), append(bucket.names, archived.GetChunkObjectName(name)), name.LastVersion+1
		}
		slices.Sort(bucket.names)
		for range 200 {
			drawBelow := func(end ledger.Version) ledger.Version { return ledger.Version(random.Uint64N(uint64(end))) }
			drawVersion := func() ledger.Version {
				return []ledger.Version{0, math.MaxUint64, next, drawBelow(next), drawBelow(next), drawBelow(2 * next)}[random.IntN(6)]
			}
			hint, limit, count := min(drawVersion(), 2*next), drawVersion(), 1+random.IntN(100)
			earlier := append(make([]ledger.Version, count), starts[:sort.Search(len(starts), func(index int) bool { return starts[index] >= limit })]...)
			bucket.requestCount, bucket.objectCount = 0, 0
			last, err := archived.FindLastChunk(t.Context(), hint, limit)
			require.NoError(t, err)
			require.Equal(t, earlier[len(earlier)-1], last.Name.FirstVersion, "chunk_count=%d hint=%d limit=%d", chunkCount, hint, limit)
			require.Less(t, bucket.requestCount, 250)
			require.Less(t, bucket.objectCount, 3000)
			start, err := archived.FindEarlierStart(t.Context(), limit, count)
			require.NoError(t, err)
			require.Equal(t, earlier[len(earlier)-count], start, "chunk_count=%d limit=%d count=%d", chunkCount, limit, count)
			require.Less(t, bucket.objectCount, 8000)
		}
	}
}
