package importfile

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
)

// formatRows returns one "key=value" per row, and the rows' lines.
func formatRows(input io.Reader, options Options) (rows []string, lines []int, err error) {
	for row, err := range ReadRows(input, options) {
		switch lines = append(lines, row.Line); {
		case err != nil:
			return nil, nil, err
		case row.Transaction != nil:
			rows = append(rows, string(row.Transaction))
		case row.Delete:
			rows = append(rows, "delete "+row.Key)
		default:
			rows = append(rows, row.Key+"="+string(row.Value))
		}
	}
	return rows, lines, nil
}

func encodeText(t *testing.T, target encoding.Encoding, text string) string {
	encoded, err := target.NewEncoder().String(text)
	require.NoError(t, err)
	return encoded
}

func TestSavedFormsGiveTheSameRows(t *testing.T) {
	const clean = "key,value\na,\"Müller, Söhne\"\nb,007\n"
	for name, test := range map[string]struct {
		text    string
		options Options
	}{
		"clean":            {text: clean},
		"BOM and CRLF":     {text: "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n")},
		"CR":               {text: strings.ReplaceAll(clean, "\n", "\r")},
		"UTF-16":           {text: encodeText(t, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), clean)},
		"Windows-1252":     {encodeText(t, charmap.Windows1252, clean), Options{Encoding: charmap.Windows1252}},
		"semicolons":       {text: "sep=;\nKEY;Value\na;Müller, Söhne\nb;007"},
		"tabs":             {text: "value\tkey\nMüller, Söhne\ta\n007\tb\n"},
		"title above keys": {text: "Yard list,\n,\nkey,value\na,\"Müller, Söhne\"\nb,007\n"},
		"title, padding":   {text: "Yard list,,,\n,,,\n,key,value,\n,a,\"Müller, Söhne\",\n\n,,,\n,b,007,\n,,,\n"},
		"comment":          {text: "# Yard list, 15 January\n" + clean},
		"spaces":           {"key | value\n a | Müller, Söhne\n b | 007\n", Options{TrimSpace: true}},
		"no header":        {"a;Müller, Söhne;x\nb;007;y\n", Options{Columns: []string{"key", "value", "note"}, ValueColumn: "value"}},
		"other names":      {"box,note,holder\na,x,\"Müller, Söhne\"\nb,y,007\n", Options{KeyColumn: "box", ValueColumn: "holder"}},
		"base64":           {text: "key,value,value_base64\na,\"Müller, Söhne\",\nb,,MDA3\n"},
		"JSON Lines":       {text: "\ufeff{\"key\":\"a\",\"value\":\"M\\u00fcller, Söhne\"}\r\n\r\n{\"value_base64\":\"MDA3\",\"key\":\"b\"}"},
		"JSON array":       {text: "[\n {\"key\": \"a\",\n  \"value\": \"Müller, Söhne\"},\n {\"key\": \"b\", \"value\": \"007\"}\n]\n"},
		"output of a scan": {text: `{"key":"a","value":"Müller, Söhne","transaction_id":"2.3","read_at":"2.9"} {"key":"b","value":"007"}`},
	} {
		rows, _, err := formatRows(iotest.OneByteReader(strings.NewReader(test.text)), test.options)
		require.NoError(t, err, name)
		require.Equal(t, []string{"a=Müller, Söhne", "b=007"}, rows, name)
	}
}

