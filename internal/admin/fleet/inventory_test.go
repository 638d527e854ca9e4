package fleet

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const plainInventory = "name,endpoints,ca_file,token_file\nGöteborg,https://a:1 https://b:1,ca.pem,/etc/token\nhull,http://c:1,,\n"

func TestInventoryFormsGiveSameClusters(t *testing.T) {
	expected := []Cluster{
		{Name: "Göteborg", Endpoints: []string{"https://a:1", "https://b:1"}, CAFile: "base/ca.pem", TokenFile: "/etc/token"},
		{Name: "hull", Endpoints: []string{"http://c:1"}},
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(plainInventory, ",", "\t"))
	require.NoError(t, err)
	for name, text := range map[string]string{
		"plain":           plainInventory,
		"BOM and CRLF":    "\ufeff" + strings.ReplaceAll(plainInventory, "\n", "\r\n"),
		"CR":              strings.ReplaceAll(plainInventory, "\n", "\r"),
		"UTF-16 and tabs": utf16,
		"title and notes": "sep=;\nPorts \"2027\";;\n;;\n" + strings.ReplaceAll(plainInventory, ",", ";") + ";;;\n# old;http://d:1\n",
		"row per node":    "Owner, Cluster ,Token file,CA File,Endpoint\nx,Göteborg,/etc/token,ca.pem,https://a:1/\ny,hull,,,http://c:1\nz,Göteborg,,,https://b:1",
		"column per node": "name,endpoint 1,endpoint 2,ca_file,token_file\nGöteborg,https://a:1,https://b:1,ca.pem,/etc/token\nhull,http://c:1",
		"quoted list":     strings.Replace(plainInventory, "https://a:1 https://b:1", "\"https://a:1,\nhttps://b:1\"", 1),
	} {
		actual, err := ParseInventory(strings.NewReader(text), "base")
		require.NoError(t, err, name)
		require.Equal(t, expected, actual, name)
	}
}

func TestInventoryErrorNamesCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                               "no header row",
		"name,endpoints\n":                               "lists no cluster",
		"name,cluster,endpoints\n":                       "columns 1 and 2",
		plainInventory + "x,a:1":                         `line 4: endpoint "a:1" is not of the form`,
		plainInventory + "x":                             `line 4: the row has name "x" and 0 endpoints`,
		plainInventory + "\xf6,http://a":                 "line 4: \"\\xf6\" is not UTF-8",
		plainInventory + "x,\"http://a:1":                "line 4",
		plainInventory + "x,http://a:1,http://b:1":       "separate endpoints with spaces",
		"name,endpoints\nx,http://a:1,http://b:1":        "separate endpoints with spaces",
		plainInventory + "Göteborg,http://a:1,other.pem": "differs from",
		strings.Repeat("\n", maxInventoryBytes+1):        "exceeds the limit",
	} {
		_, err := ParseInventory(strings.NewReader(text), "")
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseInventory(f *testing.F) {
	f.Add(plainInventory)
	f.Add("\xff\xfen\x00;\"\r")
	f.Fuzz(func(t *testing.T, text string) {
		clusters, err := ParseInventory(strings.NewReader(text), "")
		require.Equal(t, err != nil, len(clusters) == 0)
		for _, cluster := range clusters {
			require.NotEmpty(t, cluster.Name)
			require.True(t, len(cluster.Endpoints) > 0 || cluster.CredentialsDirectory != "")
		}
	})
}

func TestClusterAboveTheHeaderIsRefused(t *testing.T) {
	_, err := ParseInventory(strings.NewReader("hull,http://c:1\nname,endpoints\nrotterdam,http://a:1\n"), "base")
	require.ErrorContains(t, err, `cluster "hull" is above the header`)
}

func TestRowThatResemblesTheHeaderIsACluster(t *testing.T) {
	clusters, err := ParseInventory(strings.NewReader(
		"name,endpoints,credentials\nrotterdam,,credentials/1\ncluster-2,,credentials/2\ncluster,,credentials/\nName, Endpoints,CREDENTIALS\n"), "")
	require.NoError(t, err)
	require.Equal(t, []Cluster{
		{Name: "rotterdam", CredentialsDirectory: "credentials/1"}, {Name: "cluster-2", CredentialsDirectory: "credentials/2"}, {Name: "cluster", CredentialsDirectory: "credentials"},
	}, clusters)

	_, err = ParseInventory(strings.NewReader("cluster-2,,credentials/2\nname,endpoints,credentials\nrotterdam,,credentials/1\n"), "")
	require.ErrorContains(t, err, "above the header")
	_, err = ParseInventory(strings.NewReader("name,credentials\nrotterdam,credentials/1\ncredentials,name\ncredentials/2,hull\n"), "")
	require.ErrorContains(t, err, "line 3")
}
