package store

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

var (
	modelKeyCount = flag.Uint64("model-keys", 1_200_000_000, "keys of the store that BenchmarkScaleModel imitates")
	// The default stands for 7.1 hours at 30,000 per second, which is two sweeps of the bottom run.
	modelHandoffCount    = flag.Uint64("model-handoffs", 6_000_000, "handoffs that BenchmarkScaleModel measures")
	modelClusterVersion  = flag.Int("model-cluster-version", int(ledger.MaxClusterVersion), "1 writes the deltas as sstables")
	modelDeletes         = flag.Bool("model-deletes", true, "half of the keys are events, of which each handoff deletes the oldest, as in the production profile")
	modelRunsPerTier     = flag.Int("model-runs-per-tier", engine.DefaultShape.RunsPerTier, "engine.Shape.RunsPerTier")
	modelWideRunsPerTier = flag.Int("model-wide-runs-per-tier", engine.DefaultShape.WideRunsPerTier, "engine.Shape.WideRunsPerTier")
	modelBottomRatio     = flag.Float64("model-bottom-ratio", engine.DefaultShape.BottomRatio, "engine.Shape.BottomRatio")
)

const (
	modelSizeDivisor    = 128
	modelTombstoneLimit = 1_000_000 / modelSizeDivisor
)

// measureDiskBytes counts each file under directory once, however many links it has.
func measureDiskBytes(directory string) (totalBytes int64) {
	isCounted := map[uint64]bool{}
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		// Compactions remove files meanwhile.
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil && !isCounted[info.Sys().(*syscall.Stat_t).Ino] {
				isCounted[info.Sys().(*syscall.Stat_t).Ino] = true
				totalBytes += info.Size()
			}
		}
		return nil
	})
	return totalBytes
}

