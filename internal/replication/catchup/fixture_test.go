package catchup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// baseFlushCount flushes end the retention of the empty store.
const baseFlushCount = snapshot.BaseIntervalFlushes + snapshot.BaseOverlapFlushes

// history is a committed log with one batch per flush point.
type history struct {
	genesis *ledger.Genesis
	nodeKey string
	batches []*transaction.Batch
}

func generateHistory(t testing.TB, seed uint64, flushCount int, chunkSizeBytes int64, interval ledger.Version, maxValueBytes int) history {
	source := rand.NewChaCha8([32]byte{byte(seed)})
	random := rand.New(source)
	genesis, keys, err := ledger.NewGenesis("test", chunkSizeBytes, interval, []ledger.NodeID{1}, 1, source)
	require.NoError(t, err)
	h := history{genesis: genesis, nodeKey: keys[1]}
	var digest ledger.StateDigest
	version := ledger.GenesisID.Version
	for index := range flushCount {
		batch := &transaction.Batch{BatchHeader: transaction.BatchHeader{Term: ledger.Term(2 + index/7), FirstVersion: version + 1, Time: 1}}
		for isSnapshot := false; !isSnapshot; batch.RecordCount++ {
			version++
			record := ledger.Record{Kind: ledger.KindSnapshot, ID: ledger.TransactionID{Term: batch.Term, Version: version}, Time: 1, Payload: digest[:]}
			if isSnapshot = genesis.IsSnapshotVersion(version); !isSnapshot {
				value := make([]byte, random.IntN(maxValueBytes))
				_, _ = source.Read(value)
				record.Kind, record.Payload, record.Writes = ledger.KindTransaction, nil, []ledger.Write{{Key: fmt.Appendf(nil, "key/%d", version), Value: value}}
				digest.ApplyRecord(&record)
			}
			batch.Frames = record.AppendFrame(batch.Frames)
		}
		batch.Decisions = []transaction.Decision{{Client: []byte("client"), Number: uint64(index + 1), Outcome: transaction.Outcome{ConditionIndex: uint32(index)}}}
		h.batches = append(h.batches, batch)
	}
	return h
}

// generateSmallHistory has a few snapshot points per chunk, at offsets that vary with seed.
func generateSmallHistory(t testing.TB, seed uint64, flushCount int) history {
	return generateHistory(t, seed, flushCount, 4096, ledger.Version(3+seed%5), 600)
}

func getFlushIndex(flushCount int) cluster.LogIndex {
	return cluster.GenesisPosition.Index + cluster.LogIndex(flushCount)
}

// testNode is the committed files of one replica.
type testNode struct {
	history
	t         testing.TB
	options   store.Options
	committed *store.Store
	chunks    *chunkstore.Store
}

// newNode returns a closed node that has applied flushCount batches.
func (h history) newNode(t testing.TB, flushCount int) *testNode {
	node := h.attachNode(t, vfs.NewCrashableMem(), "/data")
	node.openFiles()
	node.applyThrough(flushCount)
	node.closeFiles()
	return node
}

func (h history) attachNode(t testing.TB, fs vfs.FS, directory string) *testNode {
	return &testNode{history: h, t: t, options: store.Options{FS: fs, DataDirectory: directory, Genesis: h.genesis, Deterministic: true}}
}

func (n *testNode) getPath(names ...string) string {
	return n.options.FS.PathJoin(append([]string{n.options.DataDirectory}, names...)...)
}

func (n *testNode) openFiles() {
	var err error
	n.chunks, err = chunkstore.Open(n.options.FS, n.getPath("ledger"), n.genesis)
	require.NoError(n.t, err)
	n.committed, err = store.Open(n.options)
	require.NoError(n.t, err)
}

func (n *testNode) closeFiles() {
	require.NoError(n.t, errors.Join(n.committed.Close(), n.chunks.Close()))
}

// openSource keeps the node open until the test ends.
func (n *testNode) openSource() *Source {
	n.openFiles()
	n.t.Cleanup(n.closeFiles)
	return NewSource(n.committed, n.chunks)
}

func (n *testNode) applyThrough(flushCount int) {
	for index := n.committed.GetDurableIndex() + 1; index <= getFlushIndex(flushCount); index++ {
		batch := n.batches[index-getFlushIndex(1)]
		flush, err := n.committed.ApplyEntry(cluster.LogPosition{Term: batch.Term, Index: index}, batch)
		require.NoError(n.t, err)
		require.NoError(n.t, errors.Join(n.chunks.AppendFrames(batch.Frames), n.chunks.Sync()))
		root, err := n.chunks.GetRootHash(flush.GetPosition().LastID.Version)
		require.NoError(n.t, err)
		require.NoError(n.t, n.committed.WriteFlush(flush, root))
	}
}

