//go:build process

package tests

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestConformanceOfScanOptions(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		d := startDriver(ctx, t, program, conformance.Configuration{Credentials: cluster.AdminDirectory})
		// A count of these takes two pages.
		const keyCount, keysPerTransaction = 10_500, 500
		var items []conformance.Message
		for first := 0; first < keyCount; first += keysPerTransaction {
			var writes []string
			for index := first; index < first+keysPerTransaction; index++ {
				writes = append(writes, fmt.Sprintf(`{"key":"yard/%05d","value":"stored"}`, index))
			}
			id := d.runCommand(newCommit(formatEntry(`{"writes":[%s]}`, strings.Join(writes, ","))))[0].TransactionID
			for index := first; index < first+keysPerTransaction; index++ {
				items = append(items, conformance.Message{Key: fmt.Sprintf("yard/%05d", index), Value: []byte("stored"), TransactionID: id})
			}
		}
		earlierID := d.putValue("zone", nil).TransactionID
		d.runCommand(newCommit(formatEntry(`{"writes":[{"key":%q,"delete":true},{"key":%q,"delete":true}]}`, items[150].Key, items[keyCount-1].Key)))
		newScan := func(operation conformance.Operation, position string, options conformance.ScanOptions) conformance.Command {
			return conformance.Command{Operation: operation, Key: "yard/", Position: position, Scan: options}
		}

		descending := slices.Clone(items[11:300])
		slices.Reverse(descending)
		reverse := conformance.ScanOptions{Reverse: true, StartAfter: items[300].Key, EndBefore: items[10].Key}
		require.Equal(t, descending, d.runCommand(newScan(conformance.Scan, earlierID, reverse)))
		require.Equal(t, slices.Delete(descending, 149, 150), d.runCommand(newScan(conformance.Scan, "", reverse)))
		last := conformance.ScanOptions{Reverse: true, EndBefore: items[keyCount-3].Key}
		require.Equal(t, items[keyCount-2:keyCount-1], d.runCommand(newScan(conformance.Scan, "", last)))
		require.Equal(t, []conformance.Message{{Key: items[0].Key, TransactionID: items[0].TransactionID}},
			d.runCommand(newScan(conformance.Scan, "", conformance.ScanOptions{KeysOnly: true, EndBefore: items[1].Key})))
		require.Empty(t, d.runCommand(newScan(conformance.Scan, "", conformance.ScanOptions{StartAfter: items[9].Key, EndBefore: items[1].Key})))

		require.EqualValues(t, keyCount, d.runCommand(newScan(conformance.CountKeys, earlierID, conformance.ScanOptions{}))[0].Sequence)
		require.EqualValues(t, keyCount-2, d.runCommand(newScan(conformance.CountKeys, "", conformance.ScanOptions{}))[0].Sequence)
		require.EqualValues(t, 7, d.runCommand(newScan(conformance.CountKeys, "", conformance.ScanOptions{StartAfter: items[1].Key, EndBefore: items[9].Key}))[0].Sequence)
		// The count_keys of the Python client has no parameter reverse, and the protocol does not require it of an external client.
		if language := strings.Split(t.Name(), "/")[1]; language != "python" && language != "external" {
			twoPages := conformance.ScanOptions{Reverse: true, StartAfter: items[keyCount-10].Key, EndBefore: items[9].Key}
			require.EqualValues(t, keyCount-20, d.runCommand(newScan(conformance.CountKeys, earlierID, twoPages))[0].Sequence)
		}

		runScan := func(flags ...string) string {
			return runCommand(ctx, t, append([]string{"scan", "yard/", "--credentials", cluster.AdminDirectory}, flags...)...)
		}
		require.Equal(t, "9\n", runScan("--count-only", "--end-before", items[9].Key))
		require.Equal(t, fmt.Sprintf("%s\t%s\n", items[keyCount-2].Key, items[keyCount-2].TransactionID), runScan("--reverse", "--keys-only", "--limit", "1"))
	})
}
