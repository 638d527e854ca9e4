package retention

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestThinnedAgesAreCloseLowerBounds(t *testing.T) {
	var ages Ages
	random, now, writeTimes := rand.New(rand.NewPCG(1, 0)), time.Unix(0, 0), []time.Time{{}}
	for version := ledger.Version(1); version <= 200_000; version++ {
		now = now.Add(time.Duration(random.Int64N(1 << random.IntN(36))))
		writeTimes = append(writeTimes, now)
		ages.AddSample(now, version, 0)
		// A repeated observation, or that of another node, must not make a version younger.
		ages.AddSample(now, 1+ledger.Version(random.Uint64N(uint64(version))), 0)
		ages.ThinSamples(now, nil)
	}
	require.Less(t, len(ages.samples), 16*samplesPerAge)
	var restarted Ages
	stored := ages.ListAges(now, nil, []ledger.Version{1000})
	require.Less(t, len(stored), 16*storedSamplesPerAge)
	for _, stated := range stored {
		restarted.AddSample(time.Time{}, stated.Version, stated.Age)
	}
	require.Equal(t, ages.GetAge(now, 1000), restarted.GetAge(time.Time{}, 1000))
	for version := ledger.Version(1); version <= 200_000; version += 97 {
		expected, actual, storedAge := now.Sub(writeTimes[version]), ages.GetAge(now, version), restarted.GetAge(time.Time{}, version)
		require.True(t, storedAge <= actual && actual <= expected, "version=%d", version)
		require.GreaterOrEqual(t, actual, expected-4*max(expected/samplesPerAge, minSampleInterval), "version=%d", version)
		require.GreaterOrEqual(t, storedAge, actual-max(actual/storedSamplesPerAge, minStoredSampleInterval), "version=%d", version)
		require.Less(t, ages.FindLastVersion(now, expected+1), version)
	}
}

func BenchmarkAddSample(b *testing.B) {
	var ages Ages
	for now, version := time.Now(), ledger.Version(1); b.Loop(); now, version = now.Add(200*time.Microsecond), version+6 {
		ages.AddSample(now, version, 0)
		ages.AddSample(now.Add(time.Millisecond), version, 0)
		ages.ThinSamples(now, nil)
	}
}
