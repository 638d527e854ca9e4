package catchup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/testkit/crashfs"
	"hubbard.example/ledgerkv/internal/testkit/tier"
	"hubbard.example/ledgerkv/ledger"
)

func TestH27SnapshotPointsInsideChunksGiveIdenticalFiles(t *testing.T) {
	for seed := range uint64(10) {
		h := generateSmallHistory(t, seed, baseFlushCount+int(seed))
		source := h.newNode(t, len(h.batches))
		peer := source.openSource()
		for _, flushCount := range []int{0, 1 + int(seed), snapshot.BaseIntervalFlushes - 1, snapshot.BaseIntervalFlushes, len(h.batches) - 1, len(h.batches)} {
			node, counter := h.newNode(t, flushCount), newInterceptingPeer(peer, nil)
			require.NoError(t, Run(t.Context(), node.getOptions(counter)))
			node.requireEqual(source)
			require.Equal(t, flushCount < snapshot.BaseIntervalFlushes, counter.sumReadBytes("base-") > 0, "whether a base was copied after %d flushes", flushCount)
			require.Empty(t, node.listFiles("", datadir.CatchUpDirectoryName))
			require.Empty(t, peer.leases)
		}
	}
}

func TestEveryReceivedManifestIsRestorable(t *testing.T) {
	h := generateSmallHistory(t, 1, 2*snapshot.BaseIntervalFlushes+1)
	node := h.newNode(t, 0)
	require.NoError(t, Run(t.Context(), node.getOptions(h.newNode(t, len(h.batches)).openSource())))
	contents, err := snapshot.NewDirectory(node.options.FS, node.getPath("snapshots")).ListContents()
	require.NoError(t, err)
	require.Len(t, contents.Manifests, snapshot.BaseIntervalFlushes+2)
	for _, version := range contents.Manifests {
		restored, err := store.RestoreSnapshot(h.attachNode(t, node.options.FS, fmt.Sprint("/restored-", version)).options, node.getPath("snapshots"), version)
		require.NoError(t, err)
		require.NoError(t, restored.Close())
	}
}

func TestH26CrashAtEveryWriteIsCompletedFromAnotherPeer(t *testing.T) {
	tier.SkipUnlessFull(t)
	t.Parallel()
	for name, scenario := range map[string]struct {
		localFlushCount, peerFlushCount, repetitionStride int
		isDamaged                                         bool
	}{"base": {3, baseFlushCount, 10, false}, "deltas": {2, deltaGroupCount + 3, 1, false}, "damaged store": {4, 5, 1, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, flushCount := generateHistory(t, 2, scenario.peerFlushCount, 4096, 2, 400), scenario.localFlushCount
			source, node := h.newNode(t, len(h.batches)), h.newNode(t, flushCount)
			peers := []Peer{source.openSource(), h.newNode(t, len(h.batches)).openSource()}
			memory, random := &crashfs.FS{MemFS: node.options.FS.(*vfs.MemFS)}, rand.New(rand.NewPCG(1, 2))
			var crashes []*vfs.MemFS
			var mutex sync.Mutex
			stepCounts, numberPattern := map[string]int{}, regexp.MustCompile(`\d+`)
			options := node.getOptions(peers[0])
			options.StoreDamaged = scenario.isDamaged
			options.Store.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				mutex.Lock()
				defer mutex.Unlock()
				// Writes that differ only in a file number are repetitions of one step.
				step := fmt.Sprint(operation.Kind, numberPattern.ReplaceAllString(operation.Path, ""))
				if stepCounts[step]++; operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && (stepCounts[step] <= 2 || stepCounts[step]%scenario.repetitionStride == 0) {
					// 100 percent is a killed process, and less is a power loss.
					crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
				}
				return nil
			}))
			require.NoError(t, Run(t.Context(), options))
			require.Greater(t, len(crashes), 50)

			for index, crashed := range crashes {
				inspected := h.attachNode(t, crashed.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random}), "/data")
				inspected.openFiles()
				position := inspected.committed.GetPosition()
				require.GreaterOrEqual(t, position.Log.Index, getFlushIndex(flushCount), "crash %d", index)
				require.GreaterOrEqual(t, inspected.chunks.GetLastID().Version, position.LastID.Version, "crash %d", index)
				inspected.closeFiles()

				options.Store.FS, options.Peers = crashed, peers[index%2:][:1]
				require.NoError(t, Run(t.Context(), options), "crash %d", index)
				h.attachNode(t, crashed, "/data").requireEqual(source)
			}
		})
	}
}

