package ledger

import (
	"fmt"
	"strconv"
	"strings"
)

// ChunkName is the file name of a chunk. LastVersion is 0 while the chunk is open.
type ChunkName struct {
	FirstVersion Version
	LastVersion  Version
}

// ParseChunkName parses "<first>-<last>.chunk" or "<first>.open", with 20
// digits per version. It reports false for any other file name.
func ParseChunkName(fileName string) (ChunkName, bool) {
	stem, _, _ := strings.Cut(fileName, ".")
	firstText, lastText, isSealed := strings.Cut(stem, "-")
	if !isSealed {
		lastText = "0"
	}
	first, firstErr := strconv.ParseUint(firstText, 10, 64)
	last, lastErr := strconv.ParseUint(lastText, 10, 64)
	name := ChunkName{FirstVersion: Version(first), LastVersion: Version(last)}
	if firstErr != nil || lastErr != nil || first == 0 || (isSealed && last < first) || name.String() != fileName {
		return ChunkName{}, false
	}
	return name, true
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