func TestRowsHaveTheirLinesAndValues(t *testing.T) {
	for _, test := range []struct {
		text          string
		options       Options
		expectedRows  []string
		expectedLines []int
	}{
		{"title\n\nkey,value,delete\na,\"1\n2\",\n\nb,,TRUE\n", Options{}, []string{"a=1\n2", "delete b"}, []int{4, 7}},
		{"key,value\ra,\"1\r\n2\"\rb,\"\r\"\r\nc,\ufffd\n", Options{}, []string{"a=1\r\n2", "b=\r", "c=\ufffd"}, []int{2, 4, 5}},
		{"id,kg\n7,\"1,5\"\n", Options{KeyColumn: "id", RowAsJSON: true}, []string{`7={"id":"7","kg":"1,5"}`}, []int{2}},
		{"\n{\"id\": 7, \"kg\": 1.50, \"x\": null}", Options{KeyColumn: "id", RowAsJSON: true}, []string{`7={"id":7,"kg":1.50,"x":null}`}, []int{2}},
		{"{\"key\":\" a\",\n\"value\":[1, 2]}\n\n{\"key\":\"b\",\"delete\":true}\n{\"writes\":[]}", Options{}, []string{" a=[1,2]", "delete b", `{"writes":[]}`}, []int{1, 4, 5}},
	} {
		rows, lines, err := formatRows(strings.NewReader(test.text), test.options)
		require.NoError(t, err, test.text)
		require.Equal(t, test.expectedRows, rows)
		require.Equal(t, test.expectedLines, lines)
	}
}

func TestAmbiguousInputNamesItsCause(t *testing.T) {
	for text, expectedMessage := range map[string]string{
		"":                                 "holds no rows",
		"key,value\n":                      "holds no rows",
		"PK\x03\x04":                       "save it as CSV",
		"a,1\nb,2\n":                       "--columns",
		"a,1\nb,2\nkey,value\nz,3\n":       `line 1: ["a" "1"] is above the header`,
		"Yard\n\na;1;\nkey;value;\nz;3;\n": `line 3: ["a" "1" ""] is above the header`,
		"a,\nb,\nkey,value\nz,\n":          `line 1: ["a" ""] is above the header`,
		"a b,\nkey,value\nz,\n":            `line 1: ["a b" ""] is above the header`,
		"a,\n\nkey,value\nz,\n":            `line 1: ["a" ""] is above the header`,
		"sep=a,1\nkey,value\nz,3\n":        `line 1: ["sep=a" "1"] is above the header`,
		"key,value,note\na,1,x\n":          `line 1: the columns are ["key" "value" "note"]`,
		"key,value,Value\na,1,2\n":         `two columns are named "value"`,
		"key, value\na, 1\n":               "line 1: column \" value\" starts with a space",
		"key,value\na\u00a0,1\n":           "line 2: key \"a\\u00a0\" starts or ends with white space",
		"key,value\na\x00,1\n":             "control character",
		"key,value\na,M\xfcller\n":         "line 2: the text is not valid",
		"\xff\xfek\x00e\x00y\x00,\x00v\x00a\x00l\x00u\x00e\x00\n\x00\x00\xd8,\x00": "line 2: the text is not valid",
		"key,value\na,1\nb\n":                              "line 3: the row has 1 cells, expected 2",
		"key,value\na,1,5\n":                               "line 2: the row has 3 cells, expected 2",
		"key,,value\na,x,1\n":                              "column 2 holds \"x\" but has no name",
		"key,value\na,1\nkey,value\n":                      "line 3: the row repeats the header",
		"key,value\na,1\nTotal,\n":                         "row of totals",
		"key,value\n,1\n":                                  `line 2: column "key" is empty`,
		"x\nkey,value\na,\"1\nb,2\n":                       `line 3: extraneous or missing "`,
		"key,value,delete\na,1,true\n":                     "more than one of",
		"key,value\na,\"\xff\"\n":                          "line 2: the text is not valid",
		`{"key":"a","value":"\ud800"}`:                     "invalid JSON",
		"\xff\xfe{\x00\"\x00\x00\xd8\"\x00:\x001\x00}\x00": "line 1: the text is not valid",
		"transaction_id,term,version,key,value\n":          `needs exactly one column named "operation"`,
		"operation,key,value,value_base64\nmove,a,,":       `line 2: operation is "move"`,
		"key,delete\na,no\n":                               `delete is "no"`,
		`{"key":"a","delete":false}`:                       "has no value",
		`{"key":"a","value":null}`:                         `field "value" is null`,
		`{"key":"a","vaule":"1"}`:                          `["key" "vaule"]`,
		`{"key":"a","key":"b","value":"1"}`:                "duplicate",
		`[["a","1"]]`:                                      "expected a JSON object",
		`[{"key":"a","value":"1"}`:                         "unexpected EOF",
		"{\"key\":\"a\",\"value\":1}\n{\"k":                "line 2: invalid JSON",
	} {
		_, _, err := formatRows(strings.NewReader(text), Options{})
		require.ErrorContains(t, err, expectedMessage, "%q", text)
	}
}

