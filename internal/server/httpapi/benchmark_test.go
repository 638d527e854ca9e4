package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

var (
	handoffValue = bytes.Repeat([]byte{0xfe, 0x17}, 64)
	handoffBody  = fmt.Sprintf(`{"client_id":"gate-1717","request_number":42424,"conditions":[{"key":"container/MSCU1234566","value_base64":%[1]q}],`+
		`"writes":[{"key":"container/MSCU1234566","value_base64":%[1]q},{"key":"event/MSCU1234566/1717-42424","value_base64":%[1]q}]}`,
		base64.StdEncoding.EncodeToString(handoffValue))
	handoffID   = ledger.TransactionID{Term: 3, Version: 1_000_000}
	handoffPage = transaction.Page{Items: []transaction.Item{{Key: []byte("container/MSCU1234566"), Value: handoffValue, ID: handoffID}}, ReadAt: handoffID}
)

// constantBackend costs nothing, so that a benchmark measures the API alone.
type constantBackend struct{ service.Backend }

func (constantBackend) SubmitRequests(_ context.Context, _ []transaction.Request, results []transaction.Result, _ bool) {
	for index := range results {
		results[index] = transaction.Result{Code: transaction.Committed, ID: handoffID}
	}
}

func (constantBackend) GetItems(context.Context, [][]byte, int, service.Consistency) (transaction.Page, error) {
	return handoffPage, nil
}

func BenchmarkDecodeHandoff(b *testing.B) {
	var d decoder
	body := []byte(handoffBody)
	b.ReportAllocs()
	b.SetBytes(int64(len(body)))
	for b.Loop() {
		if _, failure := d.decodeValidTransaction(body); failure != nil {
			b.Fatal(failure.Message)
		}
		d.resetBuffers(maxPooledBufferBytes)
	}
}

// BenchmarkPipelined measures the server without most of its system calls.
func BenchmarkPipelined(b *testing.B) {
	for name, request := range map[string]string{
		"get":     "GET /v1/kv/container/MSCU1234566 HTTP/1.1\r\nHost: 127.0.0.1:7401\r\n\r\n",
		"handoff": fmt.Sprintf("POST /v1/transactions?timeout=300ms HTTP/1.1\r\nHost: 127.0.0.1:7401\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(handoffBody), handoffBody),
	} {
		b.Run(name, func(b *testing.B) {
			client := startServer(b, service.Options{Backend: constantBackend{}}, newTestLimits(b)).dialServer()
			b.ReportAllocs()
			b.ResetTimer()
			go sendRepeatedly(client, request, b.N)
			requireOccurrences(b, client.reader, "HTTP/1.1 200 OK", b.N)
		})
	}
}

func BenchmarkStream(b *testing.B) {
	line := handoffBody + "\n"
	client := startServer(b, service.Options{Backend: constantBackend{}}, newTestLimits(b)).dialServer()
	client.sendHeader("POST "+streamPath, fmt.Sprint("Content-Length: ", b.N*len(line)))
	b.ReportAllocs()
	b.ResetTimer()
	go sendRepeatedly(client, line, b.N)
	requireOccurrences(b, client.receiveHeader().Body, "committed", b.N)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "lines/s")
}

// BenchmarkConnectionMemory opens 4,000 connections per iteration. It includes about 1 KB per client socket.
func BenchmarkConnectionMemory(b *testing.B) {
	const connectionCount = 4000
	getUsedBytes := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	f := startServer(b, service.Options{Backend: constantBackend{}}, newTestLimits(b))
	initialBytes := getUsedBytes()
	for range b.N * connectionCount {
		client := f.dialServer().sendHeader("POST /v1/transactions", "Content-Type: application/json", fmt.Sprint("Content-Length: ", len(handoffBody)))
		require.Equal(b, 200, client.sendText(handoffBody).receiveResponse().statusCode)
	}
	b.ReportMetric((getUsedBytes()-initialBytes)/float64(b.N*connectionCount), "B/connection")
}

// sendRepeatedly stops at an error, which the reading side then reports.
func sendRepeatedly(client *rawClient, text string, count int) {
	const batchCount = 100
	batch := []byte(strings.Repeat(text, batchCount))
	for ; count > 0; count -= batchCount {
		if _, err := client.Write(batch[:min(count, batchCount)*len(text)]); err != nil {
			return
		}
	}
}

// requireOccurrences reads until expectedCount lines have contained text.
func requireOccurrences(b *testing.B, reader io.Reader, text string, expectedCount int) {
	lines, pattern := bufio.NewScanner(reader), []byte(text)
	for expectedCount > 0 && lines.Scan() {
		if bytes.Contains(lines.Bytes(), pattern) {
			expectedCount--
		}
	}
	require.Zero(b, expectedCount, "read error: %v", lines.Err())
}
