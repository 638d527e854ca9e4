package audit

import (
	"bytes"
	"encoding/base64"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestExportFormats(t *testing.T) {
	l := generateLedger(t, 1, 1)
	l.appendTransaction(ledger.Write{Key: []byte("container/1"), Value: []byte(`=held "by" A`)}, ledger.Write{Key: []byte("hold/1"), Delete: true})
	l.appendTransaction(ledger.Write{Key: []byte("event/1"), Value: []byte{0xfb, 0xff}})
	l.appendCheckpoint(3)
	directory := l.writeDirectory()
	const (
		firstLine = `{"transaction_id":"2.2","time":"2027-01-15T08:00:00.000001Z","principal":"clerk","client_id":"gate-17","request_number":1,"request_number_string":"1",` +
			`"writes":[{"key":"container/1","value":"=held \"by\" A"},{"key":"hold/1","delete":true}]}` + "\n"
		secondLine = `{"transaction_id":"2.3","time":"2027-01-15T08:00:00.000002Z","principal":"clerk","client_id":"gate-17","request_number":2,"request_number_string":"2",` +
			`"writes":[{"key":"event/1","value_base64":"+/8="}]}` + "\n"
	)
	for options, expected := range map[ExportOptions]string{
		{}:                      firstLine + secondLine,
		{Prefix: "hold/"}:       firstLine,
		{Prefix: "none/"}:       "",
		{Range: Range{From: 3}}: secondLine,
		{Range: Range{To: 2}}:   firstLine,
		{Format: FormatCSV}: csvHeader +
			`'2.2,2,2,2027-01-15T08:00:00.000001Z,"clerk","gate-17",1,put,"container/1","'=held ""by"" A",,` + "\r\n" +
			`'2.2,2,2,2027-01-15T08:00:00.000001Z,"clerk","gate-17",1,delete,"hold/1",,,` + "\r\n" +
			`'2.3,2,3,2027-01-15T08:00:00.000002Z,"clerk","gate-17",2,put,"event/1",,base64:+/8=,` + "\r\n",
	} {
		var output strings.Builder
		require.NoError(t, Source{Directory: directory}.Export(t.Context(), options, &output))
		require.Equal(t, expected, output.String(), "options %+v", options)
	}
}

func TestExportKeepsOrderAcrossBatchesAndStopsAtDamage(t *testing.T) {
	l := newTestLedger(t, 1, 1<<20, 1000)
	var expected []byte
	for index := range 300 {
		l.appendTransaction(ledger.Write{Key: fmt.Append(nil, index), Value: bytes.Repeat([]byte("v"), 10_000)})
		expected = AppendTransactionJSON(expected, &l.records[index+1])
	}
	l.appendCheckpoint(l.getLastVersion())
	l.appendTransaction(ledger.Write{Key: []byte("damaged"), Delete: true})
	chunks := l.encodeChunks()
	last := &chunks[len(chunks)-1]
	last.content = flipByte(last.content, len(last.content)-1, 1)
	directory := writeChunks(t, chunks)

	var output bytes.Buffer
	require.ErrorIs(t, Source{Directory: directory}.Export(t.Context(), ExportOptions{}, &output), ledger.ErrCorrupt)
	require.True(t, bytes.Equal(expected, output.Bytes()))

	closed, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	require.NoError(t, closed.Close())
	require.ErrorIs(t, Source{Directory: directory}.Export(t.Context(), ExportOptions{}, closed), os.ErrClosed)
}

func TestExportSelectsRecordsInsideSpans(t *testing.T) {
	l := newTestLedger(t, 1, 1<<20, 1000)
	options := ExportOptions{Range: Range{From: 50, To: 250}, Prefix: "0/"}
	var expected []byte
	for index := range 300 {
		l.appendTransaction(ledger.Write{Key: fmt.Appendf(nil, "%d/%d", index%3, index), Value: bytes.Repeat([]byte("v"), 10_000)})
		if version := index + 2; index%3 == 0 && version >= 50 && version <= 250 {
			expected = AppendTransactionJSON(expected, &l.records[version-1])
		}
	}
	l.appendCheckpoint(260)
	l.appendTransaction(ledger.Write{Key: []byte("damaged"), Delete: true})
	chunks := l.encodeChunks()
	last := &chunks[len(chunks)-1]
	last.content = flipByte(last.content, len(last.content)-1, 1) // Beyond the checkpoint that covers options.To.

	var output bytes.Buffer
	require.NoError(t, Source{Directory: writeChunks(t, chunks)}.Export(t.Context(), options, &output))
	require.True(t, bytes.Equal(expected, output.Bytes()))
}

// FuzzExportEncoding checks that both formats are reversible, and that neither
// holds a control character or a formula.
func FuzzExportEncoding(f *testing.F) {
	for _, seed := range []string{
		"", "plain", "=1+1", "+1", "-1", "@SUM(A1)", " =1", "\t=1", "＝1", "a;=1", `a;"=1`, "'text", "base64:AA==",
		`a,"b"\`, "a\r\n=1", "\x1b[2J", "\u009b\u2028\u202e\x7f", "\xfb\xff", "港\ufffd😀",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		record := &ledger.Record{Principal: content, ClientID: content, Writes: []ledger.Write{{Key: content, Value: content}}}
		line, row := string(AppendTransactionJSON(nil, record)), string(appendTransactionCSV(nil, record))
		for _, text := range []string{strings.TrimSuffix(line, "\n"), strings.TrimSuffix(row, "\r\n")} {
			require.True(t, utf8.ValidString(text))
			require.False(t, strings.ContainsFunc(text, unicode.IsControl))
		}

		var decoded struct {
			Writes []struct {
				Value       string
				ValueBase64 []byte `json:"value_base64"`
			}
		}
		require.NoError(t, json.Unmarshal([]byte(line), &decoded))
		require.Equal(t, string(content), decoded.Writes[0].Value+string(decoded.Writes[0].ValueBase64))

		require.NotRegexp(t, `;"*[=+@-]`, row)
		cells, err := csv.NewReader(strings.NewReader(row)).Read()
		require.NoError(t, err)
		require.Len(t, cells, strings.Count(csvHeader, ",")+1)
		for _, cell := range []string{cells[4], cells[5], cells[8], cells[9] + cells[10]} {
			require.NotRegexp(t, `^\s*[=+@＝-]`, cell)
			actual := []byte(strings.TrimPrefix(cell, "'"))
			if encoded, isEncoded := strings.CutPrefix(cell, csvBase64Marker); isEncoded {
				actual, err = base64.StdEncoding.DecodeString(encoded)
				require.NoError(t, err)
			}
			require.Equal(t, string(content), string(actual))
		}
	})
}
