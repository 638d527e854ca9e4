package config

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// ParseSize parses a byte count with an optional decimal or binary unit, such
// as "4096", "500 MB" or "1.5GiB".
func ParseSize(text string) (int64, error) {
	sizeBytes, err := humanize.ParseBytes(strings.TrimSpace(text))
	// ParseBytes ignores commas, so it would read "1,5 GiB" as 15 GiB.
	if err != nil || sizeBytes > math.MaxInt64 || strings.Contains(text, ",") {
		return 0, fmt.Errorf("%.64q is not a size, such as 4096, \"500 MB\" or \"1.5 GiB\"", text)
	}
	return int64(sizeBytes), nil
}
