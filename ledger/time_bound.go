package ledger

import (
	"errors"
	"fmt"
	"math"
	"time"

	"hubbard.example/ledgerkv/internal/base/codec"
)

// TimeTolerance is how far the time of a record can be ahead of the true time. It is also the unit and the usual value of Record.TimeBound.
const TimeTolerance = 250 * time.Millisecond

const (
	// timeBoundFlag is set in the first byte of a record whose time is followed by a bound.
	timeBoundFlag = 0x80
	// maxTimeBound is about 292 years.
	maxTimeBound = math.MaxInt64 - math.MaxInt64%TimeTolerance
)

// ErrTimeUncertain reports a time that the records cannot locate to within TimeTolerance.
var ErrTimeUncertain = errors.New("the requested time is within the error bound of the ledger's time")

// NewTimeBound returns the TimeBound of a record with recordTime, if the true time is at most latestTime.
func NewTimeBound(recordTime, latestTime Timestamp) time.Duration {
	distance := min(max(latestTime.Subtract(recordTime), 1), maxTimeBound)
	return (distance - 1).Truncate(TimeTolerance) + TimeTolerance
}

// CheckWrittenBy fails with ErrTimeUncertain if r, whose time is at most limit, can have been written more than TimeTolerance after limit.
// Every earlier record was written before r, so a read by time checks only the last record that it includes.
func (r *Record) CheckWrittenBy(limit Timestamp) error {
	if r.TimeBound-TimeTolerance <= limit.Subtract(r.Time) {
		return nil
	}
	return fmt.Errorf("%w: record %s has the time %s and can have been written up to %s later, because the voters' clocks disagreed or their links were slow; name a transaction ID or a version instead",
		ErrTimeUncertain, r.ID, r.Time.GetTime().Format(time.RFC3339Nano), r.TimeBound)
}

// GetRecordKind returns the kind of the record whose body starts with firstByte.
func GetRecordKind(firstByte byte) RecordKind {
	return RecordKind(firstByte &^ timeBoundFlag)
}

func (r *Record) getKindByte() byte {
	if r.TimeBound == 0 {
		return byte(r.Kind)
	}
	return byte(r.Kind) | timeBoundFlag
}

func (r *Record) appendTimeBound(buffer []byte) []byte {
	if r.TimeBound == 0 {
		return buffer
	}
	return codec.AppendUvarint(buffer, r.TimeBound/TimeTolerance)
}

func readTimeBound(decoder *codec.Decoder) time.Duration {
	units := decoder.ReadUvarint()
	if maxUnits := uint64(maxTimeBound / TimeTolerance); units == 0 || units > maxUnits {
		decoder.Fail("time bound is %d units, expected 1 to %d", units, maxUnits)
	}
	return time.Duration(units) * TimeTolerance
}