// BenchmarkScaleModel divides the keys, the snapshot interval and the sizes of
// tables and levels by modelSizeDivisor. That keeps the number of levels and
// tables, and the amplification, of the full size. Both keys of a handoff are
// uniform over the whole store, which is the worst case for compaction.
//
// Use -benchtime 1x. As many handoffs as it measures first fill the upper levels.
func BenchmarkScaleModel(b *testing.B) {
	const valueBytes = 128
	options := Options{
		DataDirectory: b.TempDir(), Genesis: &ledger.Genesis{FormatVersion: *modelClusterVersion, SnapshotInterval: ledger.DefaultSnapshotInterval / modelSizeDivisor},
		Shape:         engine.Shape{RunsPerTier: *modelRunsPerTier, WideRunsPerTier: *modelWideRunsPerTier, StepBytes: engine.DefaultShape.StepBytes / modelSizeDivisor, BottomRatio: *modelBottomRatio},
		Deterministic: true,
	}
	keyCount, loadedCount, liveBytes := *modelKeyCount/modelSizeDivisor, uint64(0), 0
	load := &handoffLoad{store: openTestStore(b, options), source: rand.NewChaCha8([32]byte{}), clientCount: terminalCount / modelSizeDivisor}
	newWrite := func(index uint64, suffix string, replaces bool) ledger.Write {
		key := strconv.AppendUint([]byte("container/"), 1<<56+index*(1<<56/keyCount), 36)
		write := ledger.Write{Key: append(key, suffix...), Value: make([]byte, valueBytes), Replaces: replaces}
		_, _ = load.source.Read(write.Value)
		if !replaces {
			liveBytes += len(write.Key) + valueBytes
		}
		return write
	}
	containerCount := keyCount
	if *modelDeletes {
		containerCount /= 2
	}
	var createdCount, deletedCount uint64
	newEventWrite := func(number uint64, isDelete bool) ledger.Write {
		write := ledger.Write{Key: formatContainerKey("event/", number), Delete: isDelete, Replaces: isDelete}
		if isDelete {
			liveBytes -= len(write.Key) + valueBytes
		} else {
			write.Value, liveBytes = make([]byte, valueBytes), liveBytes+len(write.Key)+valueBytes
			_, _ = load.source.Read(write.Value)
		}
		return write
	}
	load.nextWrites = func() (writes []ledger.Write) {
		for ; loadedCount < keyCount && len(writes) < 64; loadedCount++ {
			if loadedCount < containerCount {
				writes = append(writes, newWrite(loadedCount, "", false))
			} else {
				writes, createdCount = append(writes, newEventWrite(createdCount, false)), createdCount+1
			}
		}
		if len(writes) > 0 {
			return writes
		}
		writes = append(writes, newWrite(load.source.Uint64()%containerCount, "", true))
		if !*modelDeletes {
			return append(writes, newWrite(load.source.Uint64()%keyCount, "/"+strconv.FormatUint(load.source.Uint64()>>24, 36), false))
		}
		writes = append(writes, newEventWrite(createdCount, false), newEventWrite(deletedCount, true))
		if createdCount, deletedCount = createdCount+1, deletedCount+1; deletedCount%modelTombstoneLimit == 0 {
			horizon := fmt.Appendf(nil, `{"horizon":%d}`, load.store.GetPosition().LastID.Version)
			writes = append(writes, ledger.Write{Key: []byte(ledger.DeletionIndexKey), Value: horizon, Replaces: deletedCount > modelTombstoneLimit})
		}
		return writes
	}
	for loadedCount < keyCount {
		load.applyBatch(b, false)
	}
	for endCount := load.count + *modelHandoffCount; load.count < endCount; {
		load.applyBatch(b, false)
	}

	before, startCPUTime := load.store.GetMetrics(), getProcessCPUTime(b)
	var maxSpaceRatio float64
	var baseDurations, otherDurations []time.Duration
	for endCount := load.count + *modelHandoffCount; load.count < endCount; {
		load.flushDuration = 0
		if load.applyBatch(b, false); load.flushDuration == 0 {
			continue
		}
		switch load.store.getDurableMetadata().retention.FlushOrdinal % snapshot.BaseIntervalFlushes {
		case 0:
			baseDurations = append(baseDurations, load.flushDuration)
		case snapshot.BaseOverlapFlushes - 1:
			maxSpaceRatio = max(maxSpaceRatio, float64(measureDiskBytes(options.DataDirectory))/float64(liveBytes))
		default:
			otherDurations = append(otherDurations, load.flushDuration)
		}
	}
	after := load.store.GetMetrics()
	b.ReportMetric(float64(getProcessCPUTime(b)-startCPUTime)/float64(*modelHandoffCount), "cpu-ns/handoff")
	const readCount = 5000
	measureRead := func(name string, read func(key []byte) error) {
		startTime := time.Now()
		for range readCount {
			require.NoError(b, read(newWrite(load.source.Uint64()%containerCount, "", true).Key))
		}
		b.ReportMetric(float64(time.Since(startTime).Microseconds())/readCount, name)
	}
	measureRead("get-us", func(key []byte) error {
		_, err := load.store.GetEntry(key)
		return err
	})
	b.ReportMetric(float64(load.store.GetMetrics().SeekCount-after.SeekCount)/readCount, "blocks/get")
	measureRead("short-scan-us", func(key []byte) error {
		_, err := load.store.ScanItems(transaction.ScanRange{Prefix: key, Limit: 10, MaxBytes: 1 << 20})
		return err
	})
	b.ReportMetric(float64(after.TableCount), "tables")
	b.ReportMetric(float64(after.RunCount), "runs")
	b.ReportMetric(float64(after.TailBytes)*modelSizeDivisor/1e9, "index-GB")
	b.ReportMetric(float64(after.FlushBytes-before.FlushBytes)/float64(*modelHandoffCount), "delta-B/handoff")
	b.ReportMetric(float64(after.CompactionBytes-before.CompactionBytes)/float64(*modelHandoffCount), "compaction-B/handoff")
	for tierIndex, tierBytes := range after.TierCompactionBytes {
		if tierBytes -= before.TierCompactionBytes[tierIndex]; tierBytes > 0 {
			b.ReportMetric(float64(tierBytes)/float64(*modelHandoffCount), fmt.Sprintf("from-tier-%d-B/handoff", tierIndex+1))
		}
	}
	b.ReportMetric(float64(after.ShortLivedCompactionBytes-before.ShortLivedCompactionBytes)/float64(*modelHandoffCount), "request-pages-B/handoff")
	b.ReportMetric(maxSpaceRatio, "max-disk/live")
	reportMedian(b, baseDurations, "median-base-flush-us")
	reportMedian(b, otherDurations, "median-flush-us")

	require.NoError(b, load.store.Close())
	startTime := time.Now()
	openTestStore(b, options)
	b.ReportMetric(float64(time.Since(startTime).Milliseconds()), "open-ms")
}
