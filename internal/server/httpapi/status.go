package httpapi

import (
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/prometheus/common/expfmt"

	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

// checkpointBody is the body of GET /v1/checkpoint.
type checkpointBody struct {
	Version ledger.Version `json:"version"`
	Root    string         `json:"root"`
	Note    string         `json:"note"`
}

func (s *Server) handleCheckpoint(e *exchange) *service.Error {
	checkpoint, note, failure := s.service.GetCheckpoint(e.call)
	if failure != nil {
		return failure
	}
	return s.writeJSON(e, checkpointBody{Version: checkpoint.Version, Root: checkpoint.Root.String(), Note: string(note)})
}

func (s *Server) handleStatus(e *exchange) *service.Error {
	status := s.service.GetStatus()
	if e.query.hasRootAt {
		s.service.AddLedgerRoot(e.call, &status, e.query.rootVersion)
	}
	return s.writeJSON(e, status)
}

func (s *Server) handleHealth(e *exchange) *service.Error {
	return s.writeJSON(e, map[string]string{"status": "ok"})
}

func (s *Server) handleReadiness(e *exchange) *service.Error {
	if status := s.service.GetStatus(); !status.Ready {
		return service.NewError(service.CodeUnavailable, "node is not ready: %s", status.Detail)
	}
	return s.writeJSON(e, map[string]string{"status": "ready"})
}

func (s *Server) handleMetrics(e *exchange) *service.Error {
	// It has its own resource, because an operator needs the metrics most when memory and workers are exhausted.
	if failure := e.call.AcquireLease(admission.MetricsResponses); failure != nil {
		return failure
	}
	families, err := s.registry.Gather()
	if err != nil {
		// Gather still returns the metrics of the other collectors.
		s.logger.Error("gather metrics failed", "error", err)
	}
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(&e.output, family); err != nil {
			return s.service.ConvertError(fmt.Errorf("encode metric %s: %w", family.GetName(), err))
		}
	}
	e.response.ContentType = string(expfmt.NewFormat(expfmt.TypeTextPlain))
	return nil
}

// writeJSON encodes by reflection, for the endpoints where speed does not matter.
func (s *Server) writeJSON(e *exchange, body any) *service.Error {
	if err := json.NewEncoder(&e.output).Encode(body); err != nil {
		return s.service.ConvertError(fmt.Errorf("encode %T: %w", body, err))
	}
	return nil
}

const parameterRootAt = "root_at"

// parseRootAt returns 0 for the node's committed version.
func parseRootAt(text []byte) (ledger.Version, *service.Error) {
	if string(text) == "committed" {
		return 0, nil
	}
	version, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil || version == 0 {
		return 0, service.NewError(service.CodeInvalidRequest, ": is %.40q, expected committed or a version from 1", text)
	}
	return ledger.Version(version), nil
}
