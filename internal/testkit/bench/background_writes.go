package bench

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"hubbard.example/ledgerkv/client"
)

const (
	streamTarget    = "/v1/transactions/stream"
	streamLineCount = 1000
	importRowCount  = 50_000
)

// newWriteSender repeats one body, which holds transactionCount transactions.
func newWriteSender(target string, transactionCount int, buildBody func(clientIndex int) []byte) backgroundSender {
	return func(ctx context.Context, c *backgroundClient) error {
		if c.requestBody == nil {
			c.requestBody = buildBody(c.index)
		}
		answer, err := c.fetchAnswer(ctx, http.MethodPost, target)
		if err != nil {
			return err
		}
		committedCount := bytes.Count(answer, []byte(`"committed"`))
		if c.unitCount.Add(int64(committedCount)); committedCount != transactionCount {
			return classifyFailure(answer, fmt.Sprintf("%d committed transactions, expected %d", committedCount, transactionCount))
		}
		return nil
	}
}

func newConditionStreamSender(lineCount, conditionCount int) backgroundSender {
	return newWriteSender(streamTarget, lineCount, func(int) (body []byte) {
		for lineIndex := range lineCount {
			body = append(body, `{"conditions":[`...)
			for index := range conditionCount {
				body = fmt.Appendf(body, `{"key":"%s","exists":true},`, getLargeValueKey((lineIndex*conditionCount+index)%largeValueCount))
			}
			body = append(body[:len(body)-1], `],"writes":[{"key":"`+backgroundKeyPrefix+`checked","value":"v"}]}`+"\n"...)
		}
		return body
	})
}

// appendWrites appends the JSON of count writes under name/clientIndex, each between prefix and suffix.
func appendWrites(body []byte, name string, clientIndex, count, valueBytes int, prefix, suffix string) []byte {
	start := fmt.Sprintf(`%s{"key":"%s%s/%d/`, prefix, backgroundKeyPrefix, name, clientIndex)
	end := `","value":"` + strings.Repeat("v", valueBytes) + `"}` + suffix
	body = append(make([]byte, 0, len(body)+count*(len(start)+len(strconv.Itoa(count))+len(end))+1), body...)
	for index := range count {
		body = append(strconv.AppendInt(append(body, start...), int64(index), 10), end...)
	}
	return body
}

func newTransactionSender(name string, writeCount, valueBytes int) backgroundSender {
	return newWriteSender("/v1/transactions", 1, func(clientIndex int) []byte {
		body := appendWrites([]byte(`{"writes":[`), name, clientIndex, writeCount, valueBytes, "", ",")
		return append(body[:len(body)-1], "]}"...)
	})
}

func buildStreamBody(clientIndex int) []byte {
	return appendWrites(nil, "stream", clientIndex, streamLineCount, rowValueBytes, `{"writes":[`, "]}\n")
}

// sendImport imports one file with the Go client, under a new name each time.
func sendImport(ctx context.Context, c *backgroundClient) error {
	if c.requestBody == nil {
		c.requestBody = appendWrites(nil, "import", c.index, importRowCount, rowValueBytes, "", "\n")
	}
	connection, err := client.New(c.cluster)
	if err != nil {
		return err
	}
	defer connection.Close()
	result, err := connection.Import(ctx, bytes.NewReader(c.requestBody), client.ImportOptions{Name: rand.Text()})
	switch c.unitCount.Add(int64(result.CommittedCount)); {
	case errors.Is(err, client.ErrOverloaded):
		return errBackgroundOverloaded
	case err == nil && result.CommittedCount != importRowCount:
		return newCheckError("the import committed %d rows, expected %d", result.CommittedCount, importRowCount)
	}
	return err
}