type endlessReader struct{}

func (endlessReader) Read(buffer []byte) (int, error) {
	return copy(buffer, bytes.Repeat([]byte("x"), len(buffer))), nil
}

func TestEndlessRowIsRefused(t *testing.T) {
	for _, start := range []string{"key,value\na,\"", `{"key":"a","value":"`} {
		_, _, err := formatRows(io.MultiReader(strings.NewReader(start), endlessReader{}), Options{})
		require.ErrorIs(t, err, errRowTooLarge, start)
	}
}

func TestRandomTablesSurviveCSV(t *testing.T) {
	alphabet := []rune("ab ,;|\t\"\n'=é曹")
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var text bytes.Buffer
		writer := csv.NewWriter(&text)
		writer.Comma, writer.UseCRLF = rune(separators[random.IntN(len(separators))]), random.IntN(2) == 0
		records, expected := [][]string{{"key", "value"}}, []string{}
		for index := range 1 + random.IntN(20) {
			value := make([]rune, random.IntN(10))
			for offset := range value {
				value[offset] = alphabet[random.IntN(len(alphabet))]
			}
			records = append(records, []string{fmt.Sprint(index), string(value)})
			written := string(value)
			if writer.UseCRLF {
				written = strings.ReplaceAll(written, "\n", "\r\n") // The writer does this inside cells too.
			}
			expected = append(expected, fmt.Sprint(index, "=", written))
		}
		require.NoError(t, writer.WriteAll(records))
		actual, _, err := formatRows(&text, Options{})
		require.NoError(t, err, "seed %d", seed)
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}

func TestReorderedTableIsRefusedOrComplete(t *testing.T) {
	parts := []string{"\n", "\r", "\r\n", `"`, " ", ",", ";", "a b", "key", "#"}
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		header := []string{"address", "owner", "note", "type"}[:1+random.IntN(4)]
		keyIndex := random.IntN(len(header))
		header[keyIndex] = "key"
		records, expectedKeys := [][]string{header}, []string{}
		for rowIndex := range 1 + random.IntN(4) {
			cells := make([]string, len(header))
			for range random.IntN(6) {
				cells[random.IntN(len(cells))] += parts[random.IntN(len(parts))]
			}
			cells[keyIndex] = fmt.Sprintf("%c %d", 'a'+random.IntN(26), rowIndex)
			records, expectedKeys = append(records, cells), append(expectedKeys, cells[keyIndex])
		}
		if seed%2 == 0 {
			slices.SortFunc(records, slices.Compare)
		} else {
			random.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
		}
		var text bytes.Buffer
		writer := csv.NewWriter(&text)
		writer.Comma, writer.UseCRLF = rune(separators[random.IntN(len(separators))]), random.IntN(2) == 0
		require.NoError(t, writer.WriteAll(records))
		var skippedText string
		rows, _, err := formatRows(strings.NewReader(text.String()), Options{RowAsJSON: true, OnSkippedLine: func(_ int, line string) { skippedText += line }})
		if err != nil {
			if !slices.Equal(header, records[0]) {
				continue
			}
			// Only a row that names the key column may keep an ordinary table from being read without a flag.
			require.ErrorContains(t, err, "possible layouts", "seed %d", seed)
			require.True(t, slices.ContainsFunc(slices.Concat(records[1:]...), func(cell string) bool { return strings.Contains(cell, "key") }), "seed %d: %v", seed, err)
			rows, _, err = formatRows(strings.NewReader(text.String()), Options{RowAsJSON: true, Separator: writer.Comma, HeaderLine: 1})
			require.NoError(t, err, "seed %d", seed)
		}
		var actualKeys []string
		for _, cells := range records[:slices.IndexFunc(records, func(cells []string) bool { return cells[keyIndex] == "key" })] {
			if strings.HasPrefix(cells[0], "# ") && strings.Contains(skippedText, cells[keyIndex]) {
				actualKeys = append(actualKeys, cells[keyIndex])
			}
		}
		for _, row := range rows {
			key, _, _ := strings.Cut(row, "=")
			actualKeys = append(actualKeys, key)
		}
		require.ElementsMatch(t, expectedKeys, actualKeys, "keys of seed %d: %q", seed, &text)
	}
}

