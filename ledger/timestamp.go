package ledger

import (
	"fmt"
	"regexp"
	"strings"
	"time"
)

// NewTimestamp truncates instant to microseconds.
func NewTimestamp(instant time.Time) Timestamp {
	return Timestamp(instant.UnixMicro())
}

// GetTime returns t in UTC.
func (t Timestamp) GetTime() time.Time {
	return time.UnixMicro(int64(t)).UTC()
}

// Subtract returns t minus other. The result saturates at about 292 years.
func (t Timestamp) Subtract(other Timestamp) time.Duration {
	return t.GetTime().Sub(other.GetTime())
}

// timePattern is the syntax of RFC 3339, with an optional zone. time.Parse alone also accepts other forms.
var timePattern = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)[Tt ](\d\d:\d\d:\d\d(?:\.\d{1,9})?)([Zz]|[-+ ](?:[01]\d|2[0-3]):[0-5]\d)?$`)

// ParseTime parses an RFC 3339 time. A space may replace the plus sign of its
// offset, because that is what an unescaped one in a URL's query decodes to.
func ParseTime(text string) (time.Time, error) {
	match := timePattern.FindStringSubmatch(text)
	if match == nil {
		return time.Time{}, fmt.Errorf("time %.40q is invalid, expected RFC 3339, such as 2027-01-15T09:30:00Z", text)
	}
	date, clock, zone := match[1], match[2], strings.ToUpper(strings.ReplaceAll(match[3], " ", "+"))
	if zone == "" {
		return time.Time{}, fmt.Errorf("time %q has no zone; append Z for UTC, or an offset such as +01:00", text)
	}
	instant, err := time.Parse(time.RFC3339, date+"T"+clock+zone)
	if year := instant.UTC().Year(); err == nil && (year < 1970 || year > 9999) {
		return time.Time{}, fmt.Errorf("time %q is in the year %d, expected 1970 to 9999", text, year)
	}
	return instant, err
}

// ResemblesTime distinguishes a time, valid or not, from a version and from a transaction ID.
func ResemblesTime(text string) bool {
	return strings.IndexAny(text, "-:") > 0
}
