package node

import (
	"context"
	"io"

	"github.com/prometheus/client_golang/prometheus"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

// countingBucket counts the traffic between a node and its archive.
type countingBucket struct {
	objectstore.Bucket
	fileCounters
	readRequests prometheus.Counter
}

func newCountingBucket(bucket objectstore.Bucket) countingBucket {
	return countingBucket{bucket, fileCounters{
		readBytes:    prometheus.NewCounter(prometheus.CounterOpts{Name: "ledgerkv_archive_read_bytes_total", Help: "Bytes read from the archive."}),
		writtenBytes: prometheus.NewCounter(prometheus.CounterOpts{Name: "ledgerkv_archive_written_bytes_total", Help: "Bytes of the objects that this node created."}),
	}, prometheus.NewCounter(prometheus.CounterOpts{Name: "ledgerkv_archive_read_requests_total", Help: "Reads, size queries and listings sent to the archive."})}
}

func (b countingBucket) CreateObject(ctx context.Context, name string, content io.Reader, digest objectstore.Digest) error {
	err := b.Bucket.CreateObject(ctx, name, content, digest)
	if err == nil {
		b.writtenBytes.Add(float64(digest.SizeBytes))
	}
	return err
}

func (b countingBucket) ReadObject(ctx context.Context, name string, offset, lengthBytes int64, output io.Writer) error {
	b.readRequests.Inc()
	return b.Bucket.ReadObject(ctx, name, offset, lengthBytes, countingWriter{output, b.readBytes})
}

func (b countingBucket) GetObjectSize(ctx context.Context, name string) (int64, error) {
	b.readRequests.Inc()
	return b.Bucket.GetObjectSize(ctx, name)
}

func (b countingBucket) ListObjects(ctx context.Context, directory, startAfter string, limit int) ([]objectstore.Object, error) {
	b.readRequests.Inc()
	return b.Bucket.ListObjects(ctx, directory, startAfter, limit)
}

type countingWriter struct {
	output  io.Writer
	counter prometheus.Counter
}

func (w countingWriter) Write(data []byte) (int, error) {
	w.counter.Add(float64(len(data)))
	return w.output.Write(data)
}
