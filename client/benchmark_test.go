package client

import (
	"bytes"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"
)

// startFastServer serves handler with little CPU time and no allocation per request.
func startFastServer(tb testing.TB, handler fasthttp.RequestHandler) (url string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(tb, err)
	tb.Cleanup(func() { listener.Close() })
	go fasthttp.Serve(listener, handler) //nolint:errcheck // It returns when the listener is closed.
	return "http://" + listener.Addr().String()
}

func newHandoffTransaction() Transaction {
	value := bytes.Repeat([]byte{0xa7}, 128)
	return Transaction{
		Conditions: []Condition{RequireValue("container/MSCU1234566", value)},
		Writes:     []Write{{Key: "container/MSCU1234566", Value: value}, {Key: "event/MSCU1234566/42", Value: value}},
	}
}

// BenchmarkCommit measures a round trip on loopback, the mock server included.
func BenchmarkCommit(b *testing.B) {
	url := startFastServer(b, func(request *fasthttp.RequestCtx) { request.SetBodyString(committedBody) })
	c, err := New(Options{Endpoints: []string{url}})
	require.NoError(b, err)
	defer c.Close()
	transaction := newHandoffTransaction()
	b.ReportAllocs()
	for b.Loop() {
		if _, err := c.Commit(b.Context(), transaction); err != nil {
			b.Fatal(err)
		}
	}
}
