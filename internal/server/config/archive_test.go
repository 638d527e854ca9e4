package config

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

func parseWithSection(section string) (*Config, error) {
	content := newTemplate().Format()
	return document{path: "config.toml", content: append(content, section...)}.parseConfig()
}

func TestArchiveSectionRoundTrips(t *testing.T) {
	config, err := parseWithSection("")
	require.NoError(t, err)
	require.Nil(t, config.Archive)

	options := ArchiveOptions{Location: `/mnt/"a" \b`, LocalRetention: "0", SnapshotEvery: "6h"}
	require.NoError(t, options.Validate())
	config, err = parseWithSection(options.FormatSection())
	require.NoError(t, err)
	require.Equal(t, &Archive{
		Location: objectstore.Location{Directory: options.Location}, TransferBytesPerSecond: defaultArchiveBytesPerSecond,
		SnapshotPeriod: 6 * time.Hour, KeptSnapshotCount: defaultArchivedSnapshotCount, MaxLag: 10 * time.Second,
	}, config.Archive)
}

func TestInvalidArchiveSettingsAreNamed(t *testing.T) {
	for settings, expected := range map[string]string{
		"":                                          "archive.location: location is empty",
		"location = 'relative'":                     "not an absolute path",
		"location = '/a'\nlocal_retention = 100":    "archive.local_retention: is 100 bytes",
		"location = '/a'\nkeep_snapshots = 1":       "archive.keep_snapshots: is 1",
		"location = '/a'\nsnapshot_every = '1d'":    "archive.snapshot_every",
		"location = '/a'\ntransfer_per_second = 8":  "archive.transfer_per_second",
		"location = '/a'\nmax_lag = '1s'":           "archive.max_lag",
		"location = '/a'\naccept_loss_through = -1": "accept_loss_through",
		"location = '/a'\nretention = 0":            "unknown key",
	} {
		_, err := parseWithSection("[archive]\n" + settings)
		require.ErrorContains(t, err, expected)
	}
	for options, expected := range map[ArchiveOptions]string{
		{LocalRetention: "0"}:                      "need --archive",
		{Location: "/a\nb"}:                        "printable",
		{Location: "ftp://host"}:                   "--archive: location is neither",
		{Location: "/a", LocalRetention: "plenty"}: "--local-retention",
		{Location: "/a", SnapshotEvery: "0s"}:      "--archive-snapshot-every",
	} {
		require.ErrorContains(t, options.Validate(), expected)
	}
}
