//go:build process

package tests

import (
	"bufio"
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

// visitChunkRecords passes each record of a chunk file to visit, with its offset.
func visitChunkRecords(t *testing.T, path string, visit func(offset int, record *ledger.Record)) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	header, _, err := ledger.ParseChunkHeader(content)
	require.NoError(t, err)
	for offset := ledger.GetChunkHeaderSize(header.GetFirstVersion()); ; {
		frame, _, err := ledger.CutFrame(content[offset:])
		if err != nil {
			return
		}
		var record ledger.Record
		require.NoError(t, record.DecodeBody(frame[ledger.FrameHeaderBytes:]))
		visit(offset, &record)
		offset += len(frame)
	}
}

func TestChunkThatIsAlteredUnderARunningNodeIsRepaired(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	reader := newClient(t, c.target.Endpoint)
	for pattern, laterWriteCount := range map[string]int{"ledger/*.open": 0, "ledger/*.chunk": 60} {
		_, err := c.writer.Put(c.ctx, pattern, []byte("held by A"))
		require.NoError(t, err)
		if laterWriteCount > 0 {
			c.writeKeys(laterWriteCount)
		}
		requireHistory := func() {
			page, err := reader.GetHistory(c.ctx, pattern, client.HistoryOptions{})
			require.NoError(t, err)
			require.Equal(t, "held by A", string(page.Entries[0].Value))
		}
		requireHistory()
		waitUntil(c.ctx, t, "the record is in "+pattern, func() (isAltered bool) {
			paths, _ := filepath.Glob(filepath.Join(c.target.DataDirectory, pattern))
			for _, path := range paths {
				visitChunkRecords(t, path, func(offset int, record *ledger.Record) {
					if len(record.Writes) > 0 && bytes.Equal(record.Writes[0].Key, []byte(pattern)) {
						record.Writes[0].Value, isAltered = []byte("held by Z"), true
						file, err := os.OpenFile(path, os.O_WRONLY, 0)
						require.NoError(t, err)
						_, err = file.WriteAt(record.AppendFrame(nil), int64(offset))
						require.NoError(t, errors.Join(err, file.Close()))
					}
				})
			}
			return isAltered
		})
		requireHistory()
	}
	c.requireRecovery()
}

func TestRecordAppendedToAStoppedNodeIsNotWatched(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	result, err := c.writer.Put(c.ctx, "container", []byte("held by A"))
	require.NoError(t, err)
	waitUntil(c.ctx, t, "the write is signed", func() bool { return getStatus(c.ctx, t, c.target).CheckpointVersion >= result.TransactionID.Version })
	require.NoError(t, c.target.Terminate(c.ctx))
	forged := ledger.Record{Kind: ledger.KindTransaction, Writes: []ledger.Write{{Key: []byte("container"), Value: []byte("held by Z")}}}
	path := c.listFiles("ledger/*.open")[0]
	visitChunkRecords(t, path, func(_ int, last *ledger.Record) {
		forged.ID, forged.Time = ledger.TransactionID{Term: last.ID.Term, Version: last.ID.Version + 1}, last.Time
	})
	editFile(t, path, forged.AppendFrame)
	require.NoError(t, errors.Join(c.target.Start(), c.WaitUntilReady(c.ctx)))

	request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, c.target.Endpoint+"/v1/watch?after=1.1", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var events strings.Builder
	for lines := bufio.NewScanner(response.Body); strings.Count(events.String(), "event: progress") < 3 && lines.Scan(); {
		events.WriteString(lines.Text())
	}
	require.Contains(t, events.String(), "held by A")
	require.NotContains(t, events.String(), "held by Z")
}

func TestRecordThatIsAlteredOnAStoppedNodeIsTakenFromItsLog(t *testing.T) {
	t.Parallel()
	c := startStorageCluster(t)
	result, err := c.writer.Put(c.ctx, "container", []byte("held by A"))
	require.NoError(t, err)
	waitUntil(c.ctx, t, "the write is signed", func() bool { return getStatus(c.ctx, t, c.target).CheckpointVersion >= result.TransactionID.Version })
	require.NoError(t, c.target.Terminate(c.ctx))
	path := c.listFiles("ledger/*.open")[0]
	visitChunkRecords(t, path, func(offset int, record *ledger.Record) {
		if record.ID.Version == result.TransactionID.Version {
			record.Writes[0].Value = []byte("held by Z")
			editFile(t, path, func(content []byte) []byte {
				copy(content[offset:], record.AppendFrame(nil))
				return content
			})
		}
	})
	runCommand(c.ctx, t, listDryRunArguments(t, c.Cluster, "recover", c.target.DataDirectory)...)

	require.NoError(t, c.target.Start())
	waitUntil(c.ctx, t, "the node is ready", func() bool {
		require.Zero(t, c.getMetric("diverged"), "the node is marked as diverged")
		return c.getMetric("ready") > 0
	})
	c.writeKeys(4 * storageSnapshotInterval)
	c.requireRecovery()
}
