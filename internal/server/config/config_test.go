package config

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const validDocument = `format_version = 1
node_id = 1
insecure = true
# settings
[members.1]
peer_address = "127.0.0.1:7501"
client_address = "127.0.0.1:7401"
[members.2]
peer_address = "[::1]:7502"
client_address = "db2.example:7402"
`

func newTemplate() Template {
	return Template{NodeID: 1, Members: []Member{{ID: 1, PeerAddress: "127.0.0.1:1", ClientAddress: "127.0.0.1:2"}}, ArchiveSection: ArchiveOptions{}.FormatSection()}
}

func TestCommentedSettingsAreTheDefaults(t *testing.T) {
	content := string(newTemplate().Format())
	expected, err := document{content: []byte(content)}.parseConfig()
	require.NoError(t, err)
	for _, key := range []string{"memory_budget", "wal_retention", "wal_retention_minutes", "leader_priority", "scrub_per_second"} {
		require.Contains(t, content, "# "+key)
		content = strings.Replace(content, "# "+key, key, 1)
	}
	actual, err := document{content: []byte(content)}.parseConfig()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestSiteAndRetentionSettings(t *testing.T) {
	parseSetting := func(setting string) (*Config, error) {
		return document{content: append([]byte(setting+"\n"), newTemplate().Format()...)}.parseConfig()
	}
	for setting, expected := range map[string]string{
		`site = "quay 1"`:             `site: site label "quay 1" is invalid`,
		"leader_priority = 256":       "leader_priority: is 256, expected 0 to 255",
		"leader_priority = -1":        "leader_priority: is -1, expected 0 to 255",
		"wal_retention_minutes = 241": "wal_retention_minutes: is 241, expected 0 to 240",
	} {
		_, err := parseSetting(setting)
		require.ErrorContains(t, err, expected)
	}
	for setting, expected := range map[string]float64{`wal_retention = "8 GiB"`: 20, `wal_retention = "1 GiB"`: 0, "wal_retention = '1 GiB'\nwal_retention_minutes = 5": 5} {
		config, err := parseSetting(setting)
		require.NoError(t, err)
		require.Equal(t, expected, config.WALRetentionDuration.Minutes(), setting)
	}
}

func TestNormalizeAddress(t *testing.T) {
	for address, expected := range map[string]string{
		"Db1:80":               "db1:80",
		"3com.example.:1":      "3com.example.:1",
		"[0::1]:65535":         "[::1]:65535",
		"[::ffff:10.0.0.1]:80": "10.0.0.1:80",
	} {
		actual, err := normalizeAddress(address)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for _, address := range []string{
		"", "host", ":80", "0.0.0.0:80", "[::]:80", "::1:80", "host:0", "host:65536", "host:http",
		"http://host:80", "a b:80", "user@host:80", "10.0.0.256:80", "host\n:80", "\u212a:80",
	} {
		_, err := normalizeAddress(address)
		require.Error(t, err, "%q", address)
	}
}

func FuzzParseConfig(f *testing.F) {
	f.Add(validDocument)
	f.Add("format_version=1\nnode_id=1\ninsecure=true\nmemory_budget='1 GB'\nmembers.1={peer_address='a:1',client_address='a:2'}")
	f.Fuzz(func(t *testing.T, content string) {
		config, err := document{path: FileName, content: []byte(content)}.parseConfig()
		if err != nil {
			require.True(t, strings.HasPrefix(err.Error(), FileName+":"), err)
			require.NotContains(t, err.Error(), "\x1b")
			return
		}
		rewritten, err := document{content: Template{NodeID: config.NodeID, Members: config.Members}.Format()}.parseConfig()
		require.NoError(t, err)
		require.Equal(t, config.Members, rewritten.Members)
	})
}

func FuzzParseMember(f *testing.F) {
	f.Add("1, db1.example:7500, [fd00::1]:7400")
	f.Add("1,a:1,a:2, quay")
	f.Fuzz(func(t *testing.T, text string) {
		member, err := ParseMember(text)
		if err != nil || validateMembers([]Member{member}) != nil {
			return
		}
		config, err := document{content: Template{NodeID: member.ID, Members: []Member{member}}.Format()}.parseConfig()
		require.NoError(t, err)
		require.Equal(t, member.Site, config.Placement.Site)
		member.Site = ""
		require.Equal(t, []Member{member}, config.Members)
	})
}
