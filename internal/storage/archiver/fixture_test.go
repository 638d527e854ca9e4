package archiver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	testSnapshotInterval = 10
	testMaxLag           = 10 * time.Hour
)

// recordingBucket counts the objects that are sent, and can fail requests.
type recordingBucket struct {
	objectstore.Bucket
	mutex        sync.Mutex
	createdNames []string
	// shouldFail, unless nil, is asked before and after each creation, and before each read.
	shouldFail func() bool
}

var errInjected = fmt.Errorf("injected: %w", io.EOF)

func (b *recordingBucket) injectFailure() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.shouldFail != nil && b.shouldFail() {
		return errInjected
	}
	return nil
}

func (b *recordingBucket) CreateObject(ctx context.Context, name string, content io.Reader, digest objectstore.Digest) error {
	if err := b.injectFailure(); err != nil {
		return err
	}
	b.mutex.Lock()
	b.createdNames = append(b.createdNames, name)
	b.mutex.Unlock()
	return errors.Join(b.Bucket.CreateObject(ctx, name, content, digest), b.injectFailure())
}

func (b *recordingBucket) ReadObject(ctx context.Context, name string, offset, lengthBytes int64, output io.Writer) error {
	if err := b.injectFailure(); err != nil {
		return err
	}
	return b.Bucket.ReadObject(ctx, name, offset, lengthBytes, output)
}

func (b *recordingBucket) countCreated(directory string) (count int) {
	for _, name := range b.createdNames {
		if strings.Contains(name, "/"+directory+"/") {
			count++
		}
	}
	return count
}

// testCluster is three replicas of one ledger, whose archivers the test steps.
type testCluster struct {
	t         *testing.T
	genesis   *ledger.Genesis
	directory string
	bucket    *recordingBucket
	nodes     []*testNode
	liveIDs   []ledger.NodeID
	// frames[v-1] is the frame of version v.
	frames        [][]byte
	digest        ledger.StateDigest
	random        *rand.ChaCha8
	maxValueBytes int
}

type testNode struct {
	*session
	t         *testing.T
	committed *store.Store
	uploader  *uploader
	attester  *attester
	pruner    *pruner
}

// unrestrictedStore lets everything be pruned.
type unrestrictedStore struct{ *store.Store }

func (unrestrictedStore) GetLastPrunableVersion() ledger.Version {
	return 1 << 62
}

func newTestCluster(t *testing.T, chunkSizeBytes int64, maxValueBytes int) *testCluster {
	c := &testCluster{t: t, directory: t.TempDir(), liveIDs: []ledger.NodeID{1, 2, 3}, random: rand.NewChaCha8([32]byte{}), maxValueBytes: maxValueBytes}
	genesis, keys, err := ledger.NewGenesis("test", chunkSizeBytes, testSnapshotInterval, c.liveIDs, 1, c.random)
	require.NoError(t, err)
	record := genesis.GetRecord()
	c.genesis, c.frames = genesis, [][]byte{record.AppendFrame(nil)}
	bucket, err := objectstore.Open(objectstore.Location{Directory: c.directory}, objectstore.Options{})
	require.NoError(t, err)
	c.bucket = &recordingBucket{Bucket: bucket}
	for _, id := range c.liveIDs {
		signer, err := ledger.NewSigner(genesis, keys[id])
		require.NoError(t, err)
		fs := vfs.NewMem()
		chunks, err := chunkstore.Open(fs, "/data/ledger", genesis)
		require.NoError(t, err)
		node := &testNode{t: t}
		node.committed, err = store.Open(store.Options{FS: fs, DataDirectory: "/data", Genesis: genesis, Deterministic: true})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, errors.Join(node.committed.Close(), chunks.Close())) })
		node.startArchiver(Options{
			Bucket: c.bucket, Location: c.directory, FS: fs, DataDirectory: "/data", Genesis: genesis, Signer: signer,
			SnapshotInterval: time.Nanosecond, SnapshotCount: 2, PollInterval: time.Hour, Logger: slog.New(slog.DiscardHandler),
			MaxLag: testMaxLag, UploadMemoryBytes: 1 << 30, SetScrubRate: func(float64) {},
			NewThrottle: func(context.Context, Transfer) pacing.Throttle { return nil },
		}, Replica{
			Chunks: chunks, Store: unrestrictedStore{node.committed},
			GetCheckpointVersion: func() ledger.Version { return chunks.GetLastID().Version },
			GetLastTransaction:   func() ledger.Version { return 0 },
			GetClusterVersion:    genesis.GetClusterVersion,
			WaitUntilCurrent:     func(context.Context) error { return nil },
			GetChain:             func() []ledger.Handover { return nil },
			ListLiveMembers:      func() []ledger.NodeID { return c.liveIDs },
			CollectStatement:     c.collectStatement,
			ReportDamage:         func(error) {},
		})
		c.nodes = append(c.nodes, node)
	}
	return c
}