func TestFullDiskIsALocalErrorAndRunResumes(t *testing.T) {
	h := generateSmallHistory(t, 3, baseFlushCount)
	source, node := h.newNode(t, len(h.batches)), h.newNode(t, 0)
	options := node.getOptions(source.openSource())
	var remainingWrites atomic.Int64
	options.Store.FS = errorfs.Wrap(node.options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) && remainingWrites.Add(-1) < 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
	for allowedWrites := int64(0); ; allowedWrites++ {
		remainingWrites.Store(allowedWrites)
		if err := Run(t.Context(), options); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
			continue
		}
		require.Positive(t, allowedWrites)
		node.requireEqual(source)
		return
	}
}

func TestFaultyPeerIsReplacedByTheNext(t *testing.T) {
	h := generateSmallHistory(t, 4, baseFlushCount)
	source := h.newNode(t, len(h.batches))
	peer := source.openSource()
	for fault, corrupt := range map[string]func(io.Reader) io.Reader{
		"ends early":                   func(stream io.Reader) io.Reader { return io.LimitReader(stream, 50) },
		"fails with its own full disk": func(io.Reader) io.Reader { return iotest.ErrReader(syscall.ENOSPC) },
		"flips a byte": func(stream io.Reader) io.Reader {
			content, _ := io.ReadAll(stream)
			content[20] ^= 1
			return strings.NewReader(string(content))
		},
	} {
		for _, target := range []string{"frames", ".delta", ".sst", "/MANIFEST"} {
			faulty := newInterceptingPeer(peer, func(name string, stream io.Reader) io.Reader {
				if strings.Contains(name, target) {
					return corrupt(stream)
				}
				return stream
			})
			node := h.newNode(t, 2)
			require.ErrorIs(t, Run(t.Context(), node.getOptions(faulty)), ErrNoSource, "%s %s", target, fault)
			require.NoError(t, Run(t.Context(), node.getOptions(faulty, peer)), "%s %s", target, fault)
			node.requireEqual(source)
		}
	}
}

func TestInterruptedDownloadResumesAtItsOffset(t *testing.T) {
	h := generateHistory(t, 5, 2, 1<<20, 40, 100<<10)
	source, node := h.newNode(t, 2), h.newNode(t, 1)
	peer := source.openSource()
	require.ErrorIs(t, Run(t.Context(), node.getOptions(newInterceptingPeer(peer, func(name string, stream io.Reader) io.Reader {
		if name == "frames" {
			return stream
		}
		return io.LimitReader(stream, 2*transferBytes+1)
	}))), ErrNoSource)
	counter := newInterceptingPeer(peer, nil)
	require.NoError(t, Run(t.Context(), node.getOptions(counter)))
	name := snapshot.FormatDeltaName(getFlushIndex(2))
	require.Equal(t, len(source.readFiles("snapshots", name)[name])-(2*transferBytes+1), counter.readBytes[name])
	node.requireEqual(source)
}

func TestRunConvergesOnASourceThatKeepsWriting(t *testing.T) {
	h := generateSmallHistory(t, 6, 3*baseFlushCount)
	source, node := h.newNode(t, baseFlushCount), h.newNode(t, 0)
	options := node.getOptions(newInterceptingPeer(source.openSource(), func(name string, stream io.Reader) io.Reader {
		// Without the lease, retention would now remove the files being copied.
		if strings.HasPrefix(name, "base-") {
			source.applyThrough(len(h.batches))
		}
		return stream
	}))
	options.RequiredIndex = getFlushIndex(baseFlushCount)
	require.NoError(t, Run(t.Context(), options))
	reference := h.newNode(t, len(h.batches))
	reference.openSource()
	node.requireEqual(reference)
}

// writingPeer calls beforeInventory, which advances the source, for each inventory.
type writingPeer struct {
	Peer
	beforeInventory func()
}

func (p writingPeer) GetInventory(ctx context.Context, receiverID ledger.NodeID) (Inventory, error) {
	p.beforeInventory()
	return p.Peer.GetInventory(ctx, receiverID)
}

func TestRunEndsWhenRoundsStopReducingTheDistance(t *testing.T) {
	for name, scenario := range map[string]struct {
		// flushCounts is what the source writes before each round.
		flushCounts        []int
		expectedRoundCount int
	}{
		"constant distance":           {[]int{9, 3, 3, 3, 3}, 3},
		"falling distance":            {[]int{9, 5, 3, 2, 1, 1}, 5},
		"distance beyond the WAL":     {[]int{2, maxReplayedFlushes + 1, maxReplayedFlushes + 1, 4, 5, 5}, 5},
		"first round is not compared": {[]int{2, 0, 2}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			h := generateSmallHistory(t, 6, 2*baseFlushCount)
			source, node := h.newNode(t, 1), h.newNode(t, 1)
			flushCount, roundCount, peer := 1, 0, source.openSource()
			options := node.getOptions(writingPeer{peer, func() {
				require.Less(t, roundCount, len(scenario.flushCounts), "Run continues while the source writes")
				flushCount += scenario.flushCounts[roundCount]
				roundCount++
				source.applyThrough(flushCount)
			}})
			options.RequiredIndex = getFlushIndex(2)
			require.NoError(t, Run(t.Context(), options))
			require.Equal(t, scenario.expectedRoundCount, roundCount)
			require.Empty(t, peer.leases)
			reference := h.newNode(t, flushCount)
			reference.openSource()
			node.requireEqual(reference)
		})
	}
}

