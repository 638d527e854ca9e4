//go:build process

package tests

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func TestScansAndMultiGetsReadOneVersionOnAnyNode(t *testing.T) {
	t.Parallel()
	const containerCount = 120
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 3, ChunkSizeBytes: 4 << 10, SnapshotInterval: 50})
	writer := newClient(t, cluster.GetEndpoints()...)
	moveCounts := make([]int, containerCount)
	formatKey := func(index int) string { return fmt.Sprintf("holder/%d/%03d\"é", (index+moveCounts[index])%3, index) }
	nextIndex := 0
	moveContainers := func(count int) {
		for range count {
			nextIndex = (nextIndex + 7) % containerCount
			removal := client.Write{Key: formatKey(nextIndex), Delete: true}
			moveCounts[nextIndex]++
			_, err := writer.Commit(ctx, client.Transaction{Writes: []client.Write{removal, {Key: formatKey(nextIndex), Value: fmt.Append(nil, moveCounts[nextIndex])}}})
			require.NoError(t, err)
		}
	}
	moveContainers(containerCount)
	expected, err := writer.Scan(ctx, client.ScanOptions{Limit: 1000})
	require.NoError(t, err)
	require.Len(t, expected.Items, containerCount)

	var actual []client.Item
	for item, err := range writer.ScanAll(ctx, client.ScanOptions{Prefix: "holder/", Limit: 9}) {
		require.NoError(t, err)
		item.ReadAt = expected.ReadAt // A checkpoint record may have followed it.
		actual = append(actual, item)
		moveContainers(1)
	}
	require.Equal(t, expected.Items, actual)

	actual = nil
	options := client.ScanOptions{AsOf: expected.ReadAt, Limit: 11}
	for pageIndex, hasMore := 0, true; hasMore; pageIndex++ {
		node := cluster.Nodes[pageIndex%3]
		if pageIndex == 4 {
			require.NoError(t, node.Terminate(ctx), "the node holds a snapshot of its store")
			require.NoError(t, node.Start())
		}
		page, err := newClient(t, node.Endpoint).Scan(ctx, options)
		require.NoError(t, err)
		actual, options.StartAfter, hasMore = append(actual, page.Items...), page.NextStartAfter, page.HasMore
		moveContainers(20)
	}
	require.Equal(t, expected.Items, actual)

	var keys []string
	for holder := range 3 {
		for index := range containerCount {
			keys = append(keys, fmt.Sprintf("holder/%d/%03d\"é", holder, index))
		}
	}
	page, err := writer.GetManyAsOf(ctx, keys, expected.ReadAt)
	require.NoError(t, err)
	require.Equal(t, expected, page)

	flags := []string{"--endpoints", cluster.Nodes[0].Endpoint, "--as-of", expected.ReadAt.String()}
	output := runCommand(ctx, t, append([]string{"scan"}, flags...)...)
	require.Equal(t, containerCount, strings.Count(output, "\t1\n"))
	require.Equal(t, output, runWithInput(ctx, t, 1, nil, slices.Concat([]string{"get"}, keys, flags)...))

	invalid := ledger.TransactionID{Term: 1, Version: expected.ReadAt.Version}
	_, err = writer.Scan(ctx, client.ScanOptions{AsOf: invalid})
	require.ErrorIs(t, err, client.ErrTransactionInvalid)
	_, err = writer.GetManyAsOf(ctx, keys, invalid)
	require.ErrorIs(t, err, client.ErrTransactionInvalid)
}
