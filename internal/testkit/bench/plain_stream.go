package bench

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// minStreamTimeout bounds the wait for the next result line. It exceeds
	// the usual attempt timeout, because a retry resends the whole pipeline.
	minStreamTimeout  = 2 * time.Second
	streamBufferBytes = 64 << 10
)

type streamedTransaction struct {
	transaction *Transaction
	retryCount  int
}

// stream is the state of one StreamTransactions call across its connections.
type stream struct {
	route        route
	timeout      time.Duration
	transactions <-chan *Transaction
	onOutcome    func(Outcome) error
	// unanswered is resent, in order, at the start of the next connection.
	unanswered []streamedTransaction
}

// StreamTransactions implements Streamer with POST /v1/transactions/stream.
func (d *PlainDriver) StreamTransactions(ctx context.Context, terminalIndex int, transactions <-chan *Transaction, onOutcome func(Outcome) error) error {
	current := &stream{
		route: d.newRoute(terminalIndex), timeout: max(d.attemptTimeout, minStreamTimeout),
		transactions: transactions, onOutcome: onOutcome,
	}
	for {
		err := current.runConnection(ctx)
		if err == nil {
			return nil
		}
		if _, err := current.route.prepareRetry(ctx, err, false); err != nil {
			return fmt.Errorf("stream transactions: %w", err)
		}
	}
}

func (s *stream) runConnection(ctx context.Context) error {
	socket, err := s.route.dialNode(ctx, time.Now().Add(s.timeout))
	if err != nil {
		return retryableError{error: err}
	}
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { socket.Close() })

	sent := make(chan streamedTransaction, MaxPipelineDepth)
	var lines []byte
	for _, resent := range s.unanswered {
		lines = append(appendTransactionJSON(lines, resent.transaction), '\n')
		resent.retryCount++
		sent <- resent
	}
	s.unanswered = nil
	var readErr error
	group.Go(func() error {
		defer close(sent)
		if err := s.writeLines(ctx, socket, lines, sent); err != nil {
			return retryableError{error: err}
		}
		return nil
	})
	group.Go(func() error {
		readErr = s.readLines(socket, sent)
		return readErr
	})
	err = group.Wait()
	for remaining := range sent {
		s.unanswered = append(s.unanswered, remaining)
	}
	// A final error of the reader must not be hidden by a failed write.
	if readErr != nil {
		return readErr
	}
	return err
}

// writeLines sends lines and then the new transactions. Those that are ready
// together share an HTTP chunk.
func (s *stream) writeLines(ctx context.Context, socket net.Conn, lines []byte, sent chan<- streamedTransaction) error {
	output := fmt.Appendf(nil, "POST /v1/transactions/stream HTTP/1.1\r\nHost: %s\r\n"+
		"Content-Type: application/x-ndjson\r\nTransfer-Encoding: chunked\r\n", s.route.getAddress())
	for _, header := range s.route.headers {
		output = fmt.Appendf(output, "%s: %s\r\n", header[0], header[1])
	}
	output = append(output, "\r\n"...)
	for {
		if len(lines) > 0 && (len(s.transactions) == 0 || len(lines) >= streamBufferBytes) {
			output = append(append(fmt.Appendf(output, "%x\r\n", len(lines)), lines...), "\r\n"...)
			if _, err := socket.Write(output); err != nil {
				return err
			}
			output, lines = output[:0], lines[:0]
		}
		select {
		case transaction, isOpen := <-s.transactions:
			if !isOpen {
				_, err := socket.Write(append(output, "0\r\n\r\n"...))
				return err
			}
			lines = append(appendTransactionJSON(lines, transaction), '\n')
			sent <- streamedTransaction{transaction: transaction}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *stream) readLines(socket net.Conn, sent <-chan streamedTransaction) error {
	results := resultReader{socket: socket, timeout: s.timeout}
	for oldest := range sent {
		outcome := Outcome{RetryCount: oldest.retryCount}
		line, err := results.readLine()
		if err != nil {
			err = retryableError{error: err}
		} else {
			outcome.ID, err = decodeOutcome(line)
		}
		if err != nil {
			s.unanswered = append(s.unanswered, oldest)
			return err
		}
		s.route.failureCount = 0
		if err := s.onOutcome(outcome); err != nil {
			return err
		}
	}
	return nil
}

// resultReader reads the lines of a response. The body of an error response is one line.
type resultReader struct {
	socket  net.Conn
	timeout time.Duration
	body    *bufio.Reader // nil until the header is read
	isError bool
}

func (r *resultReader) readLine() ([]byte, error) {
	if r.body == nil || r.body.Buffered() == 0 {
		if err := r.socket.SetReadDeadline(time.Now().Add(r.timeout)); err != nil {
			return nil, err
		}
	}
	if r.body == nil {
		response, err := http.ReadResponse(bufio.NewReaderSize(r.socket, streamBufferBytes), nil)
		if err != nil {
			return nil, err
		}
		r.body, r.isError = bufio.NewReaderSize(response.Body, streamBufferBytes), response.StatusCode != http.StatusOK
	}
	if r.isError {
		return io.ReadAll(io.LimitReader(r.body, streamBufferBytes))
	}
	return r.body.ReadSlice('\n')
}
