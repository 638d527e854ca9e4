//go:build process

package tests

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/gorillamux"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

const eventStreamType = "text/event-stream"

func init() {
	openapi3filter.RegisterBodyDecoder("application/x-ndjson", newLineDecoder(""))
	openapi3filter.RegisterBodyDecoder(eventStreamType, newLineDecoder("data: "))
}

// newLineDecoder decodes the JSON after prefix on each line, as one array.
func newLineDecoder(prefix string) openapi3filter.BodyDecoder {
	return func(body io.Reader, _ http.Header, _ *openapi3.SchemaRef, _ openapi3filter.EncodingFn) (any, error) {
		values, lines := []any{}, bufio.NewScanner(body)
		for lines.Scan() {
			if text, found := bytes.CutPrefix(lines.Bytes(), []byte(prefix)); found {
				var value any
				if err := json.Unmarshal(text, &value); err != nil {
					return nil, err
				}
				values = append(values, value)
			}
		}
		return values, lines.Err()
	}
}

// loadOpenAPI validates docs/openapi.yaml, examples included. The file lets
// clients ignore new response fields; the result forbids undocumented ones.
func loadOpenAPI(t *testing.T) (*openapi3.T, routers.Router) {
	t.Helper()
	document, err := openapi3.NewLoader().LoadFromFile("../docs/openapi.yaml")
	require.NoError(t, err)
	require.NoError(t, document.Validate(t.Context()))
	for _, item := range document.Paths.Map() {
		for _, operation := range item.Operations() {
			for _, response := range operation.Responses.Map() {
				for _, content := range response.Value.Content {
					forbidAdditionalProperties(content.Schema)
				}
			}
		}
	}
	document.Servers = nil
	router, err := gorillamux.NewRouter(document)
	require.NoError(t, err)
	return document, router
}

func forbidAdditionalProperties(reference *openapi3.SchemaRef) {
	if reference == nil {
		return
	}
	schema := reference.Value
	for _, property := range schema.Properties {
		schema.AdditionalProperties.Has = new(false)
		forbidAdditionalProperties(property)
	}
	for _, child := range slices.Concat(schema.OneOf, openapi3.SchemaRefs{schema.Items}) {
		forbidAdditionalProperties(child)
	}
}

func newValidationInput(t *testing.T, router routers.Router, request *http.Request) *openapi3filter.RequestValidationInput {
	t.Helper()
	route, pathParameters, err := router.FindRoute(request)
	require.NoError(t, err, "%s %s", request.Method, request.URL)
	return &openapi3filter.RequestValidationInput{Request: request, Route: route, PathParams: pathParameters, Options: &openapi3filter.Options{
		AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, SkipSettingDefaults: true, RejectWhenRequestBodyNotSpecified: true,
	}}
}

func validateResponse(ctx context.Context, input *openapi3filter.RequestValidationInput, status int, header http.Header, body string) error {
	return openapi3filter.ValidateResponse(ctx, &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: status, Header: header, Body: io.NopCloser(strings.NewReader(body)),
	})
}

// apiChecker sends requests to one node, and validates each exchange against docs/openapi.yaml.
type apiChecker struct {
	t       *testing.T
	ctx     context.Context
	router  routers.Router
	options client.Options
	// successes holds one successful call per operation ID, and usedNames their query parameters and headers.
	successes map[string]apiCall
	usedNames map[string]bool
}

// apiCall is a request and what is expected of its response.
type apiCall struct {
	// request is a method and a URL path, separated by a space.
	request, body string
	headers       map[string]string
	// status defaults to 200.
	status int
	code   string
	// violatesSchema is set if the file itself must reject the request.
	violatesSchema bool
	// lastEvent is text of the event after which a watch is closed.
	lastEvent string
}

func (c apiChecker) useToken(token string) apiChecker {
	c.options.Token = token
	return c
}

