package httpapi

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/prometheus/common/expfmt"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// checkpointBody is the body of GET /v1/checkpoint.
type checkpointBody struct {
	Version ledger.Version `json:"version"`
	Root    string         `json:"root"`
	Note    string         `json:"note"`
}

func (s *Server) handleCheckpoint(e *exchange) *apiError {
	checkpoint, note, err := s.backend.GetCheckpoint()
	if err != nil {
		return s.convertError(err)
	}
	if note == nil {
		return newError(codeNotFound, "this node has no signed checkpoint yet")
	}
	return s.writeJSON(e, checkpointBody{Version: checkpoint.Version, Root: checkpoint.Root.String(), Note: string(note)})
}

func (s *Server) handleStatus(e *exchange) *apiError {
	status := s.backend.GetStatus()
	if e.query.hasRootAt {
		s.addLedgerRoot(&status, e.query.rootVersion)
	}
	return s.writeJSON(e, status)
}

func (s *Server) handleHealth(e *exchange) *apiError {
	return s.writeJSON(e, map[string]string{"status": "ok"})
}

func (s *Server) handleReadiness(e *exchange) *apiError {
	if status := s.backend.GetStatus(); !status.Ready {
		return newError(codeUnavailable, "node is not ready: %s", status.Detail)
	}
	return s.writeJSON(e, map[string]string{"status": "ready"})
}

func (s *Server) handleMetrics(e *exchange) *apiError {
	families, err := s.registry.Gather()
	if err != nil {
		// Gather still returns the metrics of the other collectors.
		s.logger.Error("gather metrics failed", "error", err)
	}
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(&e.output, family); err != nil {
			return s.convertError(fmt.Errorf("encode metric %s: %w", family.GetName(), err))
		}
	}
	e.SetContentType(string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	return nil
}

// writeJSON encodes by reflection, for the endpoints where speed does not matter.
func (s *Server) writeJSON(e *exchange, body any) *apiError {
	if err := json.NewEncoder(&e.output).Encode(body); err != nil {
		return s.convertError(fmt.Errorf("encode %T: %w", body, err))
	}
	return nil
}

const parameterRootAt = "root_at"

// parseRootAt returns 0 for the node's committed version.
func parseRootAt(text []byte) (ledger.Version, *apiError) {
	if string(text) == "committed" {
		return 0, nil
	}
	version, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil || version == 0 {
		return 0, newError(codeInvalidRequest, ": is %.40q, expected committed or a version from 1", text)
	}
	return ledger.Version(version), nil
}

// addLedgerRoot leaves the root out if the node lacks version: a status request never fails.
func (s *Server) addLedgerRoot(status *cluster.Status, version ledger.Version) {
	version = cmp.Or(version, status.Committed.Version)
	if root, err := s.backend.GetLedgerRoot(version); err == nil {
		status.RootVersion, status.Root = version, root.String()
	}
}
