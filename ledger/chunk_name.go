package ledger

import (
	"fmt"
	"strconv"
	"strings"
)

// PrunedMarkerSuffix, after the path of a ledger directory, names the file that
// holds the header of its first chunk if the earlier ones are pruned.
const PrunedMarkerSuffix = ".pruned"

// IncompleteMarkerSuffix, after the path of a ledger directory, names a file that
// exists while the node is still copying the earlier chunks from its peers.
const IncompleteMarkerSuffix = ".incomplete"

// ChunkName is the file name of a chunk. LastVersion is 0 while the chunk is open.
type ChunkName struct {
	FirstVersion Version
	LastVersion  Version
}

// ParseChunkName parses "<first>-<last>.chunk" or "<first>.open", with 20
// digits per version. It reports false for any other file name.
func ParseChunkName(fileName string) (ChunkName, bool) {
	if stem, isOpen := strings.CutSuffix(fileName, ".open"); isOpen {
		first := parseNameVersion(stem)
		return ChunkName{FirstVersion: first}, first != 0
	}
	stem, isSealed := strings.CutSuffix(fileName, ".chunk")
	firstText, lastText, _ := strings.Cut(stem, "-")
	name := ChunkName{FirstVersion: parseNameVersion(firstText), LastVersion: parseNameVersion(lastText)}
	if !isSealed || name.FirstVersion == 0 || name.LastVersion < name.FirstVersion {
		return ChunkName{}, false
	}
	return name, true
}

// parseNameVersion returns 0 unless text is a version of 20 digits.
func parseNameVersion(text string) Version {
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil || len(text) != 20 {
		return 0
	}
	return Version(version)
}

// IsSealed reports whether the name is that of an immutable chunk.
func (n ChunkName) IsSealed() bool {
	return n.LastVersion != 0
}

// String returns the file name. File names sort by first version.
func (n ChunkName) String() string {
	if n.IsSealed() {
		return fmt.Sprintf("%020d-%020d.chunk", n.FirstVersion, n.LastVersion)
	}
	return fmt.Sprintf("%020d.open", n.FirstVersion)
}

// IsFileManagerMetadata reports whether macOS or Windows adds a file of this name
// to a directory that is copied or opened. An audit ignores such a file.
func IsFileManagerMetadata(fileName string) bool {
	return fileName == ".DS_Store" || fileName == "Thumbs.db" || fileName == "desktop.ini" || strings.HasPrefix(fileName, "._")
}