func TestRunLeavesTheRestToTheHeldLogWhenRoundsShrinkSlowly(t *testing.T) {
	for name, scenario := range map[string]struct {
		flushCounts  []int
		peersCanHold bool
		// expectedFlushCount is where the store ends.
		expectedFlushCount int
	}{
		"growing rounds":          {[]int{6, 7}, true, 7},
		"fast, then slowly":       {[]int{12, 6, 5}, true, 19},
		"peers of an old release": {[]int{6, 7}, false, 14},
	} {
		t.Run(name, func(t *testing.T) {
			h := generateSmallHistory(t, 6, 2*baseFlushCount)
			source, node := h.newNode(t, 1), h.newNode(t, 1)
			flushCount, remainingCounts, peer := 1, scenario.flushCounts, source.openSource()
			options := node.getOptions(writingPeer{peer, func() {
				require.NotEmpty(t, remainingCounts, "Run continues while the source writes")
				flushCount, remainingCounts = flushCount+remainingCounts[0], remainingCounts[1:]
				source.applyThrough(flushCount)
			}})
			options.RequiredIndex = getFlushIndex(2)
			var heldIndex cluster.LogIndex
			options.HoldLog = func(index cluster.LogIndex) bool {
				heldIndex = index
				return scenario.peersCanHold
			}
			require.NoError(t, Run(t.Context(), options))
			require.Equal(t, getFlushIndex(scenario.expectedFlushCount), heldIndex, "the index at which the copy ends")
			require.Empty(t, peer.leases)
			reference := h.newNode(t, scenario.expectedFlushCount)
			reference.openSource()
			node.requireEqual(reference)
		})
	}
}

func TestLedgerComesFromASecondPeerUnlessThatFails(t *testing.T) {
	h := generateSmallHistory(t, 6, 8)
	source := h.newNode(t, len(h.batches))
	peer := source.openSource()
	for _, flushCount := range []int{len(h.batches), 2} {
		node, first, second := h.newNode(t, 1), &frameCountingPeer{Peer: peer}, &frameCountingPeer{Peer: h.newNode(t, flushCount).openSource()}
		options := node.getOptions(first)
		options.SelectLedgerPeer = func(Peer) Peer { return second }
		require.NoError(t, Run(t.Context(), options))
		node.requireEqual(source)
		require.Positive(t, second.requestCount)
		require.Equal(t, flushCount < len(h.batches), first.requestCount > 0, "whether the first peer sent records, with a second at flush %d", flushCount)
	}
}

type frameCountingPeer struct {
	Peer
	requestCount int
}

func (p *frameCountingPeer) OpenFrames(ctx context.Context, first, last ledger.Version) (io.ReadCloser, error) {
	p.requestCount++
	return p.Peer.OpenFrames(ctx, first, last)
}

func TestPeerThatFailsWhileItsBaseIsVerifiedCostsNoSecondBase(t *testing.T) {
	h := generateSmallHistory(t, 6, baseFlushCount)
	source, node := h.newNode(t, len(h.batches)), h.newNode(t, 0)
	failing := source.openSource()
	first, second := newInterceptingPeer(failing, nil), newInterceptingPeer(h.newNode(t, len(h.batches)).openSource(), nil)
	options := node.getOptions(first, second)
	options.OnProgress = func(progress Progress) {
		if strings.HasPrefix(progress.Step, "verifying the base") && first.sumReadBytes("base-") > 0 {
			failing.Close()
		}
	}
	require.NoError(t, Run(t.Context(), options))
	require.Nil(t, failing.leases, "the first peer has not failed")
	require.Empty(t, second.readBytes)
	node.requireEqual(source)
}

func TestRebuildCopiesOnlyWhatIsDamaged(t *testing.T) {
	h := generateSmallHistory(t, 7, baseFlushCount)
	source := h.newNode(t, len(h.batches))
	peer := source.openSource()
	for suffix, expectedStreamCount := range map[string]int{".manifest": 0, ".delta": 1} {
		node, counter := h.newNode(t, len(h.batches)), newInterceptingPeer(peer, nil)
		node.flipByte(node.listFiles("snapshots", suffix)[1], 30)
		options := node.getOptions(counter)
		options.StoreDamaged = true
		require.NoError(t, Run(t.Context(), options))
		require.Len(t, counter.readBytes, expectedStreamCount)
		node.requireEqual(source)
	}
}

