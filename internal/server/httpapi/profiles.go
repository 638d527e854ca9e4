package httpapi

import (
	"cmp"
	"strconv"
	"time"

	"hubbard.example/ledgerkv/internal/server/service"
)

const (
	parameterSeconds       = "seconds"
	defaultProfileDuration = 10 * time.Second
	maxProfileSeconds      = 60
)

func (s *Server) handleProfile(e *exchange) *service.Error {
	return e.writeBinary(s.service.RecordProfile(e.call, string(e.argument), cmp.Or(e.query.profileDuration, defaultProfileDuration)))
}

func parseProfileDuration(text []byte) (time.Duration, *service.Error) {
	seconds, err := strconv.Atoi(string(text))
	if err != nil || seconds < 1 || seconds > maxProfileSeconds {
		return 0, service.NewError(service.CodeInvalidRequest, ": is %.40q, expected an integer from 1 to %d", text, maxProfileSeconds)
	}
	return time.Duration(seconds) * time.Second, nil
}