func TestTitleThatNamesTheKeyColumnIsRefused(t *testing.T) {
	options := Options{KeyColumn: "container", RowAsJSON: true}
	for _, title := range []string{"Sorted by,Container\n", "# Sorted by,Container\n\n", "Container,list\n"} {
		_, _, err := formatRows(strings.NewReader(title+"Container,Owner\nA1,x\n"), options)
		require.ErrorContains(t, err, "--header-line", title)
	}
	options.Columns = []string{"type", "container"}
	_, _, err := formatRows(strings.NewReader("Container,a\nPallet,b\n"), options)
	require.NoError(t, err)
}

func TestSecondPossibleHeaderIsRefusedWithBothLines(t *testing.T) {
	rowAsJSON := Options{KeyColumn: "container", RowAsJSON: true}
	rows := strings.Repeat("APZU4812090,1500\n", 20)
	for _, test := range []struct {
		text    string
		options Options
	}{
		{"Sorted by,Container\nContainer,Address1\n" + rows, rowAsJSON},
		{"Sorted by,Container\nContainer,2026\n", rowAsJSON},
		{"Sorted by,Container\nContainer,2026\n" + rows, rowAsJSON},
		{"Sorted by,Container\nContainer,Address1\nAcme,5 Pier Road\nBoreal,7 Pier Road\n", rowAsJSON},
		{"Sorted by,Container\nContainer,list\nContainer,Owner\n" + rows, rowAsJSON},
		{"Sorted by,Container\nContainer,Weight\n" + rows + "Container,20\n", rowAsJSON},
		{"Sorted by,Container\n" + strings.Repeat("Container,Q1\n"+rows, 4), rowAsJSON},
		{"Sorted by,Container,Owner\nContainer,Owner,Type\nA1,x,y\n", Options{KeyColumn: "container", ValueColumn: "owner"}},
	} {
		_, _, err := formatRows(strings.NewReader("\n"+test.text), test.options)
		require.ErrorContains(t, err, `--separator ',' --header-line 2   for the header ["Sorted by" "Container"`, test.text)
		require.ErrorContains(t, err, `--separator ',' --header-line 3   for the header ["Container"`, test.text)
	}
}

func TestSecondPossibleHeaderIsRefusedBelowAnyNumberOfTitles(t *testing.T) {
	for _, titleCount := range []int{0, 9, 10, 11, 1000} {
		text, headerLine := "Sorted by,Container\n"+strings.Repeat("Filter,Zone1\n", titleCount)+"Container,Address1\nAPZU4812090,Quay7\n", titleCount+2
		_, _, err := formatRows(strings.NewReader(text), Options{KeyColumn: "container", RowAsJSON: true})
		require.ErrorContains(t, err, fmt.Sprintf("--header-line %d ", headerLine))
		rows, _, err := formatRows(strings.NewReader(text), Options{KeyColumn: "container", RowAsJSON: true, HeaderLine: headerLine})
		require.NoError(t, err)
		require.Equal(t, []string{`APZU4812090={"Container":"APZU4812090","Address1":"Quay7"}`}, rows)
	}
}

func TestTitleOfOneCellDoesNotSelectTheSeparator(t *testing.T) {
	options := Options{KeyColumn: "container", RowAsJSON: true}
	for _, separator := range separators {
		text := strings.ReplaceAll("Container\n\nType,Container\nReefer,APZU4812090\n", ",", string(separator))
		_, _, err := formatRows(strings.NewReader(text), options)
		require.ErrorContains(t, err, "--separator "+formatSeparator(separator)+" --header-line 3", text)
	}
	rows, _, err := formatRows(strings.NewReader("Container\na;b\nc|d\n"), options)
	require.NoError(t, err)
	require.Len(t, rows, 2)
}

