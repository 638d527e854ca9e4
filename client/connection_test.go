package client

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A response that ends early would leave its remainder as the response to the connection's next request.
func TestParseResponseAtEverySplit(t *testing.T) {
	const fixed = "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nbody"
	const chunked = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nb\r\n3\r\nody\r\n0\r\n"
	for _, message := range []string{fixed, "HTTP/1.1 103 Early Hints\r\n\r\n" + fixed, chunked + "\r\n", chunked + "Name: value\r\n\r\n"} {
		for offset := 1; offset < len(message); offset++ {
			_, err := parseResponse([]byte(message[:offset]), nil)
			require.Error(t, err, "%q", message[:offset])
			actual, err := parseResponse([]byte(message[:offset]), strings.NewReader(message[offset:]))
			require.NoError(t, err)
			require.Equal(t, response{statusCode: 200, body: []byte("body"), keepAlive: true}, actual)
		}
	}
}
