package httpapi

import "hubbard.example/ledgerkv/internal/server/service"

// writeFailures writes the fields of an error that list the failed checks of a refusal.
func (e *encoder) writeFailures(refusal *service.Error) {
	if len(refusal.Failures) == 0 {
		return
	}
	separator := `,"failures":[`
	for index := range refusal.Failures {
		e.RawStr(separator)
		e.writeFailedCheck(&refusal.Failures[index])
		separator = ","
	}
	e.RawStr(`],"failures_complete":`)
	e.Bool(refusal.AreFailuresComplete)
}

func (e *encoder) writeFailedCheck(check *service.FailedCheck) {
	e.RawStr(`{"index":`)
	e.Int(check.Index)
	if check.Rule != "" {
		e.RawStr(`,"rule":`)
		e.Str(check.Rule)
	}
	if check.Prefix != nil {
		e.RawStr(`,"prefix":`)
		e.ByteStr(check.Prefix)
	}
	switch {
	case check.Key == nil:
	case !check.ID.IsZero() && !check.IsValueOmitted:
		e.RawStr(",")
		e.writeItemFields(check.Item)
	default:
		e.RawStr(`,"key":`)
		if e.ByteStr(check.Key); check.IsValueOmitted {
			e.RawStr(`,"value_omitted":true,"transaction_id":`)
			e.writeID(check.ID)
		}
	}
	e.RawStr("}")
}