func (n *testNode) startArchiver(options Options, replica Replica) {
	n.session = &session{Archiver: NewArchiver(options), Replica: replica}
	n.uploader, n.attester = newUploader(n.session), newAttester(n.t.Context(), n.session)
	n.pruner = newPruner(n.t.Context(), n.session, replica.Store.GetLastPrunableVersion)
	n.Chunks.SetArchive(n.NewReader(n.t.Context(), replica))
}

func (n *testNode) restartArchiver() {
	require.NoError(n.t, n.saveProgress())
	n.startArchiver(n.options, n.Replica)
}

// commitSnapshots makes every node apply and flush count more snapshot intervals.
func (c *testCluster) commitSnapshots(count int) {
	for range count {
		batch := &transaction.Batch{BatchHeader: transaction.BatchHeader{Term: 2, FirstVersion: ledger.Version(len(c.frames) + 1), Time: 1}}
		for isSnapshot := false; !isSnapshot; batch.RecordCount++ {
			record := ledger.Record{Kind: ledger.KindSnapshot, ID: ledger.TransactionID{Term: 2, Version: ledger.Version(len(c.frames) + 1)}, Time: 1, Payload: c.digest[:]}
			if isSnapshot = c.genesis.IsSnapshotVersion(record.ID.Version); !isSnapshot {
				value := make([]byte, c.random.Uint64()%uint64(c.maxValueBytes))
				_, _ = c.random.Read(value)
				record.Kind, record.Payload, record.Writes = ledger.KindTransaction, nil, []ledger.Write{{Key: fmt.Appendf(nil, "key/%d", record.ID.Version), Value: value}}
				c.digest.ApplyRecord(&record)
			}
			c.frames = append(c.frames, record.AppendFrame(nil))
			batch.Frames = record.AppendFrame(batch.Frames)
		}
		for _, node := range c.nodes {
			flush, err := node.committed.ApplyEntry(cluster.LogPosition{Term: 2, Index: node.committed.GetDurableIndex() + 1}, batch)
			require.NoError(c.t, errors.Join(err, node.Chunks.AppendFrames(batch.Frames), node.Chunks.Sync()))
			root, err := node.Chunks.GetRootHash(flush.GetPosition().LastID.Version)
			require.NoError(c.t, errors.Join(err, node.committed.WriteFlush(flush, root)))
		}
	}
}

func (n *testNode) runUntilIdle(step task) error {
	for {
		if hasMore, err := step(n.t.Context()); err != nil || !hasMore {
			return err
		}
	}
}

// archiveChunks is a task that uploads every chunk, and attests the next.
func (n *testNode) archiveChunks(ctx context.Context) (hasMore bool, err error) {
	n.checkedAt.Store(nil) // A poll interval has passed.
	if _, err := n.uploader.uploadChunks(ctx); err != nil {
		return false, err
	}
	return n.attester.attestNextChunk(ctx)
}

// archiveAndPrune does all work that is ready, including the checks that alarms repeat.
func (n *testNode) archiveAndPrune() {
	n.t.Helper()
	n.attester.recheckDueAt, n.pruner.detachedDueAt = time.Time{}, time.Time{}
	require.NoError(n.t, n.runUntilIdle(n.archiveChunks))
	n.inspectArchive()
	require.NoError(n.t, n.runUntilIdle(n.pruner.pruneChunks))
}

func (c *testCluster) getObjectPath(name string) string {
	return filepath.Join(c.directory, name)
}

func (c *testCluster) getChunkPath(name ledger.ChunkName) string {
	return c.getObjectPath(c.nodes[0].archive.GetChunkObjectName(name))
}

func (c *testCluster) flipByte(path string, offset int) {
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	content[offset] ^= 1
	require.NoError(c.t, os.WriteFile(path, content, 0o600))
}

// requireAllFrames reads the whole ledger of node.
func (c *testCluster) requireAllFrames(node *testNode) {
	c.t.Helper()
	actual, err := node.Chunks.ReadFrames(1, 1<<30)
	require.NoError(c.t, err)
	require.True(c.t, bytes.Equal(bytes.Join(c.frames, nil), actual), "read %d bytes", len(actual))
}
