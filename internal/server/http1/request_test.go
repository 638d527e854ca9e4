package http1

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

const (
	testBufferBytes = 8 << 10
	putStart        = "PUT /a HTTP/1.1\r\nHost: h\r\n"
	chunkedStart    = putStart + "Transfer-Encoding: chunked\r\n\r\n"
)

var validRequests = []string{
	"GET /a%2Fb//c?d=e?f HTTP/1.1\r\nHost: h\r\n\r\n",
	"\r\nGET https://other:1/a HTTP/1.1\r\nhOST:h \t\r\nConnection: a, Close\r\n\r\n",
	"PUT /a HTTP/1.0\r\nConnection: keep-alive\r\ncontent-length: 05\r\n\r\nvalue",
	putStart + "Name-A: 1\r\nOther:\r\nName-B: 2\r\nname-a: \xe9\r\nContent-Type: a\r\nContent-Type: a\r\nContent-Length: 0\r\n\r\n",
	chunkedStart + "2;name=x\r\nva\r\n03 \r\nlue\r\n0\r\nChecksum: 1\r\n\r\n",
}

// parsedRequest is what a server has read, and the input that remains for the next request.
type parsedRequest struct {
	Request
	body, remainder string
}

func parseRequest(input io.Reader) (*parsedRequest, error) {
	var parsed parsedRequest
	buffered := bufio.NewReaderSize(input, testBufferBytes)
	if err := parsed.ReadHead(buffered); err != nil {
		return nil, err
	}
	body, bodyErr := io.ReadAll(&parsed.Body)
	remainder, err := io.ReadAll(buffered)
	parsed.body, parsed.remainder = string(body), string(remainder)
	return &parsed, errors.Join(bodyErr, err)
}

func TestRequestIsParsed(t *testing.T) {
	var requests []*parsedRequest
	for _, text := range validRequests {
		parsed, err := parseRequest(strings.NewReader(text + "next"))
		require.NoError(t, err, text)
		require.Equal(t, "next", parsed.remainder)
		require.Zero(t, parsed.Body.CountUnreadBytes())
		requests = append(requests, parsed)
	}
	require.Equal(t, []string{"GET", "/a%2Fb//c", "d=e?f"}, []string{requests[0].Method, string(requests[0].Path), string(requests[0].Query)})
	require.False(t, requests[0].IsLast || requests[0].HasBodyHeader)
	require.Equal(t, []string{"other:1", "/a"}, []string{string(requests[1].Host), string(requests[1].Path)})
	require.True(t, requests[1].IsLast)
	require.False(t, requests[2].IsLast || requests[2].IsHTTP11)
	require.Equal(t, "value", requests[2].body)
	require.Equal(t, [][]byte{[]byte("1"), []byte("\xe9")}, slices.Collect(requests[3].Header.ListValues("NAME-A")))
	require.True(t, requests[3].Header.HasField("Other"))
	require.False(t, requests[3].Header.HasField("Name-C"))
	require.Equal(t, []string{"value", "Checksum,"}, []string{requests[4].body, string(requests[4].Body.GetTrailerNames())})
}

var invalidRequests = map[error][]string{
	ErrMalformed: {
		"nonsense\r\n\r\n",
		"GET  /a HTTP/1.1\r\nHost: h\r\n\r\n",
		"GET /a b HTTP/1.1\r\nHost: h\r\n\r\n",
		"GET /a\x00 HTTP/1.1\r\nHost: h\r\n\r\n",
		"G(T /a HTTP/1.1\r\nHost: h\r\n\r\n",
		"GET a HTTP/1.1\r\nHost: h\r\n\r\n",
		"GET http://localhost:1@h/a HTTP/1.1\r\nHost: h\r\n\r\n",
		"PRI * HTTP/2.0\r\n\r\n",
		"GET /a HTTP/1.1\r\n\r\n",
		"GET /a HTTP/1.1\nHost: h\n\n",
		putStart + "Host: h\r\n\r\n",
		putStart + "A: 1\nContent-Length: 1\r\n\r\nv",
		putStart + "A: 1\rContent-Length: 1\r\n\r\nv",
		putStart + "A: 1\r\n Content-Length: 1\r\n\r\nv",
		putStart + "Content-Length : 1\r\n\r\nv",
		putStart + ": 1\r\n\r\n",
		putStart + "Content-Length: +1\r\n\r\nv",
		putStart + "Content-Length: 1, 1\r\n\r\nv",
		putStart + "Content-Length: 18446744073709551617\r\n\r\nv",
		putStart + "Content-Length: 1\r\nContent-Length: 1\r\n\r\nv",
		putStart + "Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
		putStart + "Content-Type: a\r\nContent-Type: b\r\n\r\n",
		chunkedStart + "1\r\nvalue\r\n0\r\n\r\n",
		chunkedStart + "1\r\nvxx0\r\n\r\n",
		chunkedStart + "1\nv\r\n0\r\n\r\n",
		chunkedStart + "1;a\rb\r\nv\r\n0\r\n\r\n",
		chunkedStart + "0x1\r\nv\r\n0\r\n\r\n",
		chunkedStart + "-1\r\nv\r\n0\r\n\r\n",
		chunkedStart + "10000000000000001\r\nv\r\n0\r\n\r\n",
		chunkedStart + "0\r\nGET /b HTTP/1.1\r\n\r\n",
	},
	ErrAmbiguousBody: {
		putStart + "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
		putStart + "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n",
		putStart + "Transfer-Encoding: chun\u212aed\r\n\r\n0\r\n\r\n",
		"PUT /a HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
	},
	ErrHeadTooLarge: {
		"GET /" + strings.Repeat("a", testBufferBytes),
		strings.Repeat("\r\n", testBufferBytes),
		putStart + strings.Repeat("a:\r\n", testBufferBytes/4) + "\r\n",
		chunkedStart + "1;" + strings.Repeat("a", testBufferBytes),
		chunkedStart + "0\r\n" + strings.Repeat("a:\r\n", testBufferBytes/2) + "\r\n",
	},
}

