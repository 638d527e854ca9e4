package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/pelletier/go-toml/v2"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	defaultLocalRetentionBytes   = 100 << 30
	defaultArchiveBytesPerSecond = 512 << 20
	defaultArchiveSnapshotPeriod = "24h"
	defaultArchivedSnapshotCount = 7
	defaultArchiveMaxLag         = "10s"
	minArchiveMaxLag             = 5 * time.Second
	minArchivedSnapshotCount     = 2
	minArchiveSnapshotPeriod     = time.Second
)

const archiveTemplate = `
# Sealed chunks and periodic snapshots go to a directory that every node mounts,
# or to "s3://BUCKET/PREFIX?endpoint=URL&region=NAME". Without this section
# nothing is pruned.
%s
%s

# AWS credentials file, relative to this directory. Without it, the AWS
# environment variables and ~/.aws apply.
# credentials_file = "archive.credentials"

# Sealed chunks that stay on this node after their archived copies are verified.
%s

# Time between two archived snapshots, and how many are kept.
%s
# keep_snapshots = %d

# Chunk bytes read and transferred each second; snapshots get half as much again.
# transfer_per_second = %q

# Time within which a committed transaction and its signature are archived.
# max_lag = %q
`

// Archive is the [archive] section.
type Archive struct {
	// Location, if it is a directory, is an absolute path.
	Location objectstore.Location
	// CredentialsFile is empty, absolute, or relative to Config.Directory.
	CredentialsFile        string
	LocalRetentionBytes    int64
	TransferBytesPerSecond int64
	SnapshotPeriod         time.Duration
	KeptSnapshotCount      int
	MaxLag                 time.Duration
	// AcceptedLossVersion ends the records that the archive need not hold.
	AcceptedLossVersion ledger.Version
}

type archiveSchema struct {
	Location        string `toml:"location"`
	CredentialsFile string `toml:"credentials_file,omitempty"`
	LocalRetention  any    `toml:"local_retention"`
	TransferRate    any    `toml:"transfer_per_second"`
	SnapshotEvery   string `toml:"snapshot_every,omitempty"`
	KeepSnapshots   *int   `toml:"keep_snapshots"`
	MaxLag          string `toml:"max_lag,omitempty"`
	AcceptedLoss    uint64 `toml:"accept_loss_through,omitempty"`
}

// ArchiveOptions holds the text of a new [archive] section. Empty fields take their defaults.
type ArchiveOptions struct {
	Location       string
	LocalRetention string
	SnapshotEvery  string
}

func (d document) parseArchive(values *archiveSchema) (archive *Archive, err error) {
	if values == nil {
		return nil, nil
	}
	archive = &Archive{CredentialsFile: values.CredentialsFile, KeptSnapshotCount: defaultArchivedSnapshotCount}
	if archive.Location, err = parseArchiveLocation(values.Location); err != nil {
		return nil, d.newKeyError("archive.location", err)
	}
	if archive.CredentialsFile != "" && archive.Location.Directory != "" {
		return nil, d.newKeyError("archive.credentials_file", errors.New("applies only with a location of the form s3://BUCKET/PREFIX"))
	}
	if archive.SnapshotPeriod, err = parseSnapshotPeriod(values.SnapshotEvery); err != nil {
		return nil, d.newKeyError("archive.snapshot_every", err)
	}
	if archive.MaxLag, err = parseMinDuration(cmp.Or(values.MaxLag, defaultArchiveMaxLag), minArchiveMaxLag, "30s"); err != nil {
		return nil, d.newKeyError("archive.max_lag", err)
	}
	archive.AcceptedLossVersion = ledger.Version(values.AcceptedLoss)
	if values.KeepSnapshots != nil {
		archive.KeptSnapshotCount = *values.KeepSnapshots
	}
	if archive.KeptSnapshotCount < minArchivedSnapshotCount {
		return nil, d.newKeyError("archive.keep_snapshots", fmt.Errorf("is %d, expected at least %d", archive.KeptSnapshotCount, minArchivedSnapshotCount))
	}
	if archive.LocalRetentionBytes, err = d.parseSize("archive.local_retention", values.LocalRetention, defaultLocalRetentionBytes, 0); err != nil {
		return nil, err
	}
	if err := checkLocalRetention(archive.LocalRetentionBytes); err != nil {
		return nil, d.newKeyError("archive.local_retention", err)
	}
	if archive.TransferBytesPerSecond, err = d.parseSize("archive.transfer_per_second", values.TransferRate, defaultArchiveBytesPerSecond, 64<<10); err != nil {
		return nil, err
	}
	return archive, nil
}