func TestDamagedStoreIsNotReplacedByAnOlderOne(t *testing.T) {
	h := generateSmallHistory(t, 8, 6)
	node, peer := h.newNode(t, 6), h.newNode(t, 5).openSource()
	err := Run(t.Context(), Options{Store: node.options, Peers: []Peer{peer}, StoreDamaged: true})
	require.ErrorIs(t, err, ErrNoSource)
	require.ErrorContains(t, err, "its store is at log index 6, expected at least 7")
	require.False(t, HasSource(t.Context(), []Peer{peer}, 9, getFlushIndex(6)))
	require.True(t, HasSource(t.Context(), []Peer{peer}, 9, getFlushIndex(5)))
}

func TestStoreIsNotReplacedByOneBehindThePrunedVersion(t *testing.T) {
	h := generateSmallHistory(t, 1, baseFlushCount+2)
	node := h.newNode(t, len(h.batches))
	node.openFiles()
	require.NoError(t, node.chunks.Prune(node.chunks.ListSealedChunks()[8].FirstVersion))
	node.closeFiles()
	// A store that does not open cannot raise RequiredIndex.
	node.flipByte(node.getPath("store", "MANIFEST"), 30)
	deltas, lagging := node.readFiles("snapshots", ".delta"), h.newNode(t, 1).openSource()
	err := Run(t.Context(), Options{Store: node.options, Peers: []Peer{lagging}, StoreDamaged: true})
	require.ErrorIs(t, err, ErrNoSource)
	require.ErrorContains(t, err, "this node has pruned through")
	require.Equal(t, deltas, node.readFiles("snapshots", ".delta"))

	source := h.newNode(t, len(h.batches))
	require.NoError(t, Run(t.Context(), node.getOptions(lagging, source.openSource())))
	node.openFiles()
	require.Equal(t, source.committed.GetPosition(), node.committed.GetPosition())
	node.closeFiles()
}

func TestLostLedgerOrStoreIsRestored(t *testing.T) {
	h := generateSmallHistory(t, 9, baseFlushCount)
	source := h.newNode(t, len(h.batches))
	peer := source.openSource()
	for _, directory := range []string{"ledger", "store"} {
		node := h.newNode(t, len(h.batches))
		require.NoError(t, node.options.FS.RemoveAll(node.getPath(directory)))
		require.NoError(t, Run(t.Context(), node.getOptions(peer)))
		node.requireEqual(source)
	}
}

func TestDifferentLedgerStopsBeforeTheStoreAdvances(t *testing.T) {
	h := generateSmallHistory(t, 10, 5)
	node := h.newNode(t, 2)
	node.openFiles()
	forged := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: h.batches[2].FirstVersion}, Time: 1, Writes: []ledger.Write{{Key: []byte("forged")}}}
	require.NoError(t, node.chunks.AppendFrames(forged.AppendFrame(nil)))
	node.closeFiles()
	err := Run(t.Context(), node.getOptions(h.newNode(t, 5).openSource()))
	require.ErrorIs(t, err, replica.ErrDiverged)
	require.ErrorContains(t, err, "versions 1 to 9")
	node.openSource()
	require.Equal(t, getFlushIndex(2), node.committed.GetDurableIndex())
}

func TestCanceledRunReturnsTheContextError(t *testing.T) {
	h := generateSmallHistory(t, 11, 5)
	ctx, cancel := context.WithCancel(t.Context())
	options := h.newNode(t, 0).getOptions(h.newNode(t, 5).openSource())
	options.OnProgress = func(progress Progress) {
		if progress.ReceivedBytes > 0 {
			cancel()
		}
	}
	require.ErrorIs(t, Run(ctx, options), context.Canceled)
}

func TestRepairChunkReplacesDamagedAndMissingNeighbours(t *testing.T) {
	h := generateSmallHistory(t, 12, 30)
	source, node := h.newNode(t, 30), h.newNode(t, 30)
	peer := source.openSource()
	paths := node.listFiles("ledger", ".chunk")
	require.NoError(t, errors.Join(node.options.FS.Remove(paths[1]), node.options.FS.Remove(paths[2])))
	node.flipByte(paths[3], 1000)
	node.openFiles()
	name, _ := ledger.ParseChunkName(node.options.FS.PathBase(paths[3]))
	damage, _ := errors.AsType[*chunkstore.DamageError](node.chunks.VerifyChunk(name.FirstVersion, nil))
	truncating := newInterceptingPeer(peer, func(_ string, stream io.Reader) io.Reader { return io.LimitReader(stream, 2000) })
	require.ErrorIs(t, RepairChunk(t.Context(), node.chunks, damage, ChunkSources{Peers: []Peer{truncating}}, nil), ErrNoSource)
	node.closeFiles()

	options := node.getOptions(truncating, peer)
	options.DamagedChunk = damage
	require.NoError(t, Run(t.Context(), options))
	node.requireEqual(source)
}
