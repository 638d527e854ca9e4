// Package fleet queries the health of one cluster or of many: who leads, who
// lags, and whether the ledgers agree. It uses the public HTTP API only.
package fleet

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"hubbard.example/ledgerkv/client"
)

const (
	maxInventoryBytes = 4 << 20
	maxClusterCount   = 10_000
	// maxNodeCount bounds the endpoints of a cluster, listed or discovered.
	maxNodeCount = 32
)

// Cluster is one cluster of an inventory.
type Cluster struct {
	Name      string
	Endpoints []string
	// The paths may be empty. So may Endpoints, if CredentialsDirectory is not.
	CredentialsDirectory, CAFile, TokenFile string
}

type column int

const (
	nameColumn column = iota + 1
	endpointsColumn
	credentialsColumn
	caFileColumn
	tokenFileColumn
)

// columnsByHeading has the headings in lower case, with letters only.
var columnsByHeading = map[string]column{
	"name": nameColumn, "cluster": nameColumn, "clustername": nameColumn,
	"endpoints": endpointsColumn, "endpoint": endpointsColumn,
	"credentials": credentialsColumn, "cafile": caFileColumn, "tokenfile": tokenFileColumn,
}

// LoadInventory reads the CSV file that docs/operations/fleet.md describes. Relative
// credential paths are resolved against its directory.
func LoadInventory(path string) ([]Cluster, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	clusters, err := ParseInventory(file, filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return clusters, nil
}

// ParseInventory is LoadInventory for any source.
func ParseInventory(source io.Reader, directory string) ([]Cluster, error) {
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(source, textunicode.BOMOverride(transform.Nop)), maxInventoryBytes+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maxInventoryBytes {
		return nil, fmt.Errorf("the inventory exceeds the limit of %d bytes", maxInventoryBytes)
	}
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content))
	for _, delimiter := range ",;\t|" {
		parser := inventoryParser{reader: csv.NewReader(strings.NewReader(text)), directory: directory, indexesByName: map[string]int{}}
		parser.reader.Comma, parser.reader.Comment, parser.reader.FieldsPerRecord = delimiter, '#', -1
		parser.reader.TrimLeadingSpace = delimiter != '\t'
		if parser.findHeader() {
			return parser.parseRows()
		}
	}
	return nil, errors.New(`found no header row with the columns "name" and "endpoints" or "credentials", separated by commas, semicolons or tabs`)
}

type inventoryParser struct {
	reader    *csv.Reader
	directory string
	// columns has one element per field of the header; 0 is an ignored column.
	columns []column
	// titles holds the rows through the header.
	titles        [][]string
	clusters      []Cluster
	indexesByName map[string]int
}

// normalizeHeadings returns the letters of each field of row, in lower case.
func normalizeHeadings(row []string) (headings []string) {
	for _, field := range row {
		headings = append(headings, strings.ToLower(strings.Join(strings.FieldsFunc(field, func(character rune) bool { return !unicode.IsLetter(character) }), "")))
	}
	return headings
}

