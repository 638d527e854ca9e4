package httpapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"hubbard.example/ledgerkv/internal/server/service"
)

// A client takes the part "content" for a verdict on every attempt of a request. If a rejection
// that a proxy can cause in one attempt had that part, a committed write would be reported as refused.
func TestRejectionNamesThePartOfTheRequest(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	formatPost := func(suffix, headers, body string) string {
		return fmt.Sprintf("POST /v1/transactions%s HTTP/1.1\nContent-Type: application/json\n%sContent-Length: %d\n\n%s", suffix, headers, len(body), body)
	}
	const chunkedPost = "POST /v1/transactions HTTP/1.1\nContent-Type: application/json\nTransfer-Encoding: chunked\n"
	chunkedTransaction := fmt.Sprintf("%x\n%s\n0\n", len(framedTransaction), framedTransaction)
	for _, test := range []struct {
		request      string
		expectedPart service.Part
	}{
		{formatPost("", "Trace: "+strings.Repeat("t", maxHeaderBytes)+"\n", framedTransaction), service.PartHeader},
		{formatPost("", "Content-Encoding: gzip\n", framedTransaction), service.PartHeader},
		{formatPost("", "Ledger-Id: a\nLedger-Id: b\n", framedTransaction), service.PartHeader},
		{"POST /v1/transactions HTTP/1.1\nContent-Type: application/json\n\n", service.PartHeader},
		{chunkedPost + "Content-Length: 3\n\n" + chunkedTransaction + "\n", service.PartHeader},
		{chunkedPost + "\n" + chunkedTransaction + "If-Match: 2.3\n\n", service.PartHeader},
		{formatPost("", "Content-Length: x\n", framedTransaction), service.PartHTTP},
		{formatPost("#fragment", "", framedTransaction), service.PartQuery},
		{formatPost("?timeout=1s&timeout=2s", "", framedTransaction), service.PartQuery},
		{formatPost("?trace=1", "", framedTransaction), service.PartQuery},
		{formatPost("?timeout=0", "", framedTransaction), service.PartQuery},
		{formatPost("", "", ""), service.PartSyntax},
		{formatPost("", "", `{"writes":[{"key":"a","value":"1`), service.PartSyntax},
		{formatPost("", "", framedTransaction+"{}"), service.PartSyntax},
		{formatPost("", "", "\xff\xfe{\x00}\x00"), service.PartSyntax},
		{formatPost("", "", `{"writes":[]}`), service.PartContent},
		{formatPost("", "", `{"writes":[`+strings.Repeat(`{"key":"a","value":""},`, 1000)+`{"key":"a","value":""}]}`), service.PartContent},
	} {
		response := f.dialServer().sendText(formatRawRequest(test.request)).receiveResponse().body
		assert.Contains(t, response, fmt.Sprintf(`"part":%q`, test.expectedPart), "response to %.200q", test.request)
	}
	for length := range len(framedTransaction) {
		assert.Contains(t, f.sendAndClose(t, formatRawRequest(formatPost("", "", framedTransaction[:length]))), `"part":"syntax"`, "response to the first %d bytes of the body", length)
	}
	assert.Empty(t, f.backend.getWrittenKeys())
}