func TestDecimalCommaIsNotTheSeparator(t *testing.T) {
	options := Options{Columns: []string{"key", "value"}}
	_, _, err := formatRows(strings.NewReader("a;24,5;\nb;18,2;\n"), options)
	require.ErrorContains(t, err, "2 possible layouts")
	_, _, err = formatRows(strings.NewReader("sep=;\na;24,5;x\n"), options)
	require.ErrorContains(t, err, "none of the separators")
	for _, text := range []string{"sep=;\r\na;24,5;\r\n", "sep=;\na;24,5\n", "a,\"24,5\",,\n"} {
		rows, _, err := formatRows(strings.NewReader(text), options)
		require.NoError(t, err, text)
		require.Equal(t, []string{"a=24,5"}, rows, text)
	}
}

func TestHeaderInAnotherOrderIsRefused(t *testing.T) {
	_, _, err := formatRows(strings.NewReader("key,value\na,ship\nValue,Key\nyard,b\n"), Options{})
	require.ErrorContains(t, err, "line 3: the row repeats the header")
	rows, _, err := formatRows(strings.NewReader("key,value\nvalue,value\nkey,key\n"), Options{AcceptedKeys: []string{"key"}})
	require.NoError(t, err)
	require.Equal(t, []string{"value=value", "key=key"}, rows)
}

func TestRowOfTotalsWithoutAnEmptyCellIsRefused(t *testing.T) {
	pivot := Options{KeyColumn: "container", ValueColumn: "weight"}
	for text, options := range map[string]Options{
		"Container,Weight\na,24\nGrand Total,24\n":  pivot,
		"Container,Weight\na,24\nTotal Result,24\n": pivot,
		"Container,Weight\na,24\nTotal,24\n":        pivot,
		"key,value\na,24\nGrand Total,24\n":         {},
	} {
		_, _, err := formatRows(strings.NewReader(text), options)
		require.ErrorContains(t, err, "row of totals", text)
	}
	rows, _, err := formatRows(strings.NewReader("key,value\ntotal,24\n"), Options{})
	require.NoError(t, err)
	require.Equal(t, []string{"total=24"}, rows)
}

func TestHeaderMayHaveALineBreakInAnyCell(t *testing.T) {
	for _, text := range []string{"\"Gross\nweight\",key,value\n24,a,1\n", "Report\r\n\r\n\"Gross\r\nweight\";key;\"Net\r\nweight\";value\r\n24;a;20;1\r\n"} {
		rows, _, err := formatRows(strings.NewReader(text), Options{ValueColumn: "value"})
		require.NoError(t, err, text)
		require.Equal(t, []string{"a=1"}, rows, text)
	}
}

func TestKeyColumnNameInOrdinaryRowsIsData(t *testing.T) {
	var customers strings.Builder
	for index := range 10 {
		fmt.Fprintf(&customers, "%d,Pier %d,WA\n", index, index)
	}
	for _, test := range []struct {
		text    string
		options Options
	}{
		{"id,address1,state\n" + customers.String() + "10,Pier,ID\n", Options{KeyColumn: "id", RowAsJSON: true}},
		{"Container,Type\na,Container\nb,Pallet\nc,Container\nd,Container\n", Options{KeyColumn: "container", RowAsJSON: true}},
		{"id,name,state\n1,Alice,ID\n", Options{KeyColumn: "id", ValueColumn: "name"}},
		{"id,name,state\n1,Alice,ID\n2,Bob,WA\n", Options{KeyColumn: "id", RowAsJSON: true, HeaderLine: 1}},
		{"id,address1,state\n" + customers.String() + "10,Pier,ID\n" + customers.String(), Options{KeyColumn: "id", RowAsJSON: true, HeaderLine: 1}},
		{"No,Container,Hazardous\n9,APZU4812090,No\n10,MSKU1234565,No\n", Options{KeyColumn: "no", RowAsJSON: true}},
		{"Container,Type\nP1,Pallet\nAPZU4812090,Container\nMSKU1234565,Container\n", Options{KeyColumn: "container", RowAsJSON: true}},
		{"Container,Type\nAPZU4812090,Container\nMSKU1234565,Container\nP1,Pallet\n", Options{KeyColumn: "container", RowAsJSON: true, HeaderLine: 1}},
		{"key,value\na,key\n", Options{}},
	} {
		rows, _, err := formatRows(strings.NewReader(test.text), test.options)
		require.NoError(t, err, test.text)
		require.Len(t, rows, strings.Count(test.text, "\n")-1)
	}
}

