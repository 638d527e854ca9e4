package ledger

import (
	"fmt"
	"time"

	"github.com/go-json-experiment/json"
)

// TimeEvidenceKey is the system key whose value is a TimeEvidence. Only RetentionPrincipal writes it, from cluster version 3 on.
const TimeEvidenceKey = SystemKeyPrefix + "time"

// MaxVersionAge is the highest age that a TimeEvidence can state.
const MaxVersionAge = 2 * MaxRetentionSeconds * time.Second

const timeEvidenceFormatVersion = 1

// TimeEvidence is what the nodes' monotonic clocks show about the record times, which follow wall clocks.
type TimeEvidence struct {
	// Ages ascend by version and descend by age.
	Ages []VersionAge
	// UncertainPeriods are in the order of their detection, and may overlap.
	UncertainPeriods []UncertainPeriod
}

// VersionAge states that Version, and so every earlier one, was written at least Age before the record that holds the statement.
type VersionAge struct {
	Version Version
	Age     time.Duration
}

// UncertainPeriod holds times that record times cannot locate, because a majority of the wall clocks has jumped.
type UncertainPeriod struct {
	Start Timestamp `json:"start"`
	End   Timestamp `json:"end"`
	// IsOpen is set while the ledger's time is ahead of the clocks. The period then has every time after End too.
	IsOpen bool `json:"is_open"`
	// Jump is the microseconds by which the clocks were seen to jump ahead, or back if negative. It is 0 once an opposite jump has undone that.
	Jump int64 `json:"jump"`
}

// Overlaps reports whether the period has a time from first through last.
func (p UncertainPeriod) Overlaps(first, last Timestamp) bool {
	return p.Start <= last && (p.IsOpen || first <= p.End)
}

// NewError returns the ErrTimeUncertain of a read that overlaps the period.
func (p UncertainPeriod) NewError() error {
	return fmt.Errorf("%w: a majority of the voters' clocks has jumped, so the record times from %s through %s are uncertain; name a transaction ID or a version instead",
		ErrTimeUncertain, p.Start.GetTime().Format(time.RFC3339Nano), p.End.GetTime().Format(time.RFC3339Nano))
}

// FindLastVersion returns the highest version whose stated age is at least minAge, or 0.
func (e *TimeEvidence) FindLastVersion(minAge time.Duration) (version Version) {
	for _, stated := range e.Ages {
		if stated.Age >= minAge {
			version = stated.Version
		}
	}
	return version
}

type storedTimeEvidence struct {
	FormatVersion    int               `json:"format_version"`
	Versions         []Version         `json:"versions"`
	AgeMilliseconds  []int64           `json:"ages_ms"`
	UncertainPeriods []UncertainPeriod `json:"uncertain_periods"`
}

// Encode returns the value of TimeEvidenceKey. It rounds the ages down to milliseconds.
func (e *TimeEvidence) Encode() []byte {
	stored := storedTimeEvidence{FormatVersion: timeEvidenceFormatVersion, UncertainPeriods: e.UncertainPeriods}
	for _, stated := range e.Ages {
		stored.Versions, stored.AgeMilliseconds = append(stored.Versions, stated.Version), append(stored.AgeMilliseconds, stated.Age.Milliseconds())
	}
	value, err := json.Marshal(stored)
	if err != nil {
		panic(fmt.Sprintf("encode the time evidence with %d ages: %v", len(e.Ages), err))
	}
	return value
}

// DecodeTimeEvidence parses and validates the value that the record of version wrote to TimeEvidenceKey.
func DecodeTimeEvidence(value []byte, version Version) (TimeEvidence, error) {
	var stored storedTimeEvidence
	if err := json.Unmarshal(value, &stored, json.RejectUnknownMembers(true)); err != nil {
		return TimeEvidence{}, fmt.Errorf("decode the time evidence: %w", err)
	} else if stored.FormatVersion != timeEvidenceFormatVersion {
		return TimeEvidence{}, fmt.Errorf("decode the time evidence: format_version is %d, this release supports %d", stored.FormatVersion, timeEvidenceFormatVersion)
	} else if len(stored.Versions) != len(stored.AgeMilliseconds) {
		return TimeEvidence{}, fmt.Errorf("decode the time evidence: it has %d versions and %d ages", len(stored.Versions), len(stored.AgeMilliseconds))
	}
	var evidence TimeEvidence
	previous := VersionAge{Age: MaxVersionAge}
	for index, milliseconds := range stored.AgeMilliseconds {
		if stated := stored.Versions[index]; stated <= previous.Version || stated >= version || milliseconds < 0 || milliseconds > previous.Age.Milliseconds() {
			return TimeEvidence{}, fmt.Errorf("decode the time evidence: version %d has age_ms=%d, expected a version from %d to %d and an age from 0 to %d",
				stated, milliseconds, previous.Version+1, version-1, previous.Age.Milliseconds())
		}
		previous = VersionAge{stored.Versions[index], time.Duration(milliseconds) * time.Millisecond}
		evidence.Ages = append(evidence.Ages, previous)
	}
	for _, period := range stored.UncertainPeriods {
		if period.Start < 0 || period.End < period.Start {
			return TimeEvidence{}, fmt.Errorf("decode the time evidence: a period has start=%d end=%d, expected 0 <= start <= end", period.Start, period.End)
		}
		evidence.UncertainPeriods = append(evidence.UncertainPeriods, period)
	}
	return evidence, nil
}
