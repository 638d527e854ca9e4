package client

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A release that derives another client ID would repeat the rows of an import that an older one began.
func TestImportClientIDIsStable(t *testing.T) {
	spool, err := createImportSpool("name")
	require.NoError(t, err)
	defer func() { require.NoError(t, spool.closeFile()) }()
	const rows = `{"key":"a","value":"é"} {"key":"b","delete":true}
		{"client_id":"gate","request_number":7,"conditions":[{"key":"a","transaction_id":"2.3"}],"writes":[{"key":"a","value":"x"}]}`
	for row, err := range ReadImportRows(strings.NewReader(rows), ImportOptions{IfAbsent: true}) {
		require.NoError(t, err)
		require.NoError(t, spool.appendRow(&row))
	}
	clientID, err := spool.finishWriting()
	require.NoError(t, err)
	require.Equal(t, "import.1afd4bf514ba914ec4dca5e3", clientID)

	rowBatch, err := spool.readBatch()
	require.NoError(t, err)
	require.Len(t, rowBatch, 3)
	require.Equal(t, []int{1, 1, 2}, []int{rowBatch[0].line, rowBatch[1].line, rowBatch[2].line})
	require.Equal(t, RequestID{ClientID: clientID, Number: 2}, rowBatch[1].entry.requestID)
	require.Equal(t, RequestID{ClientID: "gate", Number: 7}, rowBatch[2].entry.requestID)
}

func TestImportSendsNothingIfARowIsInvalid(t *testing.T) {
	connection, _ := startAPINodes(t, nil)
	formatWrites := func(count, valueBytes int) string {
		writes := make([]string, count)
		for index := range writes {
			writes[index] = fmt.Sprintf(`{"key":"%d","value":%q}`, index, strings.Repeat("x", valueBytes))
		}
		return `{"writes":[` + strings.Join(writes, ",") + "]}"
	}
	for _, test := range [][2]string{
		{formatWrites(0, 0), "has no writes"},
		{`{"session":"0123456789abcdef0123456789abcdef","request_number":1,"writes":[{"key":"a","value":""}]}`, "cannot have a session"},
		{formatWrites(1001, 0), "conditions and writes is 1001"},
		{formatWrites(1, 1<<20+1), "size of a value is 1048577"},
		{formatWrites(4, 1<<20), "size of the keys and values"},
		{`{"key":"` + strings.Repeat("k", 1025) + `","value":""}`, "size of a key is 1025"},
		{`{"writes":[{"key":"a","value":""},{"key":"a","delete":true}]}`, "written twice"},
		{`{"writes":[{"key":"a","add":1,"min":2,"max":1}]}`, "min is 2, expected at most max"},
		{`{"writes":[{"key":"a","add":1,"max":null}]}`, `field "/writes/0/max" is null`},
		{`{"condition":[],"writes":[{"key":"a","value":""}]}`, `unknown field "/condition"`},
		{`{"transaction_id":"2.3","writes":[{"key":"a","value":""}]}`, "only together"},
		{`{"writes":[{"system_key":"principals","value":""}]}`, `unknown field "/writes/0/system_key"`},
	} {
		_, err := connection.Import(t.Context(), strings.NewReader("{\"key\":\"first\",\"value\":\"\"}\n"+test[0]), ImportOptions{})
		require.ErrorContains(t, err, "line 2: ")
		require.ErrorContains(t, err, test[1])
	}
	_, err := connection.Get(t.Context(), "first")
	require.ErrorIs(t, err, ErrNotFound)
}

func TestImportSkipsExportedPrincipalChanges(t *testing.T) {
	const provenance = `"transaction_id":"2.3","time":"2027-01-15T08:00:00.000001Z","principal":"admin"`
	exported := `{` + provenance + `,"writes":[{"system_key":"principals","value":"admin"}]}
		{` + provenance + `,"writes":[{"key":"system_key","value":"1"}]}`
	var rows []ImportRow
	for row, err := range ReadImportRows(strings.NewReader(exported), ImportOptions{}) {
		require.NoError(t, err)
		rows = append(rows, row)
	}
	require.Equal(t, []ImportRow{{Line: 2, Transaction: Transaction{Writes: []Write{{Key: "system_key", Value: []byte("1")}}}}}, rows)
}

