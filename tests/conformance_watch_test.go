//go:build process

package tests

import (
	"context"
	"fmt"
	"hash/crc32"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestConformanceOfWatchFiltersAndCursors(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		d := startDriver(ctx, t, program, conformance.Configuration{Credentials: cluster.AdminDirectory})
		newWatch := func(transactionCount int, options conformance.WatchOptions) conformance.Command {
			return conformance.Command{Operation: conformance.Watch, Number: uint64(transactionCount), Watch: options}
		}
		const partitionCount = 3
		var writes [partitionCount][]conformance.Message
		var transactionCounts [partitionCount]int
		for index := range 12 {
			id := d.runCommand(newCommit(formatEntry(`{"writes":[{"key":"a/%[1]d","value":""},{"key":"b/%[1]d","value":""},{"key":"c/%[1]d","value":""}]}`, index)))[0].TransactionID
			for _, key := range []string{fmt.Sprint("a/", index), fmt.Sprint("c/", index)} {
				partition := crc32.ChecksumIEEE([]byte(key)) % partitionCount
				if count := len(writes[partition]); count == 0 || writes[partition][count-1].TransactionID != id {
					transactionCounts[partition]++
				}
				writes[partition] = append(writes[partition], conformance.Message{Key: key, TransactionID: id})
			}
		}
		for index, expected := range writes {
			options := conformance.WatchOptions{Prefixes: []string{"c/", "a/", "a/1"}, PartitionIndex: index, PartitionCount: partitionCount, Cursor: "1.1"}
			require.Equal(t, expected, d.runCommand(newWatch(transactionCounts[index], options)))
		}
		reader := startDriver(ctx, t, program, conformance.Configuration{Credentials: issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "reader", "--grant", "read:a/")})
		reader.requireFailure(newWatch(1, conformance.WatchOptions{Prefixes: []string{"a/", "b/"}, Cursor: "1.1"}), "permission_denied", "")

		getCursor := func(key string) string {
			return d.runCommand(conformance.Command{Operation: conformance.GetCursor, Key: key, Position: "1.1", Number: 1})[0].Key
		}
		d.putValue("kept/1", nil)
		keptCursor, expected := getCursor("kept/"), []conformance.Message{d.putValue("kept/2", nil)}
		keptID, _, _ := strings.Cut(keptCursor, "@")
		require.Equal(t, expected, d.runCommand(newWatch(1, conformance.WatchOptions{Cursor: keptCursor})))
		d.requireFailure(newWatch(1, conformance.WatchOptions{Cursor: keptID + "@" + strings.Repeat("0", 32)}), "transaction_invalid", "")
		require.Contains(t, runCommand(ctx, t, "watch", "kept/", "b/", "--partition", "0/1", "--after", keptCursor, "--limit", "1", "--credentials", cluster.AdminDirectory), "kept/2")

		d.runCommand(conformance.Command{Operation: conformance.GetReceipt, Position: expected[0].TransactionID})
		location := t.TempDir()
		runCommand(ctx, t, listBackupArguments(cluster, location)...)
		d.putValue("lost", nil)
		lostCursor := getCursor("lost")
		restored, _ := startChildCluster(ctx, t, cluster, 1, "restore", location)
		d = startDriver(ctx, t, program, conformance.Configuration{Credentials: restored.AdminDirectory})
		require.Equal(t, expected, d.runCommand(newWatch(1, conformance.WatchOptions{Cursor: keptCursor})))
		d.requireFailure(newWatch(1, conformance.WatchOptions{Cursor: lostCursor}), "transaction_invalid", "")
	})
}