func TestInvalidRequestIsRejected(t *testing.T) {
	for expected, texts := range invalidRequests {
		for _, text := range texts {
			_, err := parseRequest(strings.NewReader(text))
			require.ErrorIs(t, err, expected, "%.100q", text)
		}
	}
}

func TestTruncatedRequestIsNotCalledMalformed(t *testing.T) {
	for _, text := range validRequests {
		for length := range len(text) {
			_, err := parseRequest(strings.NewReader(text[:length]))
			require.ErrorIs(t, err, io.ErrUnexpectedEOF, "%q", text[:length])
		}
	}
}

// timeoutReader fails once, and then ends.
type timeoutReader struct{ hasFailed bool }

func (r *timeoutReader) Read([]byte) (int, error) {
	if r.hasFailed {
		return 0, io.EOF
	}
	r.hasFailed = true
	return 0, os.ErrDeadlineExceeded
}

func TestBodyWithLengthContinuesAfterATimeout(t *testing.T) {
	var request Request
	input := io.MultiReader(strings.NewReader(putStart+"Content-Length: 5\r\n\r\nva"), &timeoutReader{}, strings.NewReader("lue"))
	require.NoError(t, request.ReadHead(bufio.NewReader(input)))
	start, err := io.ReadAll(&request.Body)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	end, err := io.ReadAll(&request.Body)
	require.NoError(t, err)
	require.Equal(t, "value", string(start)+string(end))
}

func TestMemoryDoesNotGrowWithTheFields(t *testing.T) {
	fields := strings.Repeat("a:\r\n", 2000)
	for name, text := range map[string]string{
		"header fields":      putStart + fields + "\r\n",
		"fields and a body":  putStart + "Content-Length: 1\r\n" + fields + "\r\nv",
		"announced trailers": putStart + "Content-Length: 0\r\nTrailer: " + strings.Repeat("a,", 2000) + "a\r\n\r\n",
		"trailer fields":     chunkedStart + "0\r\n" + fields + "\r\n",
	} {
		source := strings.NewReader(text)
		input := bufio.NewReaderSize(source, testBufferBytes)
		var request Request
		content := make([]byte, 1)
		allocationCount := testing.AllocsPerRun(10, func() {
			source.Reset(text)
			if err := request.ReadHead(input); err != nil {
				t.Fatal(name, err)
			}
			var err error
			for err == nil {
				_, err = request.Body.Read(content)
			}
			if !errors.Is(err, io.EOF) {
				t.Fatal(name, err)
			}
		})
		// Only the list of trailer names allocates, and the input buffer's size bounds it.
		if len(request.Body.trailerNames) == 0 {
			require.Zero(t, allocationCount, name)
		}
		require.LessOrEqual(t, cap(request.Header.head), testBufferBytes, name)
		require.LessOrEqual(t, cap(request.Body.trailerNames), testBufferBytes, name)
	}
}

// The reference is net/http: if both accept a request, they must agree on its fields, its body and its end.
func FuzzReadRequest(f *testing.F) {
	for _, text := range validRequests {
		f.Add(text + "GET")
	}
	for _, text := range slices.Concat(invalidRequests[ErrMalformed], invalidRequests[ErrAmbiguousBody]) {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		actual, err := parseRequest(strings.NewReader(text))
		fragmented, fragmentedErr := parseRequest(iotest.OneByteReader(strings.NewReader(text)))
		require.Equal(t, err, fragmentedErr)
		if err != nil {
			return
		}
		require.Equal(t, []any{actual.Header, actual.body, actual.remainder}, []any{fragmented.Header, fragmented.body, fragmented.remainder})

		// net/http also validates the escapes and the host of the target, which this package leaves to its caller.
		_, rest, _ := strings.Cut(strings.TrimLeft(text, "\r\n"), " ")
		_, rest, _ = strings.Cut(rest, " ")
		input := bufio.NewReaderSize(strings.NewReader(actual.Method+" / "+rest), 2*testBufferBytes)
		expected, err := http.ReadRequest(input)
		if actual.Header.HasField("Trailer") && err != nil {
			return // The caller checks the announced trailers too.
		}
		require.NoError(t, err)
		for name, values := range expected.Header {
			// net/http derives the first from Pragma, and normalizes the second.
			if first, count := actual.Header.GetValues(name); name != "Cache-Control" && name != "Content-Length" {
				require.Equal(t, []any{values[0], len(values)}, []any{string(first), count}, name)
			}
		}
		require.EqualValues(t, expected.ContentLength, actual.ContentLength)
		// net/http has its own limits on the lines of a chunked body.
		if body, err := io.ReadAll(expected.Body); err == nil {
			remainder, _ := io.ReadAll(input)
			require.Equal(t, []string{string(body), string(remainder)}, []string{actual.body, actual.remainder})
		}
	})
}
