package http1

import (
	"bufio"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// writeBufferBytes is the largest TLS record. A smaller response takes one system call.
const writeBufferBytes = 16 << 10

// writers are held only during a write, so an idle connection has none.
var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}

func acquireWriter(output io.Writer) *bufio.Writer {
	writer := writers.Get().(*bufio.Writer)
	writer.Reset(output)
	return writer
}

// releaseWriter flushes writer, and returns the first error of all its writes.
func releaseWriter(writer *bufio.Writer) error {
	err := writer.Flush()
	writer.Reset(nil)
	writers.Put(writer)
	return err
}

// Response is the head of a response.
type Response struct {
	StatusCode  int
	ContentType string
	// IsLast tells the client that the connection closes after the response.
	IsLast bool
	// fields holds the lines of AddField.
	fields []byte
}

// Reset prepares r for another request, with the status 200.
func (r *Response) Reset(contentType string) {
	*r = Response{StatusCode: http.StatusOK, ContentType: contentType, fields: r.fields[:0]}
}

// AddField adds a field, in whose value each line break becomes a space.
func (r *Response) AddField(name, value string) {
	if strings.IndexByte(value, '\n') >= 0 || strings.IndexByte(value, '\r') >= 0 {
		value = strings.NewReplacer("\n", " ", "\r", " ").Replace(value)
	}
	r.fields = append(append(append(append(r.fields, name...), ": "...), value...), lineEnd...)
}

// WriteContinue asks the client for the body of its request.
func WriteContinue(output io.Writer) error {
	_, err := io.WriteString(output, "HTTP/1.1 100 Continue\r\n\r\n")
	return err
}

// Write sends the whole response to request.
func (r *Response) Write(output io.Writer, request *Request, body []byte) error {
	writer := acquireWriter(output)
	head := append(r.appendHead(writer.AvailableBuffer(), request), "Content-Length: "...)
	_, _ = writer.Write(append(strconv.AppendInt(head, int64(len(body)), 10), lineEnd+lineEnd...))
	if request.Method != http.MethodHead {
		_, _ = writer.Write(body)
	}
	return releaseWriter(writer)
}

// appendHead omits the length of the body, and the final empty line.
func (r *Response) appendHead(head []byte, request *Request) []byte {
	head = strconv.AppendInt(append(head, "HTTP/1.1 "...), int64(r.StatusCode), 10)
	head = append(append(head, ' '), http.StatusText(r.StatusCode)...)
	head = append(append(head, lineEnd+"Date: "...), formatCurrentDate()...)
	head = append(append(head, lineEnd+"Content-Type: "...), r.ContentType...)
	head = append(append(head, lineEnd...), r.fields...)
	if r.IsLast {
		return append(head, "Connection: close"+lineEnd...)
	}
	if !request.IsHTTP11 {
		return append(head, "Connection: keep-alive"+lineEnd...)
	}
	return head
}

// formattedDate is the value of the header Date during one second.
type formattedDate struct {
	unixSeconds int64
	text        string
}

var lastDate atomic.Pointer[formattedDate]

func formatCurrentDate() string {
	now, date := time.Now(), lastDate.Load()
	if date == nil || date.unixSeconds != now.Unix() {
		date = &formattedDate{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(date)
	}
	return date.text
}