// getOptions requires the last flush point of the history.
func (n *testNode) getOptions(peers ...Peer) Options {
	return Options{Store: n.options, NodeID: 9, Peers: peers, RequiredIndex: getFlushIndex(len(n.batches))}
}

// listFiles returns the sorted paths in directory that end with suffix.
func (n *testNode) listFiles(directory, suffix string) (paths []string) {
	names, err := n.options.FS.List(n.getPath(directory))
	require.NoError(n.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, n.getPath(directory, name))
		}
	}
	return paths
}

func (n *testNode) readFiles(directory, suffix string) map[string]string {
	contents := map[string]string{}
	for _, path := range n.listFiles(directory, suffix) {
		file, err := n.options.FS.Open(path)
		require.NoError(n.t, err)
		content, err := io.ReadAll(file)
		require.NoError(n.t, errors.Join(err, file.Close()))
		contents[n.options.FS.PathBase(path)] = string(content)
	}
	return contents
}

// flipByte changes the file durably and in place, so every hard link changes.
func (n *testNode) flipByte(path string, offset int64) {
	file, err := n.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(n.t, err)
	content := make([]byte, 1)
	_, err = file.ReadAt(content, offset)
	require.NoError(n.t, err)
	_, err = file.WriteAt([]byte{content[0] ^ 1}, offset)
	require.NoError(n.t, errors.Join(err, file.Sync(), file.Close()))
}

// requireEqual compares the closed node with an open one that applied the log itself.
func (n *testNode) requireEqual(expected *testNode) {
	n.t.Helper()
	n.openFiles()
	defer n.closeFiles()
	require.Equal(n.t, expected.committed.GetPosition(), n.committed.GetPosition())
	require.Equal(n.t, expected.readFiles("ledger", ""), n.readFiles("ledger", ""))
	require.Equal(n.t, expected.readFiles("snapshots", ".manifest"), n.readFiles("snapshots", ".manifest"))
	require.NoError(n.t, errors.Join(n.committed.VerifyDigest(nil), n.committed.VerifySnapshotFiles(nil)))
	// A refusal is in no ledger record, so only the store can have carried it.
	state, outcome, err := n.committed.GetOutcome([]byte("client"), 2)
	require.NoError(n.t, err)
	require.Equal(n.t, transaction.RequestDecided, state)
	require.Equal(n.t, transaction.Outcome{ConditionIndex: 1}, outcome)
}

// interceptingPeer passes each stream through intercept, and counts what is read.
type interceptingPeer struct {
	Peer
	// intercept, unless nil, gets the file name, or "frames" or "chunk".
	intercept func(name string, stream io.Reader) io.Reader
	readBytes map[string]int
}

func newInterceptingPeer(peer Peer, intercept func(string, io.Reader) io.Reader) *interceptingPeer {
	return &interceptingPeer{Peer: peer, intercept: intercept, readBytes: map[string]int{}}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func (p *interceptingPeer) wrapStream(name string, stream io.ReadCloser) io.ReadCloser {
	var source io.Reader = stream
	if p.intercept != nil {
		source = p.intercept(name, stream)
	}
	return struct {
		io.Reader
		io.Closer
	}{readerFunc(func(buffer []byte) (int, error) {
		count, err := source.Read(buffer)
		p.readBytes[name] += count
		return count, err
	}), stream}
}

func (p *interceptingPeer) OpenSnapshotFile(ctx context.Context, receiverID ledger.NodeID, name string, offset int64) (io.ReadCloser, error) {
	stream, err := p.Peer.OpenSnapshotFile(ctx, receiverID, name, offset)
	return p.wrapStream(name, stream), err
}

func (p *interceptingPeer) OpenFrames(ctx context.Context, first, last ledger.Version) (io.ReadCloser, error) {
	stream, err := p.Peer.OpenFrames(ctx, first, last)
	return p.wrapStream("frames", stream), err
}

func (p *interceptingPeer) OpenChunk(ctx context.Context, first ledger.Version) (io.ReadCloser, error) {
	stream, err := p.Peer.OpenChunk(ctx, first)
	return p.wrapStream("chunk", stream), err
}

// sumReadBytes counts the streams whose name contains part.
func (p *interceptingPeer) sumReadBytes(part string) (total int) {
	for name, count := range p.readBytes {
		if strings.Contains(name, part) {
			total += count
		}
	}
	return total
}