func TestEverySkippedLineIsReported(t *testing.T) {
	skippedLines := map[int]string{}
	_, _, err := formatRows(strings.NewReader("sep=,\n# 1,x,\na,1\nb c,,\n,,\nkey,value,delete\nz,1,\n"),
		Options{OnSkippedLine: func(line int, text string) { skippedLines[line] = text }})
	require.NoError(t, err)
	require.Equal(t, map[int]string{2: "# 1,x,", 3: "a,1", 4: "b c,,"}, skippedLines)
}

func TestQuotedCellsKeepEveryByte(t *testing.T) {
	parts := []string{"\r", "\n", "\r\n", `"`, "\x00", " ", ",", "'", "=", "\ufffd", "a"}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		text, expected := "key,value", []string{}
		for index := range 10 {
			var value string
			for range random.IntN(5) {
				value += parts[random.IntN(len(parts))]
			}
			text += fmt.Sprintf(`%s%d,"%s"`, parts[random.IntN(3)], index, strings.ReplaceAll(value, `"`, `""`))
			expected = append(expected, fmt.Sprint(index, "=", value))
		}
		actual, _, err := formatRows(strings.NewReader(text), Options{})
		require.NoError(t, err, "seed %d", seed)
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}

func TestValueColumnDoesNotEmptyAValue(t *testing.T) {
	for _, text := range []string{"key,value,value_base64,note\na,,AA==,x", "key,value,delete,note\na,,true,x"} {
		_, _, err := formatRows(strings.NewReader(text), Options{ValueColumn: "value"})
		require.ErrorContains(t, err, "line 2: the row uses value_base64 or delete")
	}
}

func FuzzReadRows(f *testing.F) {
	for _, text := range []string{"key,value\na,\"b\"\n", "\xff\xfek\x00e\x00y\x00", "sep=;\r,key;x\r1;2", `[{"key":1,"value":{}}]`, `{"writes":[]}`, "version,operation,key,value,value_base64\n1,put,'a,,base64:AA=="} {
		f.Add(text, false)
		f.Add(text, true)
	}
	f.Fuzz(func(t *testing.T, text string, rowAsJSON bool) {
		previousLine := 1
		for row, err := range ReadRows(strings.NewReader(text), Options{RowAsJSON: rowAsJSON, TrimSpace: len(text)%2 == 0}) {
			if err == nil {
				require.True(t, row.Transaction != nil || (row.Key != "" && utf8.ValidString(row.Key)), "%+v", row)
				require.GreaterOrEqual(t, row.Line, previousLine)
				previousLine = row.Line
			}
		}
	})
}

func TestTableWithOnlyDecimalCommasIsNotSplitAtThem(t *testing.T) {
	rowAsJSON, columns := Options{KeyColumn: "container", RowAsJSON: true}, Options{Columns: []string{"key", "value"}}
	for _, test := range []struct {
		text            string
		options         Options
		expectedMessage string
	}{
		{"Container,Hamburg\ncontainer;weight, t\nA;1,5\nB;2,5\n", rowAsJSON, "--separator ';' --header-line 2"},
		{"sep=;\nContainer,Hamburg\n\nweight, t;container\n1.200,5;A\n;\n-2,5 t;B\n", rowAsJSON, "--separator ';' --header-line 4"},
		{"Container,Hamburg\rweight, t\tcontainer\r1,5\tA\r", rowAsJSON, "--separator tab --header-line 2"},
		{"a;x;1,5\nb;y;2,5\n", columns, "--separator ';'   and 3 names"},
		{"\n" + strings.Repeat("a;1,5;x\r\n", sampleBytes/8), columns, "--separator ';'   and 3 names"},
	} {
		_, _, err := formatRows(strings.NewReader(test.text), test.options)
		require.ErrorContains(t, err, test.expectedMessage, "%.80q", test.text)
		_, _, err = formatRows(strings.NewReader("sep=,\n"+strings.NewReplacer("sep=;\n", "", "\n;\n", "\n").Replace(test.text)), test.options)
		require.NoError(t, err, "%.80q", test.text)
	}
	for text, options := range map[string]Options{
		"a;x;1,5\nb,6\n":                    columns,
		"\"a;x;1\",5\n":                     columns,
		"Container,Tags\nA,dry;container\n": rowAsJSON,
		"key,value\nkey;1,5\nother;2,5\n":   {},
	} {
		_, _, err := formatRows(strings.NewReader(text), options)
		require.NoError(t, err, text)
	}
}

