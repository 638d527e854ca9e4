package client

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkImport measures the client's share of an import: the node answers at once.
func BenchmarkImport(b *testing.B) {
	const rowCount = 100 * maxBatchTransactions
	rows := []byte("key,value\n")
	for index := range rowCount {
		rows = fmt.Appendf(rows, "container/%010d,held by terminal %d at the north gate of the yard in block seven\n", index, index)
	}
	results := []byte(strings.Repeat(committedBody+"\n", maxBatchTransactions))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // The client reports a failure of either transfer.
		if request.Method == http.MethodGet {
			fmt.Fprint(writer, `{"grants":[{"prefix":"","rights":["write"]}],"read_at":"1.1"}`)
		} else {
			_, _ = writer.Write(results)
		}
	}))
	defer server.Close()
	c, err := New(Options{Endpoints: []string{server.URL}})
	require.NoError(b, err)
	defer c.Close()
	b.ReportAllocs()
	for b.Loop() {
		result, err := c.Import(b.Context(), bytes.NewReader(rows), ImportOptions{})
		require.NoError(b, err)
		require.Equal(b, rowCount, result.CommittedCount)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowCount), "ns/row")
}
