package bench

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// DefaultAttemptTimeout is how long a terminal waits for one node.
	DefaultAttemptTimeout = 300 * time.Millisecond

	// Once every node has failed, meanBackoff doubles with each failure, up to maxBackoffDoublingCount times.
	meanBackoff             = 10 * time.Millisecond
	maxBackoffDoublingCount = 4
	// From then on, a node that still answers gets this many attempts, so that an outage costs few dials.
	outageAttemptsPerNode = 4

	connectionBufferBytes = 2048
	maxResponseBytes      = 64 << 20
	// A scan gets one more attempt timeout for each scanKeysPerTimeout keys of its limit.
	scanKeysPerTimeout = 100
)

// PlainDriver is a client without hedging or node selection: each terminal has
// one keep-alive connection, and moves to its next node after a timeout or an error.
// After a success with "Connection: close", it dials its nodes from the first again.
type PlainDriver struct {
	cluster        client.Options
	usesTLS        bool
	addresses      []string
	attemptTimeout time.Duration
	delay          time.Duration
	// SameNodeRetryDuration is how long a terminal repeats a request on a node that answers it with a retryable status.
	SameNodeRetryDuration time.Duration
}

// NewPlainDriver returns a driver for the Endpoints, TLSConfig, LedgerID and Token of cluster.
func NewPlainDriver(cluster client.Options, attemptTimeout time.Duration) (*PlainDriver, error) {
	if len(cluster.Endpoints) == 0 {
		return nil, errors.New("endpoints is empty, expected at least one URL")
	}
	driver := &PlainDriver{cluster: cluster, attemptTimeout: attemptTimeout}
	for index, endpoint := range cluster.Endpoints {
		parsed, err := url.Parse(endpoint)
		if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" || parsed.Path != "" && parsed.Path != "/" {
			return nil, fmt.Errorf("endpoint %.200q is not of the form http://HOST:PORT or https://HOST:PORT", endpoint)
		}
		if index > 0 && driver.usesTLS != (parsed.Scheme == "https") {
			return nil, fmt.Errorf("endpoints %.200q and %.200q have different schemes", cluster.Endpoints[0], endpoint)
		}
		driver.usesTLS = parsed.Scheme == "https"
		driver.addresses = append(driver.addresses, net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), parsed.Scheme)))
	}
	// The Go client's rules for where a token may be sent apply here too.
	if _, err := client.New(cluster); err != nil {
		return nil, err
	}
	return driver, CheckRange("attempt-timeout", attemptTimeout, time.Millisecond, time.Hour)
}

// SetDelay makes later connections wait as on a network with that one-way delay. Streams ignore it.
func (d *PlainDriver) SetDelay(delay time.Duration) error {
	d.delay = delay
	return CheckRange("terminal-delay", delay, 0, d.attemptTimeout/10)
}

type plainConnection struct {
	delay          time.Duration
	route          route
	attemptTimeout time.Duration
	socket         net.Conn // nil while disconnected
	reader         *bufio.Reader
	writer         *bufio.Writer
	request        fasthttp.Request
	response       fasthttp.Response
	buffer         []byte
	page           Page
}

// NewConnection implements Driver.
func (d *PlainDriver) NewConnection(terminalIndex int) (Connection, error) {
	connection := &plainConnection{
		route: d.newRoute(terminalIndex), attemptTimeout: d.attemptTimeout, delay: d.delay,
		reader: bufio.NewReaderSize(nil, connectionBufferBytes), writer: bufio.NewWriterSize(nil, connectionBufferBytes),
	}
	return connection, nil
}

func (c *plainConnection) Execute(ctx context.Context, transaction *Transaction) (outcome Outcome, err error) {
	c.buffer = appendTransactionJSON(c.buffer[:0], transaction)
	c.request.Header.SetMethod(fasthttp.MethodPost)
	c.request.Header.SetRequestURI("/v1/transactions")
	c.request.Header.SetContentType("application/json")
	c.request.SetBodyRaw(c.buffer)
	outcome.RetryCount, err = c.sendWithRetries(ctx, c.attemptTimeout, func() (err error) {
		outcome.ID, err = decodeOutcome(c.response.Body())
		outcome.Sum = decodeSum(c.response.Body())
		return err
	})
	return outcome, err
}