func TestTableWithTwoSeparatorsNeedsOne(t *testing.T) {
	rowAsJSON, columns := Options{KeyColumn: "container", RowAsJSON: true}, Options{Columns: []string{"key", "value"}}
	for text, options := range map[string]Options{
		"1,5;6;7\n2,8;9;10\n":                         columns,
		"a;x;1,ship\nb;y;2,yard\n":                    columns,
		"a;x;Doe, Jo\n":                               columns,
		"a|x|1,5\nb|y|2,5\n":                          columns,
		"Container,Size\n1,20;container\n2,40;reefer": rowAsJSON,
		"Container,Tags\nA,dry;container\nB,wet;box":  rowAsJSON,
	} {
		_, _, err := formatRows(strings.NewReader(text), options)
		require.ErrorContains(t, err, "--separator ','", text)
		options.Separator = ','
		_, _, err = formatRows(strings.NewReader(text), options)
		require.NoError(t, err, text)
	}
}

func TestDecimalCommaIsRecognizedInEachNumberFormat(t *testing.T) {
	for _, number := range []string{"1 200,5", "1\u202f200,5", "1,5\u00a0%", "€ 1,50", "1,5E+03", ",5", "1,5kg", "1,5-", "(1,5)", "\u22121,5"} {
		_, _, err := formatRows(strings.NewReader("a;x;2,5\nb;y;"+number+"\n"), Options{Columns: []string{"key", "value"}})
		require.ErrorContains(t, err, "--separator ';'   and 3 names", number)
	}
}

func TestKeyThatNamesItsColumnNeedsAFlag(t *testing.T) {
	options := Options{KeyColumn: "name", ValueColumn: "status"}
	for _, text := range []string{
		"name,status\nA,1\nname,state\nB,2\n",
		"name,status\nA,full\nname,state\nB,empty\n",
		"name,status\nMSKU1,full\nname,State\nTGHU2,empty\nname,condition\nTGHU3,empty\n",
		"name,status,owner\nA,full,x\nname,state,owner\nB,empty,y\n",
		"name,status\nid,int64\nname,string\nage,int32\n",
		"name,status\nid,1\nname,\nage,3\n",
	} {
		for _, title := range []string{"", "Field lengths 2027,\n,\n"} {
			options.AcceptedKeys = nil
			_, _, err := formatRows(strings.NewReader(title+strings.ReplaceAll(text, "\nname,", "\nName,")), options)
			require.ErrorContains(t, err, `--accept-key "Name"`, text)
			options.AcceptedKeys = []string{"name"}
			rows, _, err := formatRows(strings.NewReader(title+text), options)
			require.NoError(t, err, text)
			require.Len(t, rows, strings.Count(text, "\n")-1)
		}
	}
}

