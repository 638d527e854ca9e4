package deletionindex

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const testKeyCount, testTombstoneLimit = 40, 20

// modelCluster is the committed state that all nodes of a test share.
type modelCluster struct {
	mutex    sync.Mutex
	position store.Position
	bodies   [][]byte
	manifest transaction.Entry
	deletes  map[string][]ledger.Version
}

func newModelCluster() *modelCluster {
	return &modelCluster{position: store.Position{ClusterVersion: ledger.ClusterVersion2}, deletes: map[string][]ledger.Version{}}
}

func (c *modelCluster) appendRecordLocked(write ledger.Write) {
	c.position.LastID = ledger.TransactionID{Term: 1, Version: c.position.LastID.Version + 1}
	record := ledger.Record{Kind: ledger.KindTransaction, ID: c.position.LastID, Writes: []ledger.Write{write}}
	c.bodies = append(c.bodies, record.AppendFrame(nil)[ledger.FrameHeaderBytes:])
}

// commitDeletes puts a key before each delete, and returns the last version.
func (c *modelCluster) commitDeletes(random *rand.Rand, deleteCount int) ledger.Version {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for range deleteCount {
		key := fmt.Sprint(random.IntN(testKeyCount))
		c.appendRecordLocked(ledger.Write{Key: []byte(key)})
		c.appendRecordLocked(ledger.Write{Key: []byte(key), Delete: true})
		c.deletes[key] = append(c.deletes[key], c.position.LastID.Version)
		c.position.Expiry.DeleteCount++
	}
	return c.position.LastID.Version
}

func (c *modelCluster) GetPosition() store.Position {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.position
}

func (c *modelCluster) GetEntry([]byte) (transaction.Entry, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.manifest, nil
}

func (c *modelCluster) VisitBodies(_ context.Context, first, last ledger.Version, visit func([]byte) error) error {
	c.mutex.Lock()
	bodies := c.bodies[first-1 : last]
	c.mutex.Unlock()
	for _, body := range bodies {
		if err := visit(body); err != nil {
			return err
		}
	}
	return nil
}

func (c *modelCluster) SubmitRequest(_ context.Context, request transaction.Request) transaction.Result {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !request.Conditions[0].IsSatisfiedBy(c.manifest) {
		return transaction.Result{Code: transaction.ConditionFailed}
	}
	c.appendRecordLocked(ledger.Write{Key: request.Writes[0].Key})
	c.manifest = transaction.Entry{ID: c.position.LastID, Value: request.Writes[0].Value}
	horizon, err := ledger.DecodeTombstoneHorizon(c.manifest.Value, c.manifest.ID.Version)
	if err != nil || horizon < c.position.Expiry.Horizon {
		panic(fmt.Sprintf("horizon %d follows %d: %v", horizon, c.position.Expiry.Horizon, err))
	}
	c.position.Expiry.Horizon, c.position.Expiry.ManifestVersion = horizon, c.manifest.ID.Version
	return transaction.Result{Code: transaction.Committed}
}

func (*modelCluster) WaitUntilCurrent(ctx context.Context) error { return ctx.Err() }
func (*modelCluster) CountOldTombstones(uint64) (uint64, error)  { return 0, nil }
func (*modelCluster) RemoveFormerLocation() error                { return nil }

type modelReplica struct {
	*modelCluster
	rank        int
	locationErr error
}

func (r modelReplica) CountPrecedingVoters() int { return r.rank }
func (r modelReplica) PrepareLocation() error    { return r.locationErr }

func openLocation(t testing.TB, directory string) Location {
	bucket, err := objectstore.Open(objectstore.Location{Directory: directory}, objectstore.Options{})
	require.NoError(t, err)
	return Location{Bucket: bucket}
}

func newTestIndex(replica Replica, locations ...Location) *Index {
	skipWait := func(ctx context.Context, _ int) error { return ctx.Err() }
	return New(Options{
		WaitForBytes: skipWait, WaitForRebuildBytes: skipWait,
		Replica: replica, Locations: locations, HistoryStart: 1, TombstoneLimit: testTombstoneLimit, PollInterval: time.Millisecond, Logger: slog.New(slog.DiscardHandler),
	})
}

func startMaintainer(t *testing.T, x *Index) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { x.Maintain(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout until %s", description)
	}
}

func (c *modelCluster) waitForHorizon(t *testing.T, version ledger.Version) {
	t.Helper()
	waitUntil(t, "the horizon has advanced", func() bool { return c.GetPosition().Expiry.Horizon >= version })
}

// checkLookups fails the test on a wrong result, and returns the last error of a lookup.
func (c *modelCluster) checkLookups(t *testing.T, x *Index, random *rand.Rand) (lastErr error) {
	t.Helper()
	horizon := c.GetPosition().Expiry.Horizon
	for index := range 2 * testKeyCount {
		key, first, last := fmt.Sprint(index%testKeyCount), x.options.HistoryStart, horizon
		if index >= testKeyCount && first < last {
			first += ledger.Version(random.Uint64N(uint64(last - first)))
			last -= ledger.Version(random.Uint64N(uint64(last - first)))
		}
		var expected ledger.Version
		if count, _ := slices.BinarySearch(c.deletes[key], last+1); count > 0 && c.deletes[key][count-1] >= first {
			expected = c.deletes[key][count-1]
		}
		if actual, err := x.FindDelete(t.Context(), []byte(key), first, last); err != nil {
			lastErr = err
		} else {
			require.Equal(t, expected, actual, "key %s in versions %d to %d", key, first, last)
		}
	}
	return lastErr
}

// waitUntilIdle waits until no merge is due, and the first location holds exactly the listed runs.
func waitUntilIdle(t *testing.T, x *Index) (runs []run) {
	t.Helper()
	waitUntil(t, "the location matches the manifest", func() bool {
		current, err := x.readManifest()
		require.NoError(t, err)
		isComplete, err := x.options.Locations[0].listRuns(t.Context())
		runs = current.Runs
		return err == nil && current.getIndexedVersion() == current.TargetVersion && selectMerge(runs) == nil && len(isComplete) == len(runs) &&
			!slices.ContainsFunc(runs, func(listed run) bool { return !isComplete[listed.versionRange] })
	})
	return runs
}