func (c *plainConnection) Get(ctx context.Context, key []byte, minID ledger.TransactionID) (Page, error) {
	c.buffer = append(append(c.buffer[:0], "/v1/kv/"...), key...)
	if !minID.IsZero() {
		c.buffer, _ = minID.AppendText(append(c.buffer, "?consistency=session&min_transaction_id="...))
	}
	return c.readPage(ctx, c.attemptTimeout)
}

func (c *plainConnection) Scan(ctx context.Context, prefix, startAfter []byte, limit int) (Page, error) {
	c.buffer = strconv.AppendInt(append(c.buffer[:0], "/v1/kv?limit="...), int64(limit), 10)
	c.buffer = append(append(c.buffer, "&prefix="...), prefix...)
	c.buffer = append(append(c.buffer, "&start_after="...), startAfter...)
	return c.readPage(ctx, c.attemptTimeout*time.Duration(1+limit/scanKeysPerTimeout))
}

// readPage gets the URI in c.buffer.
func (c *plainConnection) readPage(ctx context.Context, attemptTimeout time.Duration) (Page, error) {
	c.request.Reset()
	c.request.Header.SetRequestURIBytes(c.buffer)
	retryCount, err := c.sendWithRetries(ctx, attemptTimeout, func() error {
		return decodePage(c.response.StatusCode(), c.response.Body(), &c.page)
	})
	c.page.RetryCount = retryCount
	return c.page, err
}

func (c *plainConnection) sendWithRetries(ctx context.Context, attemptTimeout time.Duration, decodeResponse func() error) (retryCount int, err error) {
	for c.route.failureCount, c.route.firstAnswerAt = 0, (time.Time{}); ; {
		if err = c.sendAttempt(ctx, c.startAttempt(attemptTimeout)); err != nil {
			c.Close() // A late response must not be taken for the next request's.
			err = retryableError{error: err}
		} else if err = decodeResponse(); err == nil {
			if c.socket == nil {
				c.route.position = 0
			}
			return c.route.failureCount, nil
		}
		changedNode, err := c.route.prepareRetry(ctx, err, c.socket != nil)
		if err != nil {
			return c.route.failureCount, err
		}
		if changedNode {
			c.Close()
		}
	}
}

func (c *plainConnection) startAttempt(timeout time.Duration) (deadline time.Time) {
	if c.socket == nil && c.route.tlsConfigs != nil {
		waitForHandshakeCapacity()
	}
	return time.Now().Add(timeout)
}

func (c *plainConnection) sendAttempt(ctx context.Context, deadline time.Time) error {
	if err := c.ensureConnected(ctx, deadline); err != nil {
		return err
	}
	time.Sleep(c.delay)
	defer time.Sleep(c.delay)
	c.request.Header.SetHost(c.route.getAddress())
	for _, header := range c.route.headers {
		c.request.Header.Set(header[0], header[1])
	}
	if err := cmp.Or(c.socket.SetDeadline(deadline), c.request.Write(c.writer), c.writer.Flush()); err != nil {
		return err
	}
	if err := c.response.ReadLimitBody(c.reader, maxResponseBytes); err != nil {
		return err
	}
	if c.response.ConnectionClose() {
		c.Close()
	}
	return nil
}

func (c *plainConnection) ensureConnected(ctx context.Context, deadline time.Time) (err error) {
	if c.socket != nil {
		return nil
	}
	// TCP and TLS each take a round trip.
	if time.Sleep(2 * c.delay); c.route.tlsConfigs != nil {
		time.Sleep(2 * c.delay)
	}
	c.socket, err = c.route.dialNode(ctx, deadline)
	c.reader.Reset(c.socket)
	c.writer.Reset(c.socket)
	return err
}

func (c *plainConnection) Reconnect(ctx context.Context) {
	c.Close()
	_ = c.ensureConnected(ctx, c.startAttempt(c.attemptTimeout)) // The next request dials again.
}

func (c *plainConnection) Close() {
	if c.socket != nil {
		c.socket.Close()
		c.socket = nil
	}
}
