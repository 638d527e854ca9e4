package bench

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
)

var (
	errBackgroundOverloaded = errors.New("node is overloaded")
	errBackgroundUnanswered = errors.New("node timed out or is unavailable")
)

// backgroundClient is one connection. Unlike the Go client, it neither retries nor hedges.
type backgroundClient struct {
	*backgroundRun
	index      int
	endpoint   string
	connection *http.Client
	random     *rand.Rand
	// position and endPosition are the progress of a scan or a download.
	position, endPosition int
	// requestBody and responseBody are reused by each attempt.
	requestBody  []byte
	responseBody bytes.Buffer
}

// backgroundSender sends one request and checks its answer.
type backgroundSender func(context.Context, *backgroundClient) error

func newBackgroundClient(run *backgroundRun, index int) *backgroundClient {
	return &backgroundClient{
		backgroundRun: run, index: index, endpoint: run.cluster.Endpoints[index%len(run.cluster.Endpoints)],
		connection: &http.Client{Transport: &http.Transport{DialTLSContext: run.dialTLS}}, random: rand.New(rand.NewPCG(uint64(index), 0)),
	}
}

// dialTLS shares the terminals' limit on handshakes.
func (n *backgroundJob) dialTLS(ctx context.Context, network, address string) (net.Conn, error) {
	waitForHandshakeCapacity()
	socket, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return runHandshake(ctx, socket, cloneTLSConfig(n.cluster.TLSConfig, address))
}

// startRequest returns the body of a response with status 200.
func (c *backgroundClient) startRequest(ctx context.Context, method, target string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.endpoint+target, bytes.NewReader(c.requestBody))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if c.cluster.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.cluster.Token)
	}
	response, err := c.connection.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	return nil, classifyFailure(answer, "HTTP status "+response.Status)
}

// fetchAnswer returns a body that is valid until the next call.
func (c *backgroundClient) fetchAnswer(ctx context.Context, method, target string) ([]byte, error) {
	body, err := c.startRequest(ctx, method, target)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	c.responseBody.Reset()
	_, err = c.responseBody.ReadFrom(body)
	return c.responseBody.Bytes(), err
}

// classifyFailure fails the run's check, unless answer has an error that invites a retry.
func classifyFailure(answer []byte, description string) error {
	hasCode := func(code string) bool { return bytes.Contains(answer, []byte(`"code":"`+code+`"`)) }
	switch {
	case hasCode("overloaded"):
		return errBackgroundOverloaded
	case hasCode("timeout") || hasCode("request_timeout") || hasCode("unavailable") || hasCode("quorum_lost"):
		return errBackgroundUnanswered
	default:
		return newCheckError("the answer has %s: %.300q", description, answer)
	}
}
