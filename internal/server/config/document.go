package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// formatVersion is the version of the layout of config.toml.
const formatVersion = 1

const (
	automaticMemoryBudget      = "auto"
	defaultMemoryBudgetBytes   = 2 << 30
	defaultWALRetentionBytes   = 2 << 30
	defaultWALRetentionMinutes = 20
	maxWALRetentionMinutes     = 240
	defaultScrubBytesPerSecond = 8 << 20
	defaultTombstoneLimit      = 1_000_000
	maxTombstoneLimit          = 1_000_000_000_000
)

// schema is the layout of config.toml. A size is an integer or a string.
type schema struct {
	FormatVersion       int64          `toml:"format_version"`
	NodeID              uint64         `toml:"node_id"`
	Insecure            bool           `toml:"insecure"`
	MemoryBudget        any            `toml:"memory_budget"`
	WALRetention        any            `toml:"wal_retention"`
	WALRetentionMinutes *int64         `toml:"wal_retention_minutes"`
	ScrubRate           any            `toml:"scrub_per_second"`
	TombstoneLimit      *int64         `toml:"tombstone_limit"`
	Site                string         `toml:"site"`
	LeaderPriority      int64          `toml:"leader_priority"`
	Archive             *archiveSchema `toml:"archive"`
	Members             map[string]struct {
		PeerAddress   string `toml:"peer_address"`
		ClientAddress string `toml:"client_address"`
	} `toml:"members"`
}

// document is the text of a config.toml. Its errors read "path:line: key: cause".
type document struct {
	path    string
	content []byte
}

// parseConfig returns the fields of Config that config.toml alone determines.
func (d document) parseConfig() (*Config, error) {
	values, err := d.decodeSchema()
	if err != nil {
		return nil, err
	}
	config := &Config{NodeID: ledger.NodeID(values.NodeID), Insecure: values.Insecure}
	if config.Members, err = d.parseMembers(values); err != nil {
		return nil, err
	}
	if _, exists := config.GetMember(config.NodeID); !exists {
		return nil, d.newKeyError("node_id", fmt.Errorf("is %d, expected one of the member IDs %v", config.NodeID, GetMemberIDs(config.Members)))
	}

	if config.Archive, err = d.parseArchive(values.Archive); err != nil {
		return nil, err
	}

	if err := cluster.ValidateSite(values.Site); err != nil {
		return nil, d.newKeyError("site", err)
	}
	if values.LeaderPriority < 0 || values.LeaderPriority > math.MaxUint8 {
		return nil, d.newKeyError("leader_priority", fmt.Errorf("is %d, expected 0 to %d", values.LeaderPriority, math.MaxUint8))
	}
	config.Placement = cluster.Placement{Site: values.Site, LeaderPriority: uint8(values.LeaderPriority)}

	tombstoneLimit := *cmp.Or(values.TombstoneLimit, new(int64(defaultTombstoneLimit)))
	if config.TombstoneLimit = uint64(tombstoneLimit); tombstoneLimit < 1 || tombstoneLimit > maxTombstoneLimit {
		return nil, d.newKeyError("tombstone_limit", fmt.Errorf("is %d, expected 1 to %d", tombstoneLimit, int64(maxTombstoneLimit)))
	}

	// The minimums catch an omitted unit, as in memory_budget = 4.
	var sizeErrors [3]error
	if values.MemoryBudget == automaticMemoryBudget {
		values.MemoryBudget = nil
	}
	config.IsMemoryBudgetSet = values.MemoryBudget != nil
	config.MemoryBudgetBytes, sizeErrors[0] = d.parseSize("memory_budget", values.MemoryBudget, defaultMemoryBudgetBytes, minMemoryBudgetBytes)
	config.WALRetentionBytes, sizeErrors[1] = d.parseSize("wal_retention", values.WALRetention, defaultWALRetentionBytes, 64<<10)
	config.ScrubBytesPerSecond, sizeErrors[2] = d.parseSize("scrub_per_second", values.ScrubRate, defaultScrubBytesPerSecond, 1<<10)
	if err := errors.Join(sizeErrors[:]...); err != nil {
		return nil, err
	}

	// A lowered wal_retention is meant to save disk space.
	var retentionMinutes int64
	if config.WALRetentionBytes >= defaultWALRetentionBytes {
		retentionMinutes = defaultWALRetentionMinutes
	}
	if retentionMinutes = *cmp.Or(values.WALRetentionMinutes, &retentionMinutes); retentionMinutes < 0 || retentionMinutes > maxWALRetentionMinutes {
		return nil, d.newKeyError("wal_retention_minutes", fmt.Errorf("is %d, expected 0 to %d", retentionMinutes, maxWALRetentionMinutes))
	}
	config.WALRetentionDuration = time.Duration(retentionMinutes) * time.Minute
	return config, nil
}

