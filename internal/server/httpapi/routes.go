package httpapi

import (
	"bytes"
	"net/http"
	"strings"

	"hubbard.example/ledgerkv/internal/model/access"
)

const keyPattern = "/v1/kv/{key}"

// route is one method of one path.
type route struct {
	method string
	// pattern is a path. A final {key} matches the rest of the path, and another {name} one segment.
	pattern    string
	parameters []string
	// maxBodyBytes is 0 if the handler does not call readBody.
	maxBodyBytes int
	isWrite      bool
	needs        requirement
	handle       func(*Server, *exchange) *apiError

	// prefix and suffix are the parts of pattern around its {name}.
	prefix, suffix string
	metrics        *routeMetrics
}

// newRoutes returns the routes. The first pattern that matches a path owns it.
func newRoutes(metrics *serverMetrics) []*route {
	writeParameters := []string{parameterTimeout, parameterWait}
	readParameters := []string{parameterTimeout, parameterConsistency, parameterMinID}
	scanParameters := append([]string{parameterPrefix, parameterStartAfter, parameterLimit}, readParameters...)
	getParameters := append([]string{parameterAsOf}, readParameters...)
	historyParameters := append([]string{parameterBefore, parameterLimit}, readParameters...)
	timeoutParameters := []string{parameterTimeout}
	routes := []*route{
		{method: http.MethodPost, pattern: "/v1/transactions", parameters: writeParameters, maxBodyBytes: maxTransactionBodyBytes, isWrite: true, needs: needsRightOnKeys(access.Write), handle: (*Server).handleTransaction},
		{method: http.MethodGet, pattern: keyPattern, parameters: getParameters, needs: needsRightOnKeys(access.Read), handle: (*Server).handleGet},
		{method: http.MethodPut, pattern: keyPattern, parameters: writeParameters, maxBodyBytes: maxValueBytes, isWrite: true, needs: needsRightOnKeys(access.Write), handle: (*Server).handleKeyWrite},
		{method: http.MethodDelete, pattern: keyPattern, parameters: writeParameters, maxBodyBytes: maxValueBytes, isWrite: true, needs: needsRightOnKeys(access.Write), handle: (*Server).handleKeyWrite},
		{method: http.MethodGet, pattern: "/v1/kv", parameters: scanParameters, needs: needsRightOnKeys(access.Read), handle: (*Server).handleScan},
		{method: http.MethodPost, pattern: "/v1/reads", parameters: readParameters, maxBodyBytes: maxReadBodyBytes, needs: needsRightOnKeys(access.Read), handle: (*Server).handleMultiGet},
		{method: http.MethodPost, pattern: "/v1/transactions/stream", parameters: timeoutParameters, isWrite: true, needs: needsRightOnKeys(access.Write), handle: (*Server).handleStream},
		{method: http.MethodGet, pattern: "/v1/transactions/{id}", parameters: timeoutParameters, needs: needsRight(access.AllRights), handle: (*Server).handleTransactionStatus},
		{method: http.MethodGet, pattern: "/v1/transactions/{id}/receipt", parameters: timeoutParameters, needs: needsRightOnKeys(ledgerReadRights), handle: (*Server).handleReceipt},
		{method: http.MethodGet, pattern: "/v1/history/{key}", parameters: historyParameters, needs: needsRightOnKeys(ledgerReadRights), handle: (*Server).handleHistory},
		{method: http.MethodGet, pattern: "/v1/watch", parameters: []string{parameterPrefix, parameterAfter, parameterTimeout}, needs: needsRightOnKeys(ledgerReadRights), handle: (*Server).handleWatch},
		{method: http.MethodGet, pattern: "/v1/checkpoint/consistency", parameters: []string{parameterFrom, parameterTimeout}, needs: needsRight(access.AllRights), handle: (*Server).handleConsistencyProof},
		{method: http.MethodGet, pattern: "/v1/checkpoint", needs: needsRight(access.AllRights), handle: (*Server).handleCheckpoint},
		{method: http.MethodGet, pattern: "/v1/principals", parameters: []string{parameterStartAfter, parameterLimit, parameterTimeout}, needs: needsRight(access.Admin), handle: (*Server).handleListPrincipals},
		{method: http.MethodGet, pattern: "/v1/principals/{name}", parameters: timeoutParameters, needs: needsRight(access.Admin), handle: (*Server).handleGetPrincipal},
		{method: http.MethodPut, pattern: "/v1/principals/{name}", parameters: timeoutParameters, maxBodyBytes: maxPrincipalBodyBytes, isWrite: true, needs: needsRight(access.Admin), handle: (*Server).handlePutPrincipal},
		{method: http.MethodDelete, pattern: "/v1/principals/{name}", parameters: timeoutParameters, maxBodyBytes: maxPrincipalBodyBytes, isWrite: true, needs: needsRight(access.Admin), handle: (*Server).handleRevokePrincipal},
		{method: http.MethodGet, pattern: "/v1/members", parameters: timeoutParameters, needs: needsRight(access.AllRights), handle: (*Server).handleListMembers},
		{method: http.MethodPut, pattern: "/v1/members/{id}", parameters: timeoutParameters, maxBodyBytes: maxMemberBodyBytes, isWrite: true, needs: needsRightOnAllKeys(access.Admin), handle: (*Server).handleAddMember},
		{method: http.MethodDelete, pattern: "/v1/members/{id}", parameters: timeoutParameters, maxBodyBytes: maxMemberBodyBytes, isWrite: true, needs: needsRightOnAllKeys(access.Admin), handle: (*Server).handleRemoveMember},
		{method: http.MethodPut, pattern: "/v1/leader", parameters: timeoutParameters, maxBodyBytes: maxMemberBodyBytes, isWrite: true, needs: needsRightOnAllKeys(access.Admin), handle: (*Server).handleTransferLeadership},
		{method: http.MethodGet, pattern: "/v1/backup", parameters: timeoutParameters, needs: needsRightOnAllKeys(backupRights), handle: (*Server).handleBackupPlan},
		{method: http.MethodGet, pattern: "/v1/backup/records", parameters: []string{parameterFrom, parameterTimeout}, needs: needsRightOnAllKeys(backupRights), handle: (*Server).handleBackupRecords},
		{method: http.MethodGet, pattern: "/v1/backup/files/{id}", parameters: []string{parameterOffset}, needs: needsRightOnAllKeys(backupRights), handle: (*Server).handleBackupFile},
		{method: http.MethodGet, pattern: "/v1/whoami", needs: needsPrincipal, handle: (*Server).handleOwnPrincipal},
		{method: http.MethodGet, pattern: "/v1/status", parameters: []string{parameterRootAt}, needs: needsPrincipal, handle: (*Server).handleStatus},
		{method: http.MethodGet, pattern: "/healthz", needs: needsNothing, handle: (*Server).handleHealth},
		{method: http.MethodGet, pattern: "/readyz", needs: needsNothing, handle: (*Server).handleReadiness},
		{method: http.MethodGet, pattern: "/metrics", needs: needsPrincipal, handle: (*Server).handleMetrics},
	}
	for _, route := range routes {
		if route.needs.scope == 0 {
			panic("route " + route.method + " " + route.pattern + " declares no requirement")
		}
		route.prefix, _, _ = strings.Cut(route.pattern, "{")
		_, route.suffix, _ = strings.Cut(route.pattern, "}")
		route.metrics = metrics.newRouteMetrics(route.method + " " + route.pattern)
	}
	return routes
}

