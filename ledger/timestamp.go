package ledger

import "time"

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