// identifyColumns takes "cluster-2" and "credentials/" for values. Only the headings of endpoints may be numbered.
func identifyColumns(row []string) (columns []column) {
	for index, heading := range normalizeHeadings(row) {
		kind := columnsByHeading[heading]
		if kind != endpointsColumn && strings.ContainsAny(row[index], `0123456789/\`) {
			kind = 0
		}
		columns = append(columns, kind)
	}
	return columns
}

func isHeader(columns []column) bool {
	return slices.Contains(columns, nameColumn) && (slices.Contains(columns, endpointsColumn) || slices.Contains(columns, credentialsColumn))
}

// findHeader skips titles and notes above the header.
func (p *inventoryParser) findHeader() bool {
	for !isHeader(p.columns) {
		row, err := p.reader.Read()
		if errors.Is(err, io.EOF) {
			return false
		}
		p.columns, p.titles = identifyColumns(row), append(p.titles, row)
	}
	return true
}

func (p *inventoryParser) parseRows() ([]Cluster, error) {
	for index, kind := range p.columns {
		if first := slices.Index(p.columns, kind); kind != 0 && kind != endpointsColumn && first != index {
			return nil, fmt.Errorf("columns %d and %d of the header have the same meaning", first+1, index+1)
		}
	}
	// Sorting a file moves its header between the rows, and the clusters above it would not be queried.
	for _, title := range p.titles {
		trial := inventoryParser{columns: p.columns, titles: p.titles, indexesByName: map[string]int{}}
		if trial.addRow(title) == nil && len(trial.clusters) > 0 {
			return nil, fmt.Errorf("cluster %.64q is above the header; move the header to the top, or begin a note with #", trial.clusters[0].Name)
		}
	}
	for {
		row, err := p.reader.Read()
		switch {
		case errors.Is(err, io.EOF) && len(p.clusters) == 0:
			return nil, errors.New("the inventory lists no cluster")
		case errors.Is(err, io.EOF):
			return p.clusters, nil
		case err != nil:
			return nil, err
		}
		if err := p.addRow(row); err != nil {
			line, _ := p.reader.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func (p *inventoryParser) addRow(row []string) error {
	if strings.TrimSpace(strings.Join(row, "")) == "" {
		return nil
	}
	if isHeader(identifyColumns(row)) {
		if strings.TrimRight(strings.Join(normalizeHeadings(row), ","), ",") == strings.TrimRight(strings.Join(normalizeHeadings(p.titles[len(p.titles)-1]), ","), ",") {
			return nil
		}
		return errors.New("the row may be a cluster, or a header that differs from the first; remove it, or begin its credentials path with ./")
	}
	var entry Cluster
	for index, field := range row {
		switch field = strings.TrimSpace(field); {
		case field == "":
		case index >= len(p.columns):
			return fmt.Errorf("field %d is %.64q, but the header has %d columns; separate endpoints with spaces", index+1, field, len(p.columns))
		case p.columns[index] == 0:
		case !utf8.ValidString(field):
			return fmt.Errorf("%.64q is not UTF-8; save the file as CSV UTF-8", field)
		case p.columns[index] == nameColumn:
			entry.Name = field
		case p.columns[index] == endpointsColumn:
			entry.Endpoints = append(entry.Endpoints, strings.FieldsFunc(field, isEndpointSeparator)...)
		case strings.Contains(field, "://"):
			return fmt.Errorf("field %d is %.64q, expected a file path; separate endpoints with spaces", index+1, field)
		case p.columns[index] == credentialsColumn:
			entry.CredentialsDirectory = p.resolvePath(field)
		case p.columns[index] == caFileColumn:
			entry.CAFile = p.resolvePath(field)
		case p.columns[index] == tokenFileColumn:
			entry.TokenFile = p.resolvePath(field)
		}
	}
	return p.addEntry(entry)
}

func isEndpointSeparator(character rune) bool {
	return unicode.IsSpace(character) || character == ',' || character == ';'
}

func (p *inventoryParser) resolvePath(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(p.directory, path)
}

// addEntry merges the rows of one name, so that a file may have a row per node.
func (p *inventoryParser) addEntry(entry Cluster) error {
	if entry.Name == "" || len(entry.Endpoints) == 0 && entry.CredentialsDirectory == "" {
		return fmt.Errorf("the row has name %.64q and %d endpoints, expected a name, and endpoints or credentials; begin a note with #", entry.Name, len(entry.Endpoints))
	}
	index, found := p.indexesByName[entry.Name]
	if !found {
		if index = len(p.clusters); index == maxClusterCount {
			return fmt.Errorf("the inventory exceeds the limit of %d clusters", maxClusterCount)
		}
		p.indexesByName[entry.Name], p.clusters = index, append(p.clusters, Cluster{Name: entry.Name})
	}
	cluster := &p.clusters[index]
	for _, endpoint := range entry.Endpoints {
		if endpoint = normalizeEndpoint(endpoint); !slices.Contains(cluster.Endpoints, endpoint) {
			cluster.Endpoints = append(cluster.Endpoints, endpoint)
		}
		if len(cluster.Endpoints) > maxNodeCount {
			return fmt.Errorf("cluster %.64q exceeds the limit of %d endpoints", entry.Name, maxNodeCount)
		}
	}
	// The client opens no connection; it defines what a valid endpoint is.
	if connection, err := client.New(client.Options{Endpoints: entry.Endpoints}); err == nil {
		connection.Close()
	} else if len(entry.Endpoints) > 0 {
		return cmp.Or(errors.Unwrap(err), err)
	}
	return errors.Join(mergePath(&cluster.CredentialsDirectory, entry.CredentialsDirectory),
		mergePath(&cluster.CAFile, entry.CAFile), mergePath(&cluster.TokenFile, entry.TokenFile))
}

func mergePath(current *string, path string) error {
	if *current == "" {
		*current = path
	} else if path != "" && path != *current {
		return fmt.Errorf("path %q differs from %q in an earlier row of the same cluster", path, *current)
	}
	return nil
}

func normalizeEndpoint(endpoint string) string {
	return strings.TrimSuffix(strings.TrimSpace(endpoint), "/")
}