func TestImportOmitsOnlyTheRowsThatANodeHasFound(t *testing.T) {
	const rowCount = 10
	for _, row := range []struct {
		executedCount, missingNumber, expectedSentCount int
		hasDeadline                                     bool
	}{
		{0, 0, 10, false}, {1, 0, 9, false}, {6, 0, 4, false}, {10, 0, 0, false}, {6, 4, 5, false}, {6, 1, 5, false},
		{0, 0, 10, true}, {1, 0, 9, true}, {6, 0, 4, true}, {10, 0, 0, true}, {6, 4, 5, true}, {6, 1, 5, true},
	} {
		var sentCount atomic.Int64
		var node *mockNode
		node = startMockNode(t, func(writer http.ResponseWriter, request *http.Request) {
			requests := node.getRequests()
			switch body := requests[len(requests)-1]; request.URL.Path {
			case whoamiPath:
				fmt.Fprint(writer, `{"name":"","grants":[{"prefix":"","rights":["read","write"]}],"read_at":"2.50"}`)
			case transactionsPath:
				respondWith(http.StatusConflict, fmt.Sprintf(`{"error":{"code":"out_of_order","last_request_number":"%d"}}`, row.executedCount))(writer, request)
			case importSearchPath:
				// Each response has one row only.
				if number := regexp.MustCompile(`"request_number":(\d+)`).FindStringSubmatch(body)[1]; number == strconv.Itoa(row.missingNumber) {
					fmt.Fprint(writer, `{"rows":[{}]}`)
				} else {
					fmt.Fprintf(writer, `{"rows":[{"transaction_id":"2.%s"}]}`, number)
				}
			default:
				sentCount.Store(int64(strings.Count(body, "\n")))
				fmt.Fprint(writer, strings.Repeat(`{"status":"committed","transaction_id":"2.80"}`+"\n", int(sentCount.Load())))
			}
		})
		var input strings.Builder
		for number := 1; number <= rowCount; number++ {
			fmt.Fprintf(&input, `{"key":"%d","value":"%s"}`, number, strings.Repeat("v", minLinkLimitBytes))
		}
		c := newMockClient(t, Options{}, node)
		ctx, cancel := t.Context(), func() {}
		if row.hasDeadline {
			ctx, cancel = context.WithTimeout(ctx, time.Hour)
		}
		result, err := c.Import(ctx, strings.NewReader(input.String()), ImportOptions{})
		cancel()
		require.NoError(t, err)
		require.GreaterOrEqual(t, int(c.GetSessionToken().Version), rowCount, "session token, which must include the skipped rows")
		require.Equal(t, []int{row.expectedSentCount, row.expectedSentCount, rowCount - row.expectedSentCount},
			[]int{int(sentCount.Load()), result.CommittedCount, result.SkippedCount}, "sent, committed and skipped rows of %+v", row)
	}
}

func TestImportRowPrintsALargeRequestNumberAsAString(t *testing.T) {
	for number, expected := range map[string]string{`"9007199254740991"`: `9007199254740991`, `1886929958421902244`: `"1886929958421902244"`} {
		const format = `{"client_id":"gate","request_number":%s,"conditions":[],"writes":[{"key":"a","value":""}]}`
		var printed []string
		for row, err := range ReadImportRows(strings.NewReader(fmt.Sprintf(format, number)), ImportOptions{}) {
			require.NoError(t, err)
			text, err := row.MarshalJSON()
			require.NoError(t, err)
			printed = append(printed, string(text))
		}
		require.Equal(t, []string{fmt.Sprintf(format, expected)}, printed)
	}
}

func TestImportQueryLeavesMostOfTheDeadlineToTheRows(t *testing.T) {
	node := startMockNode(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == whoamiPath {
			fmt.Fprint(writer, `{"name":"","grants":[{"prefix":"","rights":["read","write"]}],"read_at":"2.50"}`)
			return
		}
		<-request.Context().Done()
	})
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	result := newMockClient(t, Options{}, node).executeImportQuery(ctx, request{target: importSearchPath, contentType: contentTypeJSON, body: []byte("{}"), class: classBulk})
	require.NotNil(t, result.failure)
	require.NoError(t, ctx.Err(), "an unanswered query has used the whole deadline")
}
