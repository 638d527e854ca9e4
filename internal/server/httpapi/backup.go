package httpapi

import (
	"cmp"
	"strconv"

	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

const (
	parameterOffset         = "offset"
	headerMaxClusterVersion = "Ledger-Max-Cluster-Version"
	headerSnapshot          = "Ledger-Snapshot"
)

func (s *Server) handleBackupPlan(e *exchange) *service.Error {
	text := cmp.Or(string(e.request.Header.GetValue(headerMaxClusterVersion)), "1")
	maxVersion, err := strconv.ParseUint(text, 10, 8)
	if err != nil || maxVersion == 0 {
		return service.NewError(service.CodeInvalidRequest, "header %s is %.40q, expected an integer from 1 to 255", headerMaxClusterVersion, text)
	}
	plan, failure := s.service.PlanBackup(e.call, ledger.ClusterVersion(maxVersion), string(e.request.Header.GetValue(headerSnapshot)))
	if failure != nil {
		return failure
	}
	return s.writeJSON(e, plan)
}

func (s *Server) handleBackupFile(e *exchange) *service.Error {
	return e.writeBinary(s.service.ReadBackupFile(e.call, string(e.argument), e.query.offsetBytes))
}

func (s *Server) handleBackupStatement(e *exchange) *service.Error {
	response, failure := s.service.ReadBackupStatement(e.call, string(e.argument))
	if failure != nil {
		return failure
	}
	return s.writeJSON(e, response)
}

func (s *Server) handleBackupRecords(e *exchange) *service.Error {
	return e.writeBinary(s.service.ReadBackupFrames(e.call, e.query.fromVersion))
}

func (s *Server) handleBackupCompletion(e *exchange) *service.Error {
	version, err := strconv.ParseUint(string(e.argument), 10, 63)
	if err != nil || version == 0 {
		return service.NewError(service.CodeInvalidRequest, "version is %.40q, expected an integer from 1", e.argument)
	}
	status, failure := s.service.CompleteBackup(e.call, ledger.Version(version))
	if failure != nil {
		return failure
	}
	return s.writeJSON(e, status)
}

// writeBinary takes ownership of page.
func (e *exchange) writeBinary(page []byte, failure *service.Error) *service.Error {
	if failure != nil {
		return failure
	}
	e.response.ContentType = "application/octet-stream"
	e.output.Buf, e.pooledOutput = page, page
	return nil
}

func parseOffset(text []byte) (int64, *service.Error) {
	offset, err := strconv.ParseUint(string(text), 10, 62)
	if err != nil {
		return 0, service.NewError(service.CodeInvalidRequest, ": is %.40q, expected a byte offset", text)
	}
	return int64(offset), nil
}
