package archiver

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	defaultMaxLag  = 10 * time.Second
	commitInterval = 500 * time.Millisecond
)

// slowBucket is one node's link to the archive. An upload of records takes a random time.
type slowBucket struct {
	objectstore.Bucket
	maxDelay   time.Duration
	isHanging  atomic.Bool
	chunkCount atomic.Int64
}

func (b *slowBucket) CreateObject(ctx context.Context, name string, content io.Reader, digest objectstore.Digest) error {
	var delay time.Duration
	if strings.HasSuffix(name, ".chunk") {
		b.chunkCount.Add(1)
		delay = b.maxDelay * time.Duration(256+int(digest.SHA256[0])) / 512
	} else if strings.HasSuffix(name, archive.IncrementSuffix) {
		delay = commitInterval
	}
	if b.isHanging.Load() {
		delay = time.Hour
	}
	if !timing.SleepContext(ctx, delay) {
		return ctx.Err()
	}
	return b.Bucket.CreateObject(ctx, name, content, digest)
}

// runningCluster runs the archivers of a testCluster with the default times, on the clock of package synctest.
type runningCluster struct {
	*testCluster
	buckets       []*slowBucket
	stopFunctions []func()
	signedVersion atomic.Uint64
	isConnected   [3]atomic.Bool
	leaderID      atomic.Uint64
	// observed measures the lag from outside the nodes.
	observed lagMeter
	peakLag  time.Duration
}

func newRunningCluster(t *testing.T, maxChunkDelay time.Duration) *runningCluster {
	c := &runningCluster{testCluster: newTestCluster(t, 8192, 100)}
	c.stopFunctions = make([]func(), len(c.nodes))
	for index := range c.nodes {
		c.buckets = append(c.buckets, &slowBucket{Bucket: c.bucket, maxDelay: maxChunkDelay})
		c.startNode(index)
		t.Cleanup(func() { c.stopFunctions[index]() })
	}
	return c
}

func (c *runningCluster) startNode(index int) {
	node := c.nodes[index]
	options, replica := node.options, node.Replica
	options.Bucket, options.PollInterval, options.MaxLag, options.RetentionBytes = c.buckets[index], 0, defaultMaxLag, 1<<30
	replica.GetCheckpointVersion = func() ledger.Version { return ledger.Version(c.signedVersion.Load()) }
	replica.ListLiveMembers = func() []ledger.NodeID {
		return slices.DeleteFunc([]ledger.NodeID{1, 2, 3}, func(id ledger.NodeID) bool { return !c.isConnected[id-1].Load() })
	}
	replica.GetExemptLeader = func() ledger.NodeID { return ledger.NodeID(c.leaderID.Load()) }
	node.startArchiver(options, replica)
	c.isConnected[index].Store(true)
	ctx, cancel := context.WithCancel(c.t.Context())
	var runner sync.WaitGroup
	archiver := node.Archiver
	runner.Go(func() { archiver.Run(ctx, replica) })
	c.stopFunctions[index] = func() {
		cancel()
		runner.Wait()
		c.isConnected[index].Store(false)
	}
}

// commitDuring commits transactionCount transactions and a checkpoint in each commitInterval. The archive must never have a gap.
func (c *runningCluster) commitDuring(duration time.Duration, transactionCount int) {
	for range duration / commitInterval {
		c.commitSigned(transactionCount)
		for _, node := range c.nodes {
			require.NoError(c.t, node.Chunks.Sync())
		}
		c.signedVersion.Store(uint64(c.nodes[0].GetCheckpointVersion()))
		c.observed.requireVersion(ledger.Version(len(c.frames)), 0, time.Now())
		time.Sleep(commitInterval)
		synctest.Wait()

		c.peakLag = max(c.peakLag, c.observed.measureBacklog(time.Now()).lag)
		var end archiveEnd
		for stored, err := range c.nodes[0].archive.IterateChunks(c.t.Context(), 1) {
			require.NoError(c.t, err)
			require.Equal(c.t, end.sealedVersion+1, stored.Name.FirstVersion, "a chunk appeared before its predecessor")
			end.sealedVersion = stored.Name.LastVersion
		}
		end.chain = archive.SelectChain(c.listIncrements(), end.sealedVersion+1)
		c.observed.setArchivedVersion(end.getLastVersion(), time.Now())
	}
}

func TestLagIsBoundedWhileNodesAreKilled(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, chooseIndex := range []func(int) int{func(int) int { return 0 }, func(round int) int { return round % 2 }, func(int) int { return random.IntN(3) }} {
		// At the higher rate, two chunks are sealed during the upload of one.
		for _, transactionCount := range []int{1, 60} {
			synctest.Test(t, func(t *testing.T) {
				c := newRunningCluster(t, 1500*time.Millisecond)
				for round := range 8 {
					index := chooseIndex(round)
					c.stopFunctions[index]()
					c.commitDuring(commitInterval, transactionCount)
					c.isConnected[index].Store(true) // The node connects before it is current.
					c.commitDuring(3*commitInterval, transactionCount)
					c.startNode(index)
					c.commitDuring(2*commitInterval, transactionCount)
				}
				t.Logf("transaction_count=%d peak_lag=%s", transactionCount, c.peakLag)
				require.Less(t, c.peakLag, defaultMaxLag)
				for _, node := range c.nodes {
					require.Empty(t, node.GetStatus().Alarms)
				}
			})
		}
	}
}

func TestLagIsBoundedWhenTwoConnectedUploadersHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRunningCluster(t, time.Second)
		c.commitDuring(5*time.Second, 20)
		c.buckets[0].isHanging.Store(true)
		c.buckets[1].isHanging.Store(true)
		c.commitDuring(25*time.Second, 20)
		require.Less(t, c.peakLag, defaultMaxLag)
	})
}

func TestSuccessorDoesNotRepeatPacedUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRunningCluster(t, 8*time.Second)
		c.commitDuring(30*time.Second, 5)
		require.Positive(t, c.buckets[0].chunkCount.Load())
		require.Zero(t, c.buckets[1].chunkCount.Load())

		c.stopFunctions[0]()
		c.commitDuring(10*time.Second, 5)
		c.startNode(0)
		c.commitDuring(20*time.Second, 5)
		require.Positive(t, c.buckets[1].chunkCount.Swap(0))
		c.commitDuring(20*time.Second, 5)
		require.Zero(t, c.buckets[1].chunkCount.Load()+c.buckets[2].chunkCount.Load())
	})
}

func TestUploadsLeaveTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRunningCluster(t, 500*time.Millisecond)
		for _, turn := range []struct{ leaderID, uploaderID uint64 }{{3, 1}, {1, 2}, {2, 1}, {1, 2}, {3, 1}} {
			c.leaderID.Store(turn.leaderID)
			c.commitDuring(2*time.Second, 60)
			for _, bucket := range c.buckets {
				bucket.chunkCount.Store(0)
			}
			c.commitDuring(4*time.Second, 60)
			for index, bucket := range c.buckets {
				require.Equal(t, uint64(index+1) == turn.uploaderID, bucket.chunkCount.Load() > 0, "node %d uploads under leader %d", index+1, turn.leaderID)
			}
		}
		require.Less(t, c.peakLag, defaultMaxLag)
	})
}
