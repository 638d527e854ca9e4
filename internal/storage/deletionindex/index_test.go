package deletionindex

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/codec/codectest"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/testkit/tier"
	"hubbard.example/ledgerkv/ledger"
)

func TestLookupsMatchTheModelWhileNodesBuildAndMerge(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		c, random, directory := newModelCluster(), rand.New(rand.NewPCG(1, 0)), t.TempDir()
		var indexes []*Index
		// Two nodes take themselves for the builder, as during a partition.
		for _, rank := range []int{0, 0, 1} {
			if !isShared {
				directory = t.TempDir()
			}
			x := newTestIndex(modelReplica{modelCluster: c, rank: rank}, openLocation(t, directory))
			x.options.IsShared, indexes = isShared, append(indexes, x)
			startMaintainer(t, x)
		}
		for range 20 {
			c.waitForHorizon(t, c.commitDeletes(random, testTombstoneLimit+random.IntN(30)))
			if err := c.checkLookups(t, indexes[random.IntN(len(indexes))], random); err != nil {
				require.ErrorIs(t, err, cluster.ErrIndexUnavailable)
			}
		}
		for _, x := range indexes {
			require.Less(t, len(waitUntilIdle(t, x)), 12)
			require.NoError(t, c.checkLookups(t, x, random))
		}
	}
}

// buildIndex returns a stopped node with a merged run and later ones.
func buildIndex(t *testing.T, random *rand.Rand) (c *modelCluster, x *Index, directory string) {
	c, directory = newModelCluster(), t.TempDir()
	x = newTestIndex(modelReplica{modelCluster: c}, openLocation(t, directory))
	defer startMaintainer(t, x)()
	for range 6 {
		c.waitForHorizon(t, c.commitDeletes(random, testTombstoneLimit))
	}
	require.Len(t, waitUntilIdle(t, x), 3)
	return c, x, directory
}

// writeEmptyRun stores a well-formed run that omits every delete.
func writeEmptyRun(t *testing.T, location Location, versions versionRange) {
	_, err := newRunWriter(location, versions).finishRun(t.Context())
	require.NoError(t, err)
}

func TestDamageFailsLookupsUntilItIsRepaired(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	c, built, directory := buildIndex(t, random)
	location, oldest := built.options.Locations[0], waitUntilIdle(t, built)[0].versionRange
	partPath := filepath.Join(directory, location.getPath(oldest, formatPartName(0)))
	for name, damageRun := range map[string]func(){
		"missing part":   func() { require.NoError(t, os.Remove(partPath)) },
		"truncated part": func() { require.NoError(t, os.Truncate(partPath, 100)) },
		"altered leaf": func() {
			content, err := os.ReadFile(partPath)
			require.NoError(t, err)
			for index := range testTombstoneLimit {
				content[index*entryBytes] ^= 1
			}
			require.NoError(t, os.WriteFile(partPath, content, 0o600))
		},
		"replaced run": func() { writeEmptyRun(t, location, oldest) },
		"wrong input of the rebuild": func() {
			require.NoError(t, location.removeRun(t.Context(), oldest))
			writeEmptyRun(t, location, versionRange{First: 5, Last: 30})
		},
	} {
		damageRun()
		x := newTestIndex(modelReplica{modelCluster: c, rank: 1}, location)
		require.ErrorIs(t, c.checkLookups(t, x, random), cluster.ErrIndexUnavailable, name)
		stop := startMaintainer(t, x)
		waitUntil(t, "the repair of the "+name, func() bool { return c.checkLookups(t, x, random) == nil })
		waitUntilIdle(t, x)
		stop()
	}
}

// prunedReplica has no readable record.
type prunedReplica struct{ modelReplica }

func (prunedReplica) VisitBodies(context.Context, ledger.Version, ledger.Version, func([]byte) error) error {
	return cluster.ErrUnavailable
}

func TestOnlyARebuildIsExemptFromTheBackgroundRate(t *testing.T) {
	c, random := newModelCluster(), rand.New(rand.NewPCG(10, 0))
	c.appendRecordLocked(ledger.Write{Key: []byte("large"), Value: make([]byte, scanUnitBytes)})
	rejectWait := func(context.Context, int) error {
		t.Error("the other limiter was expected")
		return nil
	}
	builder := newTestIndex(modelReplica{modelCluster: c}, openLocation(t, t.TempDir()))
	builder.options.WaitForRebuildBytes = rejectWait
	lastVersion := c.commitDeletes(random, testTombstoneLimit)
	stop := startMaintainer(t, builder)
	c.waitForHorizon(t, lastVersion)
	waitUntilIdle(t, builder)
	stop()

	rebuilt := newTestIndex(modelReplica{modelCluster: c, rank: 1}, openLocation(t, t.TempDir()))
	rebuilt.options.WaitForBytes = rejectWait
	startMaintainer(t, rebuilt)
	waitUntilIdle(t, rebuilt)
	require.NoError(t, c.checkLookups(t, rebuilt, random))
	waitUntil(t, "the background rate applies again", func() bool { return !rebuilt.isRebuilding.Load() })
}

