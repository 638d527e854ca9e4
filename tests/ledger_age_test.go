//go:build process

package tests

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/internal/testkit/s3test"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// The first age exceeds every constant number of chunks that an operation examines.
	youngChunkCount, oldChunkCount = 400, 4000
	// Two values fill a chunk, and the state has the same keys at both ages.
	agedChunkBytes, agedValueBytes, agedKeyCount = 4 << 10, 1500, 16
	agedSnapshotInterval                         = 40
	agedRangeVersions                            = 40

	// Ten times the age may multiply a cost by maxGrowthFactor; the logarithm of the number of chunks grows by 1.4.
	maxGrowthFactor = 2
	// maxListedChunkBytes bounds the entry of one chunk in a listing.
	maxListedChunkBytes = 200
)

// agingLedger is a cluster whose archive counts requests.
type agingLedger struct {
	*copyCluster
	server *s3test.CountingServer
	// first is the only write of the key "first".
	first ledger.TransactionID
}

// Each age has a membership change in its middle. The full audit, the scrub and the check of a restore's whole history are exempt, and so are the listings of a node, with which its scrub starts.
func TestCostOfOperationsGrowsLogarithmicallyWithAge(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
	defer cancel()
	l := startAgingLedger(ctx, t)
	// The number of a snapshot's files and of the records after it differs between two runs, and so does the nodes' background work.
	// One listing of the old chunks has 600 KiB, and one read of each takes 12,000 requests.
	margin := s3test.Traffic{ListCount: 40, ListBytes: 100 << 10, OtherCount: 400, OtherBytes: 1 << 20}
	young, old := l.measureAtAge(youngChunkCount), l.measureAtAge(oldChunkCount)
	for _, name := range slices.Sorted(maps.Keys(young)) {
		young, old := young[name], old[name]
		t.Logf("%-26s listings %4d %5d, of %5d %5d KiB; other requests %4d %5d, of %5d %5d KiB", name,
			young.ListCount, old.ListCount, young.ListBytes>>10, old.ListBytes>>10, young.OtherCount, old.OtherCount, young.OtherBytes>>10, old.OtherBytes>>10)
		if name == "restore" {
			// Only a listing of all chunks shows that none is lost.
			old.ListBytes -= oldChunkCount * maxListedChunkBytes
		}
		assert.LessOrEqual(t, old.ListCount, maxGrowthFactor*young.ListCount+margin.ListCount, "the listings of %s grow with the age", name)
		assert.LessOrEqual(t, old.ListBytes, maxGrowthFactor*young.ListBytes+margin.ListBytes, "the listed bytes of %s grow with the age", name)
		assert.LessOrEqual(t, old.OtherCount, maxGrowthFactor*young.OtherCount+margin.OtherCount, "the requests of %s grow with the age", name)
		assert.LessOrEqual(t, old.OtherBytes, maxGrowthFactor*young.OtherBytes+margin.OtherBytes, "the read bytes of %s grow with the age", name)
	}
}

func startAgingLedger(ctx context.Context, t *testing.T) *agingLedger {
	server := s3test.StartCountingServer(t)
	location := server.GetLocation("ports")
	local := startCluster(ctx, t, localcluster.Options{
		NodeCount: 3, WALRetention: "64 KiB", ChunkSizeBytes: agedChunkBytes, SnapshotInterval: agedSnapshotInterval, Environment: s3test.ListEnvironment("node"),
		Archive: config.ArchiveOptions{Location: location, LocalRetention: "0", SnapshotEvery: "1s"},
	})
	storage := &storageCluster{Cluster: local, ctx: ctx, t: t, writer: newClient(t, local.GetEndpoints()...)}
	l := &agingLedger{copyCluster: &copyCluster{storageCluster: storage, location: location}, server: server}
	l.first = l.writeSignedKey("first")
	return l
}

// writeSignedKey returns once a checkpoint covers the write. A range that ends before it then needs none of the chunks of the next burst.
func (l *agingLedger) writeSignedKey(key string) ledger.TransactionID {
	result, err := l.writer.Put(l.ctx, key, nil)
	require.NoError(l.t, err)
	_, err = l.writer.GetReceipt(l.ctx, result.TransactionID)
	require.NoError(l.t, err)
	return result.TransactionID
}

// writeUntilArchived overwrites the keys until the archive has chunkCount chunks, and a snapshot within the last interval.
func (l *agingLedger) writeUntilArchived(chunkCount int) {
	for missingCount := 1; missingCount > 0; missingCount = chunkCount - l.server.CountObjects(".chunk") {
		var writers errgroup.Group
		for index := range agedKeyCount {
			writers.Go(func() (err error) {
				for count := 0; count <= missingCount/agedKeyCount && err == nil; count++ {
					_, err = l.writer.Put(l.ctx, fmt.Sprint("key/", index), bytes.Repeat([]byte{'v'}, agedValueBytes))
				}
				return err
			})
		}
		require.NoError(l.t, writers.Wait())
		last := l.writeSignedKey("last").Version
		waitUntil(l.ctx, l.t, "the archive has the writes", func() bool { return l.getArchiveStatus(l.Nodes[0]).ArchivedVersion+agedKeyCount >= last })
	}
}