func parseArchiveLocation(text string) (objectstore.Location, error) {
	location, err := objectstore.ParseLocation(text)
	if err == nil && location.Directory != "" && !filepath.IsAbs(location.Directory) {
		err = fmt.Errorf("directory %.200q is not an absolute path", text)
	}
	return location, err
}

func parseSnapshotPeriod(text string) (time.Duration, error) {
	return parseMinDuration(cmp.Or(text, defaultArchiveSnapshotPeriod), minArchiveSnapshotPeriod, "6h")
}

func parseMinDuration(text string, minimum time.Duration, example string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if err != nil || duration < minimum {
		return 0, fmt.Errorf("%.64q is not a duration of at least %v, such as %q", text, minimum, example)
	}
	return duration, nil
}

// checkLocalRetention catches an omitted unit, as in local_retention = 100.
func checkLocalRetention(sizeBytes int64) error {
	if sizeBytes > 0 && sizeBytes < 1<<10 {
		return fmt.Errorf("is %d bytes, expected 0 or at least 1 KiB", sizeBytes)
	}
	return nil
}

// Validate names each invalid field by its flag.
func (o ArchiveOptions) Validate() error {
	if o.Location == "" {
		if o != (ArchiveOptions{}) {
			return errors.New("--local-retention and --archive-snapshot-every need --archive")
		}
		return nil
	}
	if !utf8.ValidString(o.Location) || strings.ContainsFunc(o.Location+o.LocalRetention, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return errors.New("--archive and --local-retention must be printable UTF-8")
	}
	if _, err := parseArchiveLocation(o.Location); err != nil {
		return fmt.Errorf("--archive: %w", err)
	}
	if _, err := parseSnapshotPeriod(o.SnapshotEvery); err != nil {
		return fmt.Errorf("--archive-snapshot-every: %w", err)
	}
	if o.LocalRetention == "" {
		return nil
	}
	sizeBytes, err := ParseSize(o.LocalRetention)
	if err == nil {
		err = checkLocalRetention(sizeBytes)
	}
	if err != nil {
		return fmt.Errorf("--local-retention: %w", err)
	}
	return nil
}

// FormatSection comments out each setting that o leaves empty.
func (o ArchiveOptions) FormatSection() string {
	formatSetting := func(key, value, example string) string {
		if value == "" {
			return fmt.Sprintf("# %s = %q", key, example)
		}
		return fmt.Sprintf("%s = %q", key, value)
	}
	header := "[archive]"
	if o.Location == "" {
		header = "# " + header
	}
	return fmt.Sprintf(archiveTemplate, header, formatSetting("location", o.Location, "/mnt/archive/ledgers"),
		formatSetting("local_retention", o.LocalRetention, humanize.IBytes(defaultLocalRetentionBytes)),
		formatSetting("snapshot_every", o.SnapshotEvery, defaultArchiveSnapshotPeriod),
		defaultArchivedSnapshotCount, humanize.IBytes(defaultArchiveBytesPerSecond), defaultArchiveMaxLag)
}

// CopyArchiveSection returns the [archive] section of the first of peers whose
// config.toml in clusterDirectory has one, or "". Without it, a new member would
// copy and keep the whole ledger.
func CopyArchiveSection(clusterDirectory string, peers []Member) (string, error) {
	for _, peer := range peers {
		source := document{path: GetConfigPath(clusterDirectory, peer.ID)}
		var err error
		if source.content, err = ReadTextFile(source.path); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return "", err
		}
		values, err := source.decodeSchema()
		if err != nil {
			return "", err
		}
		if values.Archive != nil {
			settings, err := toml.Marshal(values.Archive)
			return fmt.Sprintf("\n# As on node %d.\n[archive]\n%s", peer.ID, settings), err
		}
	}
	return "", nil
}

// OpenArchive returns the bucket of c.Archive, which is not nil. It contacts nothing.
func (c *Config) OpenArchive() (objectstore.Bucket, error) {
	credentialsPath := c.Archive.CredentialsFile
	if credentialsPath != "" && !filepath.IsAbs(credentialsPath) {
		credentialsPath = filepath.Join(c.Directory, credentialsPath)
	}
	return objectstore.Open(c.Archive.Location, objectstore.Options{CredentialsFile: credentialsPath})
}
