package objectstore

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// maxPrologBytes bounds the text before the root element of a response.
const maxPrologBytes = 1 << 10

// serverNameKey has a *string, which receives the header Server of each response.
type serverNameKey struct{}

// checkedTransport fails a 404 or a listing that is not an S3 document, such as
// the page of a proxy whose backend is down. The library would take the first
// for a missing object and the second for an empty directory.
type checkedTransport struct {
	http.RoundTripper
}

func (t checkedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if serverName, isRequested := request.Context().Value(serverNameKey{}).(*string); isRequested {
		*serverName = response.Header.Get("Server")
	}
	var expectedElement string
	switch {
	case response.StatusCode == http.StatusNotFound && request.Method != http.MethodHead:
		// Without a code, the library assumes NoSuchKey.
		expectedElement = "<Code>"
	case response.StatusCode == http.StatusOK && request.URL.Query().Has("list-type"):
		recordListingProgress(request.Context())
		expectedElement = "<ListBucket"
	case response.StatusCode == http.StatusOK && request.URL.Query().Has("versions"):
		recordListingProgress(request.Context())
		expectedElement = "<List"
	case response.StatusCode == http.StatusOK && request.Method == http.MethodDelete && response.ContentLength == 0:
		response.StatusCode = http.StatusNoContent // The library accepts no other status.
		return response, nil
	case response.StatusCode == http.StatusOK && request.Method == http.MethodDelete:
		expectedElement = "<Delete"
	default:
		return response, nil
	}
	body := bufio.NewReaderSize(response.Body, maxPrologBytes)
	start, err := body.Peek(maxPrologBytes)
	if err == nil || errors.Is(err, io.EOF) {
		if bytes.Contains(start, []byte(expectedElement)) {
			response.Body = struct {
				io.Reader
				io.Closer
			}{body, response.Body}
			return response, nil
		}
		err = fmt.Errorf("HTTP status %d has the body %.128q, expected an S3 response", response.StatusCode, start)
	}
	return nil, errors.Join(err, response.Body.Close())
}