// writeMiddleKey returns a version at the same distance from that key's write at each age, because the cost of a backward search follows that distance.
func (l *agingLedger) writeMiddleKey() ledger.Version {
	for _, key := range append([]string{"middle"}, slices.Repeat([]string{"key/0"}, agedKeyCount)...) {
		_, err := l.writer.Put(l.ctx, key, bytes.Repeat([]byte{'v'}, agedValueBytes))
		require.NoError(l.t, err)
	}
	return l.writeSignedKey("last").Version
}

// measureAtAge returns the traffic of each operation.
func (l *agingLedger) measureAtAge(chunkCount int) map[string]s3test.Traffic {
	l.writeUntilArchived(chunkCount * 2 / 5)
	l.replaceNode(l.Nodes[0])
	l.writeUntilArchived(chunkCount / 2)
	middle, middleTime := l.writeMiddleKey(), time.Now().Format(time.RFC3339Nano)
	l.writeSignedKey("after the middle")
	l.writeUntilArchived(chunkCount)
	var last ledger.Version
	waitUntil(l.ctx, l.t, "the archive has a recent snapshot", func() bool {
		last = l.writeSignedKey("last").Version
		return l.getArchiveStatus(l.Nodes[0]).SnapshotVersion+agedSnapshotInterval/4 > last
	})
	waitUntil(l.ctx, l.t, "the archive has every record", func() bool { return l.getArchiveStatus(l.Nodes[0]).RestorableVersion >= last })
	costs := l.measureCommands(middle, last, middleTime)
	maps.Copy(costs, l.measureServers())
	return costs
}

func (l *agingLedger) measureCommands(middle, last ledger.Version, middleTime string) map[string]s3test.Traffic {
	genesis, err := config.LoadGenesis(l.GetConfigDirectory())
	require.NoError(l.t, err)
	source, trust := "--archive "+l.location+" --ledger-id "+genesis.LedgerID, " --trust "+l.TrustPath
	formatRange := func(last ledger.Version) string {
		return fmt.Sprintf(" --from %d --to %d ", last-agedRangeVersions, last)
	}
	directory := l.t.TempDir()
	restoreFlags := trust + " --insecure --member 1,127.0.0.1:7501,127.0.0.1:7401 --local-retention 0 --archive " + l.location + " --output-dir " + filepath.Join(directory, "restored")
	commands := map[string]string{
		"export without trust.json": "audit export" + formatRange(middle) + source,
		"export of the end":         fmt.Sprintf("audit export --from %d %s%s", last-agedRangeVersions, source, trust),
		"export to a time":          fmt.Sprintf("audit export --from %d --to %s %s%s", middle-agedRangeVersions, middleTime, source, trust),
		"extract":                   "audit extract " + filepath.Join(directory, "extracted") + formatRange(middle) + source,
		"compare":                   "audit compare --allow-missing-attestations" + formatRange(middle) + source + trust,
		"get of the first key":      "audit get first " + source + trust,
		"get as of a version":       fmt.Sprintf("audit get middle --as-of %d %s%s", middle, source, trust),
		"members":                   "audit members " + source + trust,
		"replay from a snapshot":    fmt.Sprintf("audit replay --from %d --quiet %s%s", last, source, trust),
		"restore":                   "restore --accept-unchecked-history " + l.location + restoreFlags,
	}
	for _, command := range []string{"export", "verify", "snapshots"} {
		commands[command+" of the start"] = "audit " + command + formatRange(agedRangeVersions+1) + source + trust
		commands[command+" of the middle"] = "audit " + command + formatRange(middle) + source + trust
	}
	costs := map[string]s3test.Traffic{}
	for name, arguments := range commands {
		command := exec.CommandContext(l.ctx, binaryPath, strings.Fields(arguments)...)
		command.Env = append(os.Environ(), s3test.ListEnvironment("command")...)
		output, err := command.CombinedOutput()
		require.NoError(l.t, err, "ledgerkv %s: %s", arguments, output)
		costs[name] = l.server.TakeTraffic("command")
		require.NotZero(l.t, costs[name].OtherCount, "%s was not counted", name)
	}
	return costs
}

func (l *agingLedger) measureServers() map[string]s3test.Traffic {
	costs := map[string]s3test.Traffic{}
	standby := startStandby(l.ctx, l.t, l.Cluster, localcluster.Options{NodeCount: 1, Environment: s3test.ListEnvironment("standby")})
	require.NoError(l.t, standby.Stop(l.ctx))
	costs["start of a standby"] = l.server.TakeTraffic("standby")

	measureNodes := func(name string, operation func()) {
		l.server.TakeTraffic("node")
		operation()
		traffic := l.server.TakeTraffic("node")
		costs[name] = s3test.Traffic{OtherCount: traffic.OtherCount, OtherBytes: traffic.OtherBytes}
	}
	require.NoError(l.t, l.Stop(l.ctx))
	// The scrub and the inspection begin with the snapshots, and their traffic follows the elapsed time. Neither operation may need a snapshot.
	defer l.server.HoldSnapshotRequests()()
	measureNodes("start of the nodes", func() {
		startNodes(l.t, l.Nodes...)
		require.NoError(l.t, l.WaitUntilReady(l.ctx))
	})
	measureNodes("receipt of the first key", func() {
		_, err := l.writer.GetReceipt(l.ctx, l.first)
		require.NoError(l.t, err)
	})
	return costs
}