func (d document) decodeSchema() (schema, error) {
	// The version is read first because a newer format may have other keys.
	var envelope struct {
		FormatVersion int64 `toml:"format_version"`
	}
	if err := toml.Unmarshal(d.content, &envelope); err != nil {
		return schema{}, d.describeDecodeError(err)
	}
	switch envelope.FormatVersion {
	case formatVersion:
	case 0:
		return schema{}, d.newKeyError("format_version", fmt.Errorf("is missing or 0, expected %d; ledgerkv init writes a valid file", formatVersion))
	default:
		return schema{}, d.newKeyError("format_version", fmt.Errorf("is %d, but this release supports %d", envelope.FormatVersion, formatVersion))
	}
	var values schema
	if err := toml.NewDecoder(bytes.NewReader(d.content)).DisallowUnknownFields().Decode(&values); err != nil {
		return schema{}, d.describeDecodeError(err)
	}
	return values, nil
}

func (d document) parseMembers(values schema) ([]Member, error) {
	if len(values.Members) == 0 {
		return nil, d.newKeyError("members", errors.New("is missing, expected a [members.ID] table for each node"))
	}
	var members []Member
	for _, idText := range slices.Sorted(maps.Keys(values.Members)) {
		id, err := ledger.ParseNodeID(idText)
		if err != nil {
			return nil, d.newKeyError("members."+idText, err)
		}
		addresses := values.Members[idText]
		members = append(members, Member{ID: id, PeerAddress: addresses.PeerAddress, ClientAddress: addresses.ClientAddress})
	}
	SortMembers(members)
	if err := validateMembers(members); err != nil {
		return nil, d.newKeyError(fmt.Sprintf("members.%d.%s", err.id, err.field), err.cause)
	}
	return members, nil
}

func (d document) parseSize(key string, value any, defaultBytes, minBytes int64) (int64, error) {
	if value == nil {
		return defaultBytes, nil
	}
	sizeBytes, err := ParseSize(fmt.Sprint(value))
	if err != nil {
		return 0, d.newKeyError(key, err)
	}
	if sizeBytes < minBytes {
		return 0, d.newKeyError(key, fmt.Errorf("is %d bytes, expected at least %s", sizeBytes, humanize.IBytes(uint64(minBytes))))
	}
	return sizeBytes, nil
}

func (d document) describeDecodeError(err error) error {
	decodeError, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		return d.newLineError(0, "", errors.New(escapeText(err.Error())))
	}
	cause := escapeText(strings.TrimPrefix(decodeError.Error(), "toml: "))
	if errors.As(err, new(*toml.StrictMissingError)) {
		cause = "unknown key"
	}
	line, _ := decodeError.Position()
	return d.newLineError(line, strings.Join(decodeError.Key(), "."), errors.New(cause))
}

// newKeyError reports cause at the line of the dotted key or, if key is absent,
// of its nearest enclosing table.
func (d document) newKeyError(key string, cause error) error {
	lines := d.indexKeyLines()
	prefix := strings.ToLower(key)
	for lines[prefix] == 0 && strings.Contains(prefix, ".") {
		prefix = prefix[:strings.LastIndex(prefix, ".")]
	}
	return d.newLineError(lines[prefix], key, cause)
}

// newLineError omits line if it is 0 and key if it is empty.
func (d document) newLineError(line int, key string, cause error) error {
	location := d.path
	if line > 0 {
		location += ":" + strconv.Itoa(line)
	}
	if key != "" {
		location += ": " + escapeText(key)
	}
	return fmt.Errorf("%s: %w", location, cause)
}

// indexKeyLines maps each dotted key and table name to the line of its first
// use. The keys are in lower case, because the decoder ignores case.
func (d document) indexKeyLines() map[string]int {
	lines := make(map[string]int)
	var parser unstable.Parser
	parser.Reset(d.content)
	tablePrefix := ""
	line, lineOffset := 1, uint32(0)
	for parser.NextExpression() {
		expression := parser.Expression()
		isTable := expression.Kind != unstable.KeyValue
		prefix := tablePrefix
		if isTable {
			prefix = ""
		}
		for parts := expression.Key(); parts.Next(); {
			part := parts.Node()
			line += bytes.Count(d.content[lineOffset:part.Raw.Offset], []byte("\n"))
			lineOffset = part.Raw.Offset
			key := prefix + strings.ToLower(string(part.Data))
			if lines[key] == 0 {
				lines[key] = line
			}
			prefix = key + "."
		}
		if isTable {
			tablePrefix = prefix
		}
	}
	return lines
}

// escapeText bounds text from the file and escapes its control characters.
func escapeText(text string) string {
	quoted := fmt.Sprintf("%.200q", text)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}
