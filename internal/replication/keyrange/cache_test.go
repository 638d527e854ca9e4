package keyrange

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

func drawKey(random *rand.Rand) string {
	var key strings.Builder
	for range 1 + random.IntN(4) {
		key.WriteString([]string{"\x00", "a", "b", "/", "/", "é"}[random.IntN(6)])
	}
	return key.String()
}

// keyModel holds the version of each existing key.
type keyModel map[string]ledger.Version

// scanKeys returns up to keyLimit keys from start on.
func (m keyModel) scanKeys(prefix, start string, keyLimit int) (keys []transaction.KeyVersion, end string) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if key >= start && strings.HasPrefix(key, prefix) {
			if len(keys) == keyLimit {
				return keys, key
			}
			keys = append(keys, transaction.KeyVersion{Key: key, Version: m[key]})
		}
	}
	return keys, prefix + "\xff"
}

func measureCache(cache *Cache) (sizeBytes int) {
	indexes := []*Index{&cache.recent}
	for _, loaded := range cache.loaded {
		indexes, sizeBytes = append(indexes, &loaded.index), sizeBytes+cache.getShareBytes(segmentOverheadShare)
	}
	for _, index := range indexes {
		for key := range index.keys.Scan {
			sizeBytes += len(key) + ElementOverheadBytes
		}
		for start, end := range index.ends.Scan {
			sizeBytes += measureRange(start, end)
		}
	}
	return sizeBytes
}

// Each load reads the keys at its start, and misses the writes and cuts until its completion.
func TestCacheAndWindowsAgreeWithASetOfKeys(t *testing.T) {
	t.Parallel()
	presenceCounts := map[Presence]int{}
	for seed := range uint64(200) {
		random, existing := rand.New(rand.NewPCG(seed, 0)), keyModel{}
		cache, cuts := NewCache(1<<(8+random.IntN(8))), ledger.Cuts{{Prefix: "a"}}
		var windows []*Window
		var completions []func()
		startLoad := func(window *Window, add func(*Window)) {
			keys, end := existing.scanKeys(window.prefix, window.StartLoad(1+random.IntN(6)), 1+random.IntN(4))
			windows, completions = append(windows, window), append(completions, func() {
				window.CompleteLoad(keys, end, 1+random.IntN(6))
				require.LessOrEqual(t, window.keys.Len(), window.capacity)
				add(window)
				var index Index
				index.AddWindow(window)
				require.GreaterOrEqual(t, index.FindUnknownKey(window.start), window.end)
			})
		}
		checkPresence := func(prefix string, actual Presence) {
			if presenceCounts[actual]++; actual != Unknown {
				keys, _ := existing.scanKeys(prefix, prefix, 1)
				require.Equal(t, len(keys) > 0, actual == Present, "seed=%d prefix=%q", seed, prefix)
			}
		}
		for version := ledger.Version(1); version < 400; version++ {
			switch key, action := drawKey(random), random.IntN(20); {
			case action < 9:
				if existing[key] = version; action < 5 {
					delete(existing, key)
				}
				cache.ApplyWrite(key, existing[key])
				for _, window := range windows {
					window.ApplyWrite(key, existing[key])
				}
			case action == 9:
				cuts[0].Through = max(cuts[0].Through, ledger.Version(random.IntN(int(version))))
				maps.DeleteFunc(existing, func(key string, version ledger.Version) bool { return cuts.IsExpired([]byte(key), version) })
			case action < 13 && len(completions) > 0:
				index := random.IntN(len(completions))
				completions[index]()
				completions = slices.Delete(completions, index, index+1)
			default:
				presence, unknownKey := cache.FindPresence(key, cuts)
				if checkPresence(key, presence); presence == Unknown {
					require.False(t, cache.recent.HasAllKeys(key), "seed=%d prefix=%q", seed, key)
					startLoad(NewWindow(key, key, unknownKey), cache.AddPrefix)
					for range minMissCount {
						cache.RecordMiss(key)
					}
					if page, _ := cache.PlanPage(GetSegment(key)); page != nil {
						startLoad(page, cache.AddPage)
					}
				}
			}
			if len(windows) > 0 {
				if window := windows[random.IntN(len(windows))]; window.start == window.prefix {
					checkPresence(window.prefix, window.FindPresence(cuts))
				}
			}
			require.LessOrEqual(t, cache.GetSizeBytes(), cache.limitBytes)
			if version%10 == 0 {
				require.Equal(t, measureCache(cache), cache.GetSizeBytes(), "seed=%d", seed)
			}
		}
	}
	require.Len(t, presenceCounts, 3)
}

// Neither segments that do not fit together, nor one that keeps growing, may make the cache reload without end.
func TestReadAheadIsProportionalToMisses(t *testing.T) {
	t.Parallel()
	const segmentKeyCount, pageKeyCount, cacheKeyCount = 400, 50, 600
	for segmentCount := 1; segmentCount <= 4; segmentCount++ {
		random, existing := rand.New(rand.NewPCG(1, 0)), keyModel{}
		cache := NewCache(cacheKeyCount * (len("0/00000/k") + ElementOverheadBytes))
		for index := range segmentCount * segmentKeyCount {
			existing[fmt.Sprintf("%d/%05d/k", index%segmentCount, index)] = 1
		}
		var missCount, loadedKeyCount int
		for step := range 8000 {
			if segmentCount == 4 && step%4 == 0 {
				key := fmt.Sprintf("0/%05d/n", step)
				existing[key] = 1
				cache.ApplyWrite(key, 1)
			}
			prefix := fmt.Sprintf("%d/%05d/", random.IntN(segmentCount), random.IntN(segmentCount*segmentKeyCount))
			if presence, _ := cache.FindPresence(prefix, nil); presence != Unknown {
				continue
			}
			missCount++
			cache.RecordMiss(prefix)
			if page, _ := cache.PlanPage(GetSegment(prefix)); page != nil {
				keys, end := existing.scanKeys(page.prefix, page.StartLoad(pageKeyCount), pageKeyCount)
				page.CompleteLoad(keys, end, pageKeyCount)
				cache.AddPage(page)
				loadedKeyCount += len(keys)
			}
		}
		require.LessOrEqual(t, loadedKeyCount, 2*cacheKeyCount+2*missCount, "segment_count=%d", segmentCount)
		if segmentCount == 1 {
			require.Less(t, missCount, 100, "a segment that fits is read ahead")
		}
	}
}
