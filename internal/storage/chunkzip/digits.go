package chunkzip

import "fmt"

// Numbers and identifiers interrupt the repeated text of structured values. Without
// them a compressor finds fewer and longer matches, and a digit needs only four bits.
const (
	hexDigits = "0123456789abcdef"
	// maxRunDigits is the length of the run for which a template has '9'. It has '0' for a run of one.
	maxRunDigits = 10
	notHexDigit  = 0xff
)

var hexValues = func() (values [256]byte) {
	for index := range values {
		values[index] = notHexDigit
	}
	for value, digit := range []byte(hexDigits) {
		values[digit] = byte(value)
	}
	return values
}()

func isDecimalDigit(character byte) bool {
	return character-'0' <= 9
}

// splitDigits moves each run of hexadecimal digits that has a decimal one from
// content to digits, two in a byte, and leaves its length in template.
func splitDigits(template, digits, content []byte) (_, _ []byte) {
	copiedEnd := 0
	for index := 0; index < len(content); index++ {
		if !isDecimalDigit(content[index]) {
			continue
		}
		start := index
		for start > copiedEnd && hexValues[content[start-1]] != notHexDigit {
			start--
		}
		for index < len(content) && hexValues[content[index]] != notHexDigit {
			index++
		}
		template, digits = append(template, content[copiedEnd:start]...), append(digits, content[start:index]...)
		for ; start < index; start += maxRunDigits {
			template = append(template, '0'+byte(min(index-start, maxRunDigits)-1))
		}
		copiedEnd = index
	}
	if len(digits)%2 != 0 {
		digits = append(digits, '0')
	}
	for index := range len(digits) / 2 {
		digits[index] = hexValues[digits[2*index]] | hexValues[digits[2*index+1]]<<4
	}
	return append(template, content[copiedEnd:]...), digits[:len(digits)/2]
}

// joinDigits reverses splitDigits, and returns a prefix of buffer.
func joinDigits(buffer, template, digits []byte) ([]byte, error) {
	sizeBytes, digitCount := 0, uint(0)
	for _, character := range template {
		if !isDecimalDigit(character) && sizeBytes < len(buffer) {
			buffer[sizeBytes] = character
			sizeBytes++
			continue
		}
		runLength := uint(character-'0') + 1
		if sizeBytes+int(runLength) > len(buffer) || digitCount+runLength > 2*uint(len(digits)) {
			return nil, fmt.Errorf("a template needs more than %d bytes or %d digits", len(buffer), 2*len(digits))
		}
		for end := digitCount + runLength; digitCount < end; digitCount++ {
			buffer[sizeBytes] = hexDigits[digits[digitCount/2]>>(digitCount%2*4)&0xf]
			sizeBytes++
		}
	}
	return buffer[:sizeBytes], nil
}