func TestKeyThatIsALabelOfTotalsInAnOrdinaryRow(t *testing.T) {
	options := Options{KeyColumn: "code", RowAsJSON: true}
	for _, text := range []string{"Change,Country,Code,Name,Date\n,DE,SUM,Sumte,0901\n", "code,name\nSUM,Sumter\n", "code,sector\nTotal,energy\n"} {
		_, _, err := formatRows(strings.NewReader(text), options)
		require.NoError(t, err, text)
	}
	for _, key := range []string{"Total", "SUM"} {
		text := "country,code,weight\nFR," + key + ",24\n"
		_, _, err := formatRows(strings.NewReader(text), options)
		require.ErrorContains(t, err, fmt.Sprintf("--accept-key %q", key))
		_, _, err = formatRows(strings.NewReader(text), Options{KeyColumn: "code", RowAsJSON: true, AcceptedKeys: []string{key}})
		require.NoError(t, err)
	}
}

func TestTrimSpaceRemovesPaddingAroundQuotedCells(t *testing.T) {
	paddings := []string{"", " ", "   ", "\t"}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		separator := string(separators[random.IntN(len(separators))])
		formatCell := func(cell string) string {
			if strings.ContainsAny(cell, "\"\n"+separators) || random.IntN(2) == 0 {
				cell = `"` + strings.ReplaceAll(cell, `"`, `""`) + `"`
			}
			return strings.ReplaceAll(paddings[random.IntN(4)], separator, "") + cell + strings.ReplaceAll(paddings[random.IntN(4)], separator, "")
		}
		text, expected := ` "key" `+separator+` "value" `+"\r\n", []string{}
		for index, value := range []string{"", "a b", `a" "b`, "a, \"b\" ;\n c"} {
			text += formatCell(fmt.Sprint(index)) + separator + formatCell(value) + "\r\n"
			expected = append(expected, fmt.Sprint(index, "=", value))
		}
		actual, _, err := formatRows(iotest.OneByteReader(strings.NewReader(text)), Options{TrimSpace: true})
		require.NoError(t, err, "seed %d: %q", seed, text)
		require.Equal(t, expected, actual, "seed %d", seed)
	}
	_, _, err := formatRows(strings.NewReader("key,value\na, \"b\" \"c\"\n"), Options{TrimSpace: true})
	require.ErrorIs(t, err, csv.ErrQuote)
	_, _, err = formatRows(strings.NewReader("key,value\na, \"b\"\n"), Options{})
	require.ErrorContains(t, err, "--trim-space")
}

// The titles and cells are chosen to look like headers and to contain other separators.
func TestRandomLayoutIsReadOrRefused(t *testing.T) {
	words := []string{"Container", "Sorted by", "Hamburg", "2026", "Doe, Jo", "1,5", "a;b", "Type"}
	acceptedCount := 0
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		columnCount, titleCount := 2+random.IntN(2), random.IntN(2)
		keyIndex, separator := random.IntN(columnCount), rune(separators[random.IntN(3)])
		var text bytes.Buffer
		writeRecord := func(separator rune, cellCount int, key string) {
			cells := make([]string, cellCount)
			for index, wordIndex := range random.Perm(len(words) - 1)[:cellCount] {
				if cells[index] = words[wordIndex]; key == "container" {
					cells[index] = words[wordIndex+1]
				}
			}
			if key != "" {
				cells[keyIndex] = key
			}
			writer := csv.NewWriter(&text)
			writer.Comma = separator
			require.NoError(t, writer.WriteAll([][]string{cells}))
		}
		for range titleCount {
			writeRecord(rune(separators[random.IntN(3)]), 1+random.IntN(3), "")
		}
		writeRecord(separator, columnCount, "container")
		expectedKeys := []string{"A", "B1", "C"}[:1+random.IntN(3)]
		for _, key := range expectedKeys {
			writeRecord(separator, columnCount, key)
		}
		for _, options := range []Options{{}, {Separator: separator, HeaderLine: titleCount + 1}} {
			options.KeyColumn, options.RowAsJSON = "container", true
			rows, _, err := formatRows(strings.NewReader(text.String()), options)
			if err != nil {
				require.Zero(t, options.HeaderLine, "seed %d: %q: %v", seed, &text, err)
				continue
			}
			acceptedCount++
			for index := range rows {
				rows[index], _, _ = strings.Cut(rows[index], "=")
			}
			require.Equal(t, expectedKeys, rows, "keys of seed %d: %q", seed, &text)
		}
	}
	require.Greater(t, acceptedCount, 4500)
}