// checkCall repeats call after the unexpected statuses that docs/reference/api.md says to repeat.
func (c apiChecker) checkCall(call apiCall) (result response) {
	c.t.Helper()
	expectedStatus := cmp.Or(call.status, http.StatusOK)
	var input *openapi3filter.RequestValidationInput
	waitUntil(c.ctx, c.t, call.request+" is answered", func() bool {
		input, result = c.sendCall(call)
		return result.statusCode == expectedStatus || result.statusCode != http.StatusServiceUnavailable && result.statusCode != http.StatusGatewayTimeout
	})
	require.Equal(c.t, expectedStatus, result.statusCode, "%s: %s", call.request, result.body)
	require.Equal(c.t, call.code, result.Error.Code, "%s: %s", call.request, result.body)

	operation := input.Route.Operation
	documented := cmp.Or(operation.Responses.Status(result.statusCode), operation.Responses.Default())
	if call.code != "" {
		require.Contains(c.t, *documented.Value.Description, "`"+call.code+"`", "status %d of %s", result.statusCode, operation.OperationID)
		return result
	}
	c.successes[operation.OperationID] = call
	for name := range input.Request.URL.Query() {
		c.usedNames[name] = true
	}
	for name := range call.headers {
		c.usedNames[name] = true
	}
	return result
}

func (c apiChecker) sendCall(call apiCall) (*openapi3filter.RequestValidationInput, response) {
	c.t.Helper()
	method, path, _ := strings.Cut(call.request, " ")
	request, err := http.NewRequestWithContext(c.ctx, method, c.options.Endpoints[0]+path, strings.NewReader(call.body))
	require.NoError(c.t, err)
	input := newValidationInput(c.t, c.router, request)
	if requestBody := input.Route.Operation.RequestBody; requestBody != nil {
		for contentType := range requestBody.Value.Content {
			request.Header.Set("Content-Type", contentType)
		}
	}
	for name, value := range call.headers {
		request.Header.Set(name, value)
	}
	err = openapi3filter.ValidateRequest(c.ctx, input)
	require.Equal(c.t, call.violatesSchema, err != nil, "%s %.200s: %v", call.request, call.body, err)

	reply, err := localcluster.NewHTTPClient(c.options, false).Do(request)
	require.NoError(c.t, err, call.request)
	defer reply.Body.Close()
	result := response{statusCode: reply.StatusCode}
	contentType := reply.Header.Get("Content-Type")
	if contentType == eventStreamType {
		for lines := bufio.NewScanner(reply.Body); !strings.Contains(result.body, call.lastEvent) && lines.Scan(); {
			result.body += lines.Text() + "\n"
		}
	} else {
		content, err := io.ReadAll(reply.Body)
		require.NoError(c.t, err)
		result.body = string(content)
	}
	require.NoError(c.t, validateResponse(c.ctx, input, reply.StatusCode, reply.Header, result.body), "%s: %.2000s", call.request, result.body)
	if contentType == "application/json" {
		require.NoError(c.t, json.Unmarshal([]byte(result.body), &result))
	}
	return input, result
}

func TestOpenAPIValidatorRejectsWrongResponses(t *testing.T) {
	t.Parallel()
	_, router := loadOpenAPI(t)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/kv", http.NoBody)
	require.NoError(t, err)
	input := newValidationInput(t, router, request)
	validateItem := func(item string) error {
		return validateResponse(t.Context(), input, http.StatusOK, http.Header{"Content-Type": {"application/json"}},
			`{"items": [`+item+`], "has_more": false, "read_at": "1.2"}`)
	}
	require.NoError(t, validateItem(`{"key": "k", "value": "v", "transaction_id": "1.2"}`))
	require.ErrorContains(t, validateItem(`{"key": "k", "value": "v", "transaction_id": "1.2", "undocumented": 1}`), "undocumented")
	require.ErrorContains(t, validateItem(`{"key": "k", "value": "v"}`), "transaction_id")
	require.ErrorContains(t, validateItem(`{"key": "k", "value": 7, "transaction_id": "1.2"}`), "string")
}
