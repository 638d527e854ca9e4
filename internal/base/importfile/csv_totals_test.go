package importfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRowOfTotalsIsRecognizedInAnyLanguage(t *testing.T) {
	options := Options{KeyColumn: "name", ValueColumn: "weight"}
	for rows, isTotal := range map[string]bool{
		"C1;A;24\nC2;B;18\nKopā;;42":                   true,
		"north;A;24\nsouth;B;18\nKopā;;42":             true,
		"C1;A;1.200,5\nC2;B;€ 0,25\nKopā;all;1.200,75": true,
		"C1;A;1,200.5\nC2;B;-0.25\nKopā;all;1,200.25":  true,
		"a;A;500\nb;B;300\nc;C;201\nKopā;all;1 001":    true,
		"a;A;24\nb;B;18\nGesamtergebnis;;21":           true,
		"a;A;1\nb;B;2\nc;C;3":                          false,
		"C1;A;1\nC2;B;2\nC3;C;3":                       false,
		"C1;;1\nC2;B;2\nC3;;3":                         false,
		"C1;A;24\nlast;;24":                            false,
		"C1;A;0\nC2;B;0\nlast;;0":                      false,
		"C1;A;24\nC2;B;18\nother;;42\nC3;C;5":          false,
	} {
		_, _, err := formatRows(strings.NewReader("name;owner;weight\n"+rows+"\n"), options)
		if isTotal {
			require.ErrorContains(t, err, "row of totals", rows)
			accepting := options
			accepting.AcceptedKeys = []string{"Kopā", "Gesamtergebnis"}
			_, _, err = formatRows(strings.NewReader("name;owner;weight\n"+rows+"\n"), accepting)
		}
		require.NoError(t, err, rows)
	}
}

func FuzzParseNumber(f *testing.F) {
	f.Add("€ -1.200,50")
	f.Fuzz(func(t *testing.T, cell string) {
		if _, isNumber := parseNumber(cell); isNumber {
			require.True(t, strings.ContainsAny(cell, "0123456789"), "cell %q counts as a number", cell)
		}
	})
}
