package timing

import "time"

// ConvertToMonotonic returns the instant of a past event, of which only a wall
// time is stored, so that later steps of the wall clock do not change its age.
// A wall time after now shows that a clock was wrong, and gives the zero Time, as does no time at all.
func ConvertToMonotonic(wallTime, now time.Time) time.Time {
	if age := now.Round(0).Sub(wallTime); age >= 0 && !wallTime.IsZero() {
		return now.Add(-age)
	}
	return time.Time{}
}

// ConvertToWall is the inverse of ConvertToMonotonic, by the wall clock of now.
func ConvertToWall(instant, now time.Time) time.Time {
	if instant.IsZero() {
		return instant
	}
	return now.UTC().Add(-now.Sub(instant))
}
