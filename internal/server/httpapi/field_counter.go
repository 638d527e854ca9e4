package httpapi

import "bytes"

// fieldCounter gives an upper bound on the fields of each header or trailer section in a byte stream, without knowing where one starts.
type fieldCounter struct {
	// fieldCount covers the lines since the last one that no section can contain.
	fieldCount int
	// These describe the current line.
	isLineStarted, hasColon bool
	firstByte               byte
	// mayListTrailers is set if the current field may be Trailer, each name in which costs as much as a field.
	mayListTrailers bool
}

// scanInput reports whether a section that input extends may have over maxExemptFieldCount fields.
func (c *fieldCounter) scanInput(input []byte) (hasManyFields bool) {
	for line := range bytes.Lines(input) {
		if !c.isLineStarted {
			c.firstByte, c.hasColon = line[0], false
		}
		isFolded := c.firstByte == ' ' || c.firstByte == '\t'
		if !c.hasColon && !isFolded && c.firstByte != '{' && bytes.IndexByte(line, ':') >= 0 {
			c.hasColon = true
			c.fieldCount++
		}
		if !isFolded {
			c.mayListTrailers = c.firstByte == 'T' || c.firstByte == 't'
		}
		if c.mayListTrailers && (c.hasColon || isFolded) {
			c.fieldCount += bytes.Count(line, []byte{','})
		}
		hasManyFields = hasManyFields || c.fieldCount > maxExemptFieldCount
		if c.isLineStarted = line[len(line)-1] != '\n'; !c.isLineStarted && !c.hasColon && !isFolded {
			c.fieldCount = 0
		}
	}
	return hasManyFields
}