func TestRunsOfAnotherLocationAreReadAndCopied(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	c, parent, parentDirectory := buildIndex(t, random)
	x := newTestIndex(prunedReplica{modelReplica{modelCluster: c}}, openLocation(t, t.TempDir()), parent.options.Locations[0])
	require.NoError(t, c.checkLookups(t, x, random))
	startMaintainer(t, x)
	waitUntilIdle(t, x)
	require.NoError(t, os.RemoveAll(parentDirectory))
	require.NoError(t, c.checkLookups(t, x, random))
}

func TestNodeReadsTheInputsOfAMergeThatItHasNotRepeated(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 0))
	c, x, _ := buildIndex(t, random)
	builder := newTestIndex(modelReplica{modelCluster: c}, openLocation(t, t.TempDir()), x.options.Locations[0])
	merged, err := builder.mergeRuns(t.Context(), waitUntilIdle(t, x))
	require.NoError(t, err)
	require.NoError(t, builder.updateManifest(t.Context(), func(next *manifest) bool { return next.addRun(merged) }))
	require.NoError(t, c.checkLookups(t, x, random))
}

func TestLookupBeforeTheAvailableRecordsFails(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 0))
	c, _, _ := buildIndex(t, random)
	location := openLocation(t, t.TempDir())
	x := newTestIndex(prunedReplica{modelReplica{modelCluster: c}}, location)
	x.options.HistoryStart = 100
	stop := startMaintainer(t, x)
	waitUntil(t, "the manifest has no run", func() bool { return x.committed.Load().FirstVersion == 100 })
	require.ErrorIs(t, c.checkLookups(t, x, random), cluster.ErrIndexUnavailable)
	stop()

	x.options.Replica = modelReplica{modelCluster: c}
	startMaintainer(t, x)
	waitUntil(t, "the index is rebuilt", func() bool { return c.checkLookups(t, x, random) == nil })
	_, err := x.FindDelete(t.Context(), []byte("absent"), 1, 1000)
	require.ErrorIs(t, err, cluster.ErrHistoryUnavailable)
}

func TestManifestThatStartsAfterAvailableRecordsReportsNoLoss(t *testing.T) {
	for name, omitRecords := range map[string]func(*Options){
		"restore without history": func(options *Options) { options.HistoryStart = 100 },
		"accepted loss":           func(options *Options) { options.AcceptedLossVersion = 99 },
	} {
		t.Run(name, func(t *testing.T) {
			_, x, _ := buildIndex(t, rand.New(rand.NewPCG(10, 0)))
			completeOptions := x.options
			omitRecords(&x.options)
			stop := startMaintainer(t, x)
			waitUntil(t, "the index starts at version 100", func() bool { return x.committed.Load().FirstVersion == 100 })
			waitUntilIdle(t, x)
			stop()
			_, err := x.FindDelete(t.Context(), []byte("absent"), 1, 1000)
			require.ErrorIs(t, err, cluster.ErrHistoryUnavailable)
			_, err = New(completeOptions).FindDelete(t.Context(), []byte("absent"), 1, 1000)
			require.ErrorIs(t, err, cluster.ErrIndexUnavailable, "available records are reported as lost")
		})
	}
}

func TestIndexIsRebuiltOnceAnAcceptedLossIsWithdrawn(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 0))
	c, x, _ := buildIndex(t, random)
	x.options.AcceptedLossVersion = 99
	stop := startMaintainer(t, x)
	waitUntil(t, "the index starts after the loss", func() bool { return x.committed.Load().FirstVersion == 100 })
	waitUntilIdle(t, x)
	stop()

	x.options.AcceptedLossVersion = 0
	startMaintainer(t, x)
	c.waitForHorizon(t, c.commitDeletes(random, testTombstoneLimit))
	waitUntilIdle(t, x)
	require.EqualValues(t, 1, x.committed.Load().FirstVersion, "the deletes before the withdrawn loss stay unindexed")
	require.NoError(t, c.checkLookups(t, x, random))
}

// No replica can apply a horizon that does not precede its own record.
func TestAcceptedLossBeyondTheLedgerIsIgnored(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 0))
	c, x, _ := buildIndex(t, random)
	x.options.AcceptedLossVersion = 1_000_000
	startMaintainer(t, x)
	c.waitForHorizon(t, c.commitDeletes(random, testTombstoneLimit))
	waitUntilIdle(t, x)
	require.NoError(t, c.checkLookups(t, x, random))
}

func TestManifestWithAnInvalidHorizonIsNeverSubmitted(t *testing.T) {
	c := newModelCluster()
	lastVersion := c.commitDeletes(rand.New(rand.NewPCG(8, 0)), 1)
	require.ErrorContains(t, newTestIndex(modelReplica{modelCluster: c}).updateManifest(t.Context(), func(next *manifest) bool {
		next.Horizon = lastVersion + 1
		return true
	}), "tombstone horizon is 3, expected less than 3")
}