// matchPath returns the part of path that the pattern's {name} stands for. Only
// a key can span several segments.
func (r *route) matchPath(path []byte) (argument []byte, matches bool) {
	if len(path) < len(r.prefix) || string(path[:len(r.prefix)]) != r.prefix {
		return nil, false
	}
	argument = path[len(r.prefix):]
	switch r.pattern[len(r.prefix):] {
	case "":
		return nil, len(argument) == 0
	case "{key}":
		return argument, true
	default:
		argument, matches = bytes.CutSuffix(argument, []byte(r.suffix))
		return argument, matches && bytes.IndexByte(argument, '/') < 0
	}
}

// findRoute returns the route of a request and its path argument, still
// percent-encoded. If there is none, it returns the methods that path allows.
func (s *Server) findRoute(method, path []byte) (match *route, argument []byte, allowedMethods []string) {
	if string(method) == http.MethodHead {
		method = []byte(http.MethodGet)
	}
	for index, candidate := range s.routes {
		argument, matches := candidate.matchPath(path)
		if !matches {
			continue
		}
		for _, route := range s.routes[index:] {
			if route.pattern == candidate.pattern && route.method == string(method) {
				return route, argument, nil
			}
		}
		return nil, nil, s.listMethods(candidate.pattern)
	}
	return nil, nil, nil
}

func (s *Server) listMethods(pattern string) (methods []string) {
	for _, route := range s.routes {
		if route.pattern == pattern {
			if methods = append(methods, route.method); route.method == http.MethodGet {
				methods = append(methods, http.MethodHead)
			}
		}
	}
	return methods
}
