package http1

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// readResponse also requires that output holds nothing else.
func readResponse(t *testing.T, output *bytes.Buffer, method string) (_ *http.Response, body string) {
	input := bufio.NewReader(output)
	response, err := http.ReadResponse(input, &http.Request{Method: method})
	require.NoError(t, err)
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Zero(t, input.Buffered()+output.Len())
	return response, string(content)
}

func TestResponseHasItsHeadAndBody(t *testing.T) {
	for _, sizeBytes := range []int{0, 5, 3 * writeBufferBytes} {
		body := strings.Repeat("v", sizeBytes)
		for method, expectedBody := range map[string]string{http.MethodGet: body, http.MethodHead: ""} {
			var output bytes.Buffer
			response := Response{StatusCode: http.StatusConflict, ContentType: "text/plain"}
			response.AddField("Name", "a\r\nInjected: b")
			require.NoError(t, response.Write(&output, &Request{Method: method}, []byte(body)))
			actual, actualBody := readResponse(t, &output, method)
			require.Equal(t, expectedBody, actualBody)
			require.Equal(t, "409 Conflict", actual.Status)
			require.EqualValues(t, sizeBytes, actual.ContentLength)
			require.Equal(t, "a  Injected: b", actual.Header.Get("Name"))
			require.Equal(t, "keep-alive", actual.Header.Get("Connection"))
			date, err := http.ParseTime(actual.Header.Get("Date"))
			require.NoError(t, err)
			require.WithinDuration(t, time.Now(), date, time.Hour)
		}
	}
}

func TestStreamIsChunkedOnlyForHTTP11(t *testing.T) {
	for _, isHTTP11 := range []bool{false, true} {
		var output bytes.Buffer
		response := Response{StatusCode: http.StatusOK, ContentType: "text/plain"}
		stream := response.StartStream(&output, &Request{Method: http.MethodGet, IsHTTP11: isHTTP11})
		require.Zero(t, output.Len(), "the head must wait for the first write")
		parts := []string{"", "a", "", strings.Repeat("b", 2*writeBufferBytes)}
		for _, part := range parts {
			_, err := io.WriteString(stream, part)
			require.NoError(t, err)
		}
		require.NoError(t, stream.Close())
		actual, body := readResponse(t, &output, http.MethodGet)
		require.Equal(t, strings.Join(parts, ""), body)
		require.Equal(t, isHTTP11, len(actual.TransferEncoding) > 0)
		require.True(t, actual.Close)
	}
}