func TestNextVoterTakesOverFromAFailingBuilder(t *testing.T) {
	c, random, location := newModelCluster(), rand.New(rand.NewPCG(6, 0)), openLocation(t, t.TempDir())
	failing := newTestIndex(modelReplica{modelCluster: c, locationErr: errors.New("outage")}, location)
	startMaintainer(t, failing)
	lastVersion := c.commitDeletes(random, 2*testTombstoneLimit)
	waitUntil(t, "the alarm is raised", func() bool { return len(failing.ListAlarms()) == 1 })
	require.Zero(t, c.GetPosition().Expiry.Horizon)
	startMaintainer(t, newTestIndex(modelReplica{modelCluster: c, rank: 1}, location))
	c.waitForHorizon(t, lastVersion)
	require.NoError(t, c.checkLookups(t, failing, random))
}

func TestRunsOfEveryHeight(t *testing.T) {
	const leafEntries = leafBytes / entryBytes
	x := newTestIndex(nil, openLocation(t, t.TempDir()))
	for _, count := range []uint64{0, 1, leafEntries, leafEntries + 1, leafEntries * maxChildCount, leafEntries*maxChildCount + 1, leafEntries*maxChildCount*maxChildCount + 1} {
		writer := newRunWriter(x.options.Locations[0], versionRange{First: 1, Last: ledger.Version(count + 1)})
		var err error
		for number := uint64(1); number <= count && err == nil; number++ {
			err = writer.addEntry(t.Context(), entry{keyHash: 2 * number, version: 1})
		}
		require.NoError(t, err)
		written, err := writer.finishRun(t.Context())
		require.NoError(t, err)
		for _, keyHash := range []uint64{1, 2, count, 2 * leafEntries, 2*leafEntries + 1, 2*leafEntries + 2, 2*count - 1, 2 * count, 2*count + 5} {
			actual, err := x.findPredecessor(t.Context(), written, entry{keyHash: keyHash, version: 1})
			require.NoError(t, err)
			require.Equal(t, min(keyHash&^1, 2*count), actual.keyHash)
		}
		cursor, readCount := x.newCursor(written), uint64(0)
		for hasEntry := true; hasEntry; readCount++ {
			hasEntry, err = cursor.readEntry(t.Context())
		}
		require.NoError(t, err)
		require.Equal(t, count, readCount-1)
	}
}

// TestMergePolicyOverAYear has 30,000 deletes a second, in scans of uneven size.
func TestMergePolicyOverAYear(t *testing.T) {
	tier.SkipUnlessFull(t)
	current, random := manifest{FirstVersion: 1}, rand.New(rand.NewPCG(7, 0))
	var deleteCount, writtenCount uint64
	var scanCount, runCountSum, maxRunCount int
	for ; deleteCount < 365*86400*30_000; scanCount++ {
		added := run{versionRange: versionRange{ledger.Version(scanCount + 1), ledger.Version(scanCount + 1)}, DeleteCount: 400_000 + random.Uint64N(250_000)}
		for deleteCount += added.DeleteCount; current.addRun(added); {
			writtenCount += added.DeleteCount
			if inputs := selectMerge(current.Runs); inputs != nil {
				added = run{versionRange: joinRanges(inputs)}
				for _, input := range inputs {
					added.DeleteCount += input.DeleteCount
				}
			}
		}
		runCountSum, maxRunCount = runCountSum+len(current.Runs), max(maxRunCount, len(current.Runs))
	}
	t.Logf("runs: mean %d, maximum %d; bytes written per delete: %d", runCountSum/scanCount, maxRunCount, entryBytes*writtenCount/deleteCount)
	require.LessOrEqual(t, maxRunCount, 40)
	require.LessOrEqual(t, writtenCount, 12*deleteCount)
}

func TestOnlyRangesThatCanNeverBeListedAreObsolete(t *testing.T) {
	current := manifest{FirstVersion: 3, Runs: []run{{versionRange: versionRange{3, 10}}, {versionRange: versionRange{11, 20}}}}
	for versions, expected := range map[versionRange]bool{
		{3, 10}: false, {3, 20}: false, {11, 30}: false, {21, 25}: false, {1, 2}: true, {3, 9}: true, {4, 10}: true, {20, 30}: true,
	} {
		require.Equal(t, expected, current.isObsolete(versions), versions)
	}
}

func FuzzDecodeInnerBlock(f *testing.F) {
	sample := innerBlock{height: 1, children: []child{{first: entry{1, 2}, pointer: blockPointer{Part: 3, Offset: 4, SizeBytes: leafBytes}}}}
	codectest.FuzzDecoder(f, sample, innerBlock.encodeBlock, decodeInnerBlock)
}

func FuzzDecodeManifest(f *testing.F) {
	sample, err := json.Marshal(manifest{FirstVersion: 1, Runs: []run{{versionRange: versionRange{1, 10}}}})
	require.NoError(f, err)
	f.Add(sample)
	f.Add([]byte(`{"first_version":1,"runs":[{"first_version":1,"last_version":9},{"first_version":5,"last_version":20}]}`))
	f.Fuzz(func(t *testing.T, value []byte) {
		if decoded, err := decodeManifest(value); err == nil {
			require.False(t, slices.ContainsFunc(decoded.Runs, func(listed run) bool { return decoded.isObsolete(listed.versionRange) }))
		}
	})
}
