package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKeysAreOrderedAndValuesDecode(t *testing.T) {
	keys, random := newKeyspace(getTestOptions(WorkloadMixed)), rand.New(rand.NewPCG(1, 1))
	previous := ""
	for key := range keyIndex(keys.keyCount) {
		name := keys.formatKey(key)
		require.Regexp(t, `^[a-z]+/[A-Z]{4}[0-9]{7}$`, name)
		require.Greater(t, name, previous)
		previous = name
		parsed, isKnown := keys.parseKey([]byte(name))
		require.True(t, isKnown)
		require.Equal(t, key, parsed)

		expected := content{writer: writerID(random.Uint64()), amount: int32(random.Uint32())}
		value := keys.appendValue(nil, key, expected)
		require.Len(t, value, keys.getClass(key).valueBytes)
		require.Equal(t, expected, decodeValue(value))
	}
}

func FuzzParseKey(f *testing.F) {
	keys := newKeyspace(getTestOptions(WorkloadMixed))
	f.Add(keys.formatKey(300))
	f.Add("hold/ZZZZ9999999")
	f.Fuzz(func(t *testing.T, name string) {
		if key, isKnown := keys.parseKey([]byte(name)); isKnown {
			require.Equal(t, name, keys.formatKey(key))
		}
	})
}

func TestZipfFrequencies(t *testing.T) {
	const keyCount, drawCount = 100_000, 1_000_000
	zeta := 0.0
	for rank := range keyCount {
		zeta += math.Pow(float64(rank+1), -zipfExponent)
	}
	require.InEpsilon(t, zeta, computeZeta(keyCount), 1e-6)

	chooseKey, random := newKeyChooser(&keyClass{count: keyCount}, DistributionZipf), rand.New(rand.NewPCG(1, 1))
	counts := make([]int, keyCount)
	for range drawCount {
		counts[chooseKey(random)]++
	}
	require.NotZero(t, slices.Index(counts, slices.Max(counts)), "ranks are scrambled")
	slices.SortFunc(counts, func(a, b int) int { return b - a })
	for _, rank := range []int{1, 2, 100} {
		require.InEpsilon(t, drawCount*math.Pow(float64(rank), -zipfExponent)/zeta, counts[rank-1], 0.1, "rank %d", rank)
	}
}

func TestBurstsKeepTheMeanRate(t *testing.T) {
	for hasBursts, expectedFraction := range map[bool]float64{false: 0.1, true: 0.3} {
		arrivals := arrivalProcess{random: rand.New(rand.NewPCG(1, 1)), meanInterval: time.Millisecond, hasBursts: hasBursts}
		var count, burstCount float64
		for previous, next := time.Duration(0), time.Duration(0); next < 100*time.Second; previous, next = next, arrivals.drawArrivalTime() {
			require.GreaterOrEqual(t, next, previous)
			if count++; next%burstPeriod < burstDuration {
				burstCount++
			}
		}
		require.InEpsilon(t, 100_000, count, 0.02)
		require.InEpsilon(t, expectedFraction, burstCount/count, 0.05)
	}
}
