package bench

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

var (
	errNeighbourOverloaded = errors.New("node is overloaded")
	errNeighbourUnanswered = errors.New("node timed out or is unavailable")
)

// neighbourClient is one connection. Unlike the Go client, it neither retries nor hedges.
type neighbourClient struct {
	index      int
	endpoints  []string
	connection *http.Client
	// requestBody and responseBody are reused by each attempt.
	requestBody  []byte
	responseBody bytes.Buffer
}

func newNeighbourClient(cluster client.Options, index int) *neighbourClient {
	return &neighbourClient{index: index, endpoints: cluster.Endpoints, connection: localcluster.NewHTTPClient(cluster, true)}
}

func (c *neighbourClient) startRequest(ctx context.Context, method, url string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(c.requestBody))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	return c.connection.Do(request)
}

// expectedAnswer is the number of times that text occurs in a right answer.
type expectedAnswer struct {
	text               string
	minCount, maxCount int
}

// readAnswer fails the run's check unless the body meets expected or has an error that invites a retry.
func (c *neighbourClient) readAnswer(body io.ReadCloser, expected expectedAnswer) error {
	defer body.Close()
	c.responseBody.Reset()
	if _, err := c.responseBody.ReadFrom(body); err != nil {
		return err
	}
	answer := c.responseBody.Bytes()
	hasCode := func(code string) bool { return bytes.Contains(answer, []byte(`"code":"`+code+`"`)) }
	switch count := bytes.Count(answer, []byte(expected.text)); {
	case count >= expected.minCount && count <= expected.maxCount:
		return nil
	case hasCode("overloaded"):
		return errNeighbourOverloaded
	case hasCode("timeout") || hasCode("request_timeout") || hasCode("unavailable") || hasCode("quorum_lost"):
		return errNeighbourUnanswered
	default:
		return newCheckError("the answer has %q %d times, expected %d to %d: %.300q", expected.text, count, expected.minCount, expected.maxCount, answer)
	}
}

// newSender returns a function that repeats one request to the client's node. buildBody is nil for a GET.
func newSender(target string, buildBody func(clientIndex int) []byte, expected expectedAnswer) func(context.Context, *neighbourClient) error {
	return func(ctx context.Context, c *neighbourClient) error {
		method := http.MethodGet
		if buildBody != nil {
			if method = http.MethodPost; c.requestBody == nil {
				c.requestBody = buildBody(c.index)
			}
		}
		response, err := c.startRequest(ctx, method, c.endpoints[c.index%len(c.endpoints)]+target)
		if err != nil {
			return err
		}
		return c.readAnswer(response.Body, expected)
	}
}
